package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.stores.api.Feed.Progress;
import dev.switchback.stores.api.Feed.Seen;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.drift.HiddenDependencies;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.shard.Flagged;
import dev.switchback.stores.postgres.shard.LookStart;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Finds out how far each layout of an index has come on one shard, and what stands in the way of its verdict. */
record FeedLooker(DatasetShard datasetShard, String index) {

    private static final Blocker OLD_DISK = Blocker.of(
            "verdict_void",
            "since verification began, the search cluster came back with an old or empty disk",
            "run verify, which begins once the index has caught up");

    private record Counted(
            LayoutId layout,
            long round,
            long verifiedRound,
            long totalRecords,
            boolean verdictVoid,
            boolean diskWasOld,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Flagged misfits,
            Flagged differences) {

        Progress progress(Optional<Blocker> hidden) {
            MirrorFacts facts = new MirrorFacts(
                    layout,
                    copied,
                    copied,
                    false,
                    verifiedRound,
                    hidden.isPresent()
                            ? Flagged.faults(misfits, differences, hidden)
                            : diskWasOld
                                    ? Flagged.faults(misfits, differences, Optional.of(OLD_DISK))
                                    : Flagged.faults(misfits, differences, false, verdictVoid),
                    List.of());
            return new Progress(
                    facts,
                    round,
                    copied ? copiedRecords : Math.max(totalRecords, copiedRecords),
                    copiedRecords,
                    verifiedRecords);
        }
    }

    Seen look() {
        SqlTemplate template = datasetShard.names().template();
        try (Session session = datasetShard.server().background()) {
            Optional<LookStart> start = LookStart.besideTheDatasets(session, datasetShard.names());
            Optional<Long> number = start.map(LookStart::number);
            if (start.isEmpty()
                    || !(start.get().present().feed() || FeedFormat.exists(session, datasetShard.names()))) {
                return new Seen(number.orElse(0L), Epoch.NONE, Epoch.NONE, false, List.of(), Duration.ZERO);
            }
            FeedFormat.upgrade(session, datasetShard);
            session.execute(template.render("index/feed_rounds#void_if_tampered"));
            // The epoch first, so that it is never ahead of the layouts that are reported with it.
            Epoch epoch = new Epoch(session.number(template.render("index/feed#applied") + " AND NOT released", index));
            String ofLayout = " WHERE layout = l.layout";
            List<Counted> layouts = session.records(
                    template.with(
                                    "misfits",
                                    Flagged.query(
                                            datasetShard.names().feed() + ".standing_misfits" + ofLayout,
                                            "reason",
                                            String.join(", ", Keys.parts(datasetShard.slicing()))))
                            .with(
                                    "differences",
                                    Flagged.query(
                                            datasetShard.names().feed() + ".differences" + ofLayout, "kind", "label"))
                            .with(
                                    "totals",
                                    PassCode.ofIndex(template, "l.layout").totals())
                            .render("index/feed#look"),
                    Counted.class,
                    index);
            List<Progress> progress = layouts.stream()
                    .map(each -> each.progress(
                            new HiddenDependencies(session, datasetShard.names()).ofDocuments(each.layout())))
                    .toList();
            return session.query(
                            template.fill("SELECT epoch, EXISTS (SELECT FROM ${feed}.truncatable), ")
                                    + template.render("shard/shard#replica_lag")
                                    + template.fill(" FROM ${state}.state"),
                            row -> new Seen(
                                    number.orElseThrow(),
                                    epoch,
                                    new Epoch(row.getLong(1)),
                                    row.getBoolean(2) && !layouts.isEmpty(),
                                    progress,
                                    Duration.ofMillis(row.getLong(3))))
                    .getFirst();
        }
    }
}
