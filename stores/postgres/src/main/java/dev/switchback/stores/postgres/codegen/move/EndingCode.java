package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in move_ending.sql. */
public record EndingCode(Names names) {

    /** A statement for before the store opens. */
    public String takeOver() {
        return names.template().render("move/move_ending#take_over");
    }

    /** A condition: the disk may hold a part of a transaction, and nothing on it has the rest. */
    public String mayBeTorn() {
        return names.template().render("move/move_ending#may_be_torn");
    }

    /** A statement for the transaction that drops the move's schema. */
    public String keepAddedValues() {
        SqlTemplate template = withKeptRows(names);
        return template.with("waitingValues", template.render("move/move_ending#waiting_values"))
                .render("move/move_ending#keep_added");
    }

    /** Adds the schema of the kept rows, and the statements that make their table. */
    public static SqlTemplate withKeptRows(Names names) {
        String kept = Sql.identifier("switchbackkept_" + names.dataset());
        SqlTemplate template = names.template().with("kept", kept).with("keptName", Sql.literal(kept));
        return template.with("makeKept", template.render("shard/salvage#make_table"));
    }
}
