package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Fills in records.sql and layout.sql: reading a record from a layout, and comparing one with its rows. */
public final class LayoutCode implements RecordCode {
    private final Blueprint blueprint;
    private final Keys keys;
    private final SqlTemplate template;
    private final PinnedViews pins;
    private final RecordForm form;

    public LayoutCode(Blueprint blueprint) {
        this.blueprint = blueprint;
        this.keys = blueprint.keys();
        this.template = blueprint.template();
        this.pins = blueprint.pins();
        this.form = RecordForm.of(blueprint);
    }

    @Override
    public RecordForm form() {
        return form;
    }

    @Override
    public String functions() {
        Mapping old = blueprint.old();
        MappedTable root = old.root();
        String rootKey = Sql.columns("t.", root.key());
        List<String> parts = new ArrayList<>();
        parts.add(template.with("hidesRows", Table.HIDES_ROWS).render("codegen/record/row_security#functions"));
        parts.add(template.with("recordDefinition", form.definition())
                .with("sameWhenNormalized", sameWhenNormalized())
                .render("codegen/record/records#functions"));
        parts.add(template.with(
                        "rootKeysBetween",
                        keys.between(rootKey, pins.table(root), root.key(), "ORDER BY " + rootKey + " LIMIT _limit"))
                .render("codegen/record/records#of_roots"));
        blueprint
                .tables()
                .forEach(table -> parts.add(template.with("rowType", rowType(table))
                        .with("definition", Sql.list(table.stored(), form::definition))
                        .render("codegen/record/layout#row_type")));
        parts.add(template.with("columnTypes", Sql.list(old.tables(), LayoutCode::columnTypes))
                .render("codegen/record/layout#types_hold"));
        parts.add(template.render("codegen/record/keys#functions"));
        parts.add(template.with("bytes", template.render("codegen/record/records#bytes"))
                .with("sampledKeys", template.render("codegen/record/records#sampled_keys"))
                .render("codegen/record/pass#cut_keys"));
        parts.add(load("old", loading(old)));
        parts.add(template.with("loadOne", loadOne(pins.records(old))).render("codegen/record/fitting#functions"));
        SqlTemplate showing = loading(old).with("shown", form.shown(false));
        parts.add(showing.with("eachShown", showing.render("codegen/blueprint/record_form#each_shown"))
                .render("codegen/blueprint/record_form#load_shown"));
        parts.add(new ClockWordsInRecords(blueprint, this).functions());
        parts.add(new Effects(blueprint).functions());
        StoreCode storeOld = StoreCode.ofOld(blueprint, this);
        parts.add(storeOld.ofSet("store_old"));
        parts.add(storeOld.ofOne("store_old_one"));
        if (!old.adopted()) {
            parts.add(storeOld.ofChanges());
        }
        Blueprint.Migration migration = blueprint.migration();
        if (migration != null) {
            parts.add(load("new", loading(migration.next())));
            if (!unreadFields().isEmpty()) {
                parts.add(load("mapped_old", loading(old).with("loadOne", loadMapped(old))));
                parts.add(load("mapped_new", loading(migration.next()).with("loadOne", loadMapped(migration.next()))));
            }
            parts.add(StoreCode.ofNew(blueprint, this).ofSet("store_new"));
            parts.add(StoreCode.ofOldOnly(blueprint, this).ofSet("store_old_only"));
        }
        return String.join("\n", parts);
    }

    /** An expression: the record with the key {@code k}, or null. */
    public String loadOne(String query) {
        return loadOne(query, "record", List.of());
    }

    /** The same for a mirror, with null for each table that no mapping reads. */
    public String loadMapped(Mapping mapping) {
        return loadOne(pins.records(mapping), "record", unreadFields());
    }

    /** The function that does so for a set of keys. The side is old or new. */
    public String mappedLoader(String side) {
        return keys.names().code() + (unreadFields().isEmpty() ? ".load_" : ".load_mapped_") + side;
    }

    /** An expression: the record in this variable, as {@link #loadMapped} would give it. */
    public String mapped(String variable) {
        return unreadFields().isEmpty()
                ? variable
                : "ROW(%s)::%s.record"
                        .formatted(
                                fieldsOf("(" + variable + ").", unreadFields()),
                                keys.names().code());
    }

    private List<String> unreadFields() {
        return Objects.requireNonNull(blueprint.migration()).unreadFields();
    }

    /** The same for a layout's own query, as a plan's SQL is shown it. */
    public String loadOneShown(String query) {
        return loadOne(query, "shown", List.of());
    }

    private String loadOne(String query, String type, List<String> leftOut) {
        return template.with("fields", fieldsOf("q.", leftOut))
                .with("type", type)
                .with("query", query)
                .with("matches", keys.matches("q.", keys.slicing().keyColumns()))
                .render("codegen/record/layout#load_one");
    }

    /** A query: the table's rows for {@code _records}. */
    public String wanted(MappedTable table) {
        return wanted(table, "unnest(_records)");
    }

    /** A query: the table's rows for the record in this variable. */
    public String rowsOf(MappedTable table, String variable) {
        return wanted(table, "(SELECT (" + variable + ").*)");
    }

    /** A query: the rows that the table holds for the key {@code k}. */
    public String heldForKey(MappedTable table) {
        return scopeOf(table).render("codegen/record/layout#rows_of_key");
    }

    /** The same, even if they depend on the clock. */
    String uncheckedRowsOf(MappedTable table, String variable) {
        return wanted(table, "(SELECT (" + variable + ").*)", "");
    }

    private String wanted(MappedTable table, String records) {
        return wanted(table, records, new ClockWordsInRecords(blueprint, this).condition(table));
    }

    private String wanted(MappedTable table, String records, String andReadsNoClock) {
        return template.with("records", records)
                .with("andReadsNoClock", andReadsNoClock)
                .with("rows", form.holds(table) ? form.rows(table) : table.rows())
                .with("fields", form.holds(table) ? "*" : form.shown(true))
                .with(
                        "casts",
                        Sql.list(
                                table.stored(),
                                column -> form.conversions().convert(table.name(), column, "q." + column.quoted())
                                        + "::" + form.typeOf(column) + column.collate() + " AS " + column.quoted()))
                .render("codegen/record/layout#rows_of_records");
    }

    /** A query: the table's rows for {@code _keys}. */
    public String heldForKeys(MappedTable table) {
        return scopeOf(table).render("codegen/record/layout#rows_of_keys");
    }

    /** A FROM clause: where the rows of {@code held} are not those of {@code _records}. */
    public String difference(MappedTable table, String held) {
        return difference(table, held, isHeldAsElements(table));
    }

    /** The same, but it also finds the values that an array cannot carry exactly. */
    String exactDifference(MappedTable table, String held) {
        return difference(table, held, false);
    }

    /** Unlike {@code store_old}, it also rewrites a row that holds more than its array can tell. */
    @Override
    public String storeExactly() {
        return StoreCode.exact(blueprint, this).ofSet("store_exactly");
    }

    /** Statements that insert the rows of {@code _records}, where the tables hold none of them. */
    public String inserts(List<MappedTable> tables) {
        return Sql.lines(
                tables, table -> scopeOf(table).with("wanted", wanted(table)).render("codegen/mirror/backfill#insert"));
    }

    @Override
    public String everyRow() {
        return Sql.list(
                blueprint.tables(),
                table -> "%s, (SELECT jsonb_agg(t.*) FROM %s t WHERE %s)"
                        .formatted(Sql.literal(table.name()), inJsonTypes(table), keys.matches("t.", table.key())));
    }

    @Override
    public String tablesOfKeys() {
        return MappedTable.asOids(blueprint.tables());
    }

    @Override
    public String inserts() {
        return inserts(blueprint.tables());
    }

    @Override
    public String recordsBetween(String select, String tail) {
        return keys.between(
                select,
                "(" + pins.records(blueprint.old()) + ")",
                keys.slicing().keyColumns(),
                tail);
    }

    @Override
    public String keyAfterSkip() {
        MappedTable root = blueprint.old().root();
        return keys.afterSkip(pins.table(root), root.key());
    }

    @Override
    public String everyKey() {
        return Sql.join(
                "\nUNION ",
                blueprint.tables(),
                table -> keys.between(Sql.columns("t.", table.key()), pins.table(table), table.key(), ""));
    }

    @Override
    public String driftOfRange(Function<List<String>, String> tailForKey) {
        return drift(table -> keys.between("t.*", pins.table(table), table.key(), tailForKey.apply(table.key())));
    }

    @Override
    public String driftOfKeys() {
        return drift(this::heldForKeys);
    }

    private String drift(Function<MappedTable, String> held) {
        return Sql.lines(
                blueprint.tables(),
                table -> new SqlTemplate()
                        .with("difference", exactDifference(table, held.apply(table)))
                        .render("codegen/mirror/mirror#drift_of_table"));
    }

    /** The table, with the text of each value that jsonb would not keep. */
    private String inJsonTypes(MappedTable table) {
        String columns = Sql.list(
                table.table().columns(),
                column -> column.quoted()
                        + (column.fitsJson() || table.key().contains(column.name())
                                ? ""
                                : "::text AS " + column.quoted()));
        return RecordForm.fitsJson(table) ? table.name() : "(SELECT " + columns + " FROM " + pins.table(table) + ")";
    }

    /** FROM and WHERE: where the rows {@code h} of the key {@code k} are not the rows {@code w} of {@code _record}. */
    public String differingInOne(MappedTable table, boolean exactly) {
        return differingInOne(table, exactly, heldForKey(table));
    }

    /** The same, with the rows of this query as {@code h}. */
    public String differingInOne(MappedTable table, boolean exactly, String held) {
        List<String> inexact = Table.names(compared(table).stream()
                .filter(column -> !column.equalsExactly())
                .toList());
        String orDiffers = (isHeldAsElements(table) && !exactly) || inexact.isEmpty()
                ? orDiffers(compared(table), true)
                : orDiffers(
                                compared(table).stream()
                                        .filter(Column::equalsExactly)
                                        .toList(),
                                false) + " OR\n"
                        + template.with("wantedColumns", Sql.columns("w.", inexact))
                                .with("heldColumns", Sql.columns("h.", inexact))
                                .render("codegen/record/layout#bytes_differ");
        return differing(table, rowsOf(table, "_record"), held, orDiffers);
    }

    /** A bit string with a bit for each of these columns, which is set if the rows {@code w} and {@code h} differ there. */
    String differingColumns(MappedTable table, List<Column> columns, boolean exactly) {
        return template.with(
                        "differences",
                        Sql.list(columns, column -> differs(column, isHeldAsElements(table) && !exactly)))
                .render("codegen/record/store#differing_columns");
    }

    private String difference(MappedTable table, String held, boolean asElements) {
        Respellings respellings = new Respellings(blueprint, form);
        String orDiffers = Sql.join(
                "",
                compared(table),
                column -> " OR "
                        + respellings.differsWhileWaiting(table, column).orElseGet(() -> differs(column, asElements)));
        return template.with("rowType", rowType(table))
                .with("wantedColumns", Sql.columns("w.", table.storedNames()))
                .with("heldColumns", Sql.columns("h.", table.storedNames()))
                .with("wantedKey", keys.of("w.", table.key()))
                .with("heldKey", keys.of("h.", table.key()))
                .with("differing", differing(table, wanted(table), held, orDiffers))
                .render("codegen/record/layout#difference");
    }

    private String differing(MappedTable table, String wanted, String held, String orDiffers) {
        return template.with("columns", Sql.list(table.stored(), column -> form.selected("t.", column)))
                .with("identity", Sql.columns("", table.identity()))
                .with("wanted", wanted)
                .with("held", held)
                .with("orDiffers", orDiffers)
                .render("codegen/record/layout#differing");
    }

    private boolean isHeldAsElements(MappedTable table) {
        return table.source() == TableSpec.Source.ARRAY && !form.holds(table);
    }

    /** The columns in which two rows with one identity can differ. A key can be spelled anew, as when 1.0 becomes 1.00. */
    static List<Column> compared(MappedTable table) {
        List<String> identity = table.identity();
        return table.stored().stream()
                .filter(column -> !column.equalsExactly() || !identity.contains(column.name()))
                .toList();
    }

    private String orDiffers(List<Column> columns, boolean asElements) {
        return Sql.join("", columns, column -> " OR " + differs(column, asElements));
    }

    private String differs(Column column, boolean asElement) {
        SqlTemplate named = new SqlTemplate().with("column", column.quoted());
        if (column.equalsExactly()) {
            return named.render("codegen/record/layout#value_differs");
        }
        // An array does not show a json value's spacing, or tell JSON's null from SQL's, so it cannot ask to change
        // them.
        if (asElement) {
            return named.render("codegen/record/layout#element_differs");
        }
        return named.with("text", form.asText(column).orElse("text")).render("codegen/record/layout#text_differs");
    }

    private static String columnTypes(MappedTable table) {
        return Sql.list(
                table.stored(),
                column -> "(" + Sql.list(List.of(table.name(), column.name(), column.type()), Sql::literal) + ")");
    }

    private static String load(String side, SqlTemplate loading) {
        return loading.with("side", side).render("codegen/record/layout#load");
    }

    private SqlTemplate loading(Mapping mapping) {
        // During a migration, no type can change.
        return template.with("typesHold", blueprint.next() == null ? template.fill("${code}.types_hold()") : "true")
                .with(
                        "isPartitioned",
                        mapping.tables().stream()
                                .anyMatch(table -> table.table().partitioned()))
                .with("loadOne", loadOne(pins.records(mapping)));
    }

    public SqlTemplate scopeOf(MappedTable table) {
        return template.with("n", blueprint.numberOf(table))
                .with("table", pins.table(table))
                .with("tableName", Sql.literal(table.name()))
                .with("rowType", rowType(table))
                .with("matches", keys.matches("t.", table.key()))
                .with("names", Sql.columns("", table.storedNames()))
                .with(
                        "sameRow",
                        "(" + Sql.columns("t.", table.identity()) + ") = (" + Sql.columns("r.", table.identity())
                                + ")");
    }

    private String sameWhenNormalized() {
        Layout next = blueprint.next();

        // The old layout's own rule still holds beside the new one: clients rely on what it accepts.
        List<String> rules = Stream.of(blueprint.old().layout().normalize(), next == null ? null : next.normalize())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return rules.isEmpty()
                ? "false"
                : Sql.join(" OR ", rules, rule -> normalized("_a", rule) + " = " + normalized("_b", rule));
    }

    private String normalized(String record, String rule) {
        return template.with("record", record)
                .with("fields", form.shown(true))
                .with("normalize", rule)
                .render("codegen/record/layout#normalized");
    }

    private String fieldsOf(String prefix, List<String> leftOut) {
        return Sql.list(
                blueprint.old().fields(), field -> leftOut.contains(field.name()) ? "NULL" : prefix + field.quoted());
    }

    private String rowType(MappedTable table) {
        return keys.names().code() + ".row_" + blueprint.numberOf(table);
    }
}
