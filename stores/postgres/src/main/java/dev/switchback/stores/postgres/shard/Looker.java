package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.postgres.catalog.Doomed;
import dev.switchback.stores.postgres.codegen.Arrivals;
import dev.switchback.stores.postgres.codegen.Bypasses;
import dev.switchback.stores.postgres.codegen.Changes;
import dev.switchback.stores.postgres.codegen.Keyless;
import dev.switchback.stores.postgres.codegen.PassCode;
import dev.switchback.stores.postgres.codegen.Pins;
import dev.switchback.stores.postgres.codegen.Spellings;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Stamp;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a shard holds. */
public record Looker(Site site) {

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
        try (Session session = site.server().background()) {
            return look(session, orders);
        }
    }

    private Optional<Look> look(Session session, DatasetOrders orders) {
        Scope scope = site.names().scope();
        Optional<LookStart> start = LookStart.of(session, site.names());
        if (start.isEmpty()) {
            return Optional.empty();
        }
        start.get().zone().follow(site.server(), site.names(), session);
        String look = Flagged.queries(scope, site.slicing(), site.names().state(), "true")
                .with("installed", scope.render("shard/shard#installed"))
                .with("routes", scope.render("shard/shard#routes"))
                .with("replicaLag", scope.render("shard/shard#replica_lag"))
                .with("outdated", scope.render("shard/shard#outdated"))
                .with("totals", PassCode.ofSplit(scope).totals())
                .render("shard/shard#look");
        Seen seen = session.records(
                        LookStart.withStampAndTriggers(site.names(), look, "look.installed ->> 'mirror' IS NOT NULL"),
                        Seen.class)
                .getFirst();
        Installed installed = seen.installed();
        if (installed.admitted()
                && new EarlierRun(session, site.names(), orders.shards().get(site.index()), seen.boot()).endOnShard()) {
            return look(session, orders);
        }
        MigrationOrders migration = orders.migration();
        Stamp stamp = Stamp.parse(seen.stamp(), site.names());
        Amendment amendment = migration == null ? null : migration.amendment();
        if (migration != null && installed.layout().equals(migration.layout().id())) {
            // Facts would have recovered controllers finish the contract.
            stamp.requireNotAheadOf(amendment);
        }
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
                                                Keyless.fault(session, site.names()).stream(),
                                                StaleReads.faults(session, site.names()).stream()),
                                        Flagged.faults(
                                                seen.misfits(),
                                                seen.differences(),
                                                new Changes(session, site.names())
                                                        .fault(
                                                                stamp,
                                                                amendment,
                                                                seen.shapeChanged(),
                                                                seen.disabledTriggers(),
                                                                voided(session, seen)))
                                                .stream())
                                .map(fault -> Bypasses.advise(session, site.names(), fault))
                                .map(fault -> Pins.advise(session, site.names(), fault))
                                .toList(),
                        seen.open() && migration != null
                                ? contractBlockers(session, seen, migration.plan())
                                : List.of(),
                        List.of(),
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
                                                                        site.names(),
                                                                        orders.layout(),
                                                                        migration.layout())
                                                                .holdsUpAnUpgradeOf(stamp)))
                                || Arrivals.areDue(session, site.names())
                                || new OwedEpoch(site).isDue(session)
                                || new Spellings(session, site.names()).callForRefit()
                        : (seen.outdated()
                                        || stamp.isOfEarlierRelease()
                                        || new Spellings(session, site.names()).haveChanged()
                                        || new OwedEpoch(site).isDue(session))
                                && installed.expansion() == null
                                && !installed.moving(),
                installed.attached(),
                seen.copied() ? seen.copiedRecords() : Math.max(seen.totalRecords(), seen.copiedRecords()),
                seen.copiedRecords(),
                migration != null && seen.round() == migration.verifyRound() ? seen.verifiedRecords() : 0,
                Duration.ofMillis(seen.replicaLagMillis())));
    }

    private Optional<Blocker> voided(Session session, Seen seen) {
        return !seen.verdictVoid()
                ? Optional.empty()
                : Optional.of(Changes.voidAfter(
                        seen.verdictStruck() ? Optional.empty() : new Changes(session, site.names()).lastChange(null)));
    }

    private List<Blocker> contractBlockers(Session session, Seen seen, Plan plan) {
        Expansion expansion = Objects.requireNonNull(seen.installed().expansion());
        List<Blocker> blockers = inTheWayOfDropping(session, site.names(), expansion.dropped(), expansion.strays());
        if (!expansion.replacements().isEmpty()) {
            blockers.addAll(HandoverCheck.of(session.begin(""), expansion.replacements(), expansion)
                    .blockers());
        }
        long quietSeconds = quietSeconds(plan);
        if (seen.oldLayoutQuietMillis() < quietSeconds * 1000) {
            blockers.add(Blocker.of(
                    "old_layout_written",
                    "plain SQL wrote the old layout within the last " + quietSeconds + " s",
                    "move that application to the new tables, and let that time pass"));
        }
        return blockers;
    }

    static long quietSeconds(Plan plan) {
        return Math.max(plan.reversibleFor().toSeconds(), SHORTEST_QUIET.toSeconds());
    }

    /** {@code strays} is a condition that finds rows which belong to no record. */
    public static List<Blocker> inTheWayOfDropping(Session session, Names names, List<Doomed> doomed, String strays) {
        List<Blocker> blockers = new ArrayList<>(Doomed.inTheWay(session, names, doomed));
        Doomed.usesInFunctions(session, doomed).ifPresent(blockers::add);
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
