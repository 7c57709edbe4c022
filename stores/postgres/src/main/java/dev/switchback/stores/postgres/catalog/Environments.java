package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.api.Environment;
import dev.switchback.stores.postgres.jdbc.RepeatedRows;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Describes the shards of a move, by environment.sql.
 *
 * @param tables those that move
 * @param settings those that their definitions can read
 */
public record Environments(boolean ofAGroup, boolean whole, List<String> tables, List<String> settings) {
    private static final String QUERIES = "catalog/environment#";

    /** Any SQL of the application's may depend on these. */
    private static final List<String> MEANINGFUL = List.of(
            "timezone",
            "datestyle",
            "intervalstyle",
            "search_path",
            "default_transaction_isolation",
            "default_text_search_config",
            "timezone_abbreviations",
            "lc_monetary",
            "lc_numeric",
            "lc_time",
            "bytea_output",
            "standard_conforming_strings",
            "array_nulls",
            "transform_null_equals");

    private static final RepeatedRows<Environment.Trait> LATELY_READ = new RepeatedRows<>(Environment.Trait[].class);

    public static String subjectOf(String setting) {
        return "the setting " + setting.toLowerCase(Locale.ROOT);
    }

    /** The driver names a session's time zone, so the server's is found in another way. */
    public Environment read(Session session, boolean isOld, String serversZone) {
        String views = new SqlTemplate().render(QUERIES + "views");
        SqlTemplate values = new SqlTemplate()
                .with("isOld", isOld)
                .with("ofAGroup", ofAGroup)
                .with("whole", whole)
                .with("tables", Sql.textArray(whole ? List.of() : tables))
                .with("zone", Sql.literal(serversZone))
                .with("partsOfViews", WholeDatabase.partsOf(views, "''"))
                .with("views", views)
                .with("createRole", createRole())
                .with(
                        "meaningful",
                        Sql.textArray(Stream.concat(MEANINGFUL.stream(), settings.stream())
                                .map(name -> name.toLowerCase(Locale.ROOT))
                                .distinct()
                                .toList()));
        for (String part : List.of(
                "roles", "powers", "settings", "rights", "extensions", "versions", "letters", "handmade", "attached")) {
            values = values.with(part, "\n" + values.render(QUERIES + part) + "\n");
        }
        List<Environment.Trait> traits =
                new ArrayList<>(LATELY_READ.answerTo(values.render(QUERIES + "traits"), session));
        if (whole) {
            traits.addAll(ExtensionRows.traits(session));
        }
        return Environment.of(
                session.texts("SELECT quote_ident(current_database())").getFirst(), traits);
    }

    /** An expression over pg_roles. */
    public static String createRole() {
        return new SqlTemplate().render(QUERIES + "create_role");
    }
}
