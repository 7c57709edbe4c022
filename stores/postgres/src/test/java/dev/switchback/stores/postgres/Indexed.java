package dev.switchback.stores.postgres;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Feed;
import java.time.Duration;
import java.util.List;

/** Feeds an index of whole records from a rig's shard. */
final class Indexed {
    static final LayoutId LAYOUT = new LayoutId(1);

    private Indexed() {}

    static Feed feed(Rig rig) {
        return feed(rig, "TABLE record");
    }

    static Feed feed(Rig rig, String document) {
        IndexPlan plan = new IndexPlan(
                "first",
                Fixtures.DATASET,
                Duration.ZERO,
                "all",
                "all",
                "search",
                null,
                "{}",
                "{}",
                document,
                WhenDown.SUSPEND);
        IndexOrders.Attached attached = new IndexOrders.Attached(
                new IndexLayout(LAYOUT, plan, new IndexDesign(null, 0)), false, Throttle.DEFAULT, 1, false);
        Feed feed = new PostgresFeed(rig.site(), "all");
        feed.apply(
                new IndexOrders(
                        "all",
                        Fixtures.DATASET,
                        null,
                        new Epoch(1),
                        List.of(attached),
                        null,
                        List.of(),
                        List.of(),
                        false,
                        List.of()),
                Rig.PATIENT);
        return feed;
    }
}
