package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexReport;
import java.util.List;

/**
 * What the log knows of one shard's part of an index.
 *
 * @param ordersEpoch of the orders under which the look was made
 * @param storeIsLost some attached layout was refusing the shard's writes, or was out of reach
 */
public record IndexSighting(Epoch ordersEpoch, long look, IndexReport.Facts facts, boolean storeIsLost) {
    public static final IndexSighting NONE = new IndexSighting(
            Epoch.NONE, 0, new IndexReport.Facts(Epoch.NONE, List.of(), null, List.of(), List.of()), false);

    public boolean tellsTheSameAs(IndexSighting other) {
        return equals(new IndexSighting(other.ordersEpoch, look, other.facts, other.storeIsLost));
    }
}
