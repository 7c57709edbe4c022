package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;

/** Fills in spellings.sql, which tells when the generated functions hold a name or a default that is no longer right. */
public record Spellings(Session session, Names names) {

    public static String functions(Blueprint blueprint) {
        return blueprint
                .template()
                .with("tables", Sql.textArray(blueprint.tableNames()))
                .render("codegen/drift/spellings#functions");
    }

    public boolean haveChanged() {
        return session.hasRelation(names.code() + ".respelled")
                && session.isTrue(names.template().render("codegen/drift/spellings#any"));
    }

    /** Whether they have, and the functions can be made again in the middle of a migration within one store. */
    public boolean callForRefit() {
        return haveChanged() && session.isTrue(names.template().render("codegen/drift/spellings#alone"));
    }
}
