package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Spells the statements that make one of our triggers. */
public final class Triggers {
    public static final String STATEMENT = "FOR EACH STATEMENT";
    public static final String ROW = "FOR EACH ROW";
    public static final String ANY_WRITE = "BEFORE INSERT OR UPDATE OR DELETE";

    private Triggers() {}

    /** ALWAYS, because session_replication_role = replica would skip it otherwise. */
    public static String create(
            SqlTemplate ofTable, String name, String event, String level, String condition, String function) {
        SqlTemplate filled = ofTable.with("name", Sql.identifier(name))
                .with("event", event)
                .with("scope", level)
                .with("condition", condition)
                .with("function", function);
        return filled.render("codegen/capture/triggers#trigger")
                + filled.fill("\nALTER TABLE ${table} ENABLE ALWAYS TRIGGER ${name};\n");
    }
}
