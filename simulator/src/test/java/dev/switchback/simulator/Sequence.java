package dev.switchback.simulator;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.simulator.stores.Items;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A move's long life in a few dozen steps, each of which is rare in a storm: sweeps, copies, amendments, detaches, and restores
 * from any earlier disk. After each restore every record must be as its clients left it, in both stores.
 */
final class Sequence {
    private static final String NAME = Items.MIGRATION;
    private static final int STEPS = 30;
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final World world;
    private final Run run;
    private final Operator operator;
    private final Client client;
    private final List<Image> images = new ArrayList<>();
    private final boolean amends;
    private int columns;
    private int steps;

    private record Image(Machine machine, int step, int columns, Runnable restore) {}

    Sequence(World world, Operator operator) {
        this.world = world;
        this.run = world.run;
        this.operator = operator;
        this.client = new Client(world, world.routers.getFirst());
        this.amends = run.chance(0.4);
    }

    void play() throws InterruptedException {
        world.machines.forEach(this::saveImage);
        for (steps = 1; steps <= STEPS; steps++) {
            for (int writes = run.random.nextInt(4); writes > 0; writes--) {
                write();
            }
            if (run.chance(0.4)) {
                backUp(run.pick(world.machines));
            }
            if (world.mirroredMove() == null) {
                stepAlone();
            } else {
                stepMirrored();
            }
        }
        while (world.mirroredMove() == null) {
            stepAlone();
        }
        rest();
    }

    private void write() {
        int key = run.pick(Client.KEYS);
        if (run.chance(0.5)) {
            client.put(List.of(key));
        } else {
            client.delete(key);
        }
    }

    /** Some disks hold a write that is on its way, and which the next restore may take back. */
    private void backUp(Machine machine) {
        if (run.chance(0.3) && world.mirroredMove() != null) {
            List<Machine> store = world.store(machine.isOld);
            int key = run.pick(Client.KEYS.stream()
                    .filter(each -> store.get(each % store.size()).equals(machine))
                    .toList());
            String value = world.nextValue();
            Register.Write write = world.registers.get(key).write(value);
            try {
                world.leaveInFlight(machine, key, value, run.chance(0.5));
            } catch (StoreException refused) {
                world.registers.get(key).refused(write);
            }
        }
        saveImage(machine);
    }

    private void saveImage(Machine machine) {
        note("backs up " + machine.name);
        images.add(new Image(machine, steps, columns, machine.server.image()));
    }

    /** The old store has the only copy, so it is not restored. */
    private void stepAlone() throws InterruptedException {
        await("the old store alone", this::isQuiet);
        if (!world.control.dataset().moving() && run.chance(0.6)) {
            collect(run.pick(world.store(true)));
        } else if (run.chance(0.6)) {
            operator.followAdvice();
        }
    }

    /** Only the tombstones of earlier epochs go, and a restart brings a new one. */
    private void collect(Machine old) {
        int shard = world.store(true).indexOf(old);
        Epoch before = world.control.dataset().epoch();
        old.server.restart();
        await("a readmit", () -> world.control.dataset().epoch().isAfter(before) && isQuiet());
        note("collects on " + old.name);
        run.reached.add("collected before the move");
        world.stores.driver().open(world.orders(), shard).collectTombstones(List.of());
    }

    private void stepMirrored() throws InterruptedException {
        int dice = run.random.nextInt(100);
        if (dice < 35) {
            restore(run.pick(world.store(run.chance(0.6))));
        } else if (dice < 50) {
            rest();
            sweep();
        } else if (dice < 60) {
            sweepDuringAnOutage(run.pick(world.store(false)));
        } else if (dice < 72) {
            rest();
            operator.give(new Command.Cutover(NAME, run.pick(List.of(60, 100, 100))));
        } else if (dice < 76) {
            operator.give(new Command.Rollback(NAME, false, false, false, false, false));
        } else if (dice < 86) {
            // A later move would be planned for other tables than an earlier disk has.
            boolean all = !amends && run.chance(0.3);
            operator.give(new Command.Rollback(NAME, all, false, false, !all, false));
        } else if (amends) {
            amend();
        }
    }

    /** Nothing waits for its end, so the next step may overtake it. */
    private void sweep() {
        note("sweeps");
        IntStream.range(0, world.control.dataset().shards().size())
                .forEach(link -> run.pick(world.hosts).sweep(world.orders(), link));
        run.sleep(1, 200);
    }

    /** The old store forgets deletes that the new one has never heard of. */
    private void sweepDuringAnOutage(Machine lost) {
        rest();
        note("stops " + lost.name);
        lost.stopped = true;
        run.scheduler.sleep(Duration.ofSeconds(6));
        if (world.mirroredMove() != null && Client.KEYS.stream().anyMatch(world::isSuspended)) {
            IntStream.range(0, 4).forEach(_ -> write());
            saveImage(run.pick(world.store(true)));
            IntStream.range(0, 4).forEach(_ -> write());
            run.reached.add("swept during a suspension");
            sweep();
        }
        lost.stopped = false;
    }

    private void amend() throws InterruptedException {
        rest();
        String column = "added_" + ++columns;
        note("adds " + column);
        world.store(true).forEach(machine -> machine.server.addColumn(column));
        operator.give(new Command.Amend(NAME, null));
    }

    /** The other store must be whole. A new store's first image is an empty disk. */
    private void restore(Machine machine) {
        rest();
        List<Image> own =
                images.stream().filter(image -> image.machine().equals(machine)).toList();
        Image image = run.chance(0.25) ? own.getFirst() : run.pick(own);
        note("restores " + machine.name + " from step " + image.step());
        run.reached.add((machine.isOld ? "old" : "new") + " store restored"
                + (image.step() == 0 ? " from before the move" : "")
                + (image.columns() < columns ? " from before an amendment" : ""));
        image.restore().run();
        world.noteRestore(machine);
        rest();
        Client.KEYS.forEach(key -> await("a read of " + key, () -> client.get(key)));
        await("equal stores", () -> world.rows(Items.OLD).equals(world.rows(Items.NEW)));
    }

    /** Until both stores are whole and verified. */
    private void rest() {
        await("a verdict", () -> {
            if (!isQuiet() || world.lacking() != null) {
                return false;
            }
            List<String> codes =
                    operator.status().blockers().stream().map(Blocker::code).toList();
            Violation.unless(!codes.contains("differences"), "P1", "verification found " + operator.status());
            return world.control.dataset().shards().stream().allMatch(ShardRecord::mirrored) && hasVerdict(codes);
        });
    }

    private boolean hasVerdict(List<String> blockers) {
        if (!blockers.contains("verdict_void")) {
            return true;
        }
        try {
            operator.give(new Command.Verify(NAME));
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        return false;
    }

    private boolean isQuiet() {
        Dataset dataset = world.control.dataset();
        MigrationStatus status = operator.status();
        return dataset.shards().stream().allMatch(ShardRecord::reported) && (status == null || !status.busy());
    }

    private void await(String what, BooleanSupplier attempt) {
        long deadline = run.nanosAfter(PATIENCE);
        while (!attempt.getAsBoolean()) {
            Violation.unless(
                    run.scheduler.nanos() < deadline,
                    "progress",
                    "still waiting for " + what + ": " + operator.status());
            run.sleep(50, 150);
        }
    }

    private void note(String what) {
        run.timeline.note("STEP", steps, what);
    }
}
