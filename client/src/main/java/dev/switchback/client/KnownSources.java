package dev.switchback.client;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;

/** The classes that lend alike to every thread. Any other, a subclass too, may choose a tenant by its caller's thread-locals. */
final class KnownSources {
    private static final List<String> POOLS =
            List.of("com.zaxxer.hikari.HikariDataSource", "org.apache.commons.dbcp2.BasicDataSource");
    private static final String DRIVERS = "org.postgresql.ds.PGSimpleDataSource";

    private KnownSources() {}

    static boolean isBlindToTheCaller(DataSource source) {
        String name = source.getClass().getName();
        return POOLS.contains(name) || DRIVERS.equals(name);
    }

    /** The pool that it would lend from to this thread, if it says so. */
    static Optional<DataSource> poolBehind(DataSource source) {
        return POOLS.stream().flatMap(name -> unwrap(source, name).stream()).findFirst();
    }

    private static Optional<DataSource> unwrap(DataSource source, String name) {
        try {
            Class<?> type = Class.forName(name, false, source.getClass().getClassLoader());
            return source.isWrapperFor(type)
                            && source.unwrap(type) instanceof DataSource pool
                            && pool.getClass() == type
                    ? Optional.of(pool)
                    : Optional.empty();
        } catch (ClassNotFoundException | SQLException | RuntimeException untold) {
            return Optional.empty();
        }
    }
}
