package dev.switchback.agent;

import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.StoreDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Checks every store as this agent sees it, because it may be given any shard. */
record StoreCheckup(StoreDriver driver, SearchDriver search) {
    private static final int AT_ONCE = 64;

    Checkup run(Checkup.OfStores request) {
        List<Supplier<List<Finding>>> checks = new ArrayList<>();
        for (StoreSpec store : request.stores()) {
            List<String> tables = request.tables().getOrDefault(store.name(), List.of());
            IntStream.range(0, store.shards().size())
                    .forEach(shard -> checks.add(() -> driver.examine(store, shard, tables, request.freeDiskBytes())));
        }
        request.searchStores().forEach(store -> checks.add(() -> search.examine(store)));
        return new Checkup(checks.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, Supplier::get))
                .flatMap(List::stream)
                .toList());
    }
}
