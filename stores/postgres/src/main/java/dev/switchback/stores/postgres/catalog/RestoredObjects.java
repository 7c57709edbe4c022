package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in restored.sql, which gives our objects the owner and the rights that a restore has left out. */
record RestoredObjects(Session session, SqlTemplate template) {

    private static final String FILE = "catalog/restored#";

    /** A query that has a row if there is anything to {@link #takeBack}. */
    String due() {
        return query("of_schemas");
    }

    void takeBack() {
        if (session.texts(due()).isEmpty()) {
            return;
        }
        session.begin("");
        // Two sessions that change one object would fail each other.
        if (session.isTrue(template.fill("SELECT EXISTS (SELECT FROM ${state}.state FOR UPDATE SKIP LOCKED)"))) {
            for (String query : List.of(
                    due(),
                    query("of_functions"),
                    template.with("which", "true").render("catalog/backups#trigger_rights"),
                    template.render("catalog/backups#admit"))) {
                session.execute(Sql.script(session.texts(query)));
            }
        }
        session.commit("");
    }

    private String query(String name) {
        return template.with("schemas", template.render(FILE + "schemas"))
                .with("schemaIsARestorers", template.with("owner", "nspowner").render(FILE + "is_a_restorer"))
                .with("functionIsARestorers", template.with("owner", "proowner").render(FILE + "is_a_restorer"))
                .render(FILE + name);
    }
}
