package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.transaction.TransactionEnd;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A cursor WITH HOLD is a finished result. So its rows are read from the server that a session leaves, and declared as one on the next. */
final class HeldCursor implements Answer.Reader {
    private static final int MOST_BYTES = 8 << 20;

    /** Its buffers grow by doubling, and are copied as they are sent. */
    private static final int COPIES = 3;

    private static final String TYPE_TEXT = SqlFile.named("type_text.sql");
    private static final String EXACT_TEXT = SqlFile.named("exact_text.sql");
    private static final int ROWS_AT_ONCE = 2000;
    private static final int TEXT_OID = 25;
    private static final int ARRAY_LENGTH_AT = 12;

    /** What a RowDescription has of a column between its name and its type. */
    private static final int ORIGIN_BYTES = 6;

    /** @param values as an array of text in binary form */
    private record Column(String name, int type, int modifier, ByteBuf values) {}

    private final String listedName;
    private final String name;
    private final String options;
    private final List<Column> columns = new ArrayList<>();
    private List<String> typeNames = List.of();
    private int rows;
    private long bytes;
    private long position;

    /** @param options as DECLARE takes them */
    HeldCursor(String name, String options) {
        this.listedName = name;
        this.name = quoted(name);
        this.options = options;
    }

    /** Then the rows that it has passed are left out, and the others get new numbers. */
    boolean isForwardOnly() {
        return options.endsWith("NO SCROLL");
    }

    HeldCursor withoutRows() {
        return new HeldCursor(listedName, options);
    }

    long heldBytes() {
        return COPIES * Math.min(bytes, MOST_BYTES);
    }

    /** Uses it up. Tells whether it can be declared again. */
    void takeFrom(Upstream server, Consumer<Boolean> then) {
        if (isForwardOnly()) {
            fetch(server, then);
            return;
        }
        Answer current = server.run("MOVE FORWARD 0 IN " + name);
        Answer earlier = server.run("MOVE BACKWARD ALL IN " + name);
        server.whenQuiet(() -> {
            if (earlier.succeeded()) {
                position = countOf(current) + countOf(earlier) == 0 ? 0 : countOf(earlier) + 1;
                fetch(server, then);
            } else {
                then.accept(false);
            }
        });
    }

    private void fetch(Upstream server, Consumer<Boolean> then) {
        server.run(EXACT_TEXT);
        Answer some = server.run("FETCH FORWARD " + ROWS_AT_ONCE + " FROM " + name, List.of(), Answer.passedTo(this));
        server.whenQuiet(() -> {
            if (!some.succeeded() || bytes > MOST_BYTES) {
                then.accept(false);
            } else if (countOf(some) == ROWS_AT_ONCE) {
                fetch(server, then);
            } else {
                askTypes(server, then);
            }
        });
    }

    private void askTypes(Upstream server, Consumer<Boolean> then) {
        List<Answer> answers = columns.stream()
                .map(column -> server.run(
                        TYPE_TEXT, Integer.toUnsignedString(column.type()), String.valueOf(column.modifier())))
                .toList();
        server.whenQuiet(() -> {
            typeNames = answers.stream().map(Answer::text).toList();
            then.accept(answers.stream().allMatch(Answer::succeeded));
        });
    }

    @Override
    public void describe(ByteBuf description) {
        for (int left = Wire.readCount(description) - columns.size(); left > 0; left--) {
            String column = Wire.readText(description);
            int type = description.skipBytes(ORIGIN_BYTES).readInt();
            int modifier = description.skipBytes(Short.BYTES).readInt();
            description.skipBytes(Short.BYTES);
            // One dimension, with nulls, of a length that is set later, counted from 1.
            ByteBuf array = Unpooled.buffer()
                    .writeInt(1)
                    .writeInt(1)
                    .writeInt(TEXT_OID)
                    .writeInt(0)
                    .writeInt(1);
            columns.add(new Column(column, type, modifier, array));
        }
    }

    @Override
    public void addRow(List<byte @Nullable []> row) {
        rows++;
        for (int at = 0; at < row.size(); at++) {
            byte[] value = row.get(at);
            bytes += Integer.BYTES + (value == null ? 0 : value.length);
            if (bytes > MOST_BYTES) {
                return;
            }
            ByteBuf array = columns.get(at).values();
            var _ = value == null
                    ? array.writeInt(-1)
                    : array.writeInt(value.length).writeBytes(value);
        }
    }

    /** Under the settings that its values were written in. The answer succeeds only if all of it has. */
    Answer declareAt(Upstream next) {
        StringJoiner shown = new StringJoiner(", ");
        List<byte[]> arrays = new ArrayList<>();
        for (Column column : columns) {
            String type = typeNames.get(arrays.size());
            arrays.add(ByteBufUtil.getBytes(column.values().setInt(ARRAY_LENGTH_AT, rows)));
            shown.add("pg_catalog.unnest($" + arrays.size() + "::pg_catalog.text[])::" + type + " AS "
                    + quoted(column.name()));
        }
        String query = columns.isEmpty() ? "FROM pg_catalog.generate_series(1, " + rows + ")" : shown.toString();
        next.run("BEGIN");
        next.run(EXACT_TEXT);
        next.run("DECLARE " + name + " " + options + " CURSOR WITH HOLD FOR SELECT " + query, arrays, new Answer());
        next.run(TransactionEnd.COMMIT);
        return next.run("MOVE FORWARD " + position + " IN " + name);
    }

    private static long countOf(Answer answer) {
        String tag = String.valueOf(answer.tag());
        return Long.parseLong(tag.substring(tag.indexOf(' ') + 1));
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
