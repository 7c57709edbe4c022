package dev.switchback.simulator;

import dev.switchback.simulator.stores.Server;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A store's server, and who can reach it. */
final class Machine {
    final String name;
    final Server server;
    final boolean isOld;

    /** Unlike a fault, this lasts through a calm. */
    boolean stopped;

    private final Run run;
    private final Map<String, Long> cutUntilNanos = new HashMap<>();
    private long downUntilNanos;
    private long lookLostNanos;

    Machine(Run run, String name, Server server, boolean isOld) {
        this.run = run;
        this.name = name;
        this.server = server;
        this.isOld = isOld;
    }

    void downUntil(long nanos) {
        downUntilNanos = nanos;
    }

    void cutUntil(String caller, long nanos) {
        cutUntilNanos.put(caller, nanos);
    }

    /** To an agent, a look that gets no reply is an outage until its next one. */
    void loseLook() {
        lookLostNanos = run.nanosAfter(Duration.ZERO);
    }

    /** Whether it is down or cut off from anyone, or was lately enough for the controllers' latest report to say so. */
    boolean wasJustOutOfReach() {
        long until = cutUntilNanos.values().stream().reduce(Math.max(downUntilNanos, lookLostNanos), Math::max);
        return stopped || (until > 0 && until > run.nanosAfter(Duration.ofSeconds(-5)));
    }

    boolean isReachableBy(String caller) {
        return !stopped && run.isPast(Math.max(downUntilNanos, cutUntilNanos.getOrDefault(caller, 0L)));
    }
}
