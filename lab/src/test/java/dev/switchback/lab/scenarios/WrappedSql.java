package dev.switchback.lab.scenarios;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.load.FleetToken;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/** An SQL application's pools to the port, behind the wrapper. Given one store, it names that in its pools' URLs. */
final class WrappedSql implements AutoCloseable {
    private static final int POOL_SIZE = 10;

    private final List<HikariDataSource> pools = new ArrayList<>();

    private final SwitchbackDataSource source;

    WrappedSql(Cluster cluster, String dataset, Side... sides) {
        this(cluster, cluster.fleet().routers(), dataset, sides);
    }

    WrappedSql(Cluster cluster, List<String> routers, String dataset, Side... sides) {
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(routers.stream().map(URI::create).toList())
                .token(FleetToken.of(cluster.fleet()))
                .build();
        SwitchbackDataSource.Builder builder = SwitchbackDataSource.builder(client, dataset);
        List<DataSource> parts = pools(cluster, routers, dataset, sides.length == 1 ? "." + sides[0].store : "");
        for (Side side : sides) {
            builder.store(side.store, parts);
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

    /** One for each link, on the ports of those routers. */
    private List<DataSource> pools(Cluster cluster, List<String> routers, String dataset, String pin) {
        FleetInfo fleet = cluster.fleet();
        List<String> ports = routers.stream()
                .map(router -> fleet.sql().get(fleet.routers().indexOf(router)))
                .toList();
        DirectShards port = new DirectShards(
                DirectShards.onPort(fleet, ports, dataset, DirectShards.links(fleet, Side.NEW.store)).urls().stream()
                        .map(url -> url + pin)
                        .toList());
        IntStream.range(0, port.count()).forEach(part -> pools.add(port.pool(part, POOL_SIZE)));
        return List.copyOf(pools);
    }
}
