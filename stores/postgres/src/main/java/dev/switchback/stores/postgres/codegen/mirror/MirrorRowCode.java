package dev.switchback.stores.postgres.codegen.mirror;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.record.Assignments;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.Respellings;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fills in mirror_row.sql for an old table.
 *
 * @param next the table that replaces it row for row, or itself if it is kept
 */
public record MirrorRowCode(Blueprint blueprint, LayoutCode layouts, MappedTable old, MappedTable next) {
    private static final String TEMPLATES = "codegen/mirror/mirror_row#";

    /** Empty if a write to this table needs its whole record. */
    public static Optional<MirrorRowCode> of(Blueprint blueprint, LayoutCode layouts, MappedTable old) {
        Blueprint.Migration migration = blueprint.migration();
        if (migration == null
                || !migration.mapsNothing()
                || !blueprint.keys().haveOneSpelling()
                || new MirrorCode(blueprint, layouts).withBlurrableColumns().contains(old)) {
            return Optional.empty();
        }
        if (!blueprint.isDropped(old)) {
            return Optional.of(new MirrorRowCode(blueprint, layouts, old, old))
                    .filter(_ -> blueprint.oldOnlyColumns(old).isEmpty());
        }
        return migration.expansion().replacements().stream()
                .filter(replacement -> replacement.table().equals(old.name()))
                .flatMap(replacement -> blueprint.newTables().stream()
                        .filter(table -> table.name().equals(replacement.staged())))
                .map(next -> new MirrorRowCode(blueprint, layouts, old, next))
                .filter(MirrorRowCode::isRowForRow)
                .findFirst();
    }

    static String functions(Blueprint blueprint, LayoutCode layouts) {
        List<MirrorRowCode> tables = blueprint.old().tables().stream()
                .flatMap(table -> of(blueprint, layouts, table).stream())
                .toList();
        return tables.isEmpty()
                ? ""
                : blueprint.template().render(TEMPLATES + "shared") + "\n" + Sql.lines(tables, MirrorRowCode::function);
    }

    /** The columns that tell a row from every other in both tables. The record's key comes first. */
    public List<String> address() {
        return Stream.concat(old.identity().stream(), next.identity().stream())
                .distinct()
                .toList();
    }

    /** Their names in the type of an address. */
    public List<String> addressParts() {
        return address().stream().map(this::partFor).toList();
    }

    /** Adds {@code function} and {@code addressType}. */
    public SqlTemplate addNames(SqlTemplate template) {
        SqlTemplate ofOld = layouts.scopeOf(old);
        return template.with("function", ofOld.fill("${code}.mirror_row_${n}"))
                .with("addressType", ofOld.fill("${code}.address_${n}"));
    }

    private boolean isRowForRow() {
        return PinnedViews.namesOf(old).containsAll(next.storedNames())
                && PinnedViews.namesOf(old).containsAll(address())
                && PinnedViews.namesOf(next).containsAll(old.storedNames())
                && PinnedViews.namesOf(next).containsAll(address());
    }

    private String function() {
        PinnedViews pins = blueprint.pins();
        MappedTable root = blueprint.old().root();
        boolean isRoot = old.equals(root);
        String hasNoOtherRows = "true"
                + Sql.join(
                        "",
                        blueprint.old().tables().stream()
                                .filter(table -> !table.equals(root))
                                .toList(),
                        table -> " AND NOT " + hasRows(table));
        SqlTemplate template = addNames(StoreCode.storing(layouts.scopeOf(next)))
                .with(
                        "addressDefinition",
                        ofAddress(", ", column -> partFor(column.name()) + " " + column.baseType() + column.collate()))
                .with(
                        "keyOfAddress",
                        blueprint
                                .keys()
                                .of("_at.", addressParts().subList(0, old.key().size())))
                .with(
                        "seesBothLayouts",
                        pins.seesAllRows(blueprint.old()) + " AND "
                                + pins.seesAllRows(Objects.requireNonNull(blueprint.migration())
                                        .next()))
                .with(
                        "sharesAddress",
                        old.table().isUniqueOn(address())
                                ? "false"
                                : layouts.scopeOf(old)
                                        .fill("EXISTS (SELECT FROM ${table} t WHERE ${matches} OFFSET 1)"))
                .with("isLoneRoot", isRoot ? hasNoOtherRows : "false")
                .with("leavesNoOrphan", "$2 AND $3 OR " + (isRoot ? hasNoOtherRows : hasRows(root)));
        return withStatements(template)
                .with("lockRoot", isRoot ? "" : template.fill("    _ignored := ${code}.lock_roots_first(ARRAY[k]);"))
                .render(TEMPLATES + "function");
    }

    private SqlTemplate withStatements(SqlTemplate base) {
        if (next.equals(old)) {
            return base.with("updateInPlace", "").with("store", base.render(TEMPLATES + "store_nothing"));
        }
        Respellings respellings = new Respellings(blueprint, layouts.form());
        List<Column> compared = old.table().columns().stream()
                .filter(column -> PinnedViews.namesOf(next).contains(column.name()))
                .toList();
        List<Column> assigned = next.stored().stream()
                .filter(column -> !column.alwaysIdentity() && !address().contains(column.name()))
                .toList();
        String back = Sql.list(
                compared, column -> respellings.comparable(old, column, converted(column, "t." + column.quoted())));
        SqlTemplate template = base.with("oldTable", blueprint.pins().table(old))
                .with("oldIsAtAddress", ofAddress(" AND ", column -> "o." + column.quoted() + " = " + given(column)))
                .with(
                        "isAtAddress",
                        ofAddress(
                                " AND ",
                                column -> "t." + column.quoted() + " = "
                                        + converted(
                                                next.table()
                                                        .exactColumn(column.name())
                                                        .orElseThrow(),
                                                given(column))))
                .with(
                        "converted",
                        Sql.list(
                                next.stored(),
                                column -> converted(column, "o." + column.quoted()) + " AS " + column.quoted()))
                .with(
                        "oldValues",
                        Sql.list(compared, column -> respellings.comparable(old, column, "o." + column.quoted())))
                .with("givesBack", "record_image_eq(ROW(" + back + "), r._present)")
                .with("addressBack", ofAddress(", ", column -> converted(column, "t." + column.quoted())))
                .with("assignments", Assignments.of(layouts.form(), assigned, "r."));
        template = template.with("wanted", template.render(TEMPLATES + "wanted"));
        template = template.with("update", template.render(TEMPLATES + (assigned.isEmpty() ? "compare" : "update")));
        return template.with("updateInPlace", template.render(TEMPLATES + "update_in_place"))
                .with("store", template.render(TEMPLATES + "store"));
    }

    private String hasRows(MappedTable table) {
        return layouts.scopeOf(table).fill("EXISTS (SELECT FROM ${table} t WHERE ${matches})");
    }

    private String ofAddress(String separator, Function<Column, String> ofOldColumn) {
        return Sql.join(
                separator,
                address(),
                name -> ofOldColumn.apply(old.table().exactColumn(name).orElseThrow()));
    }

    /** By its place, since a column could take the parameter's name. */
    private String given(Column column) {
        return "($1)." + partFor(column.name());
    }

    private String partFor(String column) {
        return "a" + (address().indexOf(column) + 1);
    }

    private String converted(Column target, String value) {
        return layouts.form().conversions().convert(next.name(), target, value) + "::" + target.type()
                + target.collate();
    }
}
