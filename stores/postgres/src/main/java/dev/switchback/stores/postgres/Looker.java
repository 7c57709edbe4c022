package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Look;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads what a shard holds. */
record Looker(Site site) {
    private static final int COUNT_LIMIT = 10_000;
    private static final Duration SHORTEST_QUIET = Duration.ofSeconds(2);
    private static final Duration LONGEST_QUIET = Duration.ofHours(1);

    /** Every step starts from a look, the readmit after a failover too, and TCP may take hours to miss a dead host. */
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(10);

    private record Some(int count, List<String> keys, List<String> reasons) {
        Optional<Blocker> blocker(String code, String what, String next) {
            String number = count == 1 ? "1 record" : count + (count == COUNT_LIMIT ? " or more" : "") + " records";
            return count == 0
                    ? Optional.empty()
                    : Optional.of(
                            new Blocker(code, number + " " + what + ": " + String.join("; ", reasons), keys, next));
        }
    }

    private record Seen(
            Installed installed,
            String boot,
            List<Route> routes,
            boolean open,
            boolean shapeChanged,
            boolean built,
            long round,
            long verifiedRound,
            long totalRecords,
            boolean verdictVoid,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Some misfits,
            Some differences,
            long oldLayoutQuietMillis,
            long replicaLagMillis) {}

    Optional<Look> look(DatasetOrders orders) {
        Scope scope = site.names().scope();
        try (Session session = site.server().background()) {
            session.awaitRepliesFor(REPLY_LIMIT);
            if (!Installed.exists(session, site.names())) {
                return Optional.empty();
            }
            Installed.requireKnownFormat(session, site.names());
            long number = session.number(scope.with("looks", Sql.literal(scope.fill("${state}.looks")))
                    .render("shard#begin_look"));
            String look = scope.with("installed", scope.render("shard#installed"))
                    .with("routes", scope.render("shard#routes"))
                    .with("keyNames", String.join(", ", Keys.parts(site.slicing())))
                    .with("countLimit", COUNT_LIMIT)
                    .render("shard#look");
            Seen seen = session.records(look, Seen.class).getFirst();
            Installed installed = seen.installed();
            MigrationOrders migration = orders.migration();
            MirrorFacts mirror = installed.mirror() == null
                    ? null
                    : new MirrorFacts(
                            installed.mirror(),
                            seen.copied(),
                            seen.built(),
                            seen.open(),
                            seen.verifiedRound(),
                            faults(seen),
                            seen.open() && migration != null
                                    ? contractBlockers(session, seen, migration.plan())
                                    : List.of());
            return Optional.of(new Look(
                    number,
                    new ShardFacts(
                            seen.boot(),
                            installed.admitted(),
                            installed.epoch(),
                            seen.routes(),
                            installed.layout(),
                            mirror,
                            null),
                    seen.shapeChanged() && installed.expansion() == null,
                    installed.attached(),
                    seen.copied() ? seen.copiedRecords() : Math.max(seen.totalRecords(), seen.copiedRecords()),
                    seen.copiedRecords(),
                    migration != null && seen.round() == migration.verifyRound() ? seen.verifiedRecords() : 0,
                    Duration.ofMillis(seen.replicaLagMillis())));
        }
    }

    private static List<Blocker> faults(Seen seen) {
        List<Blocker> faults = new ArrayList<>();
        seen.misfits()
                .blocker("misfits", "cannot be held exactly by the new layout", "correct each one, which clears it")
                .ifPresent(faults::add);
        seen.differences()
                .blocker("differences", "did not match between the layouts", "run repair")
                .ifPresent(faults::add);
        if (seen.shapeChanged()) {
            faults.add(Blocker.of(
                    "schema_changed",
                    "the columns of a migrating table have changed",
                    "undo the change and run verify, or run rollback --all and start again"));
        } else if (seen.verdictVoid()) {
            faults.add(Blocker.of(
                    "verdict_void",
                    "one of our triggers was disabled or changed since verification began",
                    "run verify"));
        }
        return faults;
    }

    private List<Blocker> contractBlockers(Session session, Seen seen, Plan plan) {
        Expansion expansion = Objects.requireNonNull(seen.installed().expansion());
        List<Blocker> blockers = new ArrayList<>();
        Doomed.dependents(session, site.names(), expansion.doomed()).ifPresent(blockers::add);
        if (!expansion.strayChecks().isEmpty() && hasStrays(session, expansion)) {
            blockers.add(Blocker.of(
                    "dependents",
                    "an old table has rows with a null record key, which are in no record",
                    "move or delete them"));
        }
        long quietSeconds =
                Math.clamp(plan.reversibleFor().toSeconds(), SHORTEST_QUIET.toSeconds(), LONGEST_QUIET.toSeconds());
        if (seen.oldLayoutQuietMillis() < quietSeconds * 1000) {
            blockers.add(Blocker.of(
                    "old_layout_written",
                    "plain SQL wrote the old layout within the last " + quietSeconds + " s",
                    "move that application to the new tables"));
        }
        return blockers;
    }

    /** In a transaction for its lock timeout: a look that gave up would leave its server process waiting. */
    private static boolean hasStrays(Session session, Expansion expansion) {
        return session.begin("").isTrue("SELECT " + expansion.strays());
    }
}
