package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Ranges.Pass;
import dev.switchback.stores.api.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Follows {@code Installer}, {@code Looker} and fences.sql. */
record MemoryShard(MemoryServer server, int index, Committer committer) implements Shard {
    @Override
    public Authority authority() {
        return new MemoryAuthority(server, committer);
    }

    @Override
    public Mirror mirror() {
        return new MemoryMirror(server);
    }

    @Override
    public Optional<Look> look(DatasetOrders orders) {
        Disk disk = server.disk;
        if (!disk.installed) {
            return Optional.empty();
        }
        long number = server.beginLook();
        Disk.Split split = disk.split;
        Progress progress = split == null ? new Progress() : split.progress;
        MirrorFacts mirror = split == null
                ? null
                : new MirrorFacts(
                        new LayoutId(split.layout),
                        progress.isDone(Pass.COPY),
                        split.built,
                        disk.open,
                        progress.verifiedRound,
                        Disk.faults(disk.misfits.keySet(), progress.differences.keySet(), progress.verdictVoid),
                        List.of());
        ShardFacts facts = new ShardFacts(
                disk.boot,
                disk.admitted,
                disk.epoch,
                List.copyOf(disk.fences),
                new LayoutId(disk.layout),
                mirror,
                disk.move == null ? null : new MoveFacts(false, false, List.of()));
        long copied = progress.records(Pass.COPY);
        return Optional.of(
                new Look(number, facts, false, split != null && split.attached, copied, copied, 0, Duration.ZERO));
    }

    @Override
    public void apply(DatasetOrders dataset, LockAttempt attempt) {
        while (climb(dataset, dataset.shards().get(index))) {
            // Each rung reads the state afresh.
        }
    }

    private boolean climb(DatasetOrders dataset, ShardOrders orders) {
        Disk disk = server.disk;
        if (!disk.installed) {
            if (dataset.stage() == DatasetOrders.Stage.ADOPTING && disk.table != null) {
                server.install(dataset.layout().id().value(), dataset.slicing());
                finish(dataset, orders);
            }
            return false;
        }
        disk.requireEveryWrite(dataset.leftovers());
        if (disk.move != null) {
            return leaveMove(dataset, orders);
        }
        if (!orders.epoch().isAfter(disk.epoch)) {
            return false;
        }
        MigrationOrders migration = dataset.migration();
        MigrationOrders.Stage stage = migration == null ? null : migration.stage();
        long base = (stage == MigrationOrders.Stage.CONTRACTING ? migration.layout() : dataset.layout())
                .id()
                .value();
        long mirror = stage == MigrationOrders.Stage.MIRRORING
                ? migration.layout().id().value()
                : 0;
        if (!disk.admitted) {
            raiseFences(dataset, orders);
        }
        if (disk.split != null && disk.split.layout == base) {
            contract(base);
        } else if (disk.layout != base) {
            throw MemoryServer.failed("it was restored from before a migration ended");
        } else if (disk.split != null && disk.split.layout != mirror) {
            raiseFences(dataset, orders);
            forgetMirror();
            return true;
        } else if (mirror != 0 && disk.split == null) {
            disk.split = new Disk.Split();
            disk.split.layout = mirror;
        }
        finish(dataset, orders);
        return true;
    }

    private void contract(long layout) {
        Disk disk = server.disk;
        if (!verdictStands() || !isAuthorityOfAll(layout)) {
            throw MemoryServer.failed("the verdict no longer stands, so nothing was dropped");
        }
        disk.table = Items.NEW;
        disk.rows = disk.split.rows;
        disk.layout = layout;
        forgetMirror();
    }

    private void forgetMirror() {
        server.disk.split = null;
        server.disk.misfits.clear();
    }

    private boolean leaveMove(DatasetOrders dataset, ShardOrders orders) {
        Disk disk = server.disk;
        if (orders.epoch().value() <= disk.move.layout) {
            return false;
        }
        if (disk.layout != dataset.layout().id().value()) {
            throw MemoryServer.failed("it was restored from before a migration ended");
        }
        disk.move = null;
        disk.misfits.clear();
        raiseFences(dataset, orders);
        return true;
    }

    private void finish(DatasetOrders dataset, ShardOrders orders) {
        raiseFences(dataset, orders);
        server.disk.epoch = orders.epoch();
    }

    private void raiseFences(DatasetOrders dataset, ShardOrders orders) {
        Disk disk = server.disk;
        LayoutId old = new LayoutId(disk.layout);
        LayoutId next = new LayoutId(disk.split == null ? 0 : disk.split.layout);
        boolean raised = false;
        for (int bucket = 0; bucket < disk.fences.size(); bucket++) {
            Route held = disk.fences.get(bucket);
            Epoch epoch = orders.routes().get(bucket).epoch();
            if (epoch.isAfter(held.epoch())) {
                boolean cutOver = orders.routes().get(bucket).authority().equals(next)
                        && (verdictStands() || held.authority().equals(next));
                disk.fences.set(bucket, new Route(epoch, cutOver ? next : old));
                raised = true;
            }
        }
        if (raised) {
            MigrationOrders migration = dataset.migration();
            boolean close = migration != null
                    && (migration.closeNewTables() || migration.stage() == MigrationOrders.Stage.DISCARDING);
            disk.open = disk.split != null
                    && (isAuthorityOfAll(next.value()) || (disk.open && !(close && isAuthorityOfAll(disk.layout))));
        }
        disk.admitted |= disk.boot != null && disk.boot.equals(orders.boot());
    }

    private boolean isAuthorityOfAll(long layout) {
        return server.disk.fences.stream().allMatch(fence -> fence.authority().value() == layout);
    }

    private boolean verdictStands() {
        Disk disk = server.disk;
        return disk.split.built && disk.split.progress.isVerified() && disk.misfits.isEmpty();
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        throw new AssertionError("no run alters its table");
    }

    @Override
    public List<List<String>> misfitsAfter(List<String> key, int most) {
        return Disk.between(server.disk.misfits, key == null ? null : Items.id(key), null).keySet().stream()
                .limit(most)
                .map(Items::key)
                .toList();
    }

    /** Whether a record fits depends on its value alone here, so a misfit stays one. */
    @Override
    public void retryMisfit(List<String> key) {}

    /** Follows upkeep.sql, for a shard with one layout. */
    @Override
    public Optional<List<String>> collectTombstones(List<String> after) {
        Disk disk = server.disk;
        disk.versions
                .entrySet()
                .removeIf(row -> !disk.rows.containsKey(row.getKey())
                        && disk.fences
                                .get(disk.bucketOf(row.getKey()))
                                .epoch()
                                .isAfter(row.getValue().epoch()));
        return Optional.empty();
    }

    @Override
    public Duration probe() {
        return Duration.ZERO;
    }

    @Override
    public void ping() {}

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return List.of();
    }

    @Override
    public void cancel(LockHolder holder) {}
}
