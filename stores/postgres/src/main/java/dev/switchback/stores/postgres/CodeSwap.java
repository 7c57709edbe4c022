package dev.switchback.stores.postgres;

import dev.switchback.protocol.Json;

/** The statements that put a new generation of functions and triggers in the place of the old. */
record CodeSwap(Names names) {

    /** The old functions stay, under another name, until the triggers have moved off them. */
    void prepare(Session session, Blueprint blueprint) {
        session.execute("ALTER SCHEMA " + names.code() + " RENAME TO " + oldCode());
        blueprint.createFunctions(session);
    }

    /** The tables must be locked. */
    String activate(Blueprint blueprint) {
        return "\n"
                + names.scope()
                        .with("generation", blueprint.generation())
                        .with("tables", Sql.textArray(blueprint.tableNames()))
                        .with("fields", Sql.literal(Json.text(blueprint.fields())))
                        .render("shard#describe_code")
                + "\n" + names.scope().render("record_form#point_indexes_at_shown")
                + "\n" + suspectUnnoted(blueprint.scope())
                + "\n" + new TriggerCode(blueprint).triggers();
    }

    private static String suspectUnnoted(Scope scope) {
        return scope.with("unadmitted", scope.render("unfenced#unadmitted")).render("unfenced#suspect_unnoted");
    }

    String dropOld() {
        return Shelf.dropSchemas(oldCode());
    }

    /** Records the columns and triggers that the functions were made for. */
    String seal() {
        return "\n" + names.scope().render("shard#seal_code");
    }

    String oldCode() {
        return Sql.identifier("switchbackold_" + names.dataset());
    }
}
