package dev.switchback.stores.postgres.codegen;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.capture.UnnotedWrites;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.codegen.move.LateKeyCode;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;

/** The statements that put a new generation of functions and triggers in the place of the old. */
public record CodeSwap(Names names) {

    /** The old functions stay, under another name, until the triggers have moved off them. */
    public void prepare(Session session, Blueprint blueprint) {
        session.execute("ALTER SCHEMA " + names.code() + " RENAME TO " + names.oldCode());
        new Generator(blueprint).createFunctions(session);
    }

    /** The tables must be locked. */
    public String activate(Blueprint blueprint) {
        return describe(blueprint) + arm(blueprint);
    }

    /** The first part of that. It is enough that nobody can alter the tables, so no writer need wait for it. */
    public String describe(Blueprint blueprint) {
        return "\n"
                + names.template()
                        .with("generation", blueprint.generation())
                        .with("tables", Sql.textArray(blueprint.tableNames()))
                        .with("fields", Sql.literal(Json.text(blueprint.fields())))
                        .render("shard/shard#describe_code")
                + "\n" + names.template().render("codegen/blueprint/record_form#point_indexes_at_shown")
                + "\n" + new LeastEpoch(blueprint).onActivation();
    }

    /** The rest. */
    public String arm(Blueprint blueprint) {
        return "\n" + UnnotedWrites.suspect(blueprint.template())
                + (blueprint.move() == null
                        ? ""
                        : "\n" + MoveCode.onActivation(names) + "\n"
                                + names.template().render("codegen/capture/gate#for_a_move"))
                + "\n" + new Generator(blueprint).triggers()
                + new LateKeyCode(blueprint).onActivation()
                + new TrustCode(names).bindGuards();
    }

    public String dropOld() {
        return DeferredDrops.dropSchemaUnlessRead(names.oldCode());
    }

    /** Records the columns and triggers that the functions were made for. */
    public String seal() {
        return "\n" + names.template().render("shard/shard#seal_code");
    }
}
