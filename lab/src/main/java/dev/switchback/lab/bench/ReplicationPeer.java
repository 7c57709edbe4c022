package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** PostgreSQL's own logical replication of the flat table, tuned, and then an ordered compare. It needs a superuser. */
final class ReplicationPeer {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration RECHECK_INTERVAL = Duration.ofMillis(5);
    private static final int MOST_RECHECKS = 2000;

    /** Two ways to fill the table. Either builds the secondary index afterwards. */
    enum Sync {
        /** A subscription for each core copies one range of ids, which a row filter picks. */
        SUBSCRIPTIONS,
        /** Parallel {@code COPY} from the slot's snapshot, with the primary key built afterwards; then one subscription. */
        SNAPSHOT
    }

    private final TableCopy copy;
    private final DirectShards source;
    private final DirectShards target;
    private final Servers servers;

    /** Both, as their superusers. */
    record Servers(DirectShards source, DirectShards target) {
        /** Changes the settings of both servers, and restarts them. */
        static Servers prepare(Rig rig, String store) {
            Map<String, List<String>> urls = Fleet.superuserUrls(rig.fleetFolder());
            Function<String, DirectShards> superuser = name -> new DirectShards(Objects.requireNonNull(urls.get(name)));
            for (String name : List.of(DirectShards.MAIN, store)) {
                Resources.sql("replication-settings").lines().forEach(superuser.apply(name)::execute);
                rig.signal(name + "-0", "INT");
                rig.awaitEnd(name + "-0");
            }
            rig.restartWhatIsDown();
            return new Servers(superuser.apply(DirectShards.MAIN), superuser.apply(store));
        }

        String subscription(String name, String options) {
            return "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' PUBLICATION %1$s WITH (binary = true, synchronous_commit = off%3$s)"
                    .formatted(name, source.urls().getFirst(), options);
        }

        void awaitTablesCopied() {
            awaitZero(target, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r')");
        }

        /** Returns once the target has applied all that the source has committed so far. */
        void awaitCaughtUp() {
            long written = source.sum("SELECT pg_current_wal_lsn() - '0/0'");
            long subscriptions = target.sum("SELECT count(*) FROM pg_subscription");
            awaitZero(
                    target,
                    "SELECT %d - count(*) FROM pg_stat_subscription WHERE relid IS NULL AND received_lsn - '0/0' >= %d"
                            .formatted(subscriptions, written));
        }
    }

    private ReplicationPeer(TableCopy copy, Servers servers) {
        this.copy = copy;
        this.source = servers.source();
        this.target = servers.target();
        this.servers = servers;
    }

    static ReplicationPeer prepare(Rig rig, TableCopy copy, String store) {
        return new ReplicationPeer(copy, Servers.prepare(rig, store));
    }

    /** Gives the number of rows that the compare found to differ. */
    long migrate(Sync sync) {
        long start = System.nanoTime();
        switch (sync) {
            case SUBSCRIPTIONS -> syncBySubscriptions();
            case SNAPSHOT -> syncFromSnapshot();
        }
        awaitCaughtUp();
        Bench.progress("  caught up after %.2f s".formatted((System.nanoTime() - start) / 1e9));
        return compare();
    }

    void awaitCaughtUp() {
        servers.awaitCaughtUp();
    }

    private void syncBySubscriptions() {
        int streams = source.streamsForAllCores();
        copy.createTable(true);
        target.inParallel(streams, (connection, shard, stream) -> {
            KeyRange range = KeyRange.share(copy.employees(), stream, streams);
            source.execute(
                    "CREATE PUBLICATION part_%d FOR TABLE employees WHERE (%s)".formatted(stream, range.condition()));
            return DirectShards.execute(connection, servers.subscription("part_" + stream, ""));
        });
        servers.awaitTablesCopied();
        copy.buildIndexes(false);
    }

    private void syncFromSnapshot() {
        source.execute("CREATE PUBLICATION whole FOR TABLE employees");
        copy.createTable(false);
        // The snapshot lasts as long as the connection that made the slot.
        try (Connection slot =
                        source.connect(0, "?replication=database&preferQueryMode=simple&assumeMinServerVersion=15");
                Statement statement = slot.createStatement();
                ResultSet made =
                        statement.executeQuery("CREATE_REPLICATION_SLOT whole LOGICAL pgoutput (SNAPSHOT 'export')")) {
            made.next();
            copy.copyRows(made.getString("snapshot_name"));
        } catch (SQLException e) {
            throw new IllegalStateException("the replication slot could not be made", e);
        }
        copy.buildIndexes(true);
        target.execute(servers.subscription("whole", ", copy_data = false, create_slot = false"));
    }

    /** Each stream keeps both servers busy, so half as many as there are cores use them all. */
    private long compare() {
        int streams = Math.max(1, source.streamsForAllCores() / 2);
        return source
                .inParallel(streams, (from, shard, stream) -> {
                    try (Connection to = target.connect(0)) {
                        DirectShards.execute(from, "SET enable_sort = off; SET jit = off");
                        DirectShards.execute(to, "SET enable_sort = off; SET jit = off");
                        KeyRange range = KeyRange.share(copy.employees(), stream, streams);
                        return stillDiffering(from, to, OrderedCompare.differences(from, to, range));
                    }
                })
                .stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** A row that was in flight agrees at some later look. */
    private static int stillDiffering(Connection from, Connection to, List<Long> ids) throws SQLException {
        List<Long> left = ids;
        for (int look = 0; look < MOST_RECHECKS && !left.isEmpty(); look++) {
            List<Long> differing = new ArrayList<>();
            for (long id : left) {
                differing.addAll(OrderedCompare.differences(from, to, new KeyRange(id - 1, id)));
            }
            left = differing;
            Waiting.sleep(left.isEmpty() ? Duration.ZERO : RECHECK_INTERVAL);
        }
        return left.size();
    }

    private static void awaitZero(DirectShards server, String query) {
        try (Connection connection = server.connect(0)) {
            Waiting.until("replication has caught up", PATIENCE, () -> {
                try {
                    return DirectShards.number(connection, query) == 0;
                } catch (SQLException e) {
                    throw new IllegalStateException(query + " failed", e);
                }
            });
        } catch (SQLException e) {
            throw new IllegalStateException("the target is out of reach", e);
        }
    }
}
