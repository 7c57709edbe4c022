package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Copies the flat table from one server to another by binary {@code COPY}, a stream for each core. */
record TableCopy(DirectShards from, DirectShards to, Employees employees) {
    private static final int BUFFER_BYTES = 1 << 17;

    /** The least time that the move could take: no load and no compare. It tries both places for the primary key. */
    double offlineSeconds() {
        return Math.min(offlineSeconds(false), offlineSeconds(true));
    }

    void createTable(boolean withKey) {
        String table = Resources.sql("flat-schema");
        to.execute(withKey ? table : table.replace("PRIMARY KEY", "NOT NULL"));
    }

    /** {@code snapshot} is one that the source has exported. */
    void copyRows(@Nullable String snapshot) {
        int streams = from.streamsForAllCores();
        from.inParallel(streams, (source, shard, stream) -> {
            if (snapshot != null) {
                DirectShards.execute(
                        source, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + snapshot + "'");
            }
            try (Connection target = to.connect(0)) {
                CopyIn in = copyApi(target).copyIn("COPY employees FROM STDIN (FORMAT binary)");
                CopyOut out = rows(source, KeyRange.share(employees, stream, streams), "");
                // The driver would send each row in a message of its own.
                ByteArrayOutputStream buffer = new ByteArrayOutputStream();
                for (byte[] row = out.readFromCopy(); row != null; row = out.readFromCopy()) {
                    buffer.writeBytes(row);
                    if (buffer.size() >= BUFFER_BYTES) {
                        in.writeToCopy(buffer.toByteArray(), 0, buffer.size());
                        buffer.reset();
                    }
                }
                in.writeToCopy(buffer.toByteArray(), 0, buffer.size());
                return in.endCopy();
            }
        });
    }

    /** Both indexes are built at the same time, each by parallel workers. */
    void buildIndexes(boolean keyToo) {
        List<String> indexes = keyToo
                ? List.of(Resources.sql("flat-index"), "CREATE UNIQUE INDEX employees_pkey ON employees (id)")
                : List.of(Resources.sql("flat-index"));
        String settings = Resources.sql("limit-settings").formatted(to.streamsForAllCores());
        to.inParallel(
                indexes.size(),
                (connection, shard, index) -> DirectShards.execute(connection, settings + indexes.get(index)));
        if (keyToo) {
            to.execute("ALTER TABLE employees ADD PRIMARY KEY USING INDEX employees_pkey");
        }
    }

    /** The range's rows in the binary format, one a message. The first message begins with the format's header. */
    static CopyOut rows(Connection connection, KeyRange range, String order) throws SQLException {
        return copyApi(connection)
                .copyOut("COPY (SELECT * FROM employees WHERE %s %s) TO STDOUT (FORMAT binary)"
                        .formatted(range.condition(), order));
    }

    private double offlineSeconds(boolean keyFirst) {
        long start = System.nanoTime();
        createTable(keyFirst);
        copyRows(null);
        buildIndexes(!keyFirst);
        double seconds = (System.nanoTime() - start) / 1e9;
        if (to.sum("SELECT count(*) FROM employees") != employees.count()) {
            throw new IllegalStateException("the offline copy lost rows");
        }
        to.execute("DROP TABLE employees");
        Bench.progress(
                "  offline, primary key %s: %.2f s".formatted(keyFirst ? "in place" : "built afterwards", seconds));
        return seconds;
    }

    private static CopyManager copyApi(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }
}
