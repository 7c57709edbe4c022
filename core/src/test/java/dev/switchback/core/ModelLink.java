package dev.switchback.core;

import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.util.List;
import java.util.stream.IntStream;

/** A link with its agent, as far as the controller can tell. Every intent but a detach takes it two steps. */
final class ModelLink {
    final ModelServer old;
    final ModelServer target;
    Epoch epoch = Epoch.NONE;
    /** The last mark that its agent has set, and the later of those on its disks. */
    LinkMark marked;

    LinkMark onDisks;
    String oldFingerprint = "";
    boolean oldPredatesSweep;
    List<Route> routes;
    List<Blocker> cutoverBlockers = List.of();
    List<Blocker> leftBehind = List.of();
    List<String> endingKeys = List.of();

    /** The slices of the latest intent are open. */
    boolean open = true;

    boolean alone = true;
    boolean detached;
    boolean verified;

    /** The new store may lack acknowledged writes. */
    boolean suspended;

    /** The new store has been sent nothing since the old one took its epoch. */
    boolean away;

    /** Some slice has been opened in the new store since that was last detached. */
    boolean served;

    /** The old server has restarted since it was last reconciled with the new one, so it may have lost writes. */
    boolean inDoubt;

    /** The new store has come back empty, and no readmit has begun there. */
    boolean blank;

    /** The new store has ended its readmit, though it may have yet to open. */
    boolean reconciled;

    /** The epoch at which the stores were last reconciled. */
    Epoch inStepAt = Epoch.NONE;

    List<Blocker> faults = List.of();
    List<String> writers = List.of();
    private LayoutId mirror;
    private String admittedBoot = "";
    private long verifiedRound;
    private Epoch latestOrders = Epoch.NONE;

    ModelLink(ModelServer old, ModelServer target, List<Route> routes) {
        this.old = old;
        this.target = target;
        this.routes = routes;
        inDoubt = !old.boot().equals(old.admittedBoot);
    }

    void step(DatasetOrders dataset, ShardOrders orders) {
        MigrationOrders migration = dataset.migration();
        if (orders.suspension() && mirror != null) {
            suspend(migration, orders);
            return;
        }
        if (!reaches(migration) || latestOrders.isAfter(orders.epoch())) {
            return;
        }
        latestOrders = orders.epoch();
        away &= !orders.epoch().isAfter(epoch) || !boot(migration).equals(orders.boot());
        boolean named = orders.readmit() && boot(migration).equals(orders.boot());
        if (migration.stage() == MigrationOrders.Stage.DETACHED) {
            if (named && orders.epoch().isAfter(epoch)) {
                admit(migration);
                epoch = orders.epoch();
                routes = orders.routes();
                open = alone = detached = true;
                suspended = served = false;
            }
        } else if (!migration.layout().id().equals(mirror) && migration.stage() == MigrationOrders.Stage.MIRRORING) {
            mirror = migration.layout().id();
            admittedBoot = "";
            verified = false;
            verifiedRound = 0;
            faults = List.of();
        } else if (orders.epoch().isAfter(epoch) && (named || isAdmitted(migration))) {
            admit(migration);
            epoch = orders.epoch();
            open = false;
        } else if (isAdmitted(migration) && orders.epoch().equals(epoch)) {
            work(dataset, orders);
        }
    }

    ShardReport look(DatasetOrders dataset, int number, long look) {
        MigrationOrders migration = dataset.migration();
        Epoch ordersEpoch = dataset.shards().get(number).epoch();
        boolean needsMirror = migration.stage() == MigrationOrders.Stage.MIRRORING;
        boolean oldRestarted = !old.boot().equals(ShardFacts.oldBootOf(admittedBoot));
        ShardFacts facts = null;
        if (reaches(migration) && (!needsMirror || migration.layout().id().equals(mirror))) {
            facts = new ShardFacts(
                    boot(migration),
                    isAdmitted(migration),
                    epoch,
                    routes.stream()
                            .map(route -> open ? route : new Route(Epoch.NONE, route.authority()))
                            .toList(),
                    dataset.layout().id(),
                    mirror == null || migration.stage() == MigrationOrders.Stage.DETACHED
                            ? null
                            : new MirrorFacts(
                                    mirror,
                                    verified,
                                    verified,
                                    false,
                                    verifiedRound,
                                    faults,
                                    List.of(),
                                    cutoverBlockers,
                                    endingKeys),
                    new MoveFacts(
                            alone,
                            false,
                            writers,
                            suspended,
                            blank,
                            oldRestarted ? epoch : null,
                            reconciled,
                            isAdmitted(migration) ? null : onDisks,
                            oldFingerprint,
                            oldPredatesSweep,
                            leftBehind));
        }
        Blocker waiting = reaches(migration)
                ? null
                : Blocker.of(old.up ? "mirror_unavailable" : "store_unreachable", "no answer", "");
        return new ShardReport(
                dataset.name(),
                number,
                look,
                ordersEpoch,
                facts,
                false,
                new ShardProgress(0, 0, 0, 0, 0, null, waiting),
                old.up ? old.boot() : null,
                old.up && !target.up && (oldRestarted || migration.stage() != MigrationOrders.Stage.DETACHED)
                        ? epoch
                        : null,
                marked);
    }

    /** Takes writes, and marks them in both stores. */
    LinkMark write() {
        long places = onDisks == null ? 1 : onDisks.inOld() + 1;
        marked = onDisks = new LinkMark(inStepAt, places, 0);
        return marked;
    }

    /** Whether the new store has yet to catch up from a detach. */
    boolean followsADetach(MigrationOrders migration) {
        Epoch detach = migration.move().detachedAt();
        return detach != null && detach.isAfter(inStepAt);
    }

    private void suspend(MigrationOrders migration, ShardOrders orders) {
        if (!old.up
                || latestOrders.isAfter(orders.epoch())
                || !old.boot().equals(ShardFacts.oldBootOf(orders.boot()))) {
            return;
        }
        latestOrders = orders.epoch();
        if (orders.epoch().isAfter(epoch)) {
            epoch = orders.epoch();
            routes = orders.routes();
            open = suspended = true;
            served &= !followsADetach(migration);
            away = ShardFacts.newBootOf(orders.boot()).isEmpty();
            alone = detached = false;
        } else if (suspended && target.up && boot(migration).equals(orders.boot())) {
            admit(migration);
            suspended = false;
            inStepAt = epoch;
            verifiedRound = 0;
        } else if (!suspended && target.up && isAdmitted(migration)) {
            verify(migration);
        }
    }

    private void work(DatasetOrders dataset, ShardOrders orders) {
        MigrationOrders migration = dataset.migration();
        if (!open) {
            boolean contracting = migration.stage() == MigrationOrders.Stage.CONTRACTING;
            boolean declines = !contracting && !faults.isEmpty();
            routes = IntStream.range(0, routes.size())
                    .mapToObj(bucket -> {
                        Route wanted = orders.routes().get(bucket);
                        return declines && wanted.epoch().equals(epoch)
                                ? new Route(epoch, dataset.layout().id())
                                : wanted;
                    })
                    .toList();
            open = true;
            alone = contracting;
            mirror = contracting ? null : mirror;
            inDoubt = detached = suspended = false;
            inStepAt = epoch;
            served |= ShardRecord.count(routes, migration.layout().id()) > 0;
        } else {
            verify(migration);
        }
    }

    private void verify(MigrationOrders migration) {
        if (!migration.paused() && verifiedRound < migration.verifyRound()) {
            verified = true;
            verifiedRound = migration.verifyRound();
            faults = migration.repair() == null ? faults : List.of();
        }
    }

    private void admit(MigrationOrders migration) {
        admittedBoot = boot(migration);
        blank = false;
        old.admittedBoot = old.boot();
        target.admittedBoot = target.boot();
    }

    private boolean isAdmitted(MigrationOrders migration) {
        return isContracted(migration)
                ? ShardFacts.newBootOf(admittedBoot).equals(target.boot())
                : admittedBoot.startsWith(boot(migration))
                        && (migration.stage() == MigrationOrders.Stage.DETACHED
                                || admittedBoot.equals(boot(migration)));
    }

    private boolean reaches(MigrationOrders migration) {
        return (old.up || isContracted(migration))
                && (target.up || migration.stage() == MigrationOrders.Stage.DETACHED);
    }

    private String boot(MigrationOrders migration) {
        return ShardFacts.bootOfLink(
                isContracted(migration) ? "" : old.boot(),
                migration.stage() == MigrationOrders.Stage.DETACHED ? "" : target.boot());
    }

    private boolean isContracted(MigrationOrders migration) {
        return migration.stage() == MigrationOrders.Stage.CONTRACTING && alone;
    }
}
