package dev.switchback.lab.load;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a balancer's health check would know. A router that owes an answer, and has given none for a second, is passed over. */
final class SilentRouters {
    private static final long LIMIT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Map<URI, Long> askedAtNanos = new ConcurrentHashMap<>();

    void asked(URI router, long nowNanos) {
        askedAtNanos.putIfAbsent(router, nowNanos);
    }

    /** A request that fails ends the silence too, so that the router is tried again. */
    void ended(URI router) {
        askedAtNanos.remove(router);
    }

    /** All of them, if all are silent. */
    List<URI> without(List<URI> routers, long nowNanos) {
        if (askedAtNanos.values().stream().noneMatch(asked -> nowNanos - asked > LIMIT_NANOS)) {
            return routers;
        }
        List<URI> answering = routers.stream()
                .filter(router -> nowNanos - askedAtNanos.getOrDefault(router, nowNanos) <= LIMIT_NANOS)
                .toList();
        return answering.isEmpty() ? routers : answering;
    }
}
