package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.DurationText;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Spellings;
import dev.switchback.stores.postgres.codegen.record.Keyless;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a shard holds. */
public record Looker(DatasetShard datasetShard) {

    private static final Duration SHORTEST_QUIET = Duration.ofSeconds(2);

    private record Seen(
            Installed installed,
            String boot,
            List<Route> routes,
            boolean open,
            boolean shapeChanged,
            boolean outdated,
            boolean built,
            long round,
            long verifiedRound,
            long totalRecords,
            boolean verdictVoid,
            boolean verdictStruck,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Flagged misfits,
            Flagged differences,
            long oldLayoutQuietMillis,
            long replicaLagMillis,
            @Nullable String stamp,
            List<String> disabledTriggers) {}

    Optional<Look> look(DatasetOrders orders) {
        try (Session session = datasetShard.server().background()) {
            return look(session, orders);
        }
    }

    private Optional<Look> look(Session session, DatasetOrders orders) {
        SqlTemplate template = datasetShard.names().template();
        Optional<LookStart> start = LookStart.of(session, datasetShard.names());
        if (start.isEmpty()) {
            return Optional.empty();
        }
        start.get().zone().follow(datasetShard.server(), datasetShard.names(), session);
        String look = Flagged.queries(
                        template, datasetShard.slicing(), datasetShard.names().state(), "true")
                .with("installed", template.render("shard/shard#installed"))
                .with("routes", template.render("shard/shard#routes"))
                .with("replicaLag", template.render("shard/shard#replica_lag"))
                .with("outdated", template.render("shard/shard#outdated"))
                .with("totals", PassCode.ofSplit(template).totals())
                .render("shard/shard#look");
        Seen seen = session.records(
                        LookStart.withStampAndTriggers(
                                datasetShard.names(), look, "look.installed ->> 'mirror' IS NOT NULL"),
                        Seen.class)
                .getFirst();
        Installed installed = seen.installed();
        if (installed.admitted()
                && new EarlierRun(session, datasetShard.names(), orders.shards().get(datasetShard.index()), seen.boot())
                        .endOnShard()) {
            return look(session, orders);
        }
        MigrationOrders migration = orders.migration();
        CodeVersion stamp = CodeVersion.parse(seen.stamp(), datasetShard.names());
        Amendment amendment = migration == null ? null : migration.amendment();
        if (migration != null && installed.layout().equals(migration.layout().id())) {
            // Facts would have recovered controllers finish the contract.
            stamp.requireNotAheadOf(amendment);
        }
        Optional<Blocker> namesDue = NameSwap.due(installed, seen.routes());
        MirrorFacts mirror = installed.mirror() == null
                ? null
                : new MirrorFacts(
                        installed.mirror(),
                        seen.copied(),
                        seen.built(),
                        seen.open(),
                        seen.verifiedRound(),
                        Stream.concat(
                                        Stream.concat(
                                                Keyless.fault(session, datasetShard.names()).stream(),
                                                StaleReads.faults(session, datasetShard.names()).stream()),
                                        Flagged.faults(
                                                seen.misfits(),
                                                seen.differences(),
                                                new Changes(session, datasetShard.names())
                                                        .fault(
                                                                stamp,
                                                                amendment,
                                                                seen.shapeChanged(),
                                                                seen.disabledTriggers(),
                                                                voided(session, seen)))
                                                .stream())
                                .map(fault -> UntriggeredWrites.advise(session, datasetShard.names(), fault))
                                .map(fault -> PinnedViews.advise(session, datasetShard.names(), fault))
                                .toList(),
                        installed.swapped() && namesDue.isPresent()
                                ? List.of(namesDue.get())
                                : seen.open() && migration != null
                                        ? contractBlockers(session, seen, migration.plan())
                                        : List.of(),
                        cutoverBlockers(session, seen),
                        seen.open()
                                        && migration != null
                                        && installed
                                                .layout()
                                                .equals(orders.layout().id())
                                ? EndingKeys.ofSplit(
                                        session, orders.layout(), Objects.requireNonNull(installed.expansion()))
                                : List.of());
        return Optional.of(new Look(
                start.get().number(),
                new ShardFacts(
                        seen.boot(),
                        installed.admitted(),
                        installed.epoch(),
                        seen.routes(),
                        installed.layout(),
                        mirror,
                        // Orders that know nothing of a move must not be taken to fit this shard.
                        installed.moving() ? new MoveFacts(false, false, List.of()) : null),
                mirror != null
                        ? stamp.callsForRefit(
                                        amendment,
                                        seen.shapeChanged()
                                                && (migration == null
                                                        || new Unamended(
                                                                        session,
                                                                        datasetShard.names(),
                                                                        orders.layout(),
                                                                        migration.layout())
                                                                .holdsUpAnUpgradeOf(stamp)))
                                || AttachedPartitions.areDue(session, datasetShard.names())
                                || new OwedEpoch(datasetShard).isDue(session)
                                || new Spellings(session, datasetShard.names()).callForRefit()
                        : (seen.outdated()
                                        || stamp.isOfEarlierRelease()
                                        || new Spellings(session, datasetShard.names()).haveChanged()
                                        || new OwedEpoch(datasetShard).isDue(session))
                                && installed.expansion() == null
                                && !installed.moving(),
                installed.attached(),
                seen.copied() ? seen.copiedRecords() : Math.max(seen.totalRecords(), seen.copiedRecords()),
                seen.copiedRecords(),
                migration != null && seen.round() == migration.verifyRound() ? seen.verifiedRecords() : 0,
                Duration.ofMillis(seen.replicaLagMillis()),
                namesDue.orElse(null),
                seen.built() && UnvalidatedKeys.exist(session, datasetShard.names())));
    }

    private Optional<Blocker> voided(Session session, Seen seen) {
        return !seen.verdictVoid()
                ? Optional.empty()
                : Optional.of(Changes.voidAfter(
                        seen.verdictStruck()
                                ? Optional.empty()
                                : new Changes(session, datasetShard.names()).lastChange(null)));
    }

    private List<Blocker> cutoverBlockers(Session session, Seen seen) {
        Expansion expansion = seen.installed().expansion();
        if (expansion != null && seen.installed().attached() && !seen.built()) {
            List<Blocker> awaited = new LateIndexes(datasetShard, expansion).inTheWay(session);
            if (!awaited.isEmpty()) {
                return awaited;
            }
        }
        if (expansion == null || expansion.handover() == null || expansion.swapped() || seen.verifiedRound() == 0) {
            return List.of();
        }
        return inTheWayOfSwapping(session, expansion);
    }

    private List<Blocker> inTheWayOfSwapping(Session session, Expansion expansion) {
        if (!new Uncarried(session, datasetShard.names()).lostNames().isEmpty()) {
            // That is a fault of its own.
            return List.of();
        }
        List<Blocker> blockers = TableSwapCheck.of(
                        session.begin(""), datasetShard.names(), expansion.replacements(), expansion)
                .blockers();
        session.commit("");
        return blockers;
    }

    private List<Blocker> contractBlockers(Session session, Seen seen, Plan plan) {
        Expansion expansion = Objects.requireNonNull(seen.installed().expansion());
        List<Blocker> blockers =
                inTheWayOfDropping(session, datasetShard.names(), expansion.dropped(), expansion.strays());
        if (expansion.swapped()) {
            ReplacedTables.dependents(session, datasetShard.names(), expansion)
                    .filter(found -> !blockers.contains(found))
                    .ifPresent(blockers::add);
        } else if (!expansion.replacements().isEmpty()) {
            blockers.addAll(inTheWayOfSwapping(session, expansion));
        }
        long quietSeconds = quietSeconds(plan);
        if (seen.oldLayoutQuietMillis() < quietSeconds * 1000) {
            blockers.add(Blocker.of(
                    "old_layout_written",
                    "plain SQL wrote the old layout within the last "
                            + DurationText.brief(Duration.ofSeconds(quietSeconds)),
                    "move that application to the new tables, and let that time pass"));
        }
        return blockers;
    }

    static long quietSeconds(Plan plan) {
        return Math.max(plan.reversibleFor().toSeconds(), SHORTEST_QUIET.toSeconds());
    }

    /** {@code strays} is a condition that finds rows which belong to no record. */
    public static List<Blocker> inTheWayOfDropping(
            Session session, Names names, List<DropTarget> doomed, String strays) {
        List<Blocker> blockers = new ArrayList<>(DropTarget.inTheWay(session, names, doomed));
        DropTarget.usesInFunctions(session, doomed).ifPresent(blockers::add);
        // In a transaction for its lock timeout: a look that gave up would leave its server process waiting.
        if (!strays.equals("false") && session.begin("").isTrue("SELECT " + strays)) {
            blockers.add(Blocker.of(
                    "dependents",
                    "an old table has rows with a null record key, which are in no record",
                    "move or delete them"));
        }
        return blockers;
    }
}
