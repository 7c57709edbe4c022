package dev.switchback.simulator;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.simulator.stores.Items;
import dev.switchback.simulator.stores.Stores;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One seed's run: a migration goes forward and back under load and faults, and must reach contract once they end. */
final class Simulation {
    private static final Duration STORM = Duration.ofSeconds(40);
    private static final Duration TO_RECOVER = Duration.ofSeconds(90);
    private static final int CLIENTS = 4;
    private static final int LINES_SHOWN = 120;

    private final long seed;
    private final boolean sequence;
    private final Run run;
    private final World.Shape shape;
    private World world;
    private Operator operator;
    private int busyClients;
    private long operations;
    private Throwable failure;

    private Simulation(long seed, boolean sequence) {
        this.seed = seed;
        this.sequence = sequence;
        run = new Run(seed);
        shape = sequence ? World.Shape.draw(run).moving() : World.Shape.draw(run);
    }

    /** Runs it, and closes the stores. */
    static Simulation of(long seed, Stores stores) {
        return played(new Simulation(seed, false), stores);
    }

    /** The same, but a store may be restored again before it has been mended. */
    static Simulation ofOverlappingRestores(long seed, Stores stores) {
        Simulation simulation = new Simulation(seed, false);
        simulation.run.restoresOverlap = true;
        return played(simulation, stores);
    }

    /** The same with a {@link Sequence} in the place of the storm. */
    static Simulation ofSequence(long seed, Stores stores) {
        return played(new Simulation(seed, true), stores);
    }

    private static Simulation played(Simulation simulation, Stores stores) {
        try (stores) {
            simulation.failure =
                    simulation.run.scheduler.run(() -> simulation.play(stores)).orElse(null);
        }
        return simulation;
    }

    Set<String> reached() {
        return run.reached;
    }

    long operations() {
        return operations;
    }

    long turns() {
        return run.scheduler.turns();
    }

    List<String> timeline() {
        return run.timeline.lines();
    }

    /** What went wrong, if anything did, after what led up to it. */
    Optional<AssertionError> failure() {
        if (failure == null) {
            return Optional.empty();
        }
        List<String> lines =
                run.timeline.lines(failure instanceof Violation violation ? violation.key : Timeline.NO_KEY);
        String story = String.join("\n", lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size()));
        return Optional.of(new AssertionError(
                "seed " + seed + ", " + shape + "\n" + story + "\nseed " + seed + ": " + failure.getMessage(),
                failure instanceof Violation ? null : failure));
    }

    private void play(Stores stores) throws InterruptedException {
        world = new World(run, shape, stores);
        operator = new Operator(world);
        run.calm = true;
        operator.adopt();
        require("the adoption", () -> world.control.dataset().stage() == DatasetOrders.Stage.ACTIVE);
        for (String name : List.of("router-0", "router-1")) {
            world.routers.add(new Router(run, name, world.control));
        }
        if (sequence) {
            new Sequence(world, operator).play();
        } else {
            run.calm = false;
            storm();
            run.calm = true;
        }
        run.timeline.note("the faults end");
        recover();
    }

    private void storm() throws InterruptedException {
        run.start("faults", new Faults(world)::strikeUntilCalm);
        for (int i = 0; i < CLIENTS; i++) {
            Client client = new Client(world, world.routers.get(i % world.routers.size()));
            busyClients++;
            run.start("client-" + i, () -> {
                while (!run.calm) {
                    client.actAtRandom();
                    operations++;
                    run.sleep(1, 300);
                }
                busyClients--;
            });
        }
        long end = run.nanosAfter(STORM);
        while (run.scheduler.nanos() < end) {
            operator.actAtRandom();
            run.sleep(20, 1_500);
        }
    }

    /** The operator does only what status advises. Each record is read before it is written, which clears any misfit. */
    private void recover() {
        require("the clients' last requests", () -> busyClients == 0);
        run.start("operator", () -> {
            while (true) {
                operator.followAdvice();
                run.sleep(200, 400);
            }
        });
        Client client = new Client(world, world.routers.getFirst());
        for (int key : Client.KEYS) {
            if (!eventually("a read of " + key, () -> client.get(key))
                    || !eventually("a write of " + key, () -> client.put(List.of(key)))) {
                return;
            }
        }
        if (!eventually("contract", () -> {
            // A write that its client gave up on can arrive even now, and be a misfit.
            if (operator.status().blockers().stream()
                    .anyMatch(blocker -> blocker.code().equals("misfits"))) {
                Client.KEYS.forEach(key -> client.put(List.of(key)));
            }
            return isContracted();
        })) {
            return;
        }
        Violation.unless(world.rows(Items.OLD).isEmpty(), "progress", "contract left the old table");
        Client.KEYS.forEach(key -> eventually("a read of " + key, () -> client.get(key)));
        Map<Integer, String> rows = world.rows(Items.NEW);
        world.registers.forEach((key, register) -> register.read(register.send(), rows.get(key)));
    }

    private boolean isContracted() {
        Dataset dataset = world.control.dataset();
        return operator.hasContracted()
                && operator.status().phase() == MigrationStatus.Phase.CONTRACTED
                && dataset.shards().stream().allMatch(ShardRecord::reported);
    }

    /** False if a known limit keeps it from happening. */
    private boolean eventually(String what, BooleanSupplier attempt) {
        long deadline = run.nanosAfter(TO_RECOVER);
        while (!attempt.getAsBoolean()) {
            if (run.scheduler.nanos() > deadline) {
                Optional<String> limit = knownLimit();
                Violation.unless(limit.isPresent(), "progress", "still waiting for " + what + ": " + operator.status());
                run.reached.add("held for " + limit.orElseThrow());
                return false;
            }
            run.sleep(100, 500);
        }
        return true;
    }

    /** An old disk alone is no excuse, since the readmit must mend it with no statement. */
    private Optional<String> knownLimit() {
        if (operator.isAskedForALaterDisk()) {
            return Optional.of("a later disk");
        }
        return Optional.of("an old disk after a detach")
                .filter(_ -> operator.isAskedToLie() && world.hasCommittedADetach());
    }

    private void require(String what, BooleanSupplier condition) {
        Violation.unless(run.scheduler.await(condition, TO_RECOVER), "progress", "still waiting for " + what);
    }
}
