package dev.switchback.router.sql.numbers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.handoff.KeptStatement;
import dev.switchback.router.sql.handoff.Shape;
import dev.switchback.router.sql.numbers.NumberedColumn.Content;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Puts the numbers by which types are shown into the rows of results. A row that needs that is held until all of it has come. */
public final class NumbersInRows {
    /** The types record and record[]. */
    static final Set<Integer> ANONYMOUS_RECORDS = Set.of(2249, 2287);

    private static final int BYTES_PER_PORTAL = 160;
    private static final int DEEPEST = 32;
    private static final int MOST_DIMENSIONS = 6;

    /** An array's count of dimensions, its flags and its elements' type. No composite with a field is shorter. */
    private static final int HEADER_BYTES = 12;

    // A binary COPY sends each row as a DataRow would, but a header ahead of the first. No row has as many columns as
    // its first two bytes say.
    private static final int COPY_SIGNATURE = 'P' << Byte.SIZE | 'G';
    private static final int COPY_HEADER_BYTES = 19;
    private static final int TEXT_FORMAT = 0;

    private static final Pattern NUMBER = Pattern.compile("(?<![\\d-])\\d{5,10}(?!\\d)");
    private static final Pattern ONLY_NUMBERS = Pattern.compile("[\\d {},NUL]++");

    /** @param isBinary null if only the server can tell its columns, or their forms */
    private record Portal(
            KeptStatement statement,
            TypeQuestion question,
            @Nullable IntPredicate isBinary) {}

    private final TypeNumbers types;
    private final Map<String, Portal> portals = new HashMap<>(0);

    // Of the result that is coming.
    private TypeQuestion question = TypeQuestion.NONE;
    /** How many of its statements came before. */
    private int completed;

    private List<NumberedColumn> columns = List.of();
    private @Nullable ByteBuf gathered;

    NumbersInRows(TypeNumbers types) {
        this.types = types;
    }

    int heldBytes() {
        return portals.size() * BYTES_PER_PORTAL + (gathered == null ? 0 : gathered.capacity());
    }

    public void beforeQuery(CharSequence sql, Statement statement, TypeQuestion asked, Upstream server) {
        server.inTurn(
                () -> {
                    question = asked;
                    completed = 0;
                },
                null);
        if (statement.kind() == Statement.Kind.COPY) {
            beforeCopy(sql, server);
        }
    }

    private void beforeCopy(CharSequence sql, Upstream server) {
        BinaryCopy.in(sql).ifPresent(copy -> copy.describe(server, types, this::expect));
    }

    public void beforeBind(Message bind, KeptStatement statement, TypeQuestion asked) {
        IntPredicate isBinary = statement.isDescribable() ? NumbersInRequests.binaryResultsOf(bind) : null;
        portals.put(Wire.readText(bind.body()), new Portal(statement, asked, isBinary));
    }

    /** Its client may have had the columns described long ago. The port has them by its turn, since it describes each statement. */
    public void beforeExecute(Message execute, Upstream server) {
        String name = Wire.readText(execute.body());
        Portal portal = portals.get(name);
        if (portal != null && portal.statement().statement.kind() == Statement.Kind.COPY) {
            beforeCopy(portal.statement().text, server);
            return;
        }
        IntPredicate isBinary = portal == null ? null : portal.isBinary();
        if (portal == null || isBinary == null) {
            TypeQuestion asked = portal == null ? TypeQuestion.NONE : portal.question();
            server.describePortal(name, description -> expect(NumberedColumn.in(description.body(), asked, types)))
                    .onFailure(server::failClient);
            return;
        }
        server.inTurn(
                () -> {
                    Shape shape = portal.statement().shape;
                    expect((shape == null ? List.<NumberedColumn>of() : shape.numberedColumns())
                            .stream()
                                    .map(column -> column.inBinary(isBinary.test(column.place())))
                                    .toList());
                },
                null);
    }

    public void forgetPortal(String name) {
        portals.remove(name);
    }

    void forgetPortals() {
        portals.clear();
    }

    /** Before the description itself is changed. */
    void noteDescription(ByteBuf description) {
        if (!types.changeNothing()) {
            expect(NumberedColumn.in(description, question, completed, types));
        }
    }

    private void expect(List<NumberedColumn> numbered) {
        columns = numbered.stream()
                .filter(column -> column.isBinary() || column.content() != Content.CONTAINERS)
                .toList();
    }

    public void endResult() {
        columns = List.of();
        gathered = null;
    }

    /** Null while a row is being held. */
    public @Nullable Part toClient(Part reply) {
        completed += reply.type() == Backend.COMMAND_COMPLETE ? 1 : 0;
        if (reply.type() == Backend.COPY_OUT && reply.body().readByte() == TEXT_FORMAT) {
            endResult();
        }
        if (columns.isEmpty() || (reply.type() != Backend.DATA_ROW && reply.type() != Backend.COPY_DATA)) {
            return reply;
        }
        ByteBuf row = reply.bytes();
        if (!reply.isFirst() || !reply.isLast()) {
            row = (gathered == null ? Unpooled.buffer() : gathered).writeBytes(row.duplicate());
            gathered = reply.isLast() ? null : row;
        }
        return reply.isLast() ? new Part(reply.type(), changed(row.slice()), true, true) : null;
    }

    /** In place, unless a value's length changes. */
    private ByteBuf changed(ByteBuf row) {
        boolean beginsCopy = row.getShort(Wire.HEADER_BYTES) == COPY_SIGNATURE;
        int firstValue = Wire.HEADER_BYTES + (beginsCopy ? COPY_HEADER_BYTES : 0) + Short.BYTES;
        ByteBuf values = row.duplicate().skipBytes(firstValue);
        if (!values.isReadable()) {
            return row;
        }
        Map<Integer, String> textsByOffset = new HashMap<>(0);
        int place = 0;
        for (NumberedColumn column : columns) {
            for (; place < column.place(); place++) {
                nextValue(values);
            }
            int offset = values.readerIndex();
            ByteBuf value = nextValue(values);
            place++;
            if (column.content() == Content.CONTAINERS) {
                changeContainer(value, 0);
            } else if (!column.hasDigits()) {
                changeInBinary(value, column);
            } else if (ONLY_NUMBERS.matcher(value.toString(ISO_8859_1)).matches()) {
                textsByOffset.put(offset, inDigits(value.toString(ISO_8859_1), column));
            }
        }
        return textsByOffset.isEmpty() ? row : withTexts(row, firstValue, textsByOffset);
    }

    private static ByteBuf nextValue(ByteBuf values) {
        return values.readSlice(Math.max(0, values.readInt()));
    }

    private static ByteBuf withTexts(ByteBuf row, int firstValue, Map<Integer, String> textsByOffset) {
        ByteBuf out = Unpooled.buffer(row.readableBytes()).writeBytes(row, firstValue);
        while (row.isReadable()) {
            int offset = row.readerIndex();
            nextValue(row);
            String text = textsByOffset.get(offset);
            if (text == null) {
                out.writeBytes(row, offset, row.readerIndex() - offset);
            } else {
                out.writeInt(text.length()).writeCharSequence(text, ISO_8859_1);
            }
        }
        return out.setInt(1, out.writerIndex() - 1);
    }

    private String inDigits(String numbers, NumberedColumn column) {
        return NUMBER.matcher(numbers).replaceAll(found -> {
            long number = Long.parseLong(found.group());
            return number >>> Integer.SIZE == 0 ? Integer.toUnsignedString(shown((int) number, column)) : found.group();
        });
    }

    private void changeInBinary(ByteBuf value, NumberedColumn column) {
        if (!column.isArray()) {
            changeInteger(value, column);
        } else if (value.isReadable()) {
            for (value.skipBytes(HEADER_BYTES + value.getInt(0) * Long.BYTES); value.isReadable(); ) {
                changeInteger(nextValue(value), column);
            }
        }
    }

    private void changeInteger(ByteBuf value, NumberedColumn column) {
        int at = value.readableBytes() - Integer.BYTES;
        if (at == 0 || (at == Integer.BYTES && value.getInt(0) == 0)) {
            value.setInt(at, shown(value.getInt(at), column));
        }
    }

    private int shown(int own, NumberedColumn column) {
        return column.content() == Content.TYPES ? types.toClient(own) : types.toClientIfType(own);
    }

    /** A type that is not listed may be neither an array nor a composite, so a value is changed only if all of it has such a form. */
    private void changeContainer(ByteBuf value, int depth) {
        if (value.readableBytes() < HEADER_BYTES || depth > DEEPEST) {
            return;
        }
        int count = value.getInt(0);
        // An array has its flags where a composite has its first field's type.
        boolean isArray = value.getInt(Integer.BYTES) >>> 1 == 0;
        if (isArray && count >= 0 && count <= MOST_DIMENSIONS) {
            int firstElement = HEADER_BYTES + count * Long.BYTES;
            if (countParts(value, firstElement, 0) >= 0) {
                boolean nests = changeNumber(value, Long.BYTES);
                for (value.skipBytes(firstElement); nests && value.isReadable(); ) {
                    changeContainer(nextValue(value), depth + 1);
                }
            }
        } else if (!isArray && count > 0 && countParts(value, Integer.BYTES, Integer.BYTES) == count) {
            for (value.skipBytes(Integer.BYTES); value.isReadable(); ) {
                boolean nests = changeNumber(value, value.readerIndex());
                ByteBuf field = nextValue(value.skipBytes(Integer.BYTES));
                if (nests) {
                    changeContainer(field, depth + 1);
                }
            }
        }
    }

    /** Negative unless the parts end just where the value does. */
    private static int countParts(ByteBuf value, int first, int bytesBeforeLength) {
        int count = 0;
        long at = first;
        while (at + bytesBeforeLength + Integer.BYTES <= value.writerIndex()) {
            at += bytesBeforeLength + Integer.BYTES + (long) Math.max(0, value.getInt((int) at + bytesBeforeLength));
            count++;
        }
        return at == value.writerIndex() ? count : -1;
    }

    /** Says whether that type's values may hold numbers too. */
    private boolean changeNumber(ByteBuf value, int at) {
        int own = value.getInt(at);
        value.setInt(at, types.toClient(own));
        return types.mayHoldNumbers(own);
    }
}
