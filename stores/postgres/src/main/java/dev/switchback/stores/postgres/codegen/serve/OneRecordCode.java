package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.blueprint.SessionPins;
import dev.switchback.stores.postgres.codegen.mirror.PendingCode;
import dev.switchback.stores.postgres.codegen.record.Assignments;
import dev.switchback.stores.postgres.codegen.record.Effects;
import dev.switchback.stores.postgres.jdbc.ReplyLimit;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in one_record.sql. */
public record OneRecordCode(Blueprint blueprint, RecordForm form) {
    private static final String TEMPLATES = "codegen/serve/one_record#";

    /** {@code shared} has what {@link RoutedCode} gives to both forms. */
    String functions(SqlTemplate shared) {
        Keys keys = blueprint.keys();
        boolean moving = blueprint.move() != null;
        boolean splitting = blueprint.migration() != null;
        SessionPins pins = new SessionPins(blueprint);
        SqlTemplate request = new PendingCode(blueprint).aroundRequest(shared, "ARRAY[k]", "ARRAY[_given]");
        SqlTemplate template = RoutedCode.deciding(request, "_", "_", "_epoch", "_epoch", "_fence")
                .with("pinSession", pins.ensure())
                .with("pinTheRest", pins.ensureTheRest())
                .with("pinAgain", pins.ensureAgain())
                .with("leave", shared.with("hasNoSetClause", true).render("codegen/serve/routed#leave"))
                .with("typesHold", typesHold(shared))
                .with(
                        "storeRequest",
                        shared.fill(
                                blueprint.old().adopted()
                                        ? "${code}.store_old_one(k, _given)"
                                        : "${code}.store_requests(ARRAY[k], ARRAY[_given])"))
                .with("isSplit", splitting)
                .with(
                        "fireDeferred",
                        shared.with("deferredTriggersAfter", new Effects(blueprint).deferredTriggersAfter())
                                .render(TEMPLATES + "fire_deferred"))
                .with("marker", ReplyLimit.MARKER)
                .with("decide", shared.render(TEMPLATES + "decide"));
        return pins.functions() + "\n"
                + template.with("shown", form.shown(false)).render("index/feed_writes#hand_over")
                + "\n"
                + withShortCuts(template)
                        .with("handOver", handOver(template))
                        .with(
                                "keyOfParts",
                                Sql.each(
                                        ", ",
                                        keys.columns().size(),
                                        i -> "_parts[" + (i + 1) + "]::"
                                                + Keys.typeOf(keys.columns().get(i))))
                        .with("respell", keys.haveOneSpelling() ? "" : template.fill("k := ${storedKeyOfK};"))
                        .with("requireRoom", template.render(TEMPLATES + "require_room"))
                        .with("fenceOfK", template.render(moving ? "move/move_own#fence" : TEMPLATES + "fence"))
                        .with("beforeWrite", moving ? template.render(TEMPLATES + "before_write_in_move") : "")
                        .with(
                                "afterWrite",
                                moving
                                        ? template.with("rowsAreRecords", blueprint.rowsAreRecords())
                                                .render("move/move_own#after_write")
                                        : splitting ? template.render(TEMPLATES + "after_write_in_split") : "")
                        .with("vetBefore", splitting ? template.render(TEMPLATES + "vet_before") : "")
                        .with("lookAgain", splitting ? lookAgain(template) : "")
                        .with("isUnsettled", moving ? template.render(TEMPLATES + "is_unsettled_in_move") : "false")
                        .with(
                                "loadAuthority",
                                splitting
                                        ? template.with("authority", "f.authority")
                                                .render("codegen/serve/routed#load_authority")
                                        : template.get("loadOld"))
                        .render(TEMPLATES + "functions");
    }

    private String lookAgain(SqlTemplate template) {
        SqlTemplate asking = template.with("isPlain", new Effects(blueprint).isPlain());
        return asking.with("afterMirror", asking.render(TEMPLATES + "after_mirror"))
                .render(TEMPLATES + "look_again");
    }

    /**
     * A key with several spellings may have several documents to change, and a moving dataset has no index. Only a courier's own read
     * notices a partition that no look has seen.
     */
    private String handOver(SqlTemplate template) {
        if (blueprint.move() != null
                || !blueprint.keys().haveOneSpelling()
                || blueprint.old().tables().stream()
                        .anyMatch(each -> each.table().partitioned())) {
            return "";
        }
        // A mirror may write a row that both layouts share, which the user's triggers may then change.
        String stored = blueprint.migration() == null ? "_after" : template.fill("(${code}.load_old(ARRAY[k]))[1]");
        return template.with("stored", stored)
                .with("isHanded", isHanded(template, "_answer.record"))
                .render("index/feed_writes#after_write");
    }

    /** A condition: the record with this reply should have its documents handed over. */
    static String isHanded(SqlTemplate template, String reply) {
        return template.with("reply", reply).render("index/feed_writes#is_handed");
    }

    /** Adds the statements by which a write that touches only the root row does without comparing and reading back. */
    private SqlTemplate withShortCuts(SqlTemplate template) {
        SqlTemplate none = template.with("isOneRow", isOneRow())
                .with("writesOneRow", "false")
                .with("lockAndLoadRow", "")
                .with("updateRow", "")
                .with("insertOrDeleteRow", "");
        if (!rootIsItsFields()) {
            return none;
        }
        SqlTemplate row = ofRoot(none);
        if (isOneRow()) {
            return row.with("writesOneRow", row.get("isQuiet"))
                    .with("lockAndLoadRow", row.render(TEMPLATES + "lock_and_load_row"))
                    .with("updateRow", row.with("keepFurtherRows", "").render(TEMPLATES + "update_row"))
                    .with("insertOrDeleteRow", row.render(TEMPLATES + "insert_or_delete_row"));
        }
        String wholeFields =
                Sql.textArray(form.whole().stream().map(MappedTable::field).toList());
        return none.with(
                        "writesOneRow",
                        row.with("wholeFields", wholeFields).render(TEMPLATES + "patches_only_the_root"))
                .with(
                        "updateRow",
                        row.with("keepFurtherRows", "_after := _given;").render(TEMPLATES + "update_row"));
    }

    /** Adds {@code isQuiet}, and {@code update}, which stores {@code _given} where that holds. */
    public SqlTemplate withUpdate(SqlTemplate template) {
        return isOneRow() ? ofRoot(template) : template.with("isQuiet", "false").with("update", "");
    }

    /** Adds the statements that write {@code _given} to the root row, and return it into {@code _after}. */
    SqlTemplate ofRoot(SqlTemplate template) {
        MappedTable root = blueprint.old().root();
        List<String> assigned = Table.names(assigned());
        List<String> fields = Table.names(fieldsOfRoot());
        SqlTemplate named = template.with("typesHold", typesHold(template))
                .with("beginStoring", template.render(TEMPLATES + "begin_storing"))
                .with("endStoring", template.render(TEMPLATES + "end_storing"))
                .with("assignments", Assignments.of(form, assigned(), "_given."))
                .with("held", Sql.columns("t.", assigned))
                .with("wanted", form.stored("_given.", assigned()))
                .with("names", Sql.columns("", root.storedNames()))
                .with("values", form.stored("_given.", root.stored()))
                .with("fields", Sql.columns("t.", fields))
                .with("targets", Sql.columns("_after.", fields));
        SqlTemplate returning = named.with("returned", named.render(TEMPLATES + "returned"));
        SqlTemplate row = returning
                .with("bareUpdate", returning.render(TEMPLATES + "bare_update"))
                .with("insert", returning.render(TEMPLATES + "insert"));
        return row.with("isQuiet", row.render(TEMPLATES + "is_quiet")).with("update", row.render(TEMPLATES + "update"));
    }

    /** During a migration, no type can change. */
    String typesHold(SqlTemplate template) {
        return blueprint.next() == null ? template.fill("${code}.types_hold()") : "true";
    }

    private List<Column> assigned() {
        MappedTable root = blueprint.old().root();
        return root.stored().stream()
                .filter(column -> !column.alwaysIdentity() && !root.key().contains(column.name()))
                .toList();
    }

    private List<Column> fieldsOfRoot() {
        return blueprint.old().fields().stream()
                .filter(field -> form.tableOf(field.name()).isEmpty())
                .toList();
    }

    boolean isOneRow() {
        return rootIsItsFields() && form.whole().isEmpty();
    }

    /** Whether a record is just the columns of its root row, in their own types, and the whole rows of any further tables. */
    private boolean rootIsItsFields() {
        Mapping old = blueprint.old();
        MappedTable root = old.root();
        return old.adopted()
                && old.tables().size() == 1 + form.whole().size()
                && root.source() == TableSpec.Source.COLUMNS
                && !root.table().partitioned()
                && blueprint.keys().haveOneSpelling()
                && !assigned().isEmpty()
                && fieldsOfRoot().stream().allMatch(field -> isColumnOf(root, field));
    }

    private boolean isColumnOf(MappedTable root, Column field) {
        return form.asText(field).isEmpty()
                && form.conversions().convert(root.name(), field, "").isEmpty()
                && root.table()
                        .exactColumn(field.name())
                        .filter(column -> column.type().equals(field.type()))
                        .isPresent();
    }
}
