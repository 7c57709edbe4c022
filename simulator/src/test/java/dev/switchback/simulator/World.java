package dev.switchback.simulator;

import dev.switchback.core.decision.Views;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.simulator.stores.Items;
import dev.switchback.simulator.stores.Server;
import dev.switchback.simulator.stores.Stores;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The machines and processes of one run, and what is true of them that none of them can know. */
final class World {
    private static final List<Integer> ABSENT_AT_FIRST = List.of(1, 35);

    final Run run;
    final Shape shape;
    final Stores stores;
    final Control control;
    final Network network;
    final List<Machine> machines = new ArrayList<>();
    final List<Host> hosts;
    final List<Router> routers = new ArrayList<>();
    final Map<Integer, Register> registers = new TreeMap<>();

    private final Set<Integer> suspendedLinks = new TreeSet<>();
    private final Map<Machine, Epoch> restoredAt = new LinkedHashMap<>();
    private int restores;
    private long events;
    private long values;

    /**
     * What a seed has chosen for its whole run.
     *
     * @param newShards 0 for a split
     * @param awkward the share of written values that only one of the layouts can hold
     */
    record Shape(int oldShards, int newShards, int agents, double awkward, Duration detachAfter, WhenDown whenDown) {
        static Shape draw(Run run) {
            int newShards = run.pick(List.of(0, 1, 1, 1, 2));
            return new Shape(
                    run.pick(List.of(1, 1, 2)),
                    newShards,
                    run.pick(List.of(2, 2, 3)),
                    run.pick(List.of(0.0, 0.02, 0.2)),
                    newShards > 0 && run.chance(0.2) ? Duration.ofSeconds(1) : null,
                    newShards > 0 && run.chance(0.3) ? WhenDown.WAIT : WhenDown.SUSPEND);
        }

        Shape moving() {
            return new Shape(oldShards, Math.max(1, newShards), agents, 0, null, whenDown);
        }

        boolean move() {
            return newShards > 0;
        }
    }

    World(Run run, Shape shape, Stores stores) {
        this.run = run;
        this.shape = shape;
        this.stores = stores;
        for (int shard = 0; shard < shape.oldShards(); shard++) {
            Map<Integer, String> rows = new TreeMap<>();
            for (int key : Client.KEYS) {
                if (key % shape.oldShards() == shard) {
                    String value = rows.compute(key, (_, _) -> ABSENT_AT_FIRST.contains(key) ? null : "first");
                    registers.put(key, new Register(key, value, () -> ++events));
                }
            }
            add("old-" + shard, rows);
        }
        IntStream.range(0, shape.newShards()).forEach(shard -> add("new-" + shard, Map.of()));
        control = new Control(run, this::noteSuspensions);
        network = new Network(
                run,
                stores,
                url -> machines.stream()
                        .filter(machine -> machine.server.url().equals(url))
                        .findAny()
                        .orElseThrow());
        hosts = IntStream.range(0, shape.agents())
                .mapToObj(i -> new Host(run, "agent-" + i, control, network))
                .toList();
    }

    List<Machine> store(boolean old) {
        return machines.stream().filter(machine -> machine.isOld == old).toList();
    }

    StoreSpec spec(boolean old) {
        return new StoreSpec(
                old ? Items.OLD_STORE : Items.NEW_STORE,
                store(old).stream().map(machine -> machine.server.url()).toList());
    }

    String nextValue() {
        boolean awkward = !run.calm && run.chance(shape.awkward());
        return (!awkward ? "v" : run.chance(0.1) ? Items.ONLY_OLD : Items.ONLY_NEW) + ++values;
    }

    /** Names the move that both stores are mirroring by the epoch at which it was last attached. Null if there is none. */
    LayoutId mirroredMove() {
        Dataset dataset = control.dataset();
        return dataset.moving() && dataset.isIn(MigrationOrders.Stage.MIRRORING)
                ? LayoutId.addedAt(dataset.reportsCountFrom())
                : null;
    }

    void noteRestore(Machine machine) {
        restores++;
        restoredAt.put(machine, control.dataset().epoch());
    }

    int restores() {
        return restores;
    }

    /** The servers that may lack acknowledged writes, because they were restored and have not been readmitted since. */
    List<Machine> allLacking() {
        boolean moving = control.dataset().moving();
        restoredAt
                .entrySet()
                .removeIf(restore ->
                        !moving || linksOf(restore.getKey()).allMatch(link -> isMended(link, restore.getValue())));
        return List.copyOf(restoredAt.keySet());
    }

    /** One of those, or null. All are of the same store. */
    Machine lacking() {
        return allLacking().stream().findFirst().orElse(null);
    }

    /** From then on no readmit gives the old store what it lacks. */
    boolean hasCommittedADetach() {
        return control.dataset().moving() && control.dataset().running().detach() != null;
    }

    /** A restore that has not been mended took a new store back to before the end of its copy. */
    boolean newStoreLostItsCopy() {
        DatasetOrders orders = orders();
        return allLacking().stream()
                .filter(machine -> !machine.isOld)
                .flatMapToInt(this::linksOf)
                .anyMatch(link -> !stores.driver()
                        .openSide(orders, link, false)
                        .look(orders, "")
                        .orElseThrow()
                        .facts()
                        .copied());
    }

    /** Whether every new shard is to get each later write of this old server. */
    boolean mirrors(Machine old) {
        return linksOf(old)
                .allMatch(link -> oldStanding(link)
                        .filter(standing -> !standing.alone() || standing.suspended())
                        .isPresent());
    }

    /** Whether a suspension may have left this server with the only copy of an acknowledged write. */
    boolean holdsAnOnlyCopy(Machine machine) {
        return machine.isOld
                && Client.KEYS.stream()
                        .filter(key -> holder(true, key).equals(machine) && isSuspended(key))
                        .anyMatch(key -> machine.server
                                        .versionOf(key)
                                        .compareTo(holder(false, key).server.versionOf(key))
                                > 0);
    }

    /** By the old store's own word: it has recorded a suspension, and has not been reconciled since. */
    boolean isSuspended(int key) {
        int link = control.dataset().slicing().sliceOf(Items.key(key)).shard();
        return suspendedLinks.contains(link)
                && oldStanding(link)
                        .filter(standing ->
                                standing.reconciling() || standing.readmit().isAfter(standing.highestEpoch()))
                        .isPresent();
    }

    /** Follows the log, so that a link counts as suspended from that step until it has reported both stores whole. */
    private void noteSuspensions() {
        for (ShardRecord link : control.dataset().shards()) {
            if (link.intent().suspension() == Intent.Suspension.IN_FORCE) {
                suspendedLinks.add(link.number());
            } else if (link.mirrored()) {
                suspendedLinks.remove(link.number());
            }
        }
    }

    private Optional<Standing> oldStanding(int link) {
        return stores.driver().openSide(orders(), link, true).fences().read();
    }

    private Machine holder(boolean old, int key) {
        return store(old).get(key % store(old).size());
    }

    DatasetOrders orders() {
        return Views.orders(control.state()).datasets().getFirst();
    }

    /**
     * Writes by SQL, and goes away. In the old store nobody settles it. In the new one nobody commits it, though it may have landed.
     * It fails with a {@code StoreException} if it can have no effect.
     */
    void leaveInFlight(Machine machine, int key, String value, boolean lands) {
        network.holders.awaitTurn(machine);
        int link = control.dataset().slicing().sliceOf(Items.key(key)).shard();
        String table = machine.isOld ? Items.OLD : Items.NEW;
        boolean prepares = !stores.isSerial() && run.chance(0.5);
        try {
            machine.server.transact(
                    new Server.Work(store(machine.isOld).indexOf(machine), table, key, value, prepares), held -> {
                        if (lands) {
                            stores.driver()
                                    .openSide(orders(), link, true)
                                    .decisions()
                                    .land(held.sealed());
                        }
                        throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", "it has gone", null);
                    });
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.LOST) {
                throw e;
            }
        }
    }

    /** P1, for a version that a client has just been shown. */
    void requireInBothStores(int key, Version version) {
        LayoutId move = mirroredMove();
        if (move == null || version.epoch().value() <= move.value()) {
            return;
        }
        for (Machine machine : List.of(holder(true, key), holder(false, key))) {
            Version held = machine.server.versionOf(key);
            Violation.unless(
                    allLacking().contains(machine)
                            || held.compareTo(version) >= 0
                            || hasCollected(machine, key, version)
                            || (!machine.isOld && isSuspended(key)),
                    "P1",
                    key,
                    "a client has version %s, and %s holds only %s",
                    version,
                    machine.name,
                    held);
        }
    }

    /** A sweep may take a delete's tombstone before the reply has arrived, and the horizon then stands in its place. */
    private boolean hasCollected(Machine machine, int key, Version version) {
        SliceId slice = control.dataset().slicing().sliceOf(Items.key(key));
        Version horizon = stores.driver()
                .openSide(orders(), slice.shard(), machine.isOld)
                .tombstones()
                .horizon()
                .of(slice.bucket(), Epoch.NONE);
        return horizon.compareTo(version) >= 0
                && machine.server.versionOf(key).counter() == 0
                && !machine.server.rows(machine.isOld ? Items.OLD : Items.NEW).containsKey(key);
    }

    /** Of all shards together. */
    Map<Integer, String> rows(String table) {
        Map<Integer, String> rows = new TreeMap<>();
        machines.forEach(machine -> rows.putAll(machine.server.rows(table)));
        return rows;
    }

    private IntStream linksOf(Machine machine) {
        Dataset dataset = control.dataset();
        return IntStream.range(0, dataset.shards().size()).filter(number -> {
            Link link = dataset.slicing().link(number);
            return store(machine.isOld)
                    .get(machine.isOld ? link.from() : link.to())
                    .equals(machine);
        });
    }

    private boolean isMended(int link, Epoch restore) {
        Dataset dataset = control.dataset();
        Intent.Readmit readmit = dataset.shards().get(link).intent().readmit();
        return dataset.shards().get(link).reported()
                && dataset.shards().get(link).intent().suspension() != Intent.Suspension.IN_FORCE
                && readmit != null
                && readmit.epoch().isAfter(restore);
    }

    private void add(String name, Map<Integer, String> rows) {
        machines.add(new Machine(run, name, stores.add(name, rows), !rows.isEmpty()));
    }
}
