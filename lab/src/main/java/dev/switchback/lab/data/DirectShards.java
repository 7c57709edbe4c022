package dev.switchback.lab.data;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.fleet.FleetInfo;
import java.math.BigInteger;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Plain SQL on a store's shards, past the product, or on the parts of a dataset. {@code urls} are libpq URLs with passwords. */
public record DirectShards(List<String> urls) {
    public static final String MAIN = "main";

    /** Work on one connection, which is stream {@code stream} of those to shard {@code shard}. */
    public interface Work<T> {
        T run(Connection connection, int shard, int stream) throws SQLException;
    }

    public static DirectShards of(FleetInfo fleet) {
        return of(fleet, MAIN);
    }

    public static DirectShards of(FleetInfo fleet, String store) {
        return new DirectShards(Objects.requireNonNull(fleet.stores().get(store), store));
    }

    /** A dataset on the routers' SQL ports, in so many parts. Each URL lists every router. */
    public static DirectShards onPort(FleetInfo fleet, String dataset, int parts) {
        return onPort(fleet, fleet.sql(), dataset, parts);
    }

    public static DirectShards onPort(FleetInfo fleet, List<String> ports, String dataset, int parts) {
        String database = "postgresql://%s@%s/%s"
                .formatted(URI.create(of(fleet).urls.getFirst()).getRawUserInfo(), String.join(",", ports), dataset);
        return new DirectShards(IntStream.range(0, parts)
                .mapToObj(part -> parts == 1 ? database : database + "." + part + "of" + parts)
                .toList());
    }

    /** How many a move from {@code main} to that store has, if it keeps the rule. */
    public static int links(FleetInfo fleet, String store) {
        BigInteger from = BigInteger.valueOf(of(fleet).count());
        BigInteger to = BigInteger.valueOf(of(fleet, store).count());
        return from.multiply(to).divide(from.gcd(to)).intValueExact();
    }

    public int count() {
        return urls.size();
    }

    public Connection connect(int shard) throws SQLException {
        return connect(shard, "");
    }

    /** {@code options} is the query of the driver's URL, with its question mark. */
    public Connection connect(int shard, String options) throws SQLException {
        return DriverManager.getConnection(jdbcUrl(shard) + options.replace('?', '&'));
    }

    /** With the login in its query. */
    public String jdbcUrl(int shard) {
        return urls.get(shard)
                .replaceFirst("^\\w+://([^:]*):([^@]*)@([^?]*).*", "jdbc:postgresql://$3?user=$1&password=$2");
    }

    /** A pool that opens connections only as they are needed. */
    public HikariDataSource pool(int shard, int size) {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(jdbcUrl(shard));
        pool.setMaximumPoolSize(size);
        pool.setMinimumIdle(0);
        return pool;
    }

    /** Runs the statements on all shards at once. */
    public void execute(String sql) {
        inParallel(1, (connection, shard, stream) -> execute(connection, sql));
    }

    /** Adds up the one number that the query gives on each shard. */
    public long sum(String query) {
        return inParallel(1, (connection, shard, stream) -> number(connection, query)).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Runs the work on {@code streams} connections to each shard, all at once. */
    public <T> List<T> inParallel(int streams, Work<T> work) {
        return inParallel(ShardSlice.WHOLE, streams, work);
    }

    <T> List<T> inParallel(ShardSlice part, int streams, Work<T> work) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Callable<T>> tasks = IntStream.range(0, count() * streams)
                    .filter(task -> part.has(task / streams))
                    .<Callable<T>>mapToObj(task -> () -> {
                        try (Connection connection = connect(task / streams)) {
                            return work.run(connection, task / streams, task % streams);
                        }
                    })
                    .toList();
            List<T> results = new ArrayList<>();
            for (Future<T> task : threads.invokeAll(tasks)) {
                results.add(task.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw new IllegalStateException("SQL on a shard failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** As many streams to each shard as give every core one. */
    public int streamsForAllCores() {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / count());
    }

    public static boolean execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql);
        }
    }

    /** The one number that a query gives; 0 for NULL. */
    public static long number(Connection connection, String query, long... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setLong(i + 1, parameters[i]);
            }
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return result.getLong(1);
            }
        }
    }
}
