package dev.switchback.controller.observe;

import dev.switchback.controller.raft.Census;
import dev.switchback.controller.raft.Peers;
import dev.switchback.controller.raft.Presence;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.RouterCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which routers have called lately, and with which table. Each watches one controller, so all must be asked. */
public final class RouterCalls {
    public static final String PATH = "/v1/controllers/routers";
    /** Time for a router to give up on one controller, and to be answered by the next. */
    private static final Duration SILENCE = RouterCall.WATCH_WAIT.multipliedBy(3);

    /** Time for a router to give up on a paused controller, and less than the command waits for a reply. */
    private static final Duration CONFIRM_WAIT = Duration.ofMillis(3_500);

    private static final Duration BETWEEN_ASKING = Duration.ofMillis(50);
    private static final Duration ANSWER_WAIT = Duration.ofMillis(500);

    private final Peers peers;
    private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> heardByOthersNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> revisions = new ConcurrentHashMap<>();
    private volatile long listeningSinceNanos = System.nanoTime();
    private volatile Set<String> listeners = Set.of();

    record Recent(List<String> routers, Map<String, Long> nanosAgo, Map<String, Long> revisions) {
        /** The last release gives no revisions. */
        Recent {
            revisions = Objects.requireNonNullElse(revisions, Map.of());
        }
    }

    public RouterCalls(Peers peers) {
        this.peers = peers;
    }

    public void heard(String router, long revision) {
        revisions.put(router, revision);
        heardNanos.put(router, System.nanoTime());
    }

    public Recent recent() {
        heardNanos.values().removeIf(RouterCalls::isLongAgo);
        revisions.keySet().retainAll(heardNanos.keySet());
        Map<String, Long> ago = new HashMap<>();
        heardNanos.forEach((router, heard) -> ago.put(router, System.nanoTime() - heard));
        return new Recent(List.copyOf(ago.keySet()), ago, Map.copyOf(revisions));
    }

    /** A controller that comes or goes takes its record of calls with it, so nobody is blamed for a while after. */
    public void noteListeners(Census census) {
        if (!census.heardIds().equals(listeners)) {
            listeners = census.heardIds();
            listeningSinceNanos = System.nanoTime();
        }
    }

    /** It asks the other controllers only about a router whose last known call is long enough ago. */
    Predicate<String> silent(Census census) {
        if (System.nanoTime() - listeningSinceNanos < SILENCE.toNanos()) {
            return _ -> false;
        }
        AtomicReference<@Nullable Boolean> allAnswered = new AtomicReference<>();
        return router -> {
            if (!hasCalled(router) && allAnswered.get() == null) {
                allAnswered.set(learnFromOthers(census));
            }
            return !hasCalled(router) && Boolean.TRUE.equals(allAnswered.get());
        };
    }

    /** Those of these routers that do not call with that revision, or a later one, in the time that a running one needs. */
    public List<String> lacking(long revision, Set<String> routers, Census census) {
        Set<String> left = new TreeSet<>(routers);
        long began = System.nanoTime();
        while (!left.isEmpty() && System.nanoTime() - began < CONFIRM_WAIT.toNanos()) {
            LockSupport.parkNanos(BETWEEN_ASKING.toNanos());
            census.heard().stream()
                    .map(controller -> controller.equals(census.self()) ? revisions : revisionsAt(controller))
                    .forEach(held -> left.removeIf(router -> held.getOrDefault(router, -1L) >= revision));
        }
        return List.copyOf(left);
    }

    private Map<String, Long> revisionsAt(Presence controller) {
        try {
            return peers.withId(controller.id())
                    .get(PATH, Recent.class, ANSWER_WAIT)
                    .revisions();
        } catch (ProblemException silent) {
            return Map.of();
        }
    }

    private boolean hasCalled(String router) {
        return Stream.of(heardNanos, heardByOthersNanos)
                .map(calls -> calls.get(router))
                .anyMatch(heard -> heard != null && !isLongAgo(heard));
    }

    private static boolean isLongAgo(long nanos) {
        return System.nanoTime() - nanos > SILENCE.toNanos();
    }

    private boolean learnFromOthers(Census census) {
        heardByOthersNanos.values().removeIf(RouterCalls::isLongAgo);
        try {
            for (Presence other : census.heard()) {
                if (!other.equals(census.self())) {
                    long asked = System.nanoTime();
                    Recent recent = peers.withId(other.id()).get(PATH, Recent.class, ANSWER_WAIT);
                    recent.routers()
                            .forEach(router -> heardByOthersNanos.merge(
                                    router, asked - recent.nanosAgo().getOrDefault(router, 0L), Math::max));
                }
            }
            return true;
        } catch (ProblemException justGone) {
            return false;
        }
    }
}
