package dev.switchback.router.port;

import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.SessionFacts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells a controller of the port's sessions, and whether a move's new store would let them in. */
public record SessionCensus(RoutedDatabases databases, Supplier<List<SessionFacts>> sessions, Logins logins) {
    private static final long LOGIN_WAIT_SECONDS = 4;

    /** Logs in with the password that a session of this role and database holds, and gives the error if there is one. */
    public interface Logins {
        CompletableFuture<Optional<String>> attempt(String role, String database, Destination other);
    }

    private record Login(String role, String database) {}

    public CompletableFuture<PortSessions> of(String dataset, boolean withLogins) {
        Map<PortSessions.Group, Long> counts = sessions.get().stream()
                .filter(session -> session.dataset().equals(dataset))
                .collect(Collectors.groupingBy(
                        session -> new PortSessions.Group(
                                session.database(), session.role(), session.application(), session.anchor(), null, 1),
                        Collectors.counting()));
        Map<Login, CompletableFuture<Optional<String>>> tried = new HashMap<>();
        List<CompletableFuture<PortSessions.Group>> groups = counts.entrySet().stream()
                .map(counted -> {
                    PortSessions.Group group = counted.getKey();
                    CompletableFuture<Optional<String>> failure = withLogins && group.follows()
                            ? tried.computeIfAbsent(new Login(group.role(), group.database()), this::attempt)
                            : CompletableFuture.completedFuture(Optional.empty());
                    return failure.thenApply(why -> new PortSessions.Group(
                            group.database(),
                            group.role(),
                            group.application(),
                            group.anchor(),
                            why.orElse(null),
                            counted.getValue().intValue()));
                })
                .toList();
        return CompletableFuture.allOf(groups.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new PortSessions(
                        groups.stream().map(CompletableFuture::join).toList(),
                        false,
                        sessions.get().stream()
                                .anyMatch(session -> session.dataset().equals(dataset) && session.warming())));
    }

    private CompletableFuture<Optional<String>> attempt(Login login) {
        return databases
                .expectCutover(login.database())
                .map(other -> logins.attempt(login.role(), login.database(), other)
                        .completeOnTimeout(
                                Optional.of(other.name() + " did not answer"), LOGIN_WAIT_SECONDS, TimeUnit.SECONDS))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }
}
