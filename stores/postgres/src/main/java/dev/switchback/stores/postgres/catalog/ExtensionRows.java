package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.api.Environment;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

        Environment.Trait trait(Session session) {
            return new Environment.Trait(
                    Environment.UNCARRIED_DATA,
                    "the contents of " + name + ", which belongs to an extension and is not carried over",
                    digest(session),
                    true,
                    List.of(),
                    null,
                    "copy its contents there, and let our role read it in both stores; or, if each server may have its own, declare so in both: "
                            + new Declaration((sequence ? "SEQUENCE " : "TABLE ") + name, "stays").statement(),
                    null,
                    false);
        }
    }

    private ExtensionRows() {}

    /** A query for the {@code id} of each such table or sequence, unless it is declared to stay. */
    public static String query() {
        return new SqlTemplate().render(QUERIES + "relations");
    }

    /** Their digests, by name. */
    public static Map<String, String> ofReadableTables(Session session) {
        return relations(session)
                .filter(relation -> !relation.sequence() && relation.query() != null)
                .collect(Collectors.toMap(Relation::name, relation -> relation.digest(session), String::concat));
    }

    static List<Environment.Trait> traits(Session session) {
        return relations(session).map(relation -> relation.trait(session)).toList();
    }

    private static Stream<Relation> relations(Session session) {
        return session
                .records(new SqlTemplate().with("relations", query()).render(QUERIES + "digests"), Relation.class)
                .stream();
    }
}
