package dev.switchback.protocol.orders;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.search.IndexOrders;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The desired state of every dataset, the same for all agents.
 *
 * @param revision grows with each change, and is the same on every controller
 * @param changes an earlier release gives none
 * @param revokedKeys of certificates
 */
public record Orders(
        long revision,
        List<DatasetOrders> datasets,
        List<IndexOrders> indexes,
        @Nullable Past changes,
        List<String> revokedKeys) {
    public Orders {
        revokedKeys = Objects.requireNonNullElse(revokedKeys, List.of());
    }

    public Orders(long revision, List<DatasetOrders> datasets, List<IndexOrders> indexes) {
        this(revision, datasets, indexes, null, List.of());
    }

    public Orders with(Past known) {
        return new Orders(revision, datasets, indexes, known, revokedKeys);
    }
}
