package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** How a statement reads the catalog of types. A driver may ask about a number that it was shown for another store's type. */
enum TypeLookup {
    NONE,
    BY_NUMBER,
    BY_ARRAY_OF_NUMBERS,
    /** asyncpg's, which also gives the numbers of all that those types are made of. */
    TREE,
    OTHER;

    static final Pattern OF_ASYNCPG = Pattern.compile("\\s*WITH RECURSIVE typeinfo_tree\\(");

    private static final int LONGEST_BYTES = 16 << 10;
    private static final int ARRAY_HEADER_BYTES = 20;
    private static final Pattern CATALOG = Pattern.compile("pg_type\\b");
    private static final Pattern CONDITION = Pattern.compile(
            "(?is)from\\s+(?:pg_catalog\\.)?pg_type\\b.*\\boid\\s*(?:=|operator\\(pg_catalog\\.=\\))\\s*(any\\s*\\(\\s*)?\\$1\\b");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,10}");

    static TypeLookup of(CharSequence sql) {
        if (sql.length() > LONGEST_BYTES || !CATALOG.matcher(sql).find()) {
            return NONE;
        }
        if (OF_ASYNCPG.matcher(sql).lookingAt()) {
            return TREE;
        }
        Matcher condition = CONDITION.matcher(sql);
        return !condition.find() ? OTHER : condition.group(1) == null ? BY_NUMBER : BY_ARRAY_OF_NUMBERS;
    }

    /** Gives a Bind of such a statement with the present server's number. */
    byte[] toServer(Message bind, TypeNumbers types) {
        if (this == NONE || !bind.isWhole()) {
            return bind.bytes();
        }
        types.noteCatalogRead();
        ByteBuf body = Wire.skipText(Wire.skipText(bind.body()));
        int formats = Wire.readCount(body);
        boolean isBinary = formats == 1 && Wire.readCount(body) != 0;
        if (this == OTHER || formats > 1 || Wire.readCount(body) != 1) {
            return bind.bytes();
        }
        int start = body.readerIndex();
        int length = Wire.readInt(body);
        if (length < 0) {
            return bind.bytes();
        }
        ByteBuf value = Wire.require(body, length).readSlice(length);
        if (this == BY_ARRAY_OF_NUMBERS) {
            requireOwnNumbers(isBinary ? value : Unpooled.EMPTY_BUFFER, types);
            return bind.bytes();
        }
        ByteBuf there = this == TREE && isBinary ? translatedArray(value, types) : translated(value, isBinary, types);
        return ByteBufUtil.getBytes(Unpooled.buffer()
                .writeBytes(bind.bytes(), 0, start)
                .writeInt(there.readableBytes())
                .setInt(1, bind.bytes().length - 1 - length + there.readableBytes())
                .writeBytes(there)
                .writeBytes(body));
    }

    private static ByteBuf translated(ByteBuf value, boolean isBinary, TypeNumbers types) {
        int length = value.readableBytes();
        if (isBinary) {
            int at = length - Integer.BYTES;
            return at == 0 || length == Long.BYTES ? value.copy().setInt(at, types.lookedUp(value.getInt(at))) : value;
        }
        String text = value.toString(ISO_8859_1);
        return NUMBER.matcher(text).matches()
                ? Unpooled.copiedBuffer(
                        Integer.toUnsignedString(types.lookedUp((int) Long.parseLong(text))), ISO_8859_1)
                : value;
    }

    private static ByteBuf translatedArray(ByteBuf array, TypeNumbers types) {
        ByteBuf there = array.copy();
        placesIn(array).forEach(at -> there.setInt(at, types.askedAbout(array.getInt(at))));
        return there;
    }

    /** Of the numbers in a binary array. */
    private static IntStream placesIn(ByteBuf array) {
        return IntStream.iterate(
                ARRAY_HEADER_BYTES + Integer.BYTES,
                at -> at + Integer.BYTES <= array.readableBytes(),
                at -> at + Long.BYTES);
    }

    /** The answer tells the types apart by their own numbers, so the driver gets on only if it is shown those from now on. */
    private static void requireOwnNumbers(ByteBuf array, TypeNumbers types) {
        for (int at : placesIn(array).toArray()) {
            int there = types.lookedUp(array.getInt(at));
            if (types.toClient(there) != there) {
                throw new WireException(PortErrors.cannotFollow("a type's number that another type has there"));
            }
        }
    }
}
