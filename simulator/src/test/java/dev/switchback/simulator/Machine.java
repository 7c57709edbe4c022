package dev.switchback.simulator;

import dev.switchback.simulator.stores.Server;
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

    boolean isReachableBy(String caller) {
        return !stopped && run.isPast(Math.max(downUntilNanos, cutUntilNanos.getOrDefault(caller, 0L)));
    }
}
