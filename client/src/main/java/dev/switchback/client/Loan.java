package dev.switchback.client;

import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A pool's connection.
 *
 * @param pickedFor the value for which its part was picked, and which a reshard's rule may put in another
 */
record Loan(
        Connection connection, DatabaseName name, @Nullable String pickedFor) {
    static Loan by(Choice choice) throws SQLException {
        ApplicationPool pool = choice.pool();
        DatabaseName name = pool.name();
        return new Loan(pool.lend(), name, name.part() instanceof DatabaseName.Whole ? null : choice.value());
    }

    /** The port does not know the value, and would take the connection to a server that lacks its records. */
    void requireItsRecords(RouteCache cache) throws SQLException {
        if (pickedFor == null) {
            return;
        }
        DatasetRoutes routes = cache.recent();
        if (!name.links(routes)
                .contains(routes.slicing().sliceOfPlacement(pickedFor).shard())) {
            throw new NotAuthorityException(
                    "a reshard has put these records in another part than " + name.text() + "; take a new connection",
                    null);
        }
    }
}
