package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in textless.sql, which keeps a move from carrying a value that its text does not tell. */
public final class TextlessValues {
    private static final String TEMPLATES = "codegen/capture/textless#";
    private static final String FOUND = "SB422";

    private TextlessValues() {}

    /** Reads each of the tables that has a column of a doubtful type. A refusal ends the session's transaction. */
    public static void requireNone(Session session, List<String> tables) {
        try {
            session.execute(about(new SqlTemplate(), tables).render(TEMPLATES + "require_none"));
        } catch (StoreException e) {
            if (!e.code().equals(FOUND)) {
                throw e;
            }
            throw ProblemException.refused(
                    "bound_value",
                    String.valueOf(e.getMessage()),
                    "change such values, or keep them in a column of another type");
        }
    }

    static String functions(Blueprint blueprint) {
        return render(blueprint, "functions");
    }

    static String triggers(Blueprint blueprint) {
        return render(blueprint, "triggers");
    }

    private static String render(Blueprint blueprint, String section) {
        return blueprint.move() == null
                ? ""
                : about(blueprint.template(), blueprint.tableNames()).render(TEMPLATES + section);
    }

    private static SqlTemplate about(SqlTemplate template, List<String> tables) {
        return about(template, Sql.textArray(tables));
    }

    /** Adds {@code doubtful} and {@code differs}, for the tables whose names that SQL gives as an array. */
    public static SqlTemplate about(SqlTemplate template, String tables) {
        String holds = template.with("tables", tables).render("move/bound_values#holds");
        return template.with("doubtful", template.with("holds", holds).render(TEMPLATES + "doubtful"))
                .with("differs", Sql.literal(template.render(TEMPLATES + "differs")));
    }
}
