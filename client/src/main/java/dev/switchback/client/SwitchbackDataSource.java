package dev.switchback.client;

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
 * SQL on a dataset's tables, with the promises that routers give. Each transaction runs on the store that has the
 * authority, and {@code commit()} returns once all that it read and wrote is in both stores.
 *
 * <p>A failure says what became of the transaction:
 *
 * <ul>
 *   <li>{@link NotAuthorityException}: no effect. The authority is a store that this data source was not given.
 *   <li>SQLSTATE 40001 or 08001: no effect. Run it again.
 *   <li>23000: the other store cannot hold what it wrote, which has been undone.
 *   <li>08007: unknown.
 * </ul>
 *
 * <p>A connection takes one of the stores' connections at its first use, and goes over to another store between two
 * transactions if the authority has moved.
 */
public final class SwitchbackDataSource implements DataSource {
    private final Stores stores;
    private final @Nullable String placementValue;

    private SwitchbackDataSource(Stores stores, @Nullable String placementValue) {
        this.stores = stores;
        this.placementValue = placementValue;
    }

    public static Builder builder(SwitchbackClient client, String dataset) {
        return new Builder(client.dataset(dataset));
    }

    /** For all records, which needs a store of one shard that has the authority for all of them; or see {@link #forKey}. */
    @Override
    public Connection getConnection() {
        return LogicalConnection.open(stores, placementValue);
    }

    /** For the records that have this value in the placement column. */
    public Connection getConnection(Object placementValue) {
        return forKey(placementValue).getConnection();
    }

    /** A data source whose connections are for the records that have this value in the placement column. */
    public SwitchbackDataSource forKey(Object placementValue) {
        return new SwitchbackDataSource(stores, placementValue.toString());
    }

    @Override
    public Connection getConnection(String user, String password) throws SQLException {
        throw SqlFailures.unsupported("credentials belong to the data sources of the stores");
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
        throw SqlFailures.unsupported("nothing is logged");
    }

    @Override
    public <T> T unwrap(Class<T> type) throws SQLException {
        if (!isWrapperFor(type)) {
            throw SqlFailures.unsupported("this is not a " + type.getName());
        }
        return type.cast(this);
    }

    @Override
    public boolean isWrapperFor(Class<?> type) {
        return type.isInstance(this);
    }

    /** Needs at least one {@link #store}. */
    public static final class Builder {
        private final Dataset dataset;
        private final Map<String, List<DataSource>> stores = new LinkedHashMap<>();
        private Duration patience = Duration.ofSeconds(5);

        private Builder(Dataset dataset) {
            this.dataset = dataset;
        }

        /** Takes a pool for each shard, in the order of the store's definition. The caller closes them. */
        public Builder store(String name, List<? extends DataSource> shards) {
            if (shards.isEmpty() || stores.putIfAbsent(name, List.copyOf(shards)) != null) {
                throw new IllegalArgumentException("give the store " + name + " once, with at least one shard");
            }
            return this;
        }

        /** For how long a transaction waits for a store to open as the authority. */
        public Builder patience(Duration duration) {
            patience = duration;
            return this;
        }

        public SwitchbackDataSource build() {
            if (stores.isEmpty()) {
                throw new IllegalStateException("a data source needs at least one store");
            }
            return new SwitchbackDataSource(new Stores(dataset, stores, patience), null);
        }
    }
}
