package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What extensions keep in tables of their own. A whole database's move does not carry it, so both stores must have it already. */
public final class ExtensionRows {
    private static final String QUERIES = "catalog/extension_rows#";

    private record Relation(String name, @Nullable String query, boolean sequence) {
        /** What cannot be read equals nothing. */
        String digest(Session session) {
            return query == null
                    ? UUID.randomUUID().toString()
                    : session.plainQuery(query, row -> row.getString(1)).getFirst();
        }

        Blocker ifItDiffers() {
            return Blocker.of(
                    "extension_rows",
                    name
                            + " belongs to an extension, so it is not carried over, and the new store's is not known to hold the same",
                    "copy its contents there, and let our role read it in both stores; or, if each server may have its own, declare so in both: "
                            + new Declaration((sequence ? "SEQUENCE " : "TABLE ") + name, "stays").statement());
        }
    }

    private ExtensionRows() {}

    /** A query for the {@code id} of each such table or sequence, unless it is declared to stay. */
    public static String query() {
        return new SqlTemplate().render(QUERIES + "relations");
    }

    /** A digest of each, under what is to be said if the other store's differs. */
    public static Map<Blocker, String> digests(Session session) {
        Map<Blocker, String> digests = new LinkedHashMap<>();
        session.records(new SqlTemplate().with("relations", query()).render(QUERIES + "digests"), Relation.class)
                .forEach(relation -> digests.put(relation.ifItDiffers(), relation.digest(session)));
        return digests;
    }
}
