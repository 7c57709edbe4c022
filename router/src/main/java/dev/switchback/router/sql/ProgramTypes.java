package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A session's part in {@link ToldTypes}: it is shown its program's numbers, also where it asks the catalog for a type by name. */
final class ProgramTypes {
    private static final int LONGEST_BYTES = 1 << 10;

    // The catalog pg_type, and its columns oid and typarray.
    private static final int CATALOG = 1247;
    private static final int OWN_NUMBER = 1;
    private static final int ARRAYS_NUMBER = 15;

    private static final int BYTES_AFTER_ORIGIN = 12;
    private static final Pattern BY_NAME = Pattern.compile(
            "(?is)from\\s+(?:pg_catalog\\.)?pg_type\\b.*\\bwhere\\b.*(?:\\btypname\\s*=|\\boid\\s*=\\s*(?:to_regtype|\\S+::regtype))");

    /** Its answer has numbers that cannot be told from others. */
    private static final Pattern OTHER_CATALOG =
            Pattern.compile("(?i)\\bpg_(?!type\\b|namespace\\b|catalog\\b)|typelem|typbasetype");

    /** Asked only after the login, so that a stranger leaves nothing behind. */
    private final Supplier<ToldTypes> told;

    private final TypeNumbers types;

    /** Drivers differ in which parameters they log in with. */
    private final String program;

    private final BitSet numberColumns = new BitSet(0);
    private boolean isAsking;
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

    /**
     * Before a query or a Bind is sent. A driver that binds parameters may read in binary form, and asks on each connection unless it is
     * Django's, for hstore. So it is left with the store's own numbers for all else.
     */
    void watch(Message message, @Nullable CharSequence sql, Upstream server) {
        if (sql == null
                || message.bytes().length > LONGEST_BYTES
                || sql.length() > LONGEST_BYTES
                || !sql.toString().contains("typarray")) {
            return;
        }
        if (BY_NAME.matcher(sql).find()
                && !OTHER_CATALOG.matcher(sql).find()
                && (message.type() == Frontend.QUERY || new String(message.bytes(), ISO_8859_1).contains("hstore"))) {
            server.inTurn(() -> isAsking = true, null);
        }
    }

    void endResult() {
        isAsking = false;
        numberColumns.clear();
    }

    Part toClient(Part reply) {
        if (isAsking && reply.type() == Backend.ROW_DESCRIPTION) {
            findNumberColumns(reply.body());
        }
        boolean hasNumbers =
                !numberColumns.isEmpty() && reply.type() == Backend.DATA_ROW && reply.isFirst() && reply.isLast();
        return hasNumbers ? withToldNumbers(Backend.readValues(reply.body())) : reply;
    }

    private void findNumberColumns(ByteBuf description) {
        int count = Wire.readCount(description);
        for (int at = 0; at < count; at++) {
            int table = Wire.skipText(description).readInt();
            int column = description.readShort();
            boolean isText =
                    description.skipBytes(BYTES_AFTER_ORIGIN - Short.BYTES).readShort() == 0;
            numberColumns.set(at, isText && table == CATALOG && (column == OWN_NUMBER || column == ARRAYS_NUMBER));
        }
    }

    private Part withToldNumbers(List<byte @Nullable []> values) {
        ByteBuf row = Unpooled.buffer().writeByte(Backend.DATA_ROW).writeInt(0).writeShort(values.size());
        for (int at = 0; at < values.size(); at++) {
            byte[] value = values.get(at);
            if (value == null) {
                row.writeInt(-1);
            } else {
                byte[] shown = numberColumns.get(at)
                        ? tell(new String(value, ISO_8859_1)).getBytes(ISO_8859_1)
                        : value;
                row.writeInt(shown.length).writeBytes(shown);
            }
        }
        return new Part(Backend.DATA_ROW, row.setInt(1, row.writerIndex() - 1), true, true);
    }

    private String tell(String inStore) {
        int number = Integer.parseUnsignedInt(inStore);
        String name = types.names().get(number);
        int shown = types.toClient(number);
        hasNews |= name != null && told.get().note(program, name, shown);
        return Integer.toUnsignedString(shown);
    }
}
