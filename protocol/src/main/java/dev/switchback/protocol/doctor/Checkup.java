package dev.switchback.protocol.doctor;

import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to each of the doctor's questions, none of which changes anything. */
public record Checkup(List<Finding> findings) {
    /** A {@code GET} here has a controller check itself. It needs no quorum. */
    public static final String OF_CONTROLLER = "/v1/doctor/controller";

    /** Has a controller check the agents, routers and stores, and a dataset that may not have been adopted yet. */
    public record OfCluster(
            @Nullable DatasetSpec dataset,
            @Nullable StoreSpec store,
            @Nullable Long freeDiskBytes) {
        public static final String PATH = "/v1/doctor/cluster";
    }

    /**
     * Has an agent check the stores.
     *
     * @param tables those that we must own, by the name of their store
     * @param freeDiskBytes what the operator says is free on each shard's server
     */
    public record OfStores(
            List<StoreSpec> stores,
            Map<String, List<String>> tables,
            List<SearchStoreSpec> searchStores,
            @Nullable Long freeDiskBytes) {
        public static final String PATH = "/v1/inspect/stores";
    }
}
