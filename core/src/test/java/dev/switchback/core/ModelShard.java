package dev.switchback.core;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.util.List;
import java.util.stream.IntStream;

/** A store with its agent, as far as the controller can tell. */
final class ModelShard {
    static final Blocker MISFIT = new Blocker("misfits", "1 record cannot be held", List.of("42"), "repair it");

    final int number;
    int boot;
    boolean admitted = true;
    Epoch epoch = Epoch.NONE;
    List<Route> routes = List.of();
    LayoutId layout;
    LayoutId mirror;
    boolean copied;
    boolean built;
    long verifiedRound;
    List<Blocker> faults = List.of();
    List<Blocker> contractBlockers = List.of();
    private long looks;

    ModelShard(int number) {
        this.number = number;
    }

    /** Applies the intent, if it is a later one that this run of the server may take. */
    void fence(DatasetOrders orders) {
        ShardOrders intent = orders.shards().get(number);
        if (!intent.epoch().isAfter(epoch) || !(admitted || bootName().equals(intent.boot()))) {
            return;
        }
        admitted = true;
        epoch = intent.epoch();
        MigrationOrders migration = orders.migration();
        if (orders.stage() == DatasetOrders.Stage.RELEASING) {
            layout = null;
            return;
        }
        if (layout == null) {
            layout = orders.layout().id();
        }
        if (migration != null && migration.stage() == MigrationOrders.Stage.MIRRORING && mirror == null) {
            mirror = migration.layout().id();
            copied = false;
            built = false;
            verifiedRound = 0;
            faults = List.of();
        }
        boolean declines =
                migration != null && migration.stage() == MigrationOrders.Stage.MIRRORING && !faults.isEmpty();
        List<Route> before = routes;
        routes = IntStream.range(0, intent.routes().size())
                .mapToObj(bucket -> {
                    Route wanted = intent.routes().get(bucket);
                    return declines && before.get(bucket).authority().equals(layout)
                            ? new Route(wanted.epoch(), layout)
                            : wanted;
                })
                .toList();
    }

    /** Takes one step of the work that the applied intent calls for. */
    void work(DatasetOrders orders) {
        MigrationOrders migration = orders.migration();
        if (migration == null
                || mirror == null
                || !epoch.equals(orders.shards().get(number).epoch())) {
            return;
        }
        if (migration.stage() == MigrationOrders.Stage.DISCARDING) {
            mirror = null;
        } else if (migration.stage() == MigrationOrders.Stage.CONTRACTING && faults.isEmpty()) {
            layout = mirror;
            mirror = null;
        } else if (copied && !built) {
            built = true;
        } else if (!migration.paused() && !copied) {
            copied = true;
        } else if (!migration.paused() && verifiedRound < migration.verifyRound()) {
            verifiedRound = migration.verifyRound();
            faults = migration.repair() == null ? faults : List.of();
        }
    }

    void restart() {
        if (layout != null) {
            boot++;
            admitted = false;
            looks = 0;
        }
    }

    ShardReport look(DatasetOrders orders) {
        ShardFacts facts = layout == null
                ? null
                : new ShardFacts(
                        bootName(),
                        admitted,
                        epoch,
                        routes,
                        layout,
                        mirror == null
                                ? null
                                : new MirrorFacts(
                                        mirror, copied, built, false, verifiedRound, faults, contractBlockers),
                        null);
        return new ShardReport(
                orders.name(),
                number,
                ++looks,
                orders.shards().get(number).epoch(),
                facts,
                facts == null,
                new ShardProgress(0, 0, 0, 0, 0, null, null),
                null);
    }

    String bootName() {
        return "boot-" + boot;
    }
}
