package dev.switchback.lab.scenarios;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import dev.switchback.lab.load.Tokens;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** An SQL application's pools behind the wrapper. It knows only the stores that it is given. */
final class WrappedSql implements AutoCloseable {
    private final List<HikariDataSource> pools = new ArrayList<>();

    private final SwitchbackDataSource source;

    WrappedSql(Cluster cluster, String dataset, Side... sides) {
        this(cluster, cluster.fleet().routers(), dataset, sides);
    }

    WrappedSql(Cluster cluster, List<String> routers, String dataset, Side... sides) {
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(routers.stream().map(URI::create).toList())
                .token(Tokens.of(cluster.fleet()))
                .build();
        SwitchbackDataSource.Builder builder = SwitchbackDataSource.builder(client, dataset);
        for (Side side : sides) {
            builder.store(
                    side.store,
                    cluster.shards(side.store).urls().stream().map(this::pool).toList());
        }
        source = builder.build();
    }

    /** A transaction on the records of one placement value, from its first statement to {@link SqlSession#commit}. */
    SqlSession begin(long placement) {
        return begin(placement, Connection.TRANSACTION_READ_COMMITTED);
    }

    SqlSession begin(long placement, int isolation) {
        return open(placement, false, isolation);
    }

    /** One statement and then {@code commit()}. */
    List<String> inTransaction(long placement, String sql) {
        try (SqlSession session = begin(placement)) {
            List<String> result = session.texts(sql);
            session.commit();
            return result;
        }
    }

    List<String> autoCommitted(long placement, String sql) {
        try (SqlSession session = open(placement, true, Connection.TRANSACTION_READ_COMMITTED)) {
            return session.texts(sql);
        }
    }

    @Override
    public void close() {
        pools.forEach(HikariDataSource::close);
    }

    private SqlSession open(long placement, boolean autoCommit, int isolation) {
        try {
            Connection connection = source.getConnection(placement);
            connection.setAutoCommit(autoCommit);
            connection.setTransactionIsolation(isolation);
            return new SqlSession(connection);
        } catch (SQLException e) {
            throw new SqlSession.Failure(e);
        }
    }

    private DataSource pool(String libpqUrl) {
        URI url = URI.create(libpqUrl);
        String[] login = url.getUserInfo().split(":", 2);
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl("jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath());
        pool.setUsername(login[0]);
        pool.setPassword(login[1]);
        pool.setMinimumIdle(0);
        pools.add(pool);
        return pool;
    }
}
