package dev.switchback.router.sql.numbers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.PortErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the store's own numbers of types into what a client sends, whose own bytes stay as they are, since they may be sent again.
 * Those inside a binary array or composite need no change: PostgreSQL checks them only for its built-in types.
 */
public record NumbersInRequests(TypeNumbers types, TypeQuestion question) {
    private static final int INT2 = 21;
    private static final int INT4 = 23;
    private static final int INT2_ARRAY = 1005;
    private static final int INT4_ARRAY = 1007;

    /** In the binary form of an array with one dimension. */
    private static final int ARRAY_HEADER_BYTES = 20;

    private static final Pattern NUMBER = Pattern.compile("(?<![\\d-])\\d{5,10}(?!\\d)");
    private static final Pattern ONLY_NUMBERS = Pattern.compile("[\\d\\s{},\"]++");

    /** For a simple query or a Parse. */
    public byte[] inStatement(Message message) {
        ByteBuf body = message.body();
        boolean isParse = message.type() == Frontend.PARSE;
        String name = isParse ? Wire.readText(body) : "";
        CharSequence sql = message.textAt(body);
        Wire.skipText(body);
        List<Integer> declared = new ArrayList<>(0);
        for (int left = isParse ? Wire.readCount(body) : 0; left > 0; left--) {
            declared.add(Wire.readInt(body));
        }
        List<Integer> parameterTypes = parameterTypes(declared);
        if (parameterTypes.equals(declared) && (question.operands().isEmpty() || types.changeNothing())) {
            return message.bytes();
        }
        ByteBuf out = Unpooled.buffer();
        if (isParse) {
            Frontend.parse(out, name, inText(sql), parameterTypes);
        } else {
            Frontend.query(out, inText(sql));
        }
        return ByteBufUtil.getBytes(out);
    }

    /** psycopg declares a small number as a {@code smallint}, which the type's number in another store may not fit. */
    public List<Integer> parameterTypes(List<Integer> declared) {
        return IntStream.range(0, declared.size())
                .mapToObj(place -> isWidened(declared, place)
                        ? (declared.get(place) == INT2 ? INT4 : INT4_ARRAY)
                        : types.toServer(declared.get(place)))
                .toList();
    }

    private boolean isWidened(List<Integer> declared, int place) {
        return place < declared.size()
                && (declared.get(place) == INT2 || declared.get(place) == INT2_ARRAY)
                && question.takesNumberAs(place);
    }

    public CharSequence inText(CharSequence sql) {
        if (question.operands().isEmpty()) {
            return sql;
        }
        StringBuilder changed = new StringBuilder();
        int copied = 0;
        for (TypeQuestion.Operand each : question.operands()) {
            if (each.parameter() == TypeQuestion.Operand.LITERAL) {
                changed.append(sql, copied, each.start())
                        .append(renumbered(sql.subSequence(each.start(), each.end()), each.isSure()));
                copied = each.end();
            }
        }
        return changed.append(sql, copied, sql.length());
    }

    private String renumbered(CharSequence numbers, boolean isSure) {
        return NUMBER.matcher(numbers).replaceAll(found -> {
            long number = Long.parseLong(found.group());
            int own = types.toServer((int) number);
            if (own == (int) number || number >>> Integer.SIZE != 0) {
                return found.group();
            }
            if (!isSure) {
                types.requireNoType((int) number);
            }
            return isSure ? Integer.toUnsignedString(own) : found.group();
        });
    }

    /** A parameter that is changed goes as text, which suits whatever type it has. */
    public byte[] inBind(Message bind, List<Integer> declared) {
        if (question.operands().isEmpty() || !bind.isWhole()) {
            requireNoNumbersIn(declared);
            return bind.bytes();
        }
        ByteBuf body = Wire.skipText(Wire.skipText(bind.body()));
        ByteBuf out = Unpooled.buffer().writeBytes(bind.bytes(), 0, body.readerIndex());
        IntPredicate isBinary = readFormats(body);
        int count = Wire.readCount(body);
        int formatsAt = out.writeShort(count).writerIndex();
        IntStream.range(0, count).forEach(place -> out.writeShort(isBinary.test(place) ? 1 : 0));
        out.writeShort(count);
        for (int place = 0; place < count && hasValue(body); place++) {
            int length = body.readInt();
            ByteBuf value = body.readSlice(Math.max(0, length));
            String text = question.mayTakeNumberAs(place) ? numbersIn(value.slice(), isBinary.test(place)) : null;
            String there = text == null ? null : renumbered(text, question.takesNumberAs(place));
            if (there == null || (there.equals(text) && !isWidened(declared, place))) {
                out.writeInt(length).writeBytes(value);
            } else {
                out.setShort(formatsAt + place * Short.BYTES, 0).writeInt(there.length());
                out.writeCharSequence(there, ISO_8859_1);
            }
        }
        out.writeBytes(body);
        return ByteBufUtil.getBytes(out.setInt(1, out.getInt(1) + out.writerIndex() - bind.bytes().length));
    }

    /** A Bind that is too large to hold cannot be changed. */
    private void requireNoNumbersIn(List<Integer> declared) {
        if (question.operands().stream()
                .anyMatch(each -> each.isSure()
                        && each.parameter() != TypeQuestion.Operand.LITERAL
                        && (!types.changeNothing() || isWidened(declared, each.parameter())))) {
            throw PortErrors.ending(
                    SqlState.ADMIN_SHUTDOWN,
                    "a statement that takes types' numbers may have 16 kB of parameters; connect again, and ask about fewer");
        }
    }

    private static boolean hasValue(ByteBuf body) {
        return body.isReadable(Integer.BYTES)
                && body.getInt(body.readerIndex()) <= body.readableBytes() - Integer.BYTES;
    }

    /** As text, if it is a number or an array of them. */
    private static @Nullable String numbersIn(ByteBuf value, boolean isBinary) {
        String text = value.toString(ISO_8859_1);
        if (!isBinary) {
            return ONLY_NUMBERS.matcher(text).matches() ? text : null;
        }
        if (value.readableBytes() < ARRAY_HEADER_BYTES) {
            return value.readableBytes() == 3 * Integer.BYTES && value.getLong(0) == 0 ? "{}" : integerIn(value);
        }
        if (value.getInt(0) != 1) {
            return null;
        }
        StringJoiner elements = new StringJoiner(",", "{", "}");
        for (value.skipBytes(ARRAY_HEADER_BYTES); hasValue(value); ) {
            int length = value.readInt();
            String element = length < 0 ? "NULL" : integerIn(value.readSlice(length));
            if (element == null) {
                return null;
            }
            elements.add(element);
        }
        return elements.toString();
    }

    private static @Nullable String integerIn(ByteBuf value) {
        return switch (value.readableBytes()) {
            case Short.BYTES -> Short.toString(value.getShort(0));
            case Integer.BYTES -> Integer.toUnsignedString(value.getInt(0));
            case Long.BYTES -> Long.toString(value.getLong(0));
            default -> null;
        };
    }

    /** The places of the columns that this Bind asks for in binary form, if all of it has come. */
    static @Nullable IntPredicate binaryResultsOf(Message bind) {
        if (!bind.isWhole()) {
            return null;
        }
        ByteBuf body = Wire.skipText(Wire.skipText(bind.body()));
        var _ = readFormats(body);
        for (int left = Wire.readCount(body); left > 0; left--) {
            if (!hasValue(body)) {
                return null;
            }
            body.skipBytes(Math.max(0, body.readInt()));
        }
        return readFormats(body);
    }

    /** Reads a list of formats, in which a single one stands for all. */
    private static IntPredicate readFormats(ByteBuf formats) {
        int count = Wire.readCount(formats);
        BitSet binary = new BitSet();
        for (int at = 0; at < count; at++) {
            binary.set(at, Wire.readCount(formats) != 0);
        }
        return place -> binary.get(count == 1 ? 0 : place);
    }
}
