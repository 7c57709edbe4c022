package dev.switchback.stores.postgres.codegen.mirror;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.record.Assignments;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Fills in mirror_row.sql, for an old table and the one that replaces it row for row. */
public record MirrorRowCode(Blueprint blueprint, LayoutCode layouts, MappedTable old, MappedTable next) {
    public static Optional<MirrorRowCode> of(Blueprint blueprint, LayoutCode layouts, MappedTable old) {
        Blueprint.Migration migration = blueprint.migration();
        if (migration == null || !migration.mapsNothing()) {
            return Optional.empty();
        }
        return migration.expansion().replacements().stream()
                .filter(replacement -> replacement.table().equals(old.name()))
                .flatMap(replacement -> blueprint.newTables().stream()
                        .filter(table -> table.name().equals(replacement.staged())))
                .map(next -> new MirrorRowCode(blueprint, layouts, old, next))
                .filter(MirrorRowCode::isRowForRow)
                .findFirst();
    }

    /** Under another identity, a changed row could be taken for one of its neighbours. */
    private boolean isRowForRow() {
        List<String> columns = PinnedViews.namesOf(old);
        return Set.copyOf(old.identity()).equals(Set.copyOf(next.identity()))
                && columns.containsAll(next.storedNames())
                && PinnedViews.namesOf(next).containsAll(columns)
                && !assigned().isEmpty();
    }

    String function() {
        List<String> identity = old.identity();
        return StoreCode.storing(layouts.scopeOf(next))
                .with("oldTable", blueprint.pins().table(old))
                .with(
                        "parameters",
                        Sql.list(
                                identity,
                                name -> old.table()
                                        .exactColumn(name)
                                        .orElseThrow()
                                        .type()))
                .with(
                        "isTheRow",
                        Sql.each(
                                " AND ",
                                identity.size(),
                                i -> "o." + Sql.identifier(identity.get(i)) + " = $" + (i + 1)))
                .with("converted", converted("o.", next.stored()))
                .with("assignments", Assignments.of(layouts.form(), assigned(), "r."))
                .with(
                        "heldColumns",
                        Sql.list(
                                assigned(),
                                column -> "t." + column.quoted() + "::"
                                        + layouts.form().typeOf(column)))
                .with("wantedColumns", Sql.columns("r.", Table.names(assigned())))
                .with("convertedBack", converted("t.", old.table().columns()))
                .with("oldColumns", Sql.columns("o.", PinnedViews.namesOf(old)))
                .render("codegen/mirror/mirror_row#function");
    }

    /** More items for a select list: the identity of the row with this prefix. */
    public String identity(String prefix) {
        List<String> identity = old.identity();
        return Sql.each("", identity.size(), i -> ", " + prefix + Sql.identifier(identity.get(i)) + " AS " + part(i));
    }

    /** A call of the function, with the identity that was selected into a variable. */
    public String call(String variable) {
        return layouts.scopeOf(next)
                .with("arguments", Sql.each(", ", old.identity().size(), i -> variable + "." + part(i)))
                .fill("${code}.mirror_row_${n}(${arguments})");
    }

    private List<Column> assigned() {
        return next.stored().stream()
                .filter(column -> !column.alwaysIdentity() && !next.identity().contains(column.name()))
                .toList();
    }

    private String converted(String prefix, List<Column> targets) {
        return Sql.list(
                targets,
                column -> layouts.form().conversions().convert(next.name(), column, prefix + column.quoted()) + "::"
                        + column.type());
    }

    private static String part(int index) {
        return "_identity" + index;
    }
}
