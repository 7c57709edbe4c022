package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The tables in which Flyway and Liquibase note the scripts that they have run. */
public final class SchemaHistories {
    private SchemaHistories() {}

    public static List<String> tables(Session session) {
        return session.texts(new SqlTemplate().render("catalog/histories#tables"));
    }

    /** Of each that our role may read, but for those that the dataset takes along. */
    public static Map<String, Set<String>> scripts(Session session, Names names) {
        return session
                .texts(names.template()
                        .with("tables", new SqlTemplate().render("catalog/histories#tables"))
                        .render("catalog/histories#staying"))
                .stream()
                .collect(Collectors.toMap(
                        table -> table,
                        table -> Set.copyOf(session.texts(
                                new SqlTemplate().with("table", table).render("catalog/histories#scripts")))));
    }
}
