package dev.switchback.stores.postgres;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.index.FeedInstaller;
import dev.switchback.stores.postgres.index.PostgresFeed;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Feeds an index from a rig's shard. */
final class Indexed {
    static final LayoutId LAYOUT = new LayoutId(1);
    static final String NAME = "notes";

    private Indexed() {}

    /** Of whole records. */
    static Feed feed(Rig rig) {
        return feed(rig, "TABLE record");
    }

    static Feed feed(Rig rig, String document) {
        Feed feed = open(rig);
        attach(feed, 1, document, LAYOUT);
        return feed;
    }

    /** As an agent that has just started has it. */
    static Feed open(Rig rig) {
        return open(rig, new ChangePoller(rig.datasetShard().server()));
    }

    static Feed open(Rig rig, ChangePoller pulse) {
        return new PostgresFeed(rig.datasetShard(), pulse, NAME);
    }

    static void attach(Feed feed, long epoch, String document, LayoutId... layouts) {
        apply(
                feed,
                epoch,
                Stream.of(layouts)
                        .map(id -> new IndexLayout(id, plan(document), new IndexDesign(null, 0)))
                        .map(layout -> new IndexOrders.Attached(layout, false, Throttle.DEFAULT, 1, false))
                        .toList());
    }

    static void release(Feed feed, long epoch) {
        apply(feed, epoch, List.of());
    }

    static Feed.Sample sample(Rig rig, String document) {
        try (Session session = rig.datasetShard().server().background()) {
            return new FeedInstaller(rig.datasetShard()).sample(session, plan(document));
        }
    }

    static IndexPlan plan(String document) {
        return new IndexPlan(
                "first",
                Fixtures.DATASET,
                Duration.ZERO,
                NAME,
                NAME,
                "search",
                null,
                "{}",
                "{}",
                document,
                WhenDown.SUSPEND,
                Acknowledge.INDEXED);
    }

    /** Leaves the feed's schema as an earlier release had it. */
    static void goBackToFormat(Rig rig, int format) throws SQLException {
        SqlTemplate names = rig.datasetShard().names().template();
        rig.database.alter(names.fill("""
                ALTER TABLE ${feed}.layouts DROP suspension_epoch, DROP suspended, DROP overflows, DROP overflows_mended;
                ALTER TABLE ${feed}.indexes DROP barred;
                ALTER TABLE ${feed}.layouts DROP source, DROP source_fields, DROP source_mark;
                DROP FUNCTION ${feed}.source, ${feed}.source_changes, ${feed}.follow_layouts, ${feed}.made_from;
                DROP FUNCTION IF EXISTS ${feed}.made_for_1;
                DROP TABLE ${feed}.late_posts;
                DROP FUNCTION ${feed}.post_late;
                UPDATE ${feed}.format SET format = 3"""));
        if (format <= 2) {
            rig.database.alter(names.fill("""
                DROP VIEW ${feed}.checkpoints;
                DROP FUNCTION ${feed}.versions_after;
                ALTER TABLE ${feed}.layouts DROP witness, DROP runs, DROP lost_round, DROP repairs, DROP door, DROP kept_horizon, DROP kept_unposted;
                UPDATE ${feed}.format SET format = 2"""));
        }
        if (format == 1) {
            rig.database.alter(names.fill("""
                DROP VIEW ${feed}.triggers;
                DROP FUNCTION ${feed}.exchange_mark, ${feed}.versions_between;
                ALTER TABLE ${feed}.layouts DROP altered, DROP round_mark, DROP round_horizon, DROP verdict_mark, DROP verdict_horizon;
                UPDATE ${feed}.format SET format = 1"""));
        }
    }

    private static void apply(Feed feed, long epoch, List<IndexOrders.Attached> attached) {
        feed.apply(
                new IndexOrders(
                        NAME,
                        Fixtures.DATASET,
                        null,
                        new Epoch(epoch),
                        attached,
                        null,
                        List.of(),
                        List.of(),
                        attached.isEmpty(),
                        List.of(),
                        Epoch.NONE,
                        null),
                Rig.PATIENT);
    }
}
