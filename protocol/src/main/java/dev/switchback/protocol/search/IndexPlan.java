package dev.switchback.protocol.search;

import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A plan file for an index. It builds the index's first layout, adopts one that exists, or rebuilds it.
 *
 * @param index the name that routers know it by
 * @param alias the stable alias for clients that search directly; by default the index's name
 * @param existing the name of an index, or of an alias of one, to adopt as the first layout
 * @param settings a JSON object, as OpenSearch takes it; absent with {@code existing}, as {@code mappings} is
 * @param document a query over one {@code record}, whose one row is the document. With no row, the record has none.
 * @param whenDown what writes do while this plan's layout is out of reach, for as long as the layout lasts
 */
public record IndexPlan(
        String migration,
        String dataset,
        Duration reversibleFor,
        String index,
        String alias,
        String store,
        @Nullable String existing,
        @Nullable String settings,
        @Nullable String mappings,
        String document,
        WhenDown whenDown,
        Acknowledge acknowledge) {

    public IndexPlan {
        whenDown = Objects.requireNonNullElse(whenDown, WhenDown.SUSPEND);
        acknowledge = Objects.requireNonNullElse(acknowledge, Acknowledge.INDEXED);
    }
}
