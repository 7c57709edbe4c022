package dev.switchback.client;

import dev.switchback.protocol.routing.DatasetRoutes;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Picks, by a record's placement value, among pools that lead to the routers' SQL port. The port keeps the promises, so
 * a dataset of one shard needs only its pool.
 *
 * <p>A connection takes one of a pool's at its first use. A failure says what became of the transaction:
 *
 * <ul>
 *   <li>{@link NotAuthorityException}: no effect. The authority is a store that the connection does not reach.
 *   <li>SQLSTATE 40001 or 08001: no effect. Run it again.
 *   <li>08004: no effect. A pool is missing, or does not lead to its part of the dataset on the port.
 *   <li>08007: unknown.
 * </ul>
 */
public final class SwitchbackDataSource implements DataSource {
    private final Map<String, List<ApplicationPool>> pools;
    private final RouteCache routes;
    private final @Nullable String placementValue;

    private SwitchbackDataSource(
            Map<String, List<ApplicationPool>> pools, RouteCache routes, @Nullable String placementValue) {
        this.pools = pools;
        this.routes = routes;
        this.placementValue = placementValue;
    }

    public static Builder builder(SwitchbackClient client, String dataset) {
        return new Builder(client.dataset(dataset));
    }

    /** For all records, which needs a store of one shard that has the authority for all of them; or see {@link #forKey}. */
    @Override
    public Connection getConnection() {
        return PortConnection.open(this::borrow, routes);
    }

    /** For the records that have this value in the placement column. */
    public Connection getConnection(Object placementValue) {
        return forKey(placementValue).getConnection();
    }

    /** A data source whose connections are for the records that have this value in the placement column. */
    public SwitchbackDataSource forKey(Object placementValue) {
        return new SwitchbackDataSource(pools, routes, placementValue.toString());
    }

    @Override
    public Connection getConnection(String user, String password) throws SQLException {
        throw unsupported("credentials belong to the data sources of the stores");
    }

    @Override
    public @Nullable PrintWriter getLogWriter() {
        return null;
    }

    /** Ignored: nothing is logged. */
    @Override
    public void setLogWriter(@Nullable PrintWriter writer) {}

    /** Ignored, because pools set it unasked: see {@link Builder#patience}. */
    @Override
    public void setLoginTimeout(int seconds) {}

    @Override
    public int getLoginTimeout() {
        return 0;
    }

    @Override
    public Logger getParentLogger() throws SQLFeatureNotSupportedException {
        throw unsupported("nothing is logged");
    }

    @Override
    public <T> T unwrap(Class<T> type) throws SQLException {
        if (!isWrapperFor(type)) {
            throw unsupported("this is not a " + type.getName());
        }
        return type.cast(this);
    }

    @Override
    public boolean isWrapperFor(Class<?> type) {
        return type.isInstance(this);
    }

    private Loan borrow() throws SQLException {
        DatasetRoutes recent = routes.recent();
        try {
            return Loan.by(new Choice(pools, recent, placementValue));
        } catch (SQLException refused) {
            DatasetRoutes fresh = routes.fresh();
            if (fresh.equals(recent)) {
                throw refused;
            }
            return Loan.by(new Choice(pools, fresh, placementValue));
        }
    }

    private static SQLFeatureNotSupportedException unsupported(String why) {
        return new SQLFeatureNotSupportedException(why, "0A000");
    }

    /** Needs at least one {@link #store}. */
    public static final class Builder {
        private final Dataset dataset;
        private final Map<String, List<ApplicationPool>> stores = new LinkedHashMap<>();
        private Duration patience = Duration.ofSeconds(5);

        private Builder(Dataset dataset) {
            this.dataset = dataset;
        }

        /**
         * Takes a pool for each shard, in the order of the store's definition. Each leads to the port, under a name such
         * as {@code orders.0of4}. The caller closes them.
         */
        public Builder store(String name, List<? extends DataSource> shards) {
            List<ApplicationPool> parts = shards.stream()
                    .map(shard -> new ApplicationPool(dataset.name(), name, shard))
                    .toList();
            if (parts.isEmpty() || stores.putIfAbsent(name, parts) != null) {
                throw new IllegalArgumentException("give the store " + name + " once, with at least one shard");
            }
            return this;
        }

        /** For how long a connection waits for a router to give the first routes. */
        public Builder patience(Duration duration) {
            patience = duration;
            return this;
        }

        public SwitchbackDataSource build() {
            if (stores.isEmpty()) {
                throw new IllegalStateException("a data source needs at least one store");
            }
            return new SwitchbackDataSource(Map.copyOf(stores), new RouteCache(dataset, patience), null);
        }
    }
}
