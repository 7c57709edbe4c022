package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Reads what a database has besides its tables, by whole_database.sql. */
public record WholeDatabase(Session session) {
    private static final String QUERIES = "catalog/whole_database#";
    private static final SqlTemplate SCOPE =
            new SqlTemplate().with("objects", new SqlTemplate().render(QUERIES + "objects"));

    /** It is {@code filled} if it is materialized, and has been refreshed. */
    public record View(String name, boolean filled) {}

    public static boolean isHeldBy(Layout layout) {
        return layout.tables().contains(TableSpec.EVERY_TABLE);
    }

    /** A query for the class, id and version of each object that stands alone, which has no rows for any other layout. */
    public static String objectsQuery(Layout layout) {
        return isHeldBy(layout)
                ? SCOPE.get("objects")
                : "SELECT 0::oid AS class, 0::oid AS id, '' AS version WHERE false";
    }

    /** A query, given SQL for an array of views. */
    public static String partsOf(String views, String printedIndex) {
        return SCOPE.with("views", views).with("printedIndex", printedIndex).render(QUERIES + "parts_of_views");
    }

    public List<Definition.Address> objects() {
        return session.records(SCOPE.render(QUERIES + "addresses"), Definition.Address.class);
    }

    public List<View> views() {
        return session.records(SCOPE.render(QUERIES + "views"), View.class);
    }

    /** What belongs to the server's surroundings, in words. */
    public List<String> leftBehind() {
        return session.texts(SCOPE.render(QUERIES + "left_behind"));
    }

    public boolean hasLargeObjects() {
        return session.isTrue("SELECT EXISTS (SELECT FROM pg_largeobject_metadata)");
    }
}
