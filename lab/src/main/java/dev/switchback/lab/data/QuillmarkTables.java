package dev.switchback.lab.data;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Snapshot;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Loads Quillmark's table and reads its layouts back, with SQL that owes nothing to the product's. */
public final class QuillmarkTables {
    /** The load leaves ids from here up, and below 1, to whoever else wants to write. */
    public static final int FIRST_FREE_ID = 1_000_000_000;

    private static final int COPY_BUFFER_CHARS = 1 << 16;
    private static final int FETCH_ROWS = 2000;
    private static final List<String> TABLES = List.of("employees", "pay_periods", "pay_histories");

    /** What the tables are like: before the split, with both layouts, after it, or {@link Employees.Shape#FLAT}. */
    enum Query {
        OLD,
        BOTH,
        NEW,
        FLAT,
        /** {@link Employees.Shape#WIDE} with both layouts, or after the split. */
        WIDE;

        String sql() {
            return Resources.sql("read-" + name().toLowerCase(Locale.ROOT));
        }
    }

    private QuillmarkTables() {}

    /** Creates the table on each shard and fills it. */
    public static void load(DirectShards shards, Employees employees) {
        load(shards, employees, ShardSlice.WHOLE);
    }

    public static void load(DirectShards shards, Employees employees, ShardSlice part) {
        DirectShards own = new DirectShards(IntStream.range(0, shards.count())
                .filter(part::has)
                .mapToObj(shards.urls()::get)
                .toList());
        boolean example = employees.shape() == Employees.Shape.PAY_HISTORY;
        String shape = employees.shape().name().toLowerCase(Locale.ROOT);
        own.execute(example ? Resources.example("quillmark/schema.sql") : Resources.sql(shape + "-schema"));
        int streams = own.streamsForAllCores();
        shards.inParallel(part, streams, (connection, shard, stream) -> {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY employees FROM STDIN");
            StringBuilder lines = new StringBuilder();
            int last = (int) ((long) employees.count() * (stream + 1) / streams);
            for (int id = (int) ((long) employees.count() * stream / streams) + 1; id <= last; id++) {
                if (id % shards.count() == shard) {
                    lines.append(employees.copyLine(id));
                }
                if (lines.length() >= COPY_BUFFER_CHARS || id == last) {
                    byte[] bytes = lines.toString().getBytes(StandardCharsets.UTF_8);
                    copy.writeToCopy(bytes, 0, bytes.length);
                    lines.setLength(0);
                }
            }
            return copy.endCopy();
        });
        if (!example) {
            own.execute(Resources.sql(shape + "-index"));
        }
        own.execute("VACUUM (FREEZE, ANALYZE) employees");
    }

    /** One snapshot of each shard. It holds table locks while it reads, so expand and contract would wait for it. */
    static List<Snapshot> read(DirectShards shards, String query, String step, boolean settled) {
        return read(shards, ShardSlice.WHOLE, query, step, settled);
    }

    static List<Snapshot> read(DirectShards shards, ShardSlice part, String query, String step, boolean settled) {
        return shards.inParallel(part, 1, (connection, shard, stream) -> {
            connection.setAutoCommit(false);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            // Before the snapshot, to which a table that is rewritten later would look empty.
            for (String table : TABLES.stream().filter(query::contains).toList()) {
                DirectShards.execute(connection, "LOCK " + table + " IN ACCESS SHARE MODE");
            }
            long from = System.nanoTime();
            long lastId = DirectShards.number(connection, "SELECT max(id) FROM employees WHERE id < ?", FIRST_FREE_ID);
            long[] contents = new long[(int) (Math.max(0, lastId) / shards.count()) + 1];
            Snapshot snapshot = new Snapshot(
                    step, shard, shards.count(), settled, from, System.nanoTime(), contents, new ArrayList<>());
            try (Statement statement = connection.createStatement()) {
                statement.setFetchSize(FETCH_ROWS);
                try (ResultSet rows = statement.executeQuery(query)) {
                    while (rows.next()) {
                        take(rows, snapshot, shards.count());
                    }
                }
            }
            return snapshot;
        });
    }

    private static void take(ResultSet row, Snapshot snapshot, int shards) throws SQLException {
        long id = row.getLong("id");
        boolean placed = Math.floorMod(id, shards) == snapshot.shard();
        if (!placed || !row.getBoolean("whole")) {
            snapshot.unequalKeys().add(id);
        }
        byte[] record = row.getBytes("record");
        if (placed && record != null && id >= 1 && id < FIRST_FREE_ID) {
            snapshot.contents()[(int) (id / shards)] = Content.of(id, record);
        }
    }
}
