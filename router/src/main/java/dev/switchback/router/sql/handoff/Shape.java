package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.numbers.NumberedColumn;
import dev.switchback.router.sql.numbers.TableNumbers;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.numbers.TypeQuestion;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What a prepared statement takes and gives, as one server described it. */
public final class Shape {
    private static final int BYTES_PER_TYPE = 24;
    private static final int DIGEST_BYTES = 48;

    // What a RowDescription has of a column on each side of its modifier.
    private static final int LENGTH_BYTES = 2;
    private static final int FORMAT_BYTES = 2;

    /** Stands for a type that its store did not list, such as a table's row. That may be made anew under its name. */
    private static final int UNLISTED = 0;

    private final TypeNumbers types;
    private final TypeQuestion question;

    // By the numbers that the client is shown.
    private final List<Integer> parameterTypes = new ArrayList<>(0);
    private final List<Integer> usersColumnTypes = new ArrayList<>(0);

    private List<NumberedColumn> numberedColumns = List.of();
    private long[] origins = {};
    private byte[] columnsDigest = {};

    Shape(TypeNumbers types, TypeQuestion question) {
        this.types = types;
        this.question = question;
    }

    public List<NumberedColumn> numberedColumns() {
        return numberedColumns;
    }

    /** Where its columns come from, as the client is shown that. None unless {@link TableNumbers#areWatched}. */
    List<TableNumbers.Column> origins() {
        return Arrays.stream(origins)
                .mapToObj(origin -> new TableNumbers.Column((int) (origin >> Integer.SIZE), (short) origin))
                .toList();
    }

    public void take(Part description) {
        ByteBuf body = description.body();
        if (description.type() == Backend.PARAMETER_DESCRIPTION) {
            for (int left = Wire.readCount(body); left > 0; left--) {
                parameterTypes.add(shown(body.readInt()));
            }
        } else {
            numberedColumns = NumberedColumn.in(body.duplicate(), question, types);
            takeColumns(body);
        }
    }

    private void takeColumns(ByteBuf body) {
        TableNumbers tables = types.tables();
        MessageDigest digest = newDigest();
        int count = Wire.readCount(body);
        origins = tables.areWatched() ? new long[count] : origins;
        for (int place = 0; place < count; place++) {
            int start = body.readerIndex();
            digest.update(body.nioBuffer(start, Wire.skipText(body).readerIndex() - start));
            long origin = (long) tables.toClient(body.readInt()) << Integer.SIZE | body.readUnsignedShort();
            if (tables.areWatched()) {
                origins[place] = origin;
            }
            int type = body.readInt();
            int modifier = body.skipBytes(LENGTH_BYTES).readInt();
            body.skipBytes(FORMAT_BYTES);
            boolean isUsers = TypeNumbers.isUsers(type);
            if (isUsers) {
                usersColumnTypes.add(shown(type));
            }
            digest.update(ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(isUsers ? 0 : type)
                    .putInt(modifier)
                    .flip());
        }
        columnsDigest = digest.digest();
    }

    private int shown(int own) {
        return TypeNumbers.isUsers(own) && !types.isListed(own) ? UNLISTED : types.toClient(own);
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException required) {
            throw new AssertionError("every Java has SHA-256", required);
        }
    }

    int heldBytes() {
        return DIGEST_BYTES
                + (parameterTypes.size() + usersColumnTypes.size() + numberedColumns.size()) * BYTES_PER_TYPE
                + origins.length * Long.BYTES;
    }

    /** One that is not listed stays as it was declared, if it was. */
    List<Integer> parameterTypes(List<Integer> declared) {
        return IntStream.range(0, parameterTypes.size())
                .mapToObj(at -> parameterTypes.get(at) == UNLISTED && at < declared.size()
                        ? declared.get(at)
                        : parameterTypes.get(at))
                .toList();
    }

    /** By what PostgreSQL keeps or compares when it plans a statement again. */
    boolean isSameAs(Shape other) {
        return Arrays.equals(columnsDigest, other.columnsDigest)
                && areSameTypes(usersColumnTypes, other.usersColumnTypes)
                && areSameTypes(parameterTypes, other.parameterTypes);
    }

    private static boolean areSameTypes(List<Integer> mine, List<Integer> theirs) {
        return mine.size() == theirs.size()
                && IntStream.range(0, mine.size()).allMatch(at -> isSameType(mine.get(at), theirs.get(at)));
    }

    private static boolean isSameType(int mine, int theirs) {
        return mine == theirs
                || (mine == UNLISTED && TypeNumbers.isUsers(theirs))
                || (theirs == UNLISTED && TypeNumbers.isUsers(mine));
    }
}
