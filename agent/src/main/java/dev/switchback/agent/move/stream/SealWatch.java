package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a new server for the sealed transactions of all its links at once, and gives each link's {@link Resolver} its own. It has a
 * thread of its own and never waits for an old shard, so no store that hangs holds up anything else.
 */
public final class SealWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SealWatch.class);

    private static final Duration BETWEEN_PASSES = Duration.ofMillis(200);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

    /** Longer than a write is tried, so that one which a lost commit holds up sees that resolved. */
    private static final Duration WANTED_FOR = Duration.ofSeconds(5);

    private final Map<Resolver, Long> wantedUntilNanos = new LinkedHashMap<>();
    private boolean running;

    static Duration pauseAfter(RuntimeException failure) {
        if (failure instanceof StoreException ofStore) {
            return ofStore.kind() == StoreException.Kind.CONTENDED ? Duration.ZERO : AFTER_A_FAILURE;
        }
        LOG.error("a pass over the sealed transactions failed", failure);
        return AFTER_A_FAILURE;
    }

    synchronized void want(Resolver link) {
        wantedUntilNanos.put(link, System.nanoTime() + WANTED_FOR.toNanos());
        if (!running) {
            running = true;
            Thread.startVirtualThread(this::run);
        }
    }

    private void run() {
        for (List<Resolver> links = wanted(); !links.isEmpty(); links = wanted()) {
            try {
                pass(links);
            } catch (RuntimeException e) {
                LockSupport.parkNanos(pauseAfter(e).toNanos());
            }
            LockSupport.parkNanos(BETWEEN_PASSES.toNanos());
        }
    }

    private static void pass(List<Resolver> links) {
        List<Seals.InFlight> found = links.getFirst()
                .seals()
                .lookAt(links.stream().map(Resolver::link).toList());
        for (int i = 0; i < links.size(); i++) {
            links.get(i).take(found.get(i));
        }
    }

    private synchronized List<Resolver> wanted() {
        for (Resolver link : List.copyOf(wantedUntilNanos.keySet())) {
            if (link.isRetired() || System.nanoTime() - wantedUntilNanos.getOrDefault(link, 0L) >= 0) {
                wantedUntilNanos.remove(link);
                link.forgetTroubles();
            }
        }
        running = !wantedUntilNanos.isEmpty();
        return List.copyOf(wantedUntilNanos.keySet());
    }
}
