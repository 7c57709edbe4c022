package dev.switchback.examples.quillmark;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.client.SwitchbackClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.sql.DataSource;

/** The settings of both programs, from environment variables. */
final class Environment {
    private static final int MOST_CONNECTIONS = 20;
    private static final int MOST_IN_ALL_POOLS = 40;
    private static final int IDLE_CONNECTIONS = 5;
    private static final int CONNECTION_TIMEOUT_MILLIS = 3000;

    /** Longer than the port waits for a store, since its answer says that nothing was done. */
    private static final String REPLY_TIMEOUT_SECONDS = "20";

    private Environment() {}

    static int port() {
        return Integer.parseInt(variable("PORT"));
    }

    static SwitchbackClient client() throws IOException {
        SwitchbackClient.Builder client = SwitchbackClient.builder()
                .routers(urls("SWITCHBACK_ROUTERS"))
                .token(Files.readString(Path.of(variable("SWITCHBACK_TOKEN_FILE"))));
        String authorities = System.getenv().getOrDefault("SWITCHBACK_TLS_CA", "");
        return (authorities.isBlank() ? client : client.trust(Path.of(authorities))).build();
    }

    /** A pool for each {@code postgresql://user:password@host:port/database}. One URL may list several hosts. */
    static List<DataSource> pools(String variable) {
        return List.copyOf(pools(urls(variable)));
    }

    /** They share one bound, because a move that merges shards leads them all to one server. */
    static List<HikariDataSource> pools(List<URI> urls) {
        List<HikariDataSource> pools = urls.stream().map(Environment::pool).toList();
        int share = Math.max(1, Math.min(MOST_IN_ALL_POOLS / urls.size(), MOST_CONNECTIONS));
        pools.forEach(pool -> pool.setMaximumPoolSize(share));
        return pools;
    }

    static HikariDataSource pool(URI url) {
        String[] login = url.getAuthority().replaceFirst("@[^@]*$", "").split(":", 2);
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl("jdbc:postgresql://" + url.getRawAuthority().replaceFirst(".*@", "") + url.getRawPath());
        pool.addDataSourceProperty("loadBalanceHosts", "true");
        pool.setUsername(login[0]);
        pool.setPassword(login[1]);
        // During a move a commit keeps its connection until both stores have it, so the default of 10 is too few.
        pool.setMaximumPoolSize(MOST_CONNECTIONS);
        pool.setMinimumIdle(IDLE_CONNECTIONS);
        // While a store is down, a request should fail soon instead of queueing for the default 30 s.
        pool.setConnectionTimeout(CONNECTION_TIMEOUT_MILLIS);
        // The driver would wait for ever for a server that has lost power, even during a login. One thread opens all of
        // a pool's connections, so the pool would never get another.
        pool.addDataSourceProperty("socketTimeout", REPLY_TIMEOUT_SECONDS);
        return pool;
    }

    private static List<URI> urls(String name) {
        return Stream.of(variable(name).split(",(?=\\s*\\w+://)"))
                .map(String::strip)
                .map(URI::create)
                .toList();
    }

    private static String variable(String name) {
        return Objects.requireNonNull(System.getenv(name), "set the environment variable " + name);
    }
}
