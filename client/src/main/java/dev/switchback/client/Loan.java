package dev.switchback.client;

import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A pool's connection.
 *
 * @param guessedFor the value for which its part was picked while one server had them all, so that a split may yet put it in another
 */
record Loan(
        Connection connection, DatabaseName name, @Nullable String guessedFor) {
    static Loan by(Choice choice) throws SQLException {
        ApplicationPool pool = choice.pool();
        DatabaseName name = pool.name();
        boolean isGuess = choice.routes().slicing().routedShards() == 1 && !(name.part() instanceof DatabaseName.Whole);
        return new Loan(pool.lend(), name, isGuess ? choice.value() : null);
    }

    /** The port does not know the value, and would take the connection to a server that lacks its records. */
    void requireItsRecords(RouteCache cache) throws SQLException {
        if (guessedFor == null) {
            return;
        }
        DatasetRoutes routes = cache.recent();
        if (!name.links(routes)
                .contains(routes.slicing().sliceOfPlacement(guessedFor).shard())) {
            throw new NotAuthorityException(
                    "a split has put these records in another part than " + name.text() + "; take a new connection",
                    null);
        }
    }
}
