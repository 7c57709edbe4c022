package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.load.Waiting;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Brings about the collections that are hours apart, and counts in the stores themselves what they have deleted. */
record TombstoneCollections(FleetInfo fleet, Faults.Levers levers) {
    private static final int LOOKS = 8;
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** An index is left alone until it has a thousand. */
    private static final int ENOUGH_FOR_AN_INDEX = 1_100;

    long collectIn(String store, String dataset) {
        DirectShards shards = DirectShards.of(fleet, store);
        return orNone(() -> {
            Set<String> before = versionRows(shards, dataset);
            return firstFound(() -> {
                levers.skipADay();
                Waiting.sleep(BETWEEN_LOOKS);
                Set<String> left = versionRows(shards, dataset);
                return before.stream().filter(key -> !left.contains(key)).count();
            });
        });
    }

    /** An agent counts an index's tombstones when it starts, and then by a timer that no clock moves. */
    long collectInIndex() {
        long collected = restartForIndex();
        // Another fault may have spoiled the agent's one try.
        return collected > 0 ? collected : restartForIndex();
    }

    private long restartForIndex() {
        return orNone(() -> {
            new SpareRecords(fleet).makeAndDelete(ENOUGH_FOR_AN_INDEX);
            long before = firstFound(() -> {
                Waiting.sleep(BETWEEN_LOOKS);
                long found = inIndex();
                return found >= ENOUGH_FOR_AN_INDEX ? found : 0;
            });
            levers.restartAgents();
            return firstFound(() -> {
                Waiting.sleep(BETWEEN_LOOKS.multipliedBy(2));
                long gone = before - inIndex();
                // A few go whenever deleted records are made again.
                return gone > ENOUGH_FOR_AN_INDEX / 2 ? gone : 0;
            });
        });
    }

    private long inIndex() {
        return SearchServer.of(fleet).tombstones(ExpectedDocuments.INDEX + "-*");
    }

    private static Set<String> versionRows(DirectShards shards, String dataset) {
        return texts(
                shards, "SELECT concat_ws('/', k1, to_jsonb(v) ->> 'k2') FROM switchback_" + dataset + ".versions v");
    }

    static Set<String> texts(DirectShards shards, String query) {
        return shards
                .inParallel(1, (connection, _, _) -> {
                    List<String> keys = new ArrayList<>();
                    try (Statement statement = connection.createStatement();
                            ResultSet rows = statement.executeQuery(query)) {
                        while (rows.next()) {
                            keys.add(rows.getString(1));
                        }
                    }
                    return keys;
                })
                .stream()
                .flatMap(List::stream)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static long firstFound(LongSupplier look) {
        long found = 0;
        for (int looks = 0; looks < LOOKS && found == 0; looks++) {
            found = orNone(look);
        }
        return found;
    }

    private static long orNone(LongSupplier count) {
        try {
            return count.getAsLong();
        } catch (RuntimeException downOrRefused) {
            return 0;
        }
    }
}
