package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills in folding.sql. */
record FoldingCode(Blueprint blueprint, LayoutCode layouts) {
    private static final String TEMPLATES = "codegen/serve/folding#";

    /** Adds the {@code passOver} and {@code rulesHaveChanged} of tick.sql. */
    SqlTemplate addTo(SqlTemplate template) {
        return template.with("passOver", isPossible() ? template.render(TEMPLATES + "pass_over") : "_waits := true;")
                .with("rulesHaveChanged", isPossible() ? template.render(TEMPLATES + "rules_have_changed") : "false");
    }

    private boolean isPossible() {
        return blueprint.tables().stream().allMatch(FoldingCode::followsFromItsRecord);
    }

    /** Any other column would show that its row had been made anew. An array's elements are read against the stored rows. */
    private static boolean followsFromItsRecord(MappedTable table) {
        return table.source() != TableSpec.Source.ARRAY
                && table.storedNames().containsAll(Table.names(columns(table)))
                && columns(table).stream().noneMatch(Column::alwaysIdentity);
    }

    String functions(SqlTemplate template) {
        if (!isPossible()) {
            return "";
        }
        Mapping old = blueprint.old();
        Blueprint.Migration migration = blueprint.migration();
        List<MappedTable> tables = blueprint.tables();
        List<MappedTable> roots = Stream.concat(
                        Stream.of(old), Stream.ofNullable(migration).map(Blueprint.Migration::next))
                .map(Mapping::root)
                .toList();
        return template.with("tables", Sql.each(", ", tables.size(), i -> describe(i, tables.get(i))))
                .with("roots", MappedTable.asOids(roots))
                .with("lockedRoot", MappedTable.asOids(List.of(old.root())))
                .with(
                        "heldRows",
                        Sql.list(tables, table -> layouts.scopeOf(table).fill("OUT _held${n} ${rowType}[]")))
                .with("fetchHeld", Sql.lines(tables, table -> scopeOf(table).render(TEMPLATES + "fetch_held")))
                .with(
                        "columnCount",
                        placeOfRules(tables.getLast())
                                + columns(tables.getLast()).size()
                                - 1)
                .with(
                        "requireNoMore",
                        old.adopted()
                                ? ""
                                : template.with(
                                                "holdsMore",
                                                Sql.join(
                                                        " OR ",
                                                        old.tables(),
                                                        table -> "EXISTS (SELECT FROM "
                                                                + layouts.differingInOne(table, true) + ")"))
                                        .render(TEMPLATES + "require_no_more"))
                .with("misfitsAreRefused", migration == null ? "false" : template.fill("${code}.misfits_refused(k)"))
                .with(
                        "inOldLayout",
                        new OneRecordCode(blueprint, layouts.form()).isOneRow()
                                ? scopeOf(old.root())
                                        .with("guards", scopeOf(old.root()).render(TEMPLATES + "guard"))
                                        .render(TEMPLATES + "in_one_row")
                                : inLayout(template, old, old.tables()))
                .with(
                        "inNewLayout",
                        migration == null ? "NULL;" : inLayout(template, migration.next(), blueprint.newTables()))
                .render(TEMPLATES + "functions");
    }

    private static String describe(int number, MappedTable table) {
        return "(%d, to_regclass(%s)::oid, %s, %s)"
                .formatted(
                        number,
                        Sql.literal(table.name()),
                        Sql.textArray(Table.names(columns(table))),
                        Sql.textArray(table.identity()));
    }

    /** {@code checked} are those of its tables that no earlier layout has. */
    private String inLayout(SqlTemplate template, Mapping mapping, List<MappedTable> checked) {
        List<MappedTable> tables = blueprint.tables().stream()
                .filter(each -> mapping.has(each.name()))
                .toList();
        String query = SqlText.renamed(
                layouts.form().query(mapping),
                tables.stream().collect(Collectors.toMap(MappedTable::name, FoldingCode::shadowOf)));
        SqlTemplate reading = template.with("readBack", layouts.loadOne(query));
        String shadows = Sql.join(",\n", tables, table -> scopeOf(table).render(TEMPLATES + "backwards"));
        return reading.with("guards", Sql.lines(checked, table -> scopeOf(table).render(TEMPLATES + "guard")))
                .with("rows", Sql.join(",\n", tables, table -> scopeOf(table).render(TEMPLATES + "rows")))
                .with(
                        "rowsPass",
                        "true"
                                + Sql.join(
                                        "",
                                        checked,
                                        table -> " AND\n" + scopeOf(table).render(TEMPLATES + "rows_pass")))
                .with(
                        "alsoBackwards",
                        mapping.adopted()
                                ? ""
                                : "\n" + reading.with("shadows", shadows).render(TEMPLATES + "also_backwards"))
                .render(TEMPLATES + "in_layout");
    }

    private SqlTemplate scopeOf(MappedTable table) {
        SqlTemplate scope = withColumns(table);
        List<String> own =
                table.identity().subList(table.key().size(), table.identity().size());
        return scope.with("rowPasses", scope.render(TEMPLATES + "row_passes"))
                .with(
                        "ownIdentity",
                        own.isEmpty()
                                ? "true"
                                : "("
                                        + Sql.list(
                                                own, name -> typed(table.table().column(name))) + ")");
    }

    private SqlTemplate withColumns(MappedTable table) {
        String typed = Sql.list(columns(table), column -> typed(column) + " AS " + column.quoted());
        return layouts.scopeOf(table)
                .with("first", placeOfRules(table))
                .with("last", placeOfRules(table) + columns(table).size() - 1)
                .with("given", "_rows_" + blueprint.numberOf(table))
                .with("shadow", shadowOf(table))
                .with("identity", Sql.columns("", table.identity()))
                .with("wanted", layouts.rowsOf(table, "_record"))
                .with("held", layouts.heldForKey(table))
                .with("heldNames", Sql.columns("h.", table.storedNames()))
                .with("typed", typed)
                .with("typedAsText", Sql.literal(typed))
                .with("valuesPass", eachColumn(table, " AND ", this::passes))
                .with(
                        "indexedBytes",
                        eachColumn(
                                table,
                                " + ",
                                (column, rule) ->
                                        "CASE WHEN %s & 2 > 0 THEN coalesce(pg_column_size(t.%s), 0) ELSE 0 END"
                                                .formatted(rule, column.quoted())))
                .with(
                        "guardedDiffer",
                        eachColumn(
                                table,
                                " OR ",
                                (column, rule) -> "%s >= 4 AND record_image_ne(ROW(w.%s), ROW(h.%2$s::%s))"
                                        .formatted(
                                                rule,
                                                column.quoted(),
                                                layouts.form().typeOf(column))));
    }

    /** A cast cuts a value that storing would refuse. */
    private String passes(Column column, String rule) {
        String carried = layouts.form().typeOf(column);
        return "(%s & 1 = 0 OR num_nulls(t.%s) = 0)".formatted(rule, column.quoted())
                + (carried.equals(column.type())
                        ? ""
                        : " AND record_image_eq(ROW((%s)::%s), ROW(t.%s))"
                                .formatted(typed(column), carried, column.quoted()));
    }

    private static String typed(Column column) {
        return "t." + column.quoted() + "::" + column.type() + column.collate();
    }

    /** {@code text} is given each column with its element of {@code _rules}. */
    private String eachColumn(MappedTable table, String separator, BiFunction<Column, String, String> text) {
        return Sql.each(
                separator,
                columns(table).size(),
                i -> text.apply(columns(table).get(i), "_rules[" + (placeOfRules(table) + i) + "]"));
    }

    private int placeOfRules(MappedTable table) {
        return 1
                + blueprint.tables().stream()
                        .takeWhile(each -> !each.name().equals(table.name()))
                        .mapToInt(each -> columns(each).size())
                        .sum();
    }

    private static String shadowOf(MappedTable table) {
        return Sql.identifier(table.table().shortName());
    }

    private static List<Column> columns(MappedTable table) {
        return table.table().columns();
    }
}
