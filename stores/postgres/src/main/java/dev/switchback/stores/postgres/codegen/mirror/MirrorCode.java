package dev.switchback.stores.postgres.codegen.mirror;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Fills in mirror.sql, mirror_one.sql, backfill.sql, verify.sql and shadow_read.sql. */
public record MirrorCode(Blueprint blueprint, LayoutCode layouts) {

    public String functions() {
        return String.join(
                "\n",
                new PendingCode(blueprint).functions(),
                mirroring(),
                MirrorRowCode.functions(blueprint, layouts),
                backfill(),
                verification(),
                blueprint.template().render("codegen/mirror/shadow_read#functions"));
    }

    private String mirroring() {
        SqlTemplate template = blueprint.template();
        SqlTemplate checks = template.with("batchSize", KeyBatches.SIZE)
                .with("oldLoader", layouts.mappedLoader("old"))
                .with("newLoader", layouts.mappedLoader("new"))
                .with("mappedElement", layouts.mapped("_records[_i]"))
                .with("mappedRecord", layouts.mapped("_record"))
                .with("oldTables", MappedTable.asOids(blueprint.old().tables()))
                .with("batchesOfOld", KeyBatches.of(blueprint, blueprint.old(), "unnest(_keys)"))
                .with(
                        "batchesOfNew",
                        KeyBatches.of(
                                blueprint,
                                Objects.requireNonNull(blueprint.migration()).next(),
                                "unnest(_keys)"))
                .with("driftOfKeys", drift(layouts::heldForKeys))
                .with(
                        "orphanChecks",
                        Sql.lines(
                                oldChildren(),
                                child -> template.with("table", blueprint.pins().table(child))
                                        .with("tableName", Sql.literal(child.name()))
                                        .with("matches", blueprint.keys().matches("t.", child.key()))
                                        .render("codegen/mirror/mirror#orphan_check")))
                .with(
                        "blurChecks",
                        Sql.lines(
                                        withBlurrableColumns(),
                                        child -> template.with("rows", layouts.heldForKeys(child))
                                                .with("holdsBlurred", holdsBlurred(child))
                                                .with("tableName", Sql.literal(child.name()))
                                                .render("codegen/mirror/mirror#blur_check"))
                                + "\n" + unshownChecks());
        return checks.render("codegen/mirror/mirror#functions") + "\n" + formsForOne(checks);
    }

    private String formsForOne(SqlTemplate checks) {
        Mapping next = Objects.requireNonNull(blueprint.migration()).next();
        List<MappedTable> added = blueprint.newTables();
        // Only a record that is gone can leave orphans.
        String needed = withBlurrableColumns().isEmpty() && mappedOldTables().isEmpty()
                ? checks.fill("_record.${firstKeyField} IS NULL")
                : "true";
        return checks.with("storeNew", StoreCode.ofNew(blueprint, layouts).blockOfOne())
                .with("storeOldOnly", StoreCode.ofOldOnly(blueprint, layouts).blockOfOne())
                .with("loadNew", layouts.loadMapped(next))
                .with("loadOld", layouts.loadMapped(blueprint.old()))
                .with("showsEveryColumn", blueprint.old().adopted())
                .with(
                        "oldRowChecks",
                        oldChildren().isEmpty() && mappedOldTables().isEmpty()
                                ? ""
                                : checks.with("needed", needed).render("codegen/mirror/mirror_one#old_row_checks"))
                .with(
                        "drifts",
                        added.isEmpty()
                                ? "false"
                                : Sql.join(
                                        " OR ",
                                        added,
                                        table -> "EXISTS (SELECT FROM " + layouts.differingInOne(table, false) + ")"))
                .render("codegen/mirror/mirror_one#functions");
    }

    private SqlTemplate passes() {
        return PassCode.ofSplit(blueprint.template())
                .withStatements(blueprint.template().fill("layout = ${mirror}"));
    }

    private String backfill() {
        Keys keys = blueprint.keys();
        return passes().with("inserts", layouts.inserts(blueprint.newTables()))
                .with("isAdopted", blueprint.old().adopted())
                .with("oldRecords", blueprint.pins().records(blueprint.old()))
                .with("fields", Sql.columns("t.", Table.names(blueprint.old().fields())))
                .with("keyOfT", Sql.columns("t.", keys.slicing().keyColumns()))
                .with("keyOfFirst", Sql.columns("_first.", keys.parts()))
                .with("keyOfLast", Sql.columns("_last.", keys.parts()))
                .render("codegen/mirror/backfill#functions");
    }

    private String verification() {
        Keys keys = blueprint.keys();
        String state = keys.names().state();
        List<MappedTable> all = blueprint.tables();
        return passes().with("driftOfRange", Sql.lines(blueprint.newTables(), this::driftOfRange))
                .with(
                        "oldOrphans",
                        Sql.lines(
                                        oldChildren(),
                                        child -> "UNION (" + keysInRange(child) + " EXCEPT SELECT unnest(_keys))")
                                + "\n"
                                + Sql.lines(
                                        mappedOldTables(), table -> "UNION SELECT d.key FROM " + unshownRows(table)))
                .with(
                        "jsonNulls",
                        Sql.lines(
                                withBlurrableColumns(),
                                child -> "UNION SELECT %s FROM (%s) t WHERE %s"
                                        .formatted(
                                                keys.of("t.", child.key()),
                                                layouts.heldForKeys(child),
                                                holdsBlurred(child))))
                .with("everyKey", Sql.join("\nUNION ", all, this::keysInRange))
                .with("everyRow", layouts.everyRow())
                .with("endLastRange", PassCode.ofSplit(blueprint.template()).endLastRange())
                .with("misfitsBetween", keys.between("t.*", state + ".misfits", keys.parts(), ""))
                .with("differencesBetween", keys.between("t.ctid", state + ".differences", keys.parts(), ""))
                .render("codegen/mirror/verify#functions");
    }

    private String drift(Function<MappedTable, String> held) {
        return Sql.lines(
                blueprint.newTables(),
                table -> new SqlTemplate()
                        .with("difference", layouts.difference(table, held.apply(table)))
                        .render("codegen/mirror/mirror#drift_of_table"));
    }

    private String driftOfRange(MappedTable table) {
        String held = blueprint.keys().between("t.*", blueprint.pins().table(table), table.key(), "");
        return layouts.scopeOf(table)
                .with("difference", layouts.difference(table, held))
                .with(
                        "columns",
                        Sql.list(table.stored(), column -> layouts.form().selected("t.", column)))
                .with("wanted", layouts.wanted(table))
                .with("held", held)
                .render("codegen/mirror/verify#drift_unless_identical");
    }

    private String keysInRange(MappedTable table) {
        String key = Sql.columns("t.", table.key());
        return "SELECT %s FROM (%s) t WHERE (%s) IS NOT NULL"
                .formatted(
                        blueprint.keys().of("t.", table.key()),
                        blueprint.keys().between(key, blueprint.pins().table(table), table.key(), ""),
                        key);
    }

    private String unshownChecks() {
        return Sql.lines(
                mappedOldTables(),
                table -> new SqlTemplate()
                        .with("difference", unshownRows(table))
                        .with("tableName", Sql.literal(table.name()))
                        .render("codegen/mirror/mirror#unshown_check"));
    }

    private String unshownRows(MappedTable table) {
        return layouts.difference(table, layouts.heldForKeys(table));
    }

    /** The tables from which contract drops something, and which an earlier plan's queries may show only in part. */
    private List<MappedTable> mappedOldTables() {
        return blueprint.old().layout().record() == null
                ? List.of()
                : blueprint.oldOnlyTables().stream()
                        .filter(table -> !layouts.form().holds(table))
                        .toList();
    }

    List<MappedTable> withBlurrableColumns() {
        return oldChildren().stream()
                .filter(child -> !holdsBlurred(child).isEmpty())
                .toList();
    }

    /** A condition, or nothing: {@code t} holds a value that its record's array shows as another, which contract would keep. */
    private String holdsBlurred(MappedTable child) {
        if (child.source() != TableSpec.Source.ARRAY) {
            return "";
        }
        List<String> conditions = new ArrayList<>();
        if (!layouts.form().holds(child)) {
            blueprint.oldOnlyColumns(child).forEach(column -> isBlurred(column).ifPresent(conditions::add));
        }
        if (blueprint.isDropped(child) && !blueprint.keys().haveOneSpelling()) {
            conditions.add(blueprint
                    .template()
                    .with("key", blueprint.keys().of("t.", child.key()))
                    .render("codegen/record/keys#spelled_otherwise"));
        }
        return String.join(" OR ", conditions);
    }

    /** As jsonb, JSON's null is SQL's, -0 is 0, and every array starts at 1. */
    private static Optional<String> isBlurred(Table.Column column) {
        String value = "t." + column.quoted();
        return Optional.ofNullable(
                switch (column.baseType()) {
                    case "json", "jsonb" -> column.notNull() ? null : "to_jsonb(" + value + ") = 'null'";
                    case "real", "double precision" -> value + "::text = '-0'";
                    case "real[]", "double precision[]" -> value + "::text ~ '^[[]|[{,]-0[,}]'";
                    default ->
                        column.equalsExactly() || column.baseType().equals("numeric")
                                ? null
                                : new SqlTemplate()
                                        .with("value", value)
                                        .with("isArray", column.baseType().endsWith("[]"))
                                        .with("type", column.baseType())
                                        .render("codegen/mirror/is_blurred");
                });
    }

    /** Old tables whose rows would be lost at contract if they had no root row. */
    private List<MappedTable> oldChildren() {
        return blueprint.oldOnlyTables().stream()
                .filter(table -> !table.equals(blueprint.old().root()))
                .toList();
    }
}
