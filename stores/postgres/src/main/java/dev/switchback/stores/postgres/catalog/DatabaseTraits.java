package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/**
 * What must suit between the databases of a move.
 *
 * @param collation the default one
 * @param ordering differs if that collation sorts ordinary text in another way, whatever its name and version
 * @param release the server's major version
 * @param name quoted
 */
public record DatabaseTraits(
        String encoding,
        String collation,
        String collationVersion,
        String ordering,
        int release,
        String name,
        String comment) {
    public static DatabaseTraits read(Session session) {
        return session.records(new SqlTemplate().render("plan/survey#database"), DatabaseTraits.class)
                .getFirst();
    }

    public String collationAndVersion() {
        return collationVersion.isEmpty() ? collation : collation + " (version " + collationVersion + ")";
    }
}
