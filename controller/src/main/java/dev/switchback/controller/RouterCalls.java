package dev.switchback.controller;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.RouterCall;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Which routers have called lately, for {@code status} alone. Each watches one controller, so all must be asked. */
final class RouterCalls {
    static final String PATH = "/v1/controllers/routers";
    /** Time for a router to give up on one controller, and to be answered by the next. */
    private static final Duration SILENCE = RouterCall.WATCH_WAIT.multipliedBy(3);

    private static final Duration ANSWER_WAIT = Duration.ofMillis(500);

    private final Peers peers;
    private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();
    private volatile long listeningSinceNanos = System.nanoTime();
    private volatile Set<String> listeners = Set.of();

    record Recent(List<String> routers) {}

    RouterCalls(Peers peers) {
        this.peers = peers;
    }

    void heard(String router) {
        heardNanos.put(router, System.nanoTime());
    }

    Recent recent() {
        heardNanos.values().removeIf(heard -> System.nanoTime() - heard > SILENCE.toNanos());
        return new Recent(List.copyOf(heardNanos.keySet()));
    }

    /** A controller that comes or goes takes its record of calls with it, so nobody is blamed for a while after. */
    void noteListeners(Census census) {
        if (!census.heardIds().equals(listeners)) {
            listeners = census.heardIds();
            listeningSinceNanos = System.nanoTime();
        }
    }

    Predicate<String> silent(Census census) {
        if (System.nanoTime() - listeningSinceNanos < SILENCE.toNanos()) {
            return _ -> false;
        }
        Set<String> heard = new HashSet<>(recent().routers());
        try {
            census.heard().stream()
                    .filter(other -> !other.equals(census.self()))
                    .forEach(other -> heard.addAll(peers.withId(other.id())
                            .get(PATH, Recent.class, ANSWER_WAIT)
                            .routers()));
        } catch (ProblemException justGone) {
            return _ -> false;
        }
        return router -> !heard.contains(router);
    }
}
