package dev.switchback.controller.api;

import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.protocol.routing.PortSessions;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Asks the routers on the roll for their SQL sessions. One that is silent, or of an earlier release, counts as having none. */
public final class SqlSessionSurvey {
    private static final Duration ANSWER_WAIT = Duration.ofMillis(500);
    private static final Duration LOGINS_WAIT = Duration.ofSeconds(5);

    /** A session waits as long for its turn in the store. */
    private static final Duration WARMING_WAIT = Duration.ofSeconds(12);

    private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);
    private static final Duration KEPT_FOR = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final Map<String, ApiClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Asked> latest = new ConcurrentHashMap<>();

    private record Asked(long nanos, PortSessions sessions) {}

    public SqlSessionSurvey(NodeConfig config) {
        this.config = config;
    }

    PortSessions now(State state, String dataset, boolean withLogins) {
        latest.keySet().retainAll(state.datasets().keySet());
        List<PortSessions> answers = askEach(state, router -> ask(router, dataset, withLogins));
        PortSessions all = new PortSessions(
                answers.stream().flatMap(answer -> answer.groups().stream()).toList(),
                answers.stream().anyMatch(PortSessions::incomplete));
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

    PortBackends unclaimed(State state, PortBackends backends) {
        Set<String> left = new HashSet<>(backends.names());
        askEach(state, SqlSessionSurvey::backendsOf).forEach(claimed -> left.removeAll(claimed.names()));
        return new PortBackends(left);
    }

    private static PortBackends backendsOf(ApiClient router) {
        try {
            return router.get(PortBackends.OF_A_ROUTER, PortBackends.class, PortBackends.CLAIM_WITHIN);
        } catch (ProblemException _) {
            return PortBackends.NONE;
        }
    }

    private <T> List<T> askEach(State state, Function<ApiClient, T> question) {
        List<String> urls =
                state.routers().values().stream().map(RollEntry::url).toList();
        clients.keySet().retainAll(urls);
        List<CompletableFuture<T>> answers = urls.stream()
                .map(url -> clients.computeIfAbsent(url, _ -> config.client(List.of(URI.create(url)))))
                .map(router -> CompletableFuture.supplyAsync(() -> question.apply(router), Thread::startVirtualThread))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** A session that is cold at the cutover keeps its client waiting, and the new store's other sessions too. */
    private static void outwaitWarming(ApiClient router, String dataset, PortSessions first) {
        long deadlineNanos = System.nanoTime() + WARMING_WAIT.toNanos();
        for (PortSessions now = first; now.warming() && deadlineNanos - System.nanoTime() > 0; ) {
            LockSupport.parkNanos(BETWEEN_QUESTIONS.toNanos());
            now = router.get(PortSessions.path(dataset, false), PortSessions.class, ANSWER_WAIT);
        }
    }

    /** Logins are a second question, so that a router which hangs costs only the first one's wait. */
    private static PortSessions ask(ApiClient router, String dataset, boolean withLogins) {
        PortSessions open = new PortSessions(List.of(), true);
        try {
            open = router.get(PortSessions.path(dataset, false), PortSessions.class, ANSWER_WAIT);
            if (withLogins && !open.groups().isEmpty()) {
                open = router.get(PortSessions.path(dataset, true), PortSessions.class, LOGINS_WAIT);
                outwaitWarming(router, dataset, open);
            }
            return open;
        } catch (ProblemException _) {
            return open;
        }
    }
}
