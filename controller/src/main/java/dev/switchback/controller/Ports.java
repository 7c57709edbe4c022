package dev.switchback.controller;

import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.PortSessions;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks the routers on the roll for their SQL sessions. One that is silent, or of an earlier release, counts as having none. */
final class Ports {
    private static final Duration ANSWER_WAIT = Duration.ofMillis(500);
    private static final Duration LOGINS_WAIT = Duration.ofSeconds(5);
    private static final Duration KEPT_FOR = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final Map<String, ApiClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Asked> latest = new ConcurrentHashMap<>();

    private record Asked(long nanos, PortSessions sessions) {}

    Ports(NodeConfig config) {
        this.config = config;
    }

    PortSessions now(State state, String dataset, boolean withLogins) {
        List<String> urls =
                state.routers().values().stream().map(RollEntry::url).toList();
        clients.keySet().retainAll(urls);
        latest.keySet().retainAll(state.datasets().keySet());
        List<CompletableFuture<PortSessions>> answers = urls.stream()
                .map(url ->
                        CompletableFuture.supplyAsync(() -> ask(url, dataset, withLogins), Thread::startVirtualThread))
                .toList();
        PortSessions all = new PortSessions(answers.stream()
                .flatMap(answer -> answer.join().groups().stream())
                .toList());
        latest.put(dataset, new Asked(System.nanoTime(), all));
        return all;
    }

    /** For a status that is being polled, which must not have every router asked each time. */
    PortSessions lately(State state, String dataset) {
        Asked last = latest.get(dataset);
        return last != null && System.nanoTime() - last.nanos() < KEPT_FOR.toNanos()
                ? last.sessions()
                : now(state, dataset, false);
    }

    /** Logins are a second question, so that a router which hangs costs only the first one's wait. */
    private PortSessions ask(String url, String dataset, boolean withLogins) {
        ApiClient router = clients.computeIfAbsent(url, _ -> config.client(List.of(URI.create(url))));
        PortSessions open = PortSessions.NONE;
        try {
            open = router.get(PortSessions.path(dataset, false), PortSessions.class, ANSWER_WAIT);
            return withLogins && !open.groups().isEmpty()
                    ? router.get(PortSessions.path(dataset, true), PortSessions.class, LOGINS_WAIT)
                    : open;
        } catch (ProblemException _) {
            return open;
        }
    }
}
