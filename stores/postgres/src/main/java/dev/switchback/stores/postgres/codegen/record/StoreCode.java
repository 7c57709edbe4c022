package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills in store.sql for some tables.
 *
 * @param mayLoseRows those of them from which it may delete
 */
public record StoreCode(
        Blueprint blueprint,
        LayoutCode layouts,
        List<MappedTable> tables,
        List<MappedTable> mayLoseRows,
        Purpose purpose) {
    private static final String ORDER = "codegen/record/write_order#";

    enum Purpose {
        /** A further table's rows keep their own spelling of the record's key. */
        REQUEST,
        MIRROR,
        /** It also rewrites a row that holds more than its array can tell. */
        EXACT_MIRROR
    }

    public static StoreCode ofOld(Blueprint blueprint, LayoutCode layouts) {
        List<MappedTable> old = blueprint.old().tables();
        return new StoreCode(blueprint, layouts, old, old, Purpose.REQUEST);
    }

    public static StoreCode ofNew(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.newTables(), blueprint.newTables(), Purpose.MIRROR);
    }

    public static StoreCode ofOldOnly(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.oldOnlyTables(), blueprint.droppedTables(), Purpose.MIRROR);
    }

    public static StoreCode exact(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.tables(), blueprint.tables(), Purpose.EXACT_MIRROR);
    }

    /** Adds the statements that go around our own writes, even within another's. They need {@code _outer} and {@code _ignored}. */
    public static SqlTemplate storing(SqlTemplate template) {
        return template.with("beginStoring", template.render("codegen/record/store#begin_storing"))
                .with("endStoring", template.render("codegen/record/store#end_storing"));
    }

    /** A function of keys and their records. */
    String ofSet(String name) {
        return function(name, "_keys ${code}.key[], _records ${code}.record[]", block(this::compareSet));
    }

    /** A function of one key and its record. */
    public String ofOne(String name) {
        return function(name, "k ${code}.key, _record ${code}.record", blockOfOne());
    }

    /** The same as a block, without its semicolon, for a function that prefers columns to variables. */
    public String blockOfOne() {
        return block(table -> compareOne(table, layouts.heldForKey(table), "h._present", changedColumns(table)));
    }

    /** The functions of store_change.sql. */
    String ofChanges() {
        return function(
                        "store_change",
                        "k ${code}.key, _before ${code}.record, _record ${code}.record, _anew boolean",
                        block(this::compareChange))
                + "\n"
                + blueprint
                        .template()
                        .with(
                                "holdMore",
                                Sql.join(
                                        " OR ",
                                        tables,
                                        table -> "EXISTS (SELECT FROM "
                                                + layouts.difference(table, layouts.heldForKeys(table)) + ")"))
                        .render("codegen/record/store_change#functions");
    }

    /** Statements that check the rows of the record {@code _g} once it is stored. Those that a plan maps are read back instead. */
    public String tiesKept() {
        return Sql.lines(
                tables.stream()
                        .filter(table -> table.source() != TableSpec.Source.QUERY)
                        .toList(),
                table -> textsOf(table)
                        .with("identity", Sql.columns("t.", table.identity()))
                        .with("rows", layouts.rowsOf(table, "_g"))
                        .render(ORDER + "ties_kept"));
    }

    private String function(String name, String parameters, String block) {
        SqlTemplate template = blueprint.template();
        return template.with("name", name)
                .with("parameters", template.fill(parameters))
                .with("block", block)
                .render("codegen/record/store#function");
    }

    private String block(Function<MappedTable, String> comparison) {
        return storing(blueprint.template())
                .with(
                        "declarations",
                        Sql.lines(tables, table -> layouts.scopeOf(table).render("codegen/record/store#declare")))
                .with("comparisons", Sql.lines(tables, comparison))
                .with(
                        "differs",
                        tables.isEmpty()
                                ? "false"
                                : Sql.join(
                                        " OR ",
                                        tables,
                                        table -> layouts.scopeOf(table).render("codegen/record/store#differs")))
                .with(
                        "references",
                        Sql.lines(
                                tables,
                                table -> new References(blueprint)
                                        .beforeStoring(
                                                textsOf(table),
                                                table,
                                                purpose == Purpose.REQUEST ? List.of() : mayLoseRows)))
                .with(
                        "anyGone",
                        "false"
                                + Sql.join(
                                        "", tables, table -> " OR _gone" + blueprint.numberOf(table) + " IS NOT NULL"))
                .with("deletes", deletes())
                .with("updates", Sql.lines(tables, table -> update(table) + "\n" + insert(table)))
                .render("codegen/record/store#block");
    }

    private String compareSet(MappedTable table) {
        String held = layouts.heldForKeys(table);
        return layouts.scopeOf(table)
                .with(
                        "difference",
                        purpose == Purpose.EXACT_MIRROR
                                ? layouts.exactDifference(table, held)
                                : layouts.difference(table, held))
                .with("changedColumns", changedColumns(table))
                .render("codegen/record/store#compare");
    }

    private String compareOne(MappedTable table, String held, String isHeld, String changedColumns) {
        List<String> identity = table.identity();
        return layouts.scopeOf(table)
                .with(
                        "merged",
                        Sql.list(
                                table.stored(),
                                column -> (identity.contains(column.name()) ? "" : "w.") + column.quoted()))
                .with("isHeld", isHeld)
                .with("changedColumns", changedColumns)
                .with("differing", layouts.differingInOne(table, purpose == Purpose.EXACT_MIRROR, held))
                .render("codegen/record/store#compare_one");
    }

    private String compareChange(MappedTable table) {
        SqlTemplate template = scopeOf(table);
        String before = layouts.rowsOf(table, "_before");
        String held = layouts.heldForKey(table);
        String columns = template.get("differingColumns");
        return template.with(
                        "withBefore",
                        compareOne(table, before, template.render("codegen/record/store_change#is_held"), columns))
                .with("withHeld", compareOne(table, held, "h._present", columns))
                .with("differs", template.render("codegen/record/store#differs"))
                .with("held", held)
                .with("rowsBefore", before)
                .render("codegen/record/store_change#compare");
    }

    private String changedColumns(MappedTable table) {
        return scopeOf(table)
                .with("isPlain", new Effects(blueprint).isPlain())
                .render("codegen/record/store#unless_plain");
    }

    private String delete(MappedTable table) {
        SqlTemplate template = layouts.scopeOf(table);
        return mayLoseRows.contains(table)
                ? write(template, "_gone", "delete_one", byPlace("delete", table), "require_deleted")
                : template.render("codegen/record/store#refuse_delete");
    }

    /** The deletes, with the statement of write_order.sql that takes the place of some of them and of what follows. */
    private String deletes() {
        if (tables.isEmpty()) {
            return "";
        }
        List<MappedTable> losing =
                tables.reversed().stream().filter(mayLoseRows::contains).toList();
        return blueprint
                .template()
                .with("isPlain", new Effects(blueprint).isPlain())
                .with("deletes", Sql.lines(tables.reversed(), this::deleteInItsPass))
                .with(
                        "parts",
                        Sql.lines(losing, table -> textsOf(table).render(ORDER + "delete_part")) + "\n"
                                + Sql.lines(tables, this::updateAndInsertParts))
                .with(
                        "parameters",
                        Sql.list(
                                tables,
                                table -> layouts.scopeOf(table)
                                        .fill("_gone${n}, _changed${n}, _columns${n}, _added${n}")))
                .with("forget", Sql.lines(tables, this::forget))
                .render(ORDER + "deletes");
    }

    private String deleteInItsPass(MappedTable table) {
        return textsOf(table).with("delete", delete(table)).render(ORDER + "delete_in_its_pass");
    }

    private String updateAndInsertParts(MappedTable table) {
        SqlTemplate template = textsOf(table);
        return template.render(ORDER + "update_parts") + "\n" + template.render(ORDER + "insert_part");
    }

    private String forget(MappedTable table) {
        SqlTemplate template = textsOf(table);
        return template.with("forgetGone", mayLoseRows.contains(table) ? template.fill("_gone${n} := NULL;") : "")
                .render(ORDER + "forget");
    }

    /** What the statements that are put together at run time need. */
    private SqlTemplate textsOf(MappedTable table) {
        SqlTemplate template = layouts.scopeOf(table);
        return template.with("tableText", Sql.literal(template.get("table")))
                .with("sameRowText", Sql.literal(template.get("sameRow")))
                .with("storedNames", Sql.textArray(table.storedNames()))
                .with("namesText", Sql.literal(template.get("names")))
                .with("valuesText", Sql.literal(layouts.form().stored("r.", table.stored())))
                .with("identityText", Sql.literal(Sql.columns("r.", table.identity())))
                .with("assignmentTexts", Sql.textArray(assignments(table)))
                .with(
                        "place",
                        blueprint.tables().stream()
                                        .map(MappedTable::name)
                                        .toList()
                                        .indexOf(table.name())
                                + 1)
                .with("firstParameter", 4 * tables.indexOf(table) + 1);
    }

    private List<String> assignments(MappedTable table) {
        return assigned(table).stream()
                .map(column -> column.quoted() + " = " + layouts.form().stored("r.", column))
                .toList();
    }

    /** A move's landing has its own way with unique values, and stores too many records at once to try orders. */
    private String update(MappedTable table) {
        if (assigned(table).isEmpty()) {
            return "";
        }
        SqlTemplate template = scopeOf(table)
                .with("assignments", Assignments.of(layouts.form(), assigned(table), "r."))
                .with("inTheirPartitions", inTheirPartitions(table));
        return withForms(template, "_changed", "update_one", byPlace("update", table))
                .with("triesOrders", purpose != Purpose.EXACT_MIRROR)
                .with("requireUpdated", ofRequest(template, "require_updated"))
                .render("codegen/record/store#update_changed");
    }

    private String inTheirPartitions(MappedTable table) {
        List<Column> deciding = table.stored().stream()
                .filter(column -> column.fitsJson()
                        && table.identity().contains(column.name())
                        && table.table().partitionColumns().contains(column.name()))
                .toList();
        return Sql.join(
                "",
                deciding,
                column -> "\n"
                        + layouts.scopeOf(table)
                                .with("column", column.quoted())
                                .with("name", Sql.literal(column.name()))
                                .render("codegen/record/store#in_their_partitions"));
    }

    private List<Column> assigned(MappedTable table) {
        return LayoutCode.compared(table).stream()
                .filter(column -> !column.alwaysIdentity())
                .filter(column -> purpose != Purpose.REQUEST
                        || table.source() != TableSpec.Source.ARRAY
                        || !table.key().contains(column.name()))
                .toList();
    }

    private String insert(MappedTable table) {
        SqlTemplate template =
                layouts.scopeOf(table).with("values", layouts.form().stored("r.", table.stored()));
        return write(template, "_added", "insert_one", "insert", "require_inserted");
    }

    private String write(SqlTemplate ofTable, String rows, String ofOne, String ofMany, @Nullable String check) {
        SqlTemplate template = withForms(ofTable, rows, ofOne, ofMany);
        return template.with("requireWritten", ofRequest(template, check)).render("codegen/record/store#each_kind");
    }

    private static SqlTemplate withForms(SqlTemplate ofTable, String rows, String ofOne, String ofMany) {
        SqlTemplate template = ofTable.with("rows", rows + ofTable.get("n"));
        return template.with("ofOne", template.render("codegen/record/store#" + ofOne))
                .with("ofMany", template.render("codegen/record/store#" + ofMany));
    }

    /** A mirror needs no such check, since what it reads back must be what it was given. */
    private String ofRequest(SqlTemplate template, @Nullable String check) {
        return purpose == Purpose.REQUEST && check != null ? template.render("codegen/record/store#" + check) : "";
    }

    private SqlTemplate scopeOf(MappedTable table) {
        return textsOf(table)
                .with(
                        "isWanted",
                        "(" + Sql.columns("t.", table.identity()) + ") = (" + Sql.columns("w.", table.identity()) + ")")
                .with(
                        "heldColumns",
                        Sql.list(table.stored(), column -> layouts.form().selected("t.", column)))
                .with(
                        "differingColumns",
                        layouts.differingColumns(table, assigned(table), purpose == Purpose.EXACT_MIRROR));
    }

    private static String byPlace(String section, MappedTable table) {
        return table.table().partitioned() ? section + "_partitioned" : section;
    }
}
