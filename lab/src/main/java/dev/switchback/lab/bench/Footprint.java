package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * All that Switchback holds in a fleet at one moment, by name and summed over a store's shards or a kind of node.
 *
 * @param levels what must not grow with the writes
 * @param counters what is used up as they go
 */
record Footprint(long nanos, SortedMap<String, Long> levels, SortedMap<String, Long> counters) {
    private static final Set<String> NODES = Set.of("controller", "router", "agent");

    static Footprint of(Rig rig) {
        Footprint footprint =
                new Footprint(System.nanoTime(), new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        Fleet.superuserUrls(rig.fleetFolder())
                .forEach((store, urls) ->
                        new DirectShards(urls).inParallel(1, (connection, _, _) -> footprint.add(store, connection)));
        rig.fleet().processes().stream()
                .filter(process -> NODES.contains(process.role()))
                .forEach(node -> footprint.add(rig.fleetFolder().toFile(), node));
        return footprint;
    }

    private Footprint add(String store, Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet tables = statement.executeQuery(Resources.sql("own-tables"))) {
            while (tables.next()) {
                String table = store + " " + tables.getString(1);
                add(levels, table + " rows", tables.getLong(2));
                add(levels, table + " kB", tables.getLong(3) >> 10);
                add(counters, table + " blocks visited", tables.getLong(4));
            }
        }
        Map<String, String> used = Map.of(
                " transaction ids", "pg_snapshot_xmax(pg_current_snapshot())::text::bigint",
                " multixacts", "mxid_age('1')",
                " bytes of WAL", "pg_current_wal_lsn() - '0/0'");
        for (var each : used.entrySet()) {
            add(counters, store + each.getKey(), DirectShards.number(connection, "SELECT " + each.getValue()));
        }
        return this;
    }

    private void add(File fleetFolder, FleetProcess node) {
        add(levels, node.role() + "s' live heap kB", liveHeapBytes(node) >> 10);
        add(levels, node.role() + "s' logs kB", bytesIn(new File(fleetFolder, "logs/" + node.name() + ".log")) >> 10);
        add(levels, node.role() + "s' folders kB", bytesIn(new File(fleetFolder, "data/" + node.name())) >> 10);
    }

    private static void add(Map<String, Long> amounts, String name, long amount) {
        amounts.merge(name, amount, Long::sum);
    }

    /** The histogram's last line is the total, and it counts only what is still reachable. */
    private static long liveHeapBytes(FleetProcess node) {
        String histogram = FleetMembers.run(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        Long.toString(node.pid()),
                        "GC.class_histogram")
                .strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    /** Files come and go meanwhile, which {@code Files.walk} would take for an error. */
    private static long bytesIn(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Stream.of(inside).mapToLong(Footprint::bytesIn).sum();
    }
}
