package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.search.IndexReport;
import java.util.List;
import java.util.Objects;

/**
 * What the log knows of one shard's part of an index.
 *
 * @param ordersEpoch of the orders under which the look was made
 * @param storeIsLost some attached layout was refusing the shard's writes, or was out of reach
 * @param lastSwitch the latest epoch at which any look found searches served, though a restore may have taken it back
 */
public record IndexSighting(
        Epoch ordersEpoch, long look, IndexReport.Facts facts, boolean storeIsLost, Epoch lastSwitch) {
    public static final IndexSighting NONE = new IndexSighting(
            Epoch.NONE, 0, new IndexReport.Facts(Epoch.NONE, List.of(), null, List.of(), List.of()), false, Epoch.NONE);

    /** An earlier release stored no last switch. */
    public IndexSighting {
        Route serving = facts.serving();
        lastSwitch =
                Objects.requireNonNullElse(lastSwitch, Epoch.NONE).max(serving == null ? Epoch.NONE : serving.epoch());
    }

    public boolean tellsTheSameAs(IndexSighting other) {
        return equals(new IndexSighting(other.ordersEpoch, look, other.facts, other.storeIsLost, other.lastSwitch));
    }
}
