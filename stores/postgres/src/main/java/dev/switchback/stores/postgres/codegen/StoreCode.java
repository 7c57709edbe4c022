package dev.switchback.stores.postgres.codegen;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.function.Function;

/**
 * Fills in store.sql for some tables.
 *
 * @param mayLoseRows those of them from which it may delete
 */
record StoreCode(
        Blueprint blueprint,
        LayoutCode layouts,
        List<MappedTable> tables,
        List<MappedTable> mayLoseRows,
        Purpose purpose) {
    enum Purpose {
        /** A further table's rows keep their own spelling of the record's key. */
        REQUEST,
        MIRROR,
        /** It also rewrites a row that holds more than its array can tell. */
        EXACT_MIRROR
    }

    static StoreCode ofOld(Blueprint blueprint, LayoutCode layouts) {
        List<MappedTable> old = blueprint.old().tables();
        return new StoreCode(blueprint, layouts, old, old, Purpose.REQUEST);
    }

    static StoreCode ofNew(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.newTables(), blueprint.newTables(), Purpose.MIRROR);
    }

    static StoreCode ofOldOnly(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.oldOnlyTables(), blueprint.droppedTables(), Purpose.MIRROR);
    }

    static StoreCode exact(Blueprint blueprint, LayoutCode layouts) {
        return new StoreCode(blueprint, layouts, blueprint.tables(), blueprint.tables(), Purpose.EXACT_MIRROR);
    }

    /** Adds the statements that go around our own writes, even within another's. They need {@code _outer} and {@code _ignored}. */
    static Scope storing(Scope scope) {
        return scope.with("beginStoring", scope.render("codegen/store#begin_storing"))
                .with("endStoring", scope.render("codegen/store#end_storing"));
    }

    /** A function of keys and their records. */
    String ofSet(String name) {
        return function(name, "_keys ${code}.key[], _records ${code}.record[]", block(this::compareSet));
    }

    /** A function of one key and its record. */
    String ofOne(String name) {
        return function(name, "k ${code}.key, _record ${code}.record", blockOfOne());
    }

    /** The same as a block, without its semicolon, for a function that prefers columns to variables. */
    String blockOfOne() {
        return block(this::compareOne);
    }

    private String function(String name, String parameters, String block) {
        Scope scope = blueprint.scope();
        return scope.with("name", name)
                .with("parameters", scope.fill(parameters))
                .with("block", block)
                .render("codegen/store#function");
    }

    private String block(Function<MappedTable, String> comparison) {
        return storing(blueprint.scope())
                .with(
                        "declarations",
                        Sql.lines(tables, table -> layouts.scopeOf(table).render("codegen/store#declare")))
                .with("comparisons", Sql.lines(tables, comparison))
                .with(
                        "differs",
                        tables.isEmpty()
                                ? "false"
                                : Sql.join(
                                        " OR ",
                                        tables,
                                        table -> layouts.scopeOf(table).render("codegen/store#differs")))
                .with("deletes", Sql.lines(tables.reversed(), this::delete))
                .with("updates", Sql.lines(tables, table -> update(table) + "\n" + insert(table)))
                .render("codegen/store#block");
    }

    private String compareSet(MappedTable table) {
        String held = layouts.heldForKeys(table);
        return layouts.scopeOf(table)
                .with(
                        "difference",
                        purpose == Purpose.EXACT_MIRROR
                                ? layouts.exactDifference(table, held)
                                : layouts.difference(table, held))
                .render("codegen/store#compare");
    }

    private String compareOne(MappedTable table) {
        return layouts.scopeOf(table)
                .with(
                        "merged",
                        Sql.list(
                                table.stored(),
                                column -> (table.identity().contains(column.name()) ? "" : "w.") + column.quoted()))
                .with("differing", layouts.differingInOne(table, purpose == Purpose.EXACT_MIRROR))
                .render("codegen/store#compare_one");
    }

    private String delete(MappedTable table) {
        Scope scope = layouts.scopeOf(table);
        return mayLoseRows.contains(table)
                ? write(scope, "_gone", "delete_one", byPlace("delete", table))
                : scope.render("codegen/store#refuse_delete");
    }

    private String update(MappedTable table) {
        List<Column> assigned = LayoutCode.compared(table).stream()
                .filter(column -> !column.alwaysIdentity())
                .filter(column -> purpose != Purpose.REQUEST
                        || table.source() != TableSpec.Source.ARRAY
                        || !table.key().contains(column.name()))
                .toList();
        Scope scope = layouts.scopeOf(table)
                .with("assignments", Sql.list(assigned, column -> column.quoted() + " = r." + column.quoted()));
        return assigned.isEmpty() ? "" : write(scope, "_changed", "update_one", byPlace("update", table));
    }

    private String insert(MappedTable table) {
        Scope scope = layouts.scopeOf(table).with("values", Sql.columns("r.", table.storedNames()));
        return write(scope, "_added", "insert_one", "insert");
    }

    private static String write(Scope ofTable, String rows, String ofOne, String ofMany) {
        Scope scope = ofTable.with("rows", rows + ofTable.get("n"));
        return scope.with("ofOne", scope.render("codegen/store#" + ofOne))
                .with("ofMany", scope.render("codegen/store#" + ofMany))
                .render("codegen/store#each_kind");
    }

    private static String byPlace(String template, MappedTable table) {
        return table.table().partitioned() ? template + "_partitioned" : template;
    }
}
