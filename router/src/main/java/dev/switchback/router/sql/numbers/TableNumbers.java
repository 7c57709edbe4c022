package dev.switchback.router.sql.numbers;

import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A result names each column's table by its number. pgjdbc asks the catalog about those, keeps the answers for its connection's life, and
 * writes an {@code updateRow} by them. So once its session has changed server, it is shown numbers that it has never seen, and its
 * question is put in the present server's.
 */
public final class TableNumbers {
    private static final long FIRST_STAND_IN = 2_000_000_000L;
    private static final int BYTES_PER_ENTRY = 96;

    /** A number that has been forgotten finds nothing. */
    private static final int MOST = 10_000;

    private static final Pattern QUESTION = Pattern.compile(
            "(?s)SELECT c\\.oid, a\\.attnum, (a\\.attname, c\\.relname, .*? JOIN \\()(SELECT -?\\d{1,10} AS oid ?, [^)]*)\\) vals ON .*");
    private static final Pattern ASKED_COLUMN = Pattern.compile("(-?\\d{1,10})(?: AS oid ?)?, (-?\\d{1,5})");

    public record Column(int table, int place) {}

    private static final Column NOWHERE = new Column(0, 0);

    private final boolean isPgjdbc;

    // All three are of the present server.
    private final Map<Integer, Integer> standInsByTable = new HashMap<>(0);
    private final Map<Integer, Integer> tablesByStandIn = new HashMap<>(0);
    private final Map<Column, Column> followed = new HashMap<>(0);

    private long highestShown;
    private boolean hasChangedServer;

    /** Any other client may put such a number into SQL of its own. R2DBC sends the same keys, with the encoding in lower case. */
    public TableNumbers(Map<String, String> login) {
        isPgjdbc = login.keySet().containsAll(List.of("DateStyle", "TimeZone"))
                && "UTF8".equals(login.get("client_encoding"));
    }

    public static boolean isQuestion(CharSequence sql) {
        return QUESTION.matcher(sql).matches();
    }

    public boolean areWatched() {
        return isPgjdbc;
    }

    int heldBytes() {
        return (2 * standInsByTable.size() + followed.size()) * BYTES_PER_ENTRY;
    }

    /** The next may have been restored from a dump, so its address tells nothing. */
    public void changeServer() {
        hasChangedServer = highestShown != 0;
        followed.clear();
        forgetStandIns();
    }

    private void forgetStandIns() {
        standInsByTable.clear();
        tablesByStandIn.clear();
    }

    public int toClient(int table) {
        if (!isPgjdbc || !TypeNumbers.isUsers(table)) {
            return table;
        }
        if (!hasChangedServer) {
            highestShown = Math.max(highestShown, Integer.toUnsignedLong(table));
            return table;
        }
        Integer standIn = standInsByTable.get(table);
        if (standIn == null) {
            if (standInsByTable.size() == MOST) {
                forgetStandIns();
            }
            highestShown = Math.max(highestShown + 1, FIRST_STAND_IN);
            standIn = (int) highestShown;
            standInsByTable.put(table, standIn);
            tablesByStandIn.put(standIn, table);
        }
        return standIn;
    }

    /** A statement has been prepared again, and its driver goes on with the first description. Both are as the client would be shown them. */
    public void follow(List<Column> first, List<Column> again) {
        for (int at = 0; at < Math.min(first.size(), again.size()) && followed.size() < MOST; at++) {
            followed.put(first.get(at), again.get(at));
        }
    }

    /** Gives a Parse or a query, which is changed if it is that question. */
    public byte[] toServer(Message message) {
        boolean isParse = message.type() == Frontend.PARSE;
        if (!hasChangedServer || !(isParse || message.type() == Frontend.QUERY)) {
            return message.bytes();
        }
        ByteBuf body = message.body();
        String name = isParse ? Wire.readText(body) : "";
        Matcher question = QUESTION.matcher(message.textAt(body));
        if (!question.matches()) {
            return message.bytes();
        }
        String sql = "SELECT vals.oid::pg_catalog.oid, vals.attnum::pg_catalog.int2, " + question.group(1) + "VALUES "
                + ASKED_COLUMN
                        .matcher(question.group(2))
                        .results()
                        .map(this::row)
                        .collect(Collectors.joining(", "))
                + ") vals (oid, attnum, relation, place) ON c.oid = vals.relation::pg_catalog.oid AND a.attnum = vals.place";
        ByteBuf out = Unpooled.buffer();
        if (isParse) {
            Frontend.parse(out, name, sql);
        } else {
            Frontend.query(out, sql);
        }
        return ByteBufUtil.getBytes(out);
    }

    private String row(MatchResult asked) {
        Column known = new Column((int) Long.parseLong(asked.group(1)), Integer.parseInt(asked.group(2)));
        Column shownHere = followed.getOrDefault(known, known);
        Integer table = tablesByStandIn.get(shownHere.table());
        Column there = !TypeNumbers.isUsers(known.table())
                ? known
                : table == null ? NOWHERE : new Column(table, shownHere.place());
        return "(" + known.table() + ", " + known.place() + ", " + there.table() + ", " + there.place() + ")";
    }
}
