package dev.switchback.simulator;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.simulator.fibers.Node;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.simulator.stores.Calls;
import dev.switchback.simulator.stores.Items;
import dev.switchback.simulator.stores.Stores;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stands between agents and stores. A call takes time each way, and may be cut off, lose its reply or arrive very late. */
final class Network {
    /** The calls that faults are aimed at. */
    static final List<String> STEPS = List.of(
            "apply",
            "install",
            "beginReadmit",
            "endReadmit",
            "attach",
            "close",
            "open",
            "detach",
            "beginSuspension",
            "suspend",
            "resume",
            "forgetVerdict",
            "contract",
            "remove",
            "write",
            "read",
            "mirrorEpochs",
            "take",
            "land",
            "clear",
            "landOwn",
            "clearOwn",
            "landSealed",
            "decide",
            "commit",
            "rollBack",
            "lookAtSeals",
            "rollForward",
            "release",
            "finish",
            "setMark",
            "list",
            "look",
            "copyOut",
            "copyIn",
            "digest",
            "compare",
            "noteVerified",
            "beginRound",
            "listVersions",
            "behindOn",
            "packToReconcile");

    /** Their SQL does not wait for the disk, so a crash may take them back. */
    private static final Set<String> UNSYNCED = Set.of("clear", "clearOwn", "copyIn", "noteVerified");

    private static final Set<String> POLLS = Set.of(
            "look",
            "lookAtSeals",
            "holdsTransactions",
            "linksWithEntries",
            "read",
            "probe",
            "mirrorEpochs",
            "unfinished",
            "build");

    /** The place of each chunk's size among the arguments. The dataset is tiny, so its chunks must be too. */
    private static final Map<String, Integer> SIZES = Map.of("copy", 0, "verify", 0, "copyOut", 1, "digest", 2);

    private static final int CHUNK_RECORDS = 3;

    private static final String LATE = "'";

    final Holders holders;

    private final Run run;
    private final StoreDriver stores;
    private final Function<String, Machine> machines;
    private final Map<String, Double> slowness = new HashMap<>();
    private final Map<String, BiConsumer<String, Machine>> traps = new HashMap<>();
    private final Map<String, Runnable> preludes = new HashMap<>();
    private final Map<Node, Machine> unseen = new HashMap<>();
    private final double lossRate;
    private boolean crashAtUnsynced;

    Network(Run run, Stores stores, Function<String, Machine> machines) {
        this.run = run;
        this.stores = stores.driver();
        this.holders = new Holders(run, stores.isSerial());
        this.machines = machines;
        lossRate = run.pick(List.of(0.0, 0.002, 0.02));
        for (int slow = run.random.nextInt(6); slow > 0; slow--) {
            slowness.put(run.pick(STEPS), run.pick(List.of(0.02, 0.1, 0.5)));
        }
    }

    /** Springs once, with the agent and the server, just after the next such call has taken effect. */
    void trap(String step, BiConsumer<String, Machine> fault) {
        traps.put(step, fault);
    }

    /** The same, but it gives way to a trap that is set already. */
    void trapIfFree(String step, BiConsumer<String, Machine> fault) {
        traps.putIfAbsent(step, fault);
    }

    /** Runs once, just before the next such call takes effect. */
    void before(String step, Runnable prelude) {
        preludes.put(step, prelude);
    }

    /** An agent whose look was lost reports an outage until its next one has ended, which slow calls can make last for long. */
    void noteReport(Node agent, AgentReport report) {
        if (report.shards().stream().allMatch(shard -> shard.facts() != null || shard.oldBoot() != null)) {
            unseen.remove(agent);
        } else if (unseen.containsKey(agent)) {
            unseen.get(agent).loseLook();
        }
    }

    void crashAtNextUnsyncedCommit() {
        crashAtUnsynced = true;
    }

    /** It gives no watches, so the looks never stop. */
    StoreDriver driverOf(String agent) {
        return Calls.intercept(StoreDriver.class, (method, arguments) -> switch (method.getName()) {
            case "watch" -> List.of();
            case "slowStepsWhile" -> null;
            case "mayConnectTo" -> true;
            default -> open(agent, method, arguments);
        });
    }

    /** For a holder on this node, whose calls to the server take time, and may be lost before or after they take effect. */
    Committer holding(String kind, String node, Machine machine, Committer holder) {
        return holders.watch(kind, machine, (step, call) -> end(node, machine, step, call), held -> {
            if (Scheduler.node().name().endsWith(LATE)) {
                throw lost(machine, "write");
            }
            travel("write");
            loseReplyByChance(machine, "write");
            holder.commit(held);
        });
    }

    private void end(String node, Machine machine, String step, Runnable call) {
        travel(step);
        if (!machine.isReachableBy(node) || (!run.calm && run.chance(lossRate))) {
            throw lost(machine, step);
        }
        takeEffect(node, machine, step, new Object[0], () -> {
            call.run();
            return null;
        });
        loseReplyByChance(machine, step);
    }

    private Object open(String agent, Method opening, Object[] arguments) {
        Machine machine = machineOf(opening, arguments);
        Object[] given = Stream.of(arguments)
                .map(each -> each instanceof Committer holder ? holding("routed", agent, machine, holder) : each)
                .toArray();
        return remote(agent, machine, opening, Calls.invoke(stores, opening, given));
    }

    private Machine machineOf(Method opening, Object[] arguments) {
        DatasetOrders dataset = (DatasetOrders) arguments[0];
        int shard = (int) arguments[1];
        StoreSpec store =
                opening.getName().equals("openRemnant") ? dataset.leftovers().store() : dataset.store();
        if (opening.getReturnType() == Side.class) {
            Link link = dataset.slicing().link(shard);
            boolean old = arguments[2].equals(true);
            store = old ? store : dataset.migration().move().store();
            shard = old ? link.from() : link.to();
        }
        return machines.apply(store.shards().get(shard));
    }

    private Object remote(String agent, Machine machine, Method accessor, Object target) {
        return Calls.intercept(
                accessor.getReturnType(),
                (method, arguments) -> Calls.isAccessor(method)
                        ? remote(agent, machine, method, Calls.invoke(target, method, arguments))
                        : call(agent, machine, target, method, arguments));
    }

    private Object call(String agent, Machine machine, Object target, Method method, Object[] arguments) {
        String step = stepOf(method);
        if (SIZES.containsKey(step)) {
            arguments[SIZES.get(step)] = Math.min((int) arguments[SIZES.get(step)], CHUNK_RECORDS);
        }
        travel(step);
        if (!machine.isReachableBy(agent)) {
            run.sleep(1, 2_000);
            throw new StoreException(StoreException.Kind.UNREACHABLE, "store_unreachable", "no connection", null);
        }
        if (!run.calm && run.chance(lossRate)) {
            run.start(agent + LATE, () -> {
                run.sleep(1, 8_000);
                deliverLate(agent, machine, target, method, arguments);
            });
            throw lost(machine, step);
        }
        try {
            return deliver(agent, machine, target, method, arguments);
        } finally {
            travel(step);
            loseReplyByChance(machine, step);
        }
    }

    private void loseReplyByChance(Machine machine, String step) {
        if (!run.calm && run.chance(lossRate)) {
            run.reached.add("lost reply");
            throw lost(machine, step);
        }
    }

    private void deliverLate(String agent, Machine machine, Object target, Method method, Object[] arguments) {
        try {
            if (machine.isReachableBy(agent)) {
                run.reached.add("call arrives after its caller gave up");
                deliver(agent, machine, target, method, arguments);
            }
        } catch (StoreException refused) {
            // Nobody is left to hear it.
        } catch (ProblemException refused) {
            // A server that has been emptied since refuses a question in this way.
            if (refused.problem().blockers().stream()
                    .noneMatch(blocker -> blocker.code().equals("not_adopted"))) {
                throw refused;
            }
        }
    }

    private Object deliver(String agent, Machine machine, Object target, Method method, Object[] arguments) {
        return takeEffect(agent, machine, stepOf(method), arguments, () -> Calls.invoke(target, method, arguments));
    }

    private static String stepOf(Method method) {
        return switch (method.getDeclaringClass().getSimpleName() + "." + method.getName()) {
            case "Decisions.land" -> "landSealed";
            case "Seals.look", "Seals.lookAt" -> "lookAtSeals";
            case "Authority.listOfLink" -> "list";
            default -> method.getName();
        };
    }

    private Object takeEffect(String agent, Machine machine, String step, Object[] arguments, Supplier<Object> call) {
        Optional.ofNullable(preludes.remove(step)).ifPresent(Runnable::run);
        if (!step.equals("commit") && !step.equals("rollBack")) {
            holders.awaitTurn(machine);
        }
        Runnable crash = crashAtUnsynced && !run.calm && UNSYNCED.contains(step) ? machine.server.backup() : null;
        try {
            Object result = call.get();
            if (result instanceof Verdict.Yes && arguments[0] instanceof Sealed sealed) {
                holders.noteLanded(sealed.seal());
            }
            record(machine, step, arguments, result);
            return result;
        } catch (StoreException e) {
            record(machine, step, arguments, e);
            throw e;
        } finally {
            if (crash != null) {
                crashAtUnsynced = false;
                run.timeline.note("FAULT", machine.name, "crashes, and loses that commit");
                run.reached.add("unsynced commit lost");
                crash.run();
            }
            BiConsumer<String, Machine> trap = traps.remove(step);
            if (trap != null) {
                trap.accept(agent, machine);
            }
        }
    }

    private void record(Machine machine, String step, Object[] arguments, Object result) {
        run.reached.add(step
                + switch (result) {
                    case StoreException e -> " fails: " + e.code();
                    case Boolean done when !done -> " comes too late";
                    case PlainRows.Outcome.MOVED_ON -> " comes too late";
                    case Verdict.Yes _ -> ": yes";
                    case Verdict.No no -> ": " + no.cause();
                    case Verdict.NotLanded _ -> ": not landed";
                    case null, default -> "";
                });
        int key = arguments.length > 0
                        && arguments[0] instanceof List<?> list
                        && !list.isEmpty()
                        && list.getFirst() instanceof Operation first
                ? Items.id(first.key())
                : Timeline.NO_KEY;
        boolean idle = step.equals("take")
                && !(result instanceof Outbox.Taken taken && taken.parcel().size() > 0);
        if (key != Timeline.NO_KEY || !(idle || POLLS.contains(step))) {
            run.timeline.noteOn(key, machine.name + ":", step, Arrays.asList(arguments), "->", result);
        }
    }

    private void travel(String step) {
        boolean slow = !run.calm && run.chance(slowness.getOrDefault(step, 0.001));
        run.scheduler.sleep(slow ? run.millis(10, 5_000) : run.millis(0.1, 2));
    }

    private StoreException lost(Machine machine, String step) {
        if (step.equals("look")) {
            machine.loseLook();
            unseen.put(Scheduler.node(), machine);
        }
        return new StoreException(StoreException.Kind.LOST, "outcome_unknown", "the connection broke", null);
    }
}
