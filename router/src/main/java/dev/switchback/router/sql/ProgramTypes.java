package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A session's part in {@link ToldTypes}: it is shown its program's numbers, also where it asks the catalog for a type by name. */
final class ProgramTypes {
    private static final int LONGEST_BYTES = 1 << 10;

    // The types oid and oid[].
    private static final int NUMBER = 26;
    private static final int NUMBERS = 1028;

    /** What a RowDescription has of a column between its name and its type, and between that and its format. */
    private static final int BYTES_BESIDE_TYPE = 6;

    /** In the binary form of an array with one dimension. */
    private static final int ARRAY_HEADER_BYTES = 20;

    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern BY_NAME = Pattern.compile(
            "(?is)from\\s+(?:pg_catalog\\.)?pg_type\\b.*\\bwhere\\b.*(?:\\btypname\\s*=|\\boid\\s*=\\s*(?:to_regtype|\\S+::regtype))");

    /** Drivers that ask for this much do so on each connection. */
    private static final Pattern OTHER_CATALOG =
            Pattern.compile("(?i)\\bpg_(?!type\\b|namespace\\b|catalog\\b)|typelem|typbasetype");

    /** How pgjdbc asks for a type by its name, for its array, and for an array's element. */
    private static final Pattern OF_PGJDBC = Pattern.compile(
            "SELECT (?:pg_type\\.oid, typname|t\\.oid, t\\.typname|t\\.typarray, arr\\.typname) {3}FROM pg_catalog\\.pg_type "
                    + "|SELECT e\\.oid, [^;]{1,80}, n\\.nspname, e\\.typname FROM pg_catalog\\.pg_type t JOIN ");

    /** Its caller may register the composite for all of its connections. */
    private static final String OF_PSYCOPG2 = "SELECT t.oid, typarray, attname, atttypid";

    private enum Asker {
        /** Its text is known. */
        DRIVER,
        /** A driver, if it asks for several numbers. */
        MAYBE_DRIVER,
        APPLICATION
    }

    /** @param isForProgram its answer may be kept for other connections */
    private record Question(String portal, boolean isForProgram, Asker asker) {}

    /** Asked only after the login, so that a stranger leaves nothing behind. */
    private final Supplier<ToldTypes> told;

    private final TypeNumbers types;

    /** Drivers differ in which parameters they log in with. */
    private final String program;

    /** By their places in the answer that is coming. */
    private final Map<Integer, UnaryOperator<byte[]>> numberColumns = new HashMap<>(0);

    /** Of that answer. */
    private final List<String> columnNames = new ArrayList<>(0);

    private @Nullable Question bound;
    private @Nullable Question answered;
    private boolean hasNews;

    ProgramTypes(Supplier<ToldTypes> told, TypeNumbers types, Credentials login) {
        this.told = told;
        this.types = types;
        this.program = Integer.toHexString(
                (login.database() + new TreeSet<>(login.parameters().keySet())).hashCode());
    }

    boolean hasNews() {
        return hasNews;
    }

    /** Between transactions, and the next may be sent behind it. */
    void agreeWith(Upstream server, Entry entry) {
        hasNews = false;
        keepToldNumbers();
        String sql = entry.toldTypesSql();
        if (sql != null) {
            Answer kept = server.run(sql, told.get().forStore());
            server.whenQuiet(() -> {
                if (kept.succeeded()) {
                    told.get().takeFromStore(kept.text());
                    keepToldNumbers();
                }
            });
        }
    }

    private void keepToldNumbers() {
        told.get().of(program).forEach(types::keep);
    }

    /** Before a query or a Bind is sent. */
    void watch(Message message, @Nullable CharSequence sql, Upstream server) {
        Question question = sql == null ? null : questionIn(message, sql);
        if (message.type() == Frontend.BIND) {
            bound = question;
        } else if (question != null) {
            server.inTurn(() -> answered = question, null);
        }
    }

    /** Before an Execute is sent. Its client may have had the columns described long ago. */
    void watchRun(Message execute, Upstream server) {
        Question question = bound;
        if (question != null && question.portal().equals(Wire.readText(execute.body()))) {
            server.describePortal(question.portal(), description -> {
                        answered = question;
                        findNumberColumns(description.body());
                    })
                    .onFailure(server::failClient);
        }
    }

    /**
     * A driver asks for a type together with its array, or, as asyncpg, its elemtype. Anyone else may go on to use the number in SQL. A driver that binds parameters
     * asks on each connection unless it is Django's, for hstore. It may read in binary form, so its later sessions get the store's own numbers.
     */
    private static @Nullable Question questionIn(Message message, CharSequence sql) {
        boolean isSimple = message.type() == Frontend.QUERY;
        String portal = isSimple ? "" : Wire.readText(message.body());
        if (OF_PGJDBC.matcher(sql).lookingAt()
                || TypeLookup.OF_ASYNCPG.matcher(sql).lookingAt()) {
            return new Question(portal, false, Asker.DRIVER);
        }
        if (message.bytes().length > LONGEST_BYTES || sql.length() > LONGEST_BYTES) {
            return null;
        }
        String text = sql.toString();
        if (!text.contains("pg_type") || !BY_NAME.matcher(text).find()) {
            return null;
        }
        if (!text.contains("typarray") && !text.contains("AS elemtype")) {
            return new Question(portal, false, Asker.APPLICATION);
        }
        boolean isForProgram = OTHER_CATALOG.matcher(text).find()
                ? isSimple && text.startsWith(OF_PSYCOPG2)
                : isSimple || new String(message.bytes(), ISO_8859_1).contains("hstore");
        return new Question(portal, isForProgram, Asker.MAYBE_DRIVER);
    }

    void endResult() {
        answered = null;
        numberColumns.clear();
    }

    Part toClient(Part reply) {
        if (answered != null && reply.type() == Backend.ROW_DESCRIPTION) {
            findNumberColumns(reply.body());
        }
        boolean hasNumbers =
                !numberColumns.isEmpty() && reply.type() == Backend.DATA_ROW && reply.isFirst() && reply.isLast();
        return hasNumbers ? withToldNumbers(Backend.readValues(reply.body())) : reply;
    }

    private void findNumberColumns(ByteBuf description) {
        columnNames.clear();
        int count = Wire.readCount(description);
        for (int at = 0; at < count; at++) {
            columnNames.add(Wire.readText(description));
            int type = description.skipBytes(BYTES_BESIDE_TYPE).readInt();
            boolean isText = description.skipBytes(BYTES_BESIDE_TYPE).readShort() == 0;
            if (type == NUMBER) {
                numberColumns.put(at, isText ? this::tellInText : this::tellInBinary);
            } else if (type == NUMBERS) {
                numberColumns.put(at, isText ? this::tellInText : this::tellInBinaryArray);
            }
        }
        if (answered != null && answered.asker() == Asker.MAYBE_DRIVER && numberColumns.size() == 1) {
            answered = new Question(answered.portal(), false, Asker.APPLICATION);
        }
    }

    private Part withToldNumbers(List<byte @Nullable []> values) {
        ByteBuf row = Unpooled.buffer().writeByte(Backend.DATA_ROW).writeInt(0).writeShort(values.size());
        for (int at = 0; at < values.size(); at++) {
            byte[] value = values.get(at);
            if (value == null) {
                row.writeInt(-1);
            } else {
                byte[] shown =
                        numberColumns.getOrDefault(at, UnaryOperator.identity()).apply(value);
                row.writeInt(shown.length).writeBytes(shown);
            }
        }
        noteContainer(values);
        return new Part(Backend.DATA_ROW, row.setInt(1, row.writerIndex() - 1), true, true);
    }

    /** No store lists its tables' rows, so only asyncpg's tree tells that they hold numbers. Its binary values have been changed in place. */
    private void noteContainer(List<byte @Nullable []> values) {
        byte[] number = valueOf("oid", values);
        byte[] element = valueOf("elemtype", values);
        if (answered == null || answered.asker() != Asker.DRIVER || number == null || number.length != Integer.BYTES) {
            return;
        }
        int known = Unpooled.wrappedBuffer(number).readInt();
        if (Arrays.equals(valueOf("kind", values), new byte[] {'c'})) {
            types.unlisted().noteContainer(known, Entry.Container.COMPOSITE);
        } else if (element != null && !Arrays.equals(element, new byte[Integer.BYTES])) {
            types.unlisted().noteContainer(known, Entry.Container.ARRAY);
        }
    }

    private byte @Nullable [] valueOf(String column, List<byte @Nullable []> values) {
        int place = columnNames.indexOf(column);
        return place < 0 ? null : values.get(place);
    }

    private byte[] tellInText(byte[] value) {
        return DIGITS.matcher(new String(value, ISO_8859_1))
                .replaceAll(number -> Integer.toUnsignedString(tell(Integer.parseUnsignedInt(number.group()))))
                .getBytes(ISO_8859_1);
    }

    private byte[] tellInBinary(byte[] value) {
        ByteBuf number = Unpooled.wrappedBuffer(value);
        return number.setInt(0, tell(number.getInt(0))).array();
    }

    private byte[] tellInBinaryArray(byte[] value) {
        ByteBuf array = Unpooled.wrappedBuffer(value);
        array.skipBytes(array.getInt(0) == 1 ? ARRAY_HEADER_BYTES : value.length);
        while (array.isReadable()) {
            if (array.readInt() == Integer.BYTES) {
                int at = array.readerIndex();
                array.setInt(at, tell(array.readInt()));
            }
        }
        return value;
    }

    private int tell(int number) {
        if (answered != null && answered.asker() == Asker.APPLICATION) {
            types.noteToldAsItIs(number);
            return number;
        }
        String name = types.names().get(number);
        int shown = types.register(number);
        hasNews |= name != null
                && answered != null
                && answered.isForProgram()
                && told.get().note(program, name, shown);
        return shown;
    }
}
