package dev.switchback.simulator;

import dev.switchback.protocol.LayoutId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Strikes at random moments, and just after chosen calls. Each run leaves some kinds out, so that the others get further. */
final class Faults {
    private final World world;
    private final Run run;
    private final List<Kind> kinds = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();

    private enum Kind {
        PAUSE,
        CRASH,
        STALE_ORDERS,
        TAKEOVER,
        PARTITION,
        RESTART,
        RESTORE,
        POWER_LOSS,
        LEADER_CHANGE,
        STALE_ROUTER,
        LOST_HOLDER,
        SWEEP
    }

    private record Backup(Machine machine, LayoutId move, Runnable restore) {}

    Faults(World world) {
        this.world = world;
        this.run = world.run;
        Stream.of(Kind.values())
                .filter(kind -> kind == Kind.PAUSE || run.chance(0.65))
                .forEach(kinds::add);
    }

    void strikeUntilCalm() {
        double gapMillis = run.pick(List.of(600.0, 2_000.0, 5_000.0));
        while (!run.calm) {
            backUp(run.pick(world.machines));
            // The copy is over in moments, and a restore to the middle of it is the hardest.
            world.network.trap("divide", (_, machine) -> backUp(machine));
            // Chance alone seldom restores a store during a suspension: it takes an earlier backup, and no write with
            // one copy.
            if (kinds.contains(Kind.RESTORE)) {
                world.network.trapIfFree(
                        "suspend", (_, _) -> strike(Kind.RESTORE, run.pick(world.hosts), run.pick(world.machines)));
            }
            Kind kind = run.pick(kinds);
            if (kind == Kind.LOST_HOLDER) {
                world.network.trap(
                        "landSealed",
                        (agent, machine) -> strike(run.chance(0.5) ? Kind.PAUSE : Kind.CRASH, hostOf(agent), machine));
            } else if (run.chance(0.5)) {
                strike(kind, run.pick(world.hosts), run.pick(world.machines));
            } else {
                world.network.trap(run.pick(Network.STEPS), (agent, machine) -> {
                    Host caller = hostOf(agent);
                    // A pause lets the others get ahead of the caller, whatever else then happens.
                    if (kind != Kind.PAUSE && run.chance(0.5)) {
                        strike(Kind.PAUSE, caller, machine);
                    }
                    strike(kind, caller, run.chance(0.7) ? machine : run.pick(world.machines));
                });
            }
            run.sleep(gapMillis / 10, gapMillis * 2);
        }
    }

    /** An SQL session's step has no agent. */
    private Host hostOf(String caller) {
        return world.hosts.stream()
                .filter(host -> host.name.equals(caller))
                .findAny()
                .orElseGet(() -> run.pick(world.hosts));
    }

    private void strike(Kind kind, Host host, Machine machine) {
        if (run.calm) {
            return;
        }
        Duration lasting = run.millis(kind == Kind.RESTART || kind == Kind.RESTORE ? 1 : 300, 10_000);
        long until = run.nanosAfter(lasting);
        Router router = run.pick(world.routers);
        String victim = switch (kind) {
            case PAUSE, CRASH, STALE_ORDERS, TAKEOVER, SWEEP -> host.name;
            case PARTITION -> host.name + " from " + machine.name;
            case RESTART, RESTORE -> machine.name;
            case STALE_ROUTER -> router.name;
            case POWER_LOSS, LEADER_CHANGE, LOST_HOLDER -> "";
        };
        if (kind == Kind.RESTORE && !restore(machine)) {
            return;
        }
        run.reached.add("fault " + kind);
        run.timeline.note("FAULT", kind, victim, "for", lasting.toMillis(), "ms");
        switch (kind) {
            case PAUSE -> host.pauseUntil(until);
            case CRASH -> host.crash(lasting);
            case STALE_ORDERS -> host.deafenUntil(until);
            case TAKEOVER -> {
                host.deafenUntil(until);
                host.muteUntil(until);
            }
            case PARTITION -> machine.cutUntil(host.name, until);
            case RESTART, RESTORE -> {
                machine.server.restart();
                machine.downUntil(until);
            }
            case POWER_LOSS -> world.network.crashAtNextUnsyncedCommit();
            case LEADER_CHANGE -> world.control.loseLeaderUntil(run.nanosAfter(lasting.dividedBy(4)));
            case STALE_ROUTER -> router.freezeUntil(until);
            case LOST_HOLDER -> throw new AssertionError("it strikes as a pause or a crash");
            case SWEEP -> {
                if (world.mirroredMove() != null) {
                    host.sweep(
                            world.orders(),
                            run.random.nextInt(world.orders().shards().size()));
                }
            }
        }
    }

    /** Until an old server mirrors, each write has one copy, and no system could survive a restore to before it. */
    private void backUp(Machine machine) {
        LayoutId move = world.mirroredMove();
        if (kinds.contains(Kind.RESTORE)
                && move != null
                && isAttached(move)
                && (!machine.isOld || world.mirrors(machine))) {
            backups.add(new Backup(machine, move, machine.server.backup()));
        }
    }

    /** Both stores have held this very layout since the link's first readmit under it was ordered. */
    private boolean isAttached(LayoutId move) {
        return world.control.dataset().shards().stream()
                .map(link -> link.intent().readmit())
                .allMatch(readmit -> readmit != null && readmit.epoch().value() > move.value());
    }

    /** The promises assume that the two stores do not both lose a write, so one must be mended before the other is restored. */
    private boolean restore(Machine machine) {
        List<Backup> usable = backups.stream()
                .filter(backup ->
                        backup.machine().equals(machine) && backup.move().equals(world.mirroredMove()))
                .toList();
        Machine lacking = usable.isEmpty() ? null : world.lacking();
        if (usable.isEmpty()
                || (lacking != null && !(run.restoresOverlap && lacking.isOld == machine.isOld))
                || world.holdsAnOnlyCopy(machine)) {
            return false;
        }
        if (lacking != null) {
            run.reached.add((machine.isOld ? "old" : "new") + " store restored before it was mended");
        }
        if (Client.KEYS.stream().anyMatch(world::isSuspended)) {
            run.reached.add((machine.isOld ? "old" : "new") + " store restored during a suspension");
        }
        run.pick(usable).restore().run();
        run.reached.add(machine.isOld ? "old store restored" : "new store restored");
        world.noteRestore(machine);
        return true;
    }
}
