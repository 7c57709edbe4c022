package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.mirror.MirrorRowCode;
import dev.switchback.stores.postgres.codegen.mirror.PendingCode;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.References;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Fills in written.sql: the function that runs after a statement on one table, or after each of its rows. */
final class WrittenCode {
    private static final String TEMPLATES = "codegen/capture/written#";

    private final Blueprint blueprint;
    private final LayoutCode layouts;
    private final MappedTable table;
    private final boolean byRow;
    private final WrittenKeys keys;
    private final SqlTemplate template;

    WrittenCode(Blueprint blueprint, LayoutCode layouts, MappedTable table, boolean byRow) {
        this.blueprint = blueprint;
        this.layouts = layouts;
        this.table = table;
        this.byRow = byRow;
        this.keys = new WrittenKeys(blueprint, table, byRow);
        SqlTemplate base = blueprint.template();
        this.template = base.with("oldRows", keys.rows(TriggerEvent.OLD_ROWS))
                .with("newRows", keys.rows(TriggerEvent.NEW_ROWS))
                .with("mirrorNoted", new PendingCode(blueprint).mirrorNoted(true))
                .with("identity", Sql.columns("t.", table.identity()))
                .with("keyColumns", "ROW(" + Sql.columns("t.", new References(blueprint).keyColumns(table)) + ")::text")
                .with("unadmitted", base.render("codegen/capture/unfenced#unadmitted"));
    }

    static String name(Blueprint blueprint, MappedTable table, boolean byRow) {
        return (byRow ? "row_written_" : "written_") + blueprint.numberOf(table);
    }

    String function() {
        SqlTemplate filled = template.with("function", name(blueprint, table, byRow))
                .with("ending", blueprint.migration() == null ? "" : ending())
                .with("noteUpdate", new References(blueprint).noteUpdate(template, table))
                .with("lockRoots", lockRoots("_keys"))
                .with("byRows", "")
                .with("oneRow", "")
                .with("decide", "")
                .with("each", template.render(TEMPLATES + "mirror"))
                // A move fences plain SQL until the server is readmitted.
                .with("noting", blueprint.move() == null ? render(TriggerEvent.choose(this::notes), "noting") : "");
        if (blueprint.move() != null) {
            filled = filled.with(
                    "each",
                    template.with("isRoot", table.equals(blueprint.old().root()))
                            .render("move/move_outbox#written"));
        } else if (blueprint.migration() == null) {
            filled = filled.with("each", template.render(TEMPLATES + "only_layout"));
        } else if (blueprint.old().has(table.name())) {
            SqlTemplate old = oldTable();
            filled = filled.with("decide", old.render(TEMPLATES + "old_table"));
            Optional<MirrorRowCode> rows = MirrorRowCode.of(blueprint, layouts, table);
            filled = rows.isPresent()
                    ? filled.with("byRows", new WrittenRows(template, keys, rows.get()).block())
                    : filled.with("oneRow", oneRow(old));
        } else {
            filled = filled.with(
                    "decide",
                    template.with("keyChangeCheck", keyChangeCheck(blueprint.droppedTables()))
                            .with("noteOldSide", noteOldSide())
                            .with("waits", blueprint.sharesItsName(table))
                            .render(TEMPLATES + "new_table"));
        }
        return filled.with("collect", TriggerEvent.choose(this::collect)).render(TEMPLATES + "function");
    }

    private String ending() {
        return template.with(
                        "named",
                        byRow
                                ? template.render(TEMPLATES + "row_is_named")
                                : template.fill("${code}.end_statement(TG_RELID, TG_OP)"))
                .render(TEMPLATES + "ending");
    }

    /** A writer of the new tables locks them in its own way. */
    private String lockRoots(String ofKeys) {
        return blueprint.old().has(table.name())
                        && !table.equals(blueprint.old().root())
                ? template.with("keys", ofKeys).fill("_ignored := ${code}.lock_roots_first(${keys});")
                : "";
    }

    private String render(String statements, String section) {
        return template.with("statements", statements).render(TEMPLATES + section);
    }

    private String notes(TriggerEvent event) {
        return keys.notes(event, UnaryOperator.identity());
    }

    private String collect(TriggerEvent event) {
        return template.with("rows", keys.rows(event.everyRow()))
                .with("requireOwnShard", new OwnShard(keys).require(event))
                .with("most", KeyBatches.SIZE)
                .with("first", keys.ofFirst(event, KeyBatches.SIZE))
                .with("batches", keys.batches(event.transitionTables()))
                .render(TEMPLATES + "collect");
    }

    private String oneRow(SqlTemplate old) {
        if (byRow || !blueprint.keys().haveOneSpelling()) {
            return "";
        }
        List<String> oldOnly = Table.names(blueprint.oldOnlyColumns(table));
        return old.with("lockRoot", lockRoots("ARRAY[k]"))
                .with("newKey", blueprint.keys().of("n.", table.key()))
                .with("sameIdentity", identical(table.identity()))
                .with("changesOldSide", blueprint.isDropped(table) ? "true" : "NOT " + identical(oldOnly))
                .with("onConflict", template.render("codegen/capture/sole_layout#on_conflict"))
                .with("loadOld", layouts.loadMapped(blueprint.old()))
                .render(TEMPLATES + "one_row");
    }

    private static String identical(List<String> columns) {
        return columns.isEmpty()
                ? "true"
                : "record_image_eq(ROW(%s), ROW(%s))".formatted(Sql.columns("o.", columns), Sql.columns("n.", columns));
    }

    /** The three conditions say whether the statement wrote something that only the old layout has. */
    private SqlTemplate oldTable() {
        List<Column> oldOnly = blueprint.oldOnlyColumns(table);
        String inserted = "false";
        String updated = "false";
        String deleted = "false";
        if (blueprint.isDropped(table)) {
            inserted = "true";
            updated = "true";
            deleted = table.equals(blueprint.old().root())
                    ? "true"
                    : template.with("keys", keys.of(TriggerEvent.OLD_ROWS)).render(TEMPLATES + "of_kept_record");
        } else if (!oldOnly.isEmpty()) {
            boolean isFilled = table.equals(blueprint.old().root())
                    && !new FillCode(blueprint).filledColumns().isEmpty();
            inserted = template.with("given", FillCode.givesOldOnly(blueprint, table))
                    .render(TEMPLATES + (isFilled ? "gave_old_only" : "inserts_old_only"));
            updated = template.with("oldOnly", Sql.columns("t.", Table.names(oldOnly)))
                    .render(TEMPLATES + "updates_old_only");
        }

        return template.with(
                        "keyChangeCheck",
                        keyChangeCheck(blueprint.isDropped(table) ? blueprint.newTables() : List.of()))
                .with("noteOldSide", noteOldSide())
                .with("insertedOld", inserted)
                .with("updatedOld", updated)
                .with("deletedOld", deleted);
    }

    /** For contract's gate, if contract will drop what this table has of the old layout and give its name to no other. */
    private String noteOldSide() {
        boolean isOld = blueprint.old().has(table.name()) != blueprint.swapped();
        return template.with("nameGoes", isOld && !blueprint.sharesItsName(table))
                .with("oldWrittenAt", Sql.literal(template.fill("${state}.old_layout_written_at")))
                .render(TEMPLATES + "note_old_side");
    }

    private String keyChangeCheck(List<MappedTable> mirrored) {
        return mirrored.isEmpty()
                ? ""
                : template.with("mirrored", MappedTable.asOids(mirrored)).render(TEMPLATES + "key_change_check");
    }
}
