package dev.switchback.lab.faults;

import static dev.switchback.lab.faults.Fault.DELAY;
import static dev.switchback.lab.faults.Fault.EMPTY_DISK;
import static dev.switchback.lab.faults.Fault.FAILOVER;
import static dev.switchback.lab.faults.Fault.FULL_DISK;
import static dev.switchback.lab.faults.Fault.KILL;
import static dev.switchback.lab.faults.Fault.LOST_REPLIES;
import static dev.switchback.lab.faults.Fault.OLD_DISK;
import static dev.switchback.lab.faults.Fault.ONE_WAY_PARTITION;
import static dev.switchback.lab.faults.Fault.PARTITION;
import static dev.switchback.lab.faults.Fault.PAUSE;
import static dev.switchback.lab.faults.Fault.RESTART;
import static dev.switchback.lab.faults.Fault.SILENT_CRASH;
import static dev.switchback.lab.faults.Machines.AGENT;
import static dev.switchback.lab.faults.Machines.CONTROLLER;
import static dev.switchback.lab.faults.Machines.OPENSEARCH;
import static dev.switchback.lab.faults.Machines.POSTGRES;
import static dev.switchback.lab.faults.Machines.ROUTER;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetMembers;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deals three overlapping series of faults: at random moments, at the steps of a migration, and at commits. */
public final class Nemesis implements Faults, Faults.Levers, AutoCloseable {
    private static final List<String> ROLES = List.of(
            CONTROLLER, CONTROLLER, CONTROLLER, ROUTER, ROUTER, AGENT, AGENT, POSTGRES, POSTGRES, POSTGRES, OPENSEARCH);
    private static final List<Fault> AIMED = List.of(
            KILL,
            SILENT_CRASH,
            SILENT_CRASH,
            PAUSE,
            PAUSE,
            PARTITION,
            ONE_WAY_PARTITION,
            DELAY,
            LOST_REPLIES,
            FULL_DISK,
            Fault.REWRITE);
    private static final List<Fault> OF_HOLDERS = List.of(KILL, SILENT_CRASH, PAUSE, PAUSE);
    private static final Set<Fault> OF_ONE_ROLE = Set.of(FAILOVER, Fault.READDRESS, Fault.REWRITE, Fault.SEARCH_SPLIT);

    private static final Duration BETWEEN_HOLDERS = Duration.ofSeconds(12);
    private static final Duration ROUTER_STRANDED = Duration.ofSeconds(15);
    private static final Duration FAULTS_END_WITHIN = Duration.ofMinutes(3);

    private final Machines machines;
    private final StatusCheck status;
    private final AddressChanges addresses;
    private final Diary diary;
    private final Set<Fault> wanted;
    private final Random schedule;
    private final Random aim;
    private final List<Dealt> dealt = new CopyOnWriteArrayList<>();
    private final Map<Step, Integer> timesAimedAt = new ConcurrentHashMap<>();
    private final AtomicInteger holds = new AtomicInteger();
    private final AtomicInteger inForce = new AtomicInteger();
    private final AtomicBoolean armed = new AtomicBoolean();
    private final AtomicReference<@Nullable HolderKind> hunted = new AtomicReference<>();
    private volatile String leader = "";
    private volatile boolean closed;
    private volatile long lastEndedNanos = System.nanoTime();

    public Nemesis(Machines machines, FleetInfo fleet, Set<Fault> wanted, long seed, Diary diary) {
        status = new StatusCheck(fleet, diary);
        addresses = new AddressChanges(machines, Operator.clientOf(fleet), diary);
        this.machines = machines;
        this.wanted = wanted;
        this.diary = diary;
        // Nearby seeds give a Random the same first draws.
        Random seeds = new Random(new SplittableRandom(seed).nextLong());
        schedule = new Random(seeds.nextLong());
        aim = new Random(seeds.nextLong());
    }

    @Override
    public void begin() {
        machines.network.tap((caller, server) -> (bytes, length) -> onRequest(caller, server, bytes, length));
        machines.withRole(CONTROLLER).forEach(controller -> backUp(controller.name));
        armed.set(true);
        diary.inBackground(() -> {
            while (!closed) {
                Waiting.sleep(rest(schedule));
                dealAtRandom();
            }
        });
        diary.inBackground(() -> {
            for (int turn = 0; !closed; turn++) {
                hunted.set(turn % 2 == 0 ? HolderKind.ROUTER : HolderKind.AGENT);
                Waiting.sleep(BETWEEN_HOLDERS);
            }
        });
    }

    /** Afterwards nothing touches the fleet or its folder. */
    @Override
    public void close() {
        closed = true;
        holdOff();
        Waiting.until("the last fault has ended", FAULTS_END_WITHIN, this::isCalm);
    }

    @Override
    public void holdOff() {
        holds.incrementAndGet();
    }

    @Override
    public void relent() {
        holds.decrementAndGet();
    }

    @Override
    public boolean isCalm() {
        return holds.get() > 0 && inForce.get() == 0;
    }

    @Override
    public long lastEndedNanos() {
        return lastEndedNanos;
    }

    /** Only the random series skews a clock, and it ends each fault before the next. */
    @Override
    public boolean keepsMostClocksRight() {
        return true;
    }

    @Override
    public Optional<Levers> levers(Fault kind) {
        return canDeal(kind) && holds.get() == 0 ? Optional.of(this) : Optional.empty();
    }

    @Override
    public void backUp(String server) {
        Machine machine = machines.named(server);
        machine.turn.acquireUninterruptibly();
        try {
            copyDisk(machine);
        } finally {
            machine.turn.release();
        }
    }

    @Override
    public boolean replace(String server, Fault kind, String part, BooleanSupplier isHarmless) {
        Machine machine = machines.named(server);
        machine.turn.acquireUninterruptibly();
        // Before it counts as a fault in force, or a question that is never answered would not be reported.
        machine.kill();
        boolean harmless = false;
        try {
            harmless = isHarmless.getAsBoolean();
        } finally {
            inForce.incrementAndGet();
            strike(harmless ? kind : KILL, machine, List.of(), harmless ? part : "with the only copy", aim)
                    .run();
        }
        return harmless;
    }

    @Override
    public void whileDown(List<String> servers, String part, Runnable work) {
        List<Machine> down = servers.stream().map(machines::named).toList();
        down.forEach(machine -> machine.turn.acquireUninterruptibly());
        // As in replace, they count as faults in force only afterwards.
        try {
            down.forEach(Machine::kill);
            diary.note("down, " + part + ": " + servers);
            work.run();
        } finally {
            for (Machine machine : down) {
                inForce.incrementAndGet();
                strike(KILL, machine, List.of(), part, aim).run();
            }
        }
    }

    @Override
    public void skipADay() {
        machines.withRole(AGENT).forEach(Machine::skipADay);
    }

    @Override
    public void restartAgents() {
        for (Machine agent : machines.withRole(AGENT)) {
            if (reserve(agent)) {
                strike(RESTART, agent, List.of(), "for a collection", aim).run();
            }
        }
    }

    @Override
    public DirectShards asSuperuser(String store) {
        return machines.members.asSuperuser(store);
    }

    @Override
    public void count(Fault kind, String victim, String part) {
        dealt.add(new Dealt(kind, kind == Fault.SWEEP ? AGENT : POSTGRES, part));
        diary.note("FAULT " + kind + " " + victim + ", " + part);
    }

    @Override
    public void strandRouter() {
        Machine router = victim(ROUTER, aim);
        if (canDeal(PARTITION) && reserve(router)) {
            List<String> controllers = machines.withRole(CONTROLLER).stream()
                    .map(controller -> controller.name)
                    .toList();
            Runnable undo = strike(PARTITION, router, controllers, "before gates", aim);
            diary.inBackground(() -> {
                Waiting.sleep(ROUTER_STRANDED);
                undo.run();
            });
        }
    }

    @Override
    public void sawLeader(String name) {
        leader = name;
    }

    @Override
    public List<Dealt> dealt() {
        return List.copyOf(dealt);
    }

    @Override
    public List<String> namedByStatus() {
        return status.rolesNamed();
    }

    @Override
    public List<Fault> unavailable() {
        return Stream.of(Fault.values())
                .filter(kind -> (kind.needsSeparateMachines && !machines.areSeparate())
                        || (kind == Fault.SEARCH_SPLIT && !machines.hasSearchCluster()))
                .toList();
    }

    private void dealAtRandom() {
        Machine victim = victim(pick(ROLES, schedule), schedule);
        List<Machine> alike = machines.withRole(victim.role);
        List<Fault> kinds =
                Stream.of(Fault.values()).filter(kind -> suits(kind, victim)).toList();
        List<String> others = machines.network.others(victim.name);
        List<String> peers = schedule.nextBoolean()
                ? others
                : others.stream().filter(_ -> schedule.nextBoolean()).toList();
        Duration length = length(schedule);
        if (!kinds.isEmpty()) {
            // An even draw would leave most runs without the kinds that only one role can have.
            List<Fault> rare = kinds.stream().filter(OF_ONE_ROLE::contains).toList();
            Fault kind = pick(!rare.isEmpty() && schedule.nextInt(5) < 2 ? rare : kinds, schedule);
            boolean losesDisk = kind == OLD_DISK || kind == EMPTY_DISK;
            // Only a minority may have lost its disk, and one is over that only once it is ready.
            if (losesDisk && !alike.stream().allMatch(Machine::isReady)) {
                return;
            }
            boolean all =
                    schedule.nextInt(4) == 0 && victim.role.equals(CONTROLLER) && (kind == KILL || kind == RESTART);
            List<Runnable> undos = (all ? alike : List.of(victim))
                    .stream()
                            .filter(this::reserve)
                            .map(reserved -> strike(kind, reserved, peers, "", schedule))
                            .toList();
            Waiting.sleep(length);
            boolean silences = kind == KILL
                    || kind == SILENT_CRASH
                    || kind == PAUSE
                    || (kind == PARTITION && peers.equals(others));
            boolean hasReplicas = victim.role.equals(OPENSEARCH) && machines.hasSearchCluster();
            if (schedule.nextBoolean() && silences && !all && !hasReplicas && !undos.isEmpty()) {
                status.awaitNamed(victim, this, () -> inForce.get() == 1);
            }
            undos.forEach(Runnable::run);
        }
        if (victim.role.equals(CONTROLLER) && schedule.nextInt(4) == 0 && reserve(victim)) {
            copyDisk(victim);
            release(victim);
        }
    }

    private void copyDisk(Machine machine) {
        FleetMembers.run("rm", "-rf", machines.oldDisk(machine).toString());
        machine.copyDisk(machines.oldDisk(machine));
        diary.note("backup of " + machine.name);
    }

    /** The step that has been hit least is the likeliest to be hit next, so that rare ones get their share. */
    private Relay.@Nullable Ambush onRequest(String caller, String server, byte[] bytes, int length) {
        String callerRole = machines.roleOf(caller);
        HolderKind holder = hunted.get();
        if (holder != null
                && holder.lands(bytes, length, callerRole, machines.roleOf(server))
                && hunted.compareAndSet(holder, null)) {
            return () -> strikeHolder(holder, machines.named(caller));
        }
        boolean takesSteps = callerRole.equals(AGENT) || caller.equals(Network.CLIENTS);
        Step step = takesSteps && armed.get()
                ? Step.in(bytes, length, machines.roleOf(server)).orElse(null)
                : null;
        if (step == null
                || aim.nextInt(4 << (2 * Math.min(4, timesAimedAt.getOrDefault(step, 0)))) > 0
                || !armed.compareAndSet(true, false)) {
            return null;
        }
        timesAimedAt.merge(step, 1, Integer::sum);
        if (aim.nextBoolean()) {
            ambush(step, "before", caller, server);
            return null;
        }
        // No reply may ever come, and the series must go on all the same.
        AtomicBoolean sprung = new AtomicBoolean();
        diary.inBackground(() -> {
            Waiting.sleep(Duration.ofSeconds(2));
            if (!sprung.getAndSet(true)) {
                armed.set(true);
            }
        });
        return () -> !sprung.getAndSet(true) && ambush(step, "after", caller, server) == LOST_REPLIES;
    }

    /** While the answer to its landing waits. Half of the faults outlast the time for which the new store waits for it. */
    private boolean strikeHolder(HolderKind holder, Machine victim) {
        Fault kind = pick(OF_HOLDERS, aim);
        if (suits(kind, victim) && reserve(victim)) {
            Runnable undo = strike(kind, victim, List.of(), holder.toString(), aim);
            diary.inBackground(() -> {
                Waiting.sleep(Duration.ofMillis(aim.nextInt(100, 8_000)));
                undo.run();
            });
        }
        return false;
    }

    /** Strikes one end of the step, or a bystander, while its message waits. */
    private Fault ambush(Step step, String when, String caller, String server) {
        Machine victim = switch (aim.nextInt(8)) {
            case 0, 1, 2 -> machines.named(caller.equals(Network.CLIENTS) ? server : caller);
            case 3, 4 -> machines.named(server);
            case 5 -> victim(ROUTER, aim);
            case 6 -> victim(CONTROLLER, aim);
            default -> victim(POSTGRES, aim);
        };
        Fault kind = pick(AIMED, aim);
        Runnable undo = suits(kind, victim) && reserve(victim)
                ? strike(kind, victim, machines.network.others(victim.name), when + " " + step, aim)
                : null;
        diary.inBackground(() -> {
            if (undo != null) {
                Waiting.sleep(length(aim));
                undo.run();
                Waiting.sleep(rest(aim));
            }
            armed.set(true);
        });
        return undo == null ? PAUSE : kind;
    }

    private boolean reserve(Machine victim) {
        inForce.incrementAndGet();
        if (holds.get() == 0 && victim.turn.tryAcquire()) {
            return true;
        }
        inForce.decrementAndGet();
        return false;
    }

    /** Takes a victim that is reserved, and gives what ends the fault. */
    private Runnable strike(Fault kind, Machine victim, List<String> peers, String step, Random random) {
        Blows.Blow blow;
        try {
            blow = new Blows(machines, addresses, random).deal(kind, victim, peers);
        } catch (RuntimeException failed) {
            release(victim);
            throw failed;
        }
        if (blow.equals(Blows.MISSED)) {
            return () -> release(victim);
        }
        dealt.add(new Dealt(kind, victim.role, step));
        diary.note(("FAULT " + kind + " " + victim.name + " " + blow.detail()).strip()
                + (step.isEmpty() ? "" : ", " + step));
        return () -> {
            try {
                blow.undo().run();
                lastEndedNanos = System.nanoTime();
                diary.note("ended " + kind + " " + victim.name);
            } finally {
                release(victim);
            }
        };
    }

    /** Also when the harness has failed, or the run would wait for ever for the fault to end. */
    private void release(Machine victim) {
        victim.turn.release();
        inForce.decrementAndGet();
    }

    private boolean suits(Fault kind, Machine victim) {
        return canDeal(kind) && Blows.canStrikeAtRandom(kind, victim.role, machines.hasSearchCluster());
    }

    private boolean canDeal(Fault kind) {
        return wanted.contains(kind) && !unavailable().contains(kind);
    }

    /** Of controllers, the leader more often than not. */
    private Machine victim(String role, Random random) {
        Machine any = pick(machines.withRole(role), random);
        boolean preferLeader = random.nextBoolean();
        return machines.withRole(role).stream()
                .filter(machine -> preferLeader && machine.name.equals(leader))
                .findFirst()
                .orElse(any);
    }

    /** Mostly short, and now and then past every timeout that decides who takes over. */
    private static Duration length(Random random) {
        return Duration.ofMillis(random.nextInt(8) == 0 ? random.nextInt(6_000, 18_000) : random.nextInt(100, 4_000));
    }

    private static Duration rest(Random random) {
        return Duration.ofMillis(random.nextInt(1_000, 7_000));
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
