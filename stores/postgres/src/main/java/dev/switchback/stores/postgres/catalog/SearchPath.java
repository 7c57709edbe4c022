package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills in search_path.sql, which keeps other roles' objects from standing in for those that our functions mean. */
public final class SearchPath {
    private SearchPath() {}

    /** A way onto the path. */
    public record Exposure(String message, String next) {}

    /** Gives the session's transaction the path for the functions that it creates. */
    public static void guard(Session session) {
        session.texts("SELECT set_config('search_path', ?, true)", followedBy(session, null));
    }

    /** The path for a function that needs one more schema. */
    public static String followedBy(Session session, @Nullable String schema) {
        return session.texts(new SqlTemplate().render("catalog/search_path#with_temp_last"), schema)
                .getFirst();
    }

    public static List<Exposure> exposures(Session session, List<String> tables) {
        return session.records(new SqlTemplate().render("catalog/search_path#exposures"), Exposure.class, (Object)
                tables.toArray(String[]::new));
    }

    public static void requireSafe(Session session, List<String> tables) {
        Refusals.throwIfAny(exposures(session, tables).stream()
                .map(each -> Blocker.of("unsafe_search_path", each.message(), each.next()))
                .toList());
    }
}
