package dev.switchback.stores.postgres.jdbc;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.postgresql.util.PSQLState;

/**
 * One login to the primary among a URL's hosts. The driver would wait for each host in turn, however long it has been silent, and
 * would pass over one that was a standby within the last 10 s. Here the other hosts are tried beside a silent one, again and again.
 */
public final class PrimarySearch {
    private static final Duration HEAD_START = Duration.ofSeconds(1);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

    /** Those that have outlasted a head start, and let nobody in since. They are still tried, but have none. */
    private static final Set<String> SILENT = ConcurrentHashMap.newKeySet();

    private final Login login;
    private final CompletableFuture<Connection> found = new CompletableFuture<>();

    /** It fails unless the host is a primary, and has a time limit of its own. */
    public interface Login {
        Connection to(String host) throws SQLException;
    }

    private PrimarySearch(Login login) {
        this.login = login;
    }

    /** For a JDBC URL with any number of hosts. With several, the properties must ask for a primary. */
    public static Connection logIn(String url, Properties properties) throws SQLException {
        int first = url.indexOf("//") + 2;
        int end = url.indexOf('/', first);
        List<String> hosts = List.of(url.substring(first, end).split(","));
        return hosts.size() == 1
                ? DriverManager.getConnection(url, properties)
                : among(
                        hosts,
                        host -> DriverManager.getConnection(
                                url.substring(0, first) + host + url.substring(end), properties));
    }

    /** Fails as the last host did, once every host has. */
    public static Connection among(List<String> hosts, Login login) throws SQLException {
        PrimarySearch search = new PrimarySearch(login);
        search.run(hosts);
        if (search.found.isCompletedExceptionally()) {
            throw (SQLException) search.found.exceptionNow();
        }
        return search.found.resultNow();
    }

    private void run(List<String> hosts) {
        List<CompletableFuture<SQLException>> firstRefusals = new ArrayList<>();
        for (String host : hosts) {
            if (found.isDone()) {
                return;
            }
            firstRefusals.add(attempt(host));
            if (!SILENT.contains(host) && !endsWithin(HEAD_START, firstRefusals.getLast())) {
                SILENT.add(host);
            }
        }
        CompletableFuture<?> allRefused = CompletableFuture.allOf(firstRefusals.toArray(CompletableFuture<?>[]::new));
        List<CompletableFuture<SQLException>> latest = new ArrayList<>(firstRefusals);
        while (!endsWithin(BETWEEN_TRIES, allRefused)) {
            for (int i = 0; i < hosts.size(); i++) {
                if (latest.get(i).isDone()) {
                    latest.set(i, attempt(hosts.get(i)));
                }
            }
        }
        if (!found.isDone()) {
            found.completeExceptionally(firstRefusals.getLast().join());
        }
    }

    /** The result ends only if the host refuses. */
    private CompletableFuture<SQLException> attempt(String host) {
        CompletableFuture<SQLException> refusal = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                Connection connection = login.to(host);
                SILENT.remove(host);
                if (!found.complete(connection)) {
                    connection.close();
                }
            } catch (SQLException e) {
                refusal.complete(e);
            } catch (RuntimeException e) {
                refusal.complete(new SQLException(e.getMessage(), PSQLState.UNEXPECTED_ERROR.getState(), e));
            }
        });
        return refusal;
    }

    /** Or the primary is found meanwhile. */
    private boolean endsWithin(Duration time, CompletableFuture<?> awaited) {
        return CompletableFuture.anyOf(found, awaited)
                .thenApply(_ -> true)
                .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
