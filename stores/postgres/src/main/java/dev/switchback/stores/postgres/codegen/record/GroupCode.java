package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Fills in group.sql and group_writes.sql. A group has the same functions however many tables it has. */
public final class GroupCode implements RecordCode {
    private static final String READS = "codegen/record/group#";
    private static final String WRITES = "codegen/record/group_writes#";
    private static final String KEYLESS = "codegen/record/group_keyless#";

    /** About what a record's table and key add to its text. */
    private static final int BYTES_OF_KEY = 64;

    /** As the type of that name in group.sql. */
    private record Member(
            String name,
            int width,
            String source,
            String aliases,
            String rowType,
            String image,
            String fields,
            String key,
            String indexed,
            String sought,
            String matches,
            boolean hashed,
            boolean shared,
            String columns,
            String given,
            String assignments,
            List<String> pairings) {}

    private final Blueprint blueprint;
    private final Names names;
    private final RecordForm form;
    private final SqlTemplate template;

    public GroupCode(Blueprint blueprint) {
        this.blueprint = blueprint;
        this.names = blueprint.keys().names();
        this.form = RecordForm.of(blueprint);
        SqlTemplate base = blueprint.template();
        this.template = StoreCode.storing(base)
                .with("pinned", form.pinned(base))
                .with("statement", names.setting("statement"))
                .with("few", GroupPlans.FEW);
    }

    /** These come before the functions that read the catalog. */
    public String members() {
        Map<String, Member> members = new TreeMap<>();
        blueprint.tables().forEach(table -> members.put(table.name(), describe(table)));
        if (blueprint.move() != null) {
            members.put(newcomers(), describeNewcomers());
        }
        return template.with("descriptions", Sql.literal(Json.text(members)))
                .with("names", Sql.textArray(blueprint.tableNames()))
                .with("query", new Group(blueprint.old().layout()).query())
                .with("moving", blueprint.move() != null)
                .render(READS + "members");
    }

    private String newcomers() {
        return names.move() + ".newcomers";
    }

    /** Its records travel, though it is not among the names by which the copy and verification go. */
    private Member describeNewcomers() {
        List<String> columns = List.of("id", "relation", "columns", "content");
        String id = "(k.k2 ->> 0)::uuid";
        return new Member(
                newcomers(),
                columns.size(),
                newcomers(),
                "",
                newcomers(),
                "ROW(t.*)::" + newcomers(),
                "ROW(t.*)::text COLLATE \"C\"",
                "jsonb_build_array(t.id)",
                "t.id",
                id,
                "t.id = " + id,
                false,
                false,
                Sql.columns("", columns),
                Sql.columns("r.", columns),
                "content = r.content",
                List.of());
    }

    private Member describe(MappedTable table) {
        RowKey key = new RowKey(names, table);
        List<Column> settable = (key.isShared() ? table.stored() : LayoutCode.compared(table))
                .stream().filter(column -> !column.alwaysIdentity()).toList();
        return new Member(
                table.name(),
                table.table().columns().size(),
                blueprint.pins().table(table),
                blueprint.pins().aliases(table),
                rowType(table),
                "ROW(%s)::%s".formatted(Sql.list(table.stored(), this::held), rowType(table)),
                "ROW(%s)::text COLLATE \"C\"".formatted(Sql.list(table.stored(), this::held)),
                key.value(),
                key.indexed(),
                key.sought(),
                key.matches(),
                key.isHashed(),
                key.isShared(),
                Sql.columns("", table.storedNames()),
                Sql.list(table.stored(), this::given),
                // With none to set, reading the row back is what finds that it cannot be updated.
                Sql.list(
                        settable.isEmpty()
                                ? table.stored().stream()
                                        .filter(column -> !column.alwaysIdentity())
                                        .toList()
                                : settable,
                        column -> column.quoted() + " = " + given(column)),
                key.isShared() && !settable.isEmpty() ? pairings(table) : List.of());
    }

    /** No UPDATE can change an identity, so that must be equal too. */
    private static List<String> pairings(MappedTable table) {
        String identities = Sql.join(
                "",
                table.stored().stream().filter(Column::alwaysIdentity).toList(),
                column -> ", r." + column.quoted());
        return Stream.concat(
                        table.table().uniqueColumns().stream()
                                .filter(table.storedNames()::containsAll)
                                .map(columns -> "CASE WHEN ROW(%1$s) IS NOT NULL THEN ROW(%1$s%2$s)::text END"
                                        .formatted(Sql.columns("r.", columns), identities)),
                        Stream.of("ROW(l.k2" + identities + ")::text", "ROW(0" + identities + ")::text"))
                .toList();
    }

    private String held(Column column) {
        return "t." + column.quoted() + form.asText(column).map("::"::concat).orElse("");
    }

    private String given(Column column) {
        return "r." + column.quoted() + (form.asText(column).isPresent() ? "::" + column.baseType() : "");
    }

    private String rowType(MappedTable table) {
        return names.code() + ".row_" + blueprint.numberOf(table);
    }

    @Override
    public RecordForm form() {
        return form;
    }

    @Override
    public String functions() {
        return String.join(
                "\n",
                template.with("hidesRows", Table.HIDES_ROWS).render("codegen/record/row_security#functions"),
                template.with("recordDefinition", form.definition())
                        .with("sameWhenNormalized", "false")
                        .render("codegen/record/records#functions"),
                template.render("codegen/record/deferred#functions"),
                Sql.lines(
                        blueprint.move() == null ? List.of() : blueprint.tables(),
                        table -> new SqlTemplate()
                                .with("rowType", rowType(table))
                                .with("definition", Sql.list(table.stored(), form::carried))
                                .render("codegen/record/layout#row_type")),
                template.with("bytesOfKey", BYTES_OF_KEY).render(READS + "reading"),
                new GroupPlans(blueprint).reading(template),
                template.with("bytes", template.render(READS + "bytes"))
                        .with("sampledKeys", template.fill("${code}.sampled_keys(_percent)"))
                        .render("codegen/record/pass#cut_keys"));
    }

    /** The functions that the tables' triggers call. */
    public String capturing() {
        boolean moving = blueprint.move() != null;
        SqlTemplate filled = template.with("batchSize", KeyBatches.SIZE)
                .with("forgiving", moving ? "" : template.render(WRITES + "forgiving"))
                .with(
                        "movesWhole",
                        moving && WholeDatabase.isHeldBy(blueprint.old().layout()))
                .with(
                        "unruled",
                        Sql.textArray(blueprint.tables().stream()
                                .filter(table -> table.sharesKeys()
                                        && table.table().uniqueColumns().isEmpty())
                                .map(MappedTable::name)
                                .toList()))
                .with(
                        "keyless",
                        Sql.textArray(blueprint.tables().stream()
                                .filter(MappedTable::sharesKeys)
                                .map(MappedTable::name)
                                .toList()))
                .with("keysOfBoth", template.render(WRITES + "keys_of_both"))
                .with("unadmitted", template.render("codegen/capture/unfenced#unadmitted"));
        return filled.render(WRITES + "capturing") + "\n" + new GroupPlans(blueprint).triggerFunctions(filled) + "\n"
                + filled.render(WRITES + (moving ? "in_a_move" : "outside_a_move"))
                + (moving
                        ? "\n" + filled.render(WRITES + "truncating") + "\n" + filled.render(KEYLESS + "capturing")
                                + keepingNewcomers(filled)
                        : "");
    }

    private String keepingNewcomers(SqlTemplate filled) {
        return "\n"
                + filled.with("newcomersName", Sql.literal(newcomers()))
                        .with("isOld", Objects.requireNonNull(blueprint.move()).isOld())
                        .render("move/move_newcomers#functions");
    }

    /** For the step that puts the functions in place. A move's old store has built its indexes beforehand, with no lock. */
    public String onActivation() {
        Move move = blueprint.move();
        if (move == null) {
            return RowKey.dropIndexes(names);
        }
        return Sql.lines(
                move.isOld() ? List.of() : blueprint.tables(),
                table -> Sql.lines(new RowKey(names, table).indexes(), index -> index.create("IF NOT EXISTS")));
    }

    /** Statements that give the table's misfits the defaults of these columns. */
    public String widenMisfits(MappedTable table, List<Column> added) {
        return template.with("table", Sql.literal(table.name()))
                .with(
                        "defaults",
                        Sql.list(
                                added,
                                column -> "(" + Objects.requireNonNullElse(column.defaultValue(), "NULL") + ")::"
                                        + column.type()))
                .render(READS + "widen_misfits");
    }

    @Override
    public String storeExactly() {
        return template.render(WRITES + "storing") + "\n" + template.render(KEYLESS + "storing")
                + new GroupPlans(blueprint).storing(template);
    }

    @Override
    public String recordsBetween(String select, String tail) {
        return "SELECT " + select + " FROM " + names.code() + ".records_in(_after, _upto) t WHERE true " + tail;
    }

    @Override
    public String keyAfterSkip() {
        return template.with("fields", Sql.columns("", Table.names(Group.KEY)))
                .fill("SELECT * FROM unnest(${code}.keys_between(_after, _upto, _skip + 1)) t(${fields}) OFFSET _skip");
    }

    @Override
    public String everyKey() {
        return template.fill("SELECT * FROM unnest(${code}.keys_between(_after, _upto, NULL))");
    }

    /** Its rows are its records. */
    @Override
    public String driftOfRange(Function<List<String>, String> tailForKey) {
        return "";
    }

    @Override
    public String driftOfKeys() {
        return template.render(WRITES + "drift");
    }

    @Override
    public String tablesOfKeys() {
        return "ARRAY(SELECT to_regclass(k1) FROM unnest(_keys) GROUP BY k1)";
    }

    @Override
    public String inserts() {
        return template.render(WRITES + "inserts");
    }

    @Override
    public String everyRow() {
        return template.fill("k.k1, (SELECT t.rows FROM ${root} t)");
    }
}
