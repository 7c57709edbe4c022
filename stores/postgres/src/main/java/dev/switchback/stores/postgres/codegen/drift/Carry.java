package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.capture.FillCode;
import dev.switchback.stores.postgres.codegen.record.GroupCode;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes the values that were written to added columns before their amendment to the other layout. */
public record Carry(Blueprint blueprint, Changes.Found changes) {

    /** Whether some table may hold values that the other layout lacks. A column that the layouts share has them in both. */
    public boolean hasTablesToScan() {
        return !tablesToScan().isEmpty();
    }

    /** A query for the keys with values, in the whole of those tables. */
    public String scan() {
        return blueprint.isOfAGroup() ? keysInGroup(null) : keysQuery(tablesToScan(), MappedTable::name);
    }

    /**
     * Of the records whose keys are in this relation, adds those with values as {@code later} or {@code underLock}. A value in
     * a new table of one database cannot wait, because every write to the old tables would put the default in its place.
     */
    public SqlTemplate sortedAmong(String noted) {
        boolean moving = blueprint.move() != null;
        return blueprint
                .template()
                .with(
                        "later",
                        moving
                                ? keysInAMove(noted)
                                : keysWithValues(blueprint.old().tables(), rowsOf(noted)))
                .with("underLock", keysWithValues(blueprint.newTables(), rowsOf(noted)));
    }

    /** They must run while the tables are locked, after {@code AddedValues.find}, and while both generations of functions exist. */
    public String statements(Session session, Names names) {
        Move move = blueprint.move();
        Function<MappedTable, String> rows = rowsOf(names.oldCode() + ".noted");
        String stopNoting = hasTablesToScan() ? "DROP FUNCTION " + names.oldCode() + ".note_written CASCADE;\n" : "";
        if (move == null) {
            return hasTablesToScan()
                    ? stopNoting + withKeys(rows).render("codegen/drift/amend#carry_in_one_database")
                    : "";
        }
        SqlTemplate template = blueprint
                .template()
                .with("oldCode", names.oldCode())
                .with("keys", keysInAMove(names.oldCode() + ".noted"));
        String carry = stopNoting
                + template.render("codegen/drift/amend#carry_in_a_move")
                + (hasTablesToScan() ? "\n" + template.render("codegen/drift/amend#owe") : "");
        return move.isOld() || changes.columns().isEmpty() ? carry : widenMisfits(session, names) + "\n" + carry;
    }

    /** The keys with values, among the first records. */
    public SqlTemplate withSampledKeys(int sample) {
        String keys = blueprint.template().with("sample", sample).fill("${code}.keys_between(NULL, NULL, ${sample})");
        return withKeys(table -> "("
                + new LayoutCode(blueprint).heldForKeys(table).replace("unnest(_keys)", "unnest(" + keys + ")") + ")");
    }

    /** Adds {@code inOld} and {@code inNew}, the keys with values in each layout of one database. */
    private SqlTemplate withKeys(Function<MappedTable, String> rows) {
        return blueprint
                .template()
                .with(
                        "inOld",
                        keysWithValues(
                                isSharedOnly() ? List.of() : blueprint.old().tables(), rows))
                .with("inNew", keysWithValues(blueprint.newTables(), rows));
    }

    private boolean isSharedOnly() {
        return blueprint.newTables().stream().allMatch(table -> added(table).isEmpty())
                && blueprint.droppedTables().stream()
                        .allMatch(table -> added(table).isEmpty());
    }

    private List<MappedTable> tablesToScan() {
        return blueprint.move() == null && isSharedOnly() ? List.of() : altered(blueprint.tables());
    }

    private Function<MappedTable, String> rowsOf(String noted) {
        return table -> new SqlTemplate()
                .with("noted", noted)
                .with("table", table.name())
                .with("matches", blueprint.keys().matches("t.", table.key()))
                .render("codegen/drift/amend#rows_of_noted");
    }

    private String keysInAMove(String noted) {
        return blueprint.isOfAGroup() && hasTablesToScan()
                ? "ARRAY(" + keysInGroup(noted) + ")"
                : keysWithValues(blueprint.tables(), rowsOf(noted));
    }

    private String keysInGroup(@Nullable String noted) {
        return Sql.join("\nUNION ", tablesToScan(), table -> {
            SqlTemplate template = blueprint.keys().names().template().with("table", Sql.literal(table.name()));
            return template.with("holdsValue", Sql.literal(holdsValue(table)))
                    .with(
                            "among",
                            noted == null
                                    ? "NULL"
                                    : template.with("noted", noted).render("codegen/record/group#noted"))
                    .render("codegen/record/group#keys_with_values");
        });
    }

    private String holdsValue(MappedTable table) {
        return Sql.join(
                " OR ",
                added(table),
                column -> (blueprint.isOfAGroup() || blueprint.move() == null) && column.hasComputedDefault()
                        ? "num_nonnulls(t." + column.quoted() + ") > 0"
                        : FillCode.isNotDefault("t.", column));
    }

    private String keysWithValues(List<MappedTable> tables, Function<MappedTable, String> rows) {
        List<MappedTable> altered = altered(tables);
        return altered.isEmpty()
                ? blueprint.template().fill("'{}'::${code}.key[]")
                : "ARRAY(" + keysQuery(altered, rows) + ")";
    }

    private String keysQuery(List<MappedTable> altered, Function<MappedTable, String> rows) {
        return Sql.join(
                "\nUNION ",
                altered,
                table -> new SqlTemplate()
                        .with("key", blueprint.keys().of("t.", table.key()))
                        .with("keyColumns", Sql.columns("t.", table.key()))
                        .with("table", rows.apply(table))
                        .with("holdsValue", holdsValue(table))
                        .render("codegen/drift/amend#keys_with_values"));
    }

    private List<MappedTable> altered(List<MappedTable> tables) {
        return tables.stream().filter(table -> !added(table).isEmpty()).toList();
    }

    private List<Column> added(MappedTable table) {
        return table.table().columns().stream()
                .filter(column -> !column.generated()
                        && changes.columns().contains(new Changes.Column(table.name(), null, column.name())))
                .toList();
    }

    private String widenMisfits(Session session, Names names) {
        RecordForm form = RecordForm.of(blueprint);
        if (blueprint.isOfAGroup()) {
            return Sql.lines(tablesToScan(), table -> new GroupCode(blueprint).widenMisfits(table, added(table)));
        }
        List<String> before = attributes(session, names.oldCode() + ".record");
        return blueprint
                .template()
                .with("oldCode", names.oldCode())
                .with("pinned", form.pinned(blueprint.template()))
                .with(
                        "fields",
                        Sql.list(
                                blueprint.fields(),
                                field -> before.contains(field.name())
                                        ? form.tableOf(field.name())
                                                .map(table -> widenRows(session, names, form, table))
                                                .orElse("r." + Sql.identifier(field.name()))
                                        : Objects.requireNonNullElse(field.defaultValue(), "NULL")))
                .render("codegen/drift/amend#widen_misfits");
    }

    private static String widenRows(Session session, Names names, RecordForm form, MappedTable table) {
        String field = table.field();
        List<String> before = attributes(session, names.oldCode() + "." + RecordForm.rowTypeName(table));
        return "ARRAY(SELECT ROW(%s)::%s FROM unnest(r.%s) e)"
                .formatted(
                        Sql.list(
                                RecordForm.columns(table),
                                column -> before.contains(column.name())
                                        ? "e." + column.quoted()
                                        : Objects.requireNonNullElse(column.defaultValue(), "NULL")),
                        form.rowType(table),
                        Sql.identifier(field));
    }

    private static List<String> attributes(Session session, String type) {
        return session.texts("SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass", type);
    }
}
