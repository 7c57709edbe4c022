package dev.switchback.protocol.orders;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The URLs that an agent holds of the shards that have been readdressed. It posts this before it obeys its first orders since a recovery
 * of the controllers, also if they have the same URLs: an agent that knows less may speak later. The reply is the current {@link Orders}.
 */
public record HeldAddresses(Past past, Map<String, String> urls) {
    public static final String PATH = "/v1/agents/addresses";

    /** Present if the offered orders come after a recovery that the held ones do not. */
    public static Optional<HeldAddresses> before(Orders offered, Orders held) {
        if (held.changes() == null
                || held.changes().changedAt().isEmpty()
                || offered.revision() <= held.revision()
                || !Past.isRecoveryBetween(held.changes(), offered.changes())) {
            return Optional.empty();
        }
        Map<String, String> urls = urlsOf(held);
        urls.keySet().retainAll(held.changes().changedAt().keySet());
        return Optional.of(new HeldAddresses(held.changes(), urls));
    }

    private static Map<String, String> urlsOf(Orders orders) {
        Map<String, String> urls = new TreeMap<>();
        orders.datasets().stream().flatMap(HeldAddresses::storesOf).forEach(store -> {
            for (int shard = 0; shard < store.shards().size(); shard++) {
                urls.put(store.shardName(shard), store.shards().get(shard));
            }
        });
        return urls;
    }

    private static Stream<StoreSpec> storesOf(DatasetOrders dataset) {
        return Stream.concat(
                Stream.of(dataset.store()),
                Stream.ofNullable(dataset.migration())
                        .flatMap(migration -> Stream.ofNullable(migration.move()))
                        .map(MoveOrders::store));
    }
}
