package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.drift.HiddenDependencies;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.sql.Refusals;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The round-trip law, as far as it can be seen without data. */
public record PlanCheck(Session session, Blueprint blueprint, Mapping next, Expansion expansion, Refusals refusals) {
    private static final String CODE = "no_round_trip";

    public static void require(Session session, Blueprint blueprint) {
        Blueprint.Migration migration = Objects.requireNonNull(blueprint.migration());
        PlanCheck check = new PlanCheck(session, blueprint, migration.next(), migration.expansion(), new Refusals());
        List<QueryDescriber.Use> uses = check.recordProbe().uses();
        check.recordIsWhole();
        check.recordReadsOnlyTheNewLayout(uses);
        check.readsNothingOutside("record", uses);
        // In a move the kept tables are new to their database too, but they are not the plan's work.
        blueprint.newTables().stream()
                .filter(table -> migration.expansion().newTables().contains(table.name()))
                .forEach(table -> check.newTable(table, uses));
        check.noKeyJoinsNewRecords();
        oldColumnsAreInTheRecord(blueprint.old(), check::isDoomed, check.refusals());
        check.normalizeKeepsTheFields();
        check.refusals().throwIfAny();
    }

    private QueryDescriber recordProbe() {
        return new QueryDescriber(session, blueprint.keys().names(), "record", next.query());
    }

    private void recordIsWhole() {
        List<String> wanted = Table.names(blueprint.old().fields());
        List<String> given = Table.names(next.fields());
        for (String field : wanted) {
            if (!given.contains(field)) {
                refusals.add(
                        CODE,
                        "record does not give " + field + ", so the new layout would drop it",
                        "store it in a new table or keep it, and select it in record");
            } else if (recordProbe().ignoresInput(field)) {
                refusals.add(
                        CODE,
                        "record gives " + field + " without reading it from a table, so the new layout would drop it",
                        "store it in a new table, or keep it");
            }
        }
        given.stream().filter(field -> !wanted.contains(field)).forEach(this::refuseNewOnly);
    }

    private void recordReadsOnlyTheNewLayout(List<QueryDescriber.Use> uses) {
        uses.stream()
                .filter(use -> isDoomed(use.table(), use.column()))
                .map(use -> use.table() + (use.column() == null ? "" : "." + use.column()))
                .findFirst()
                .ifPresent(doomed -> refusals.add(
                        CODE,
                        "record reads " + doomed + ", which contract drops",
                        "read it from the new tables, or keep it"));
        expansion.heldBack().stream()
                .filter(key -> key.parentColumns().stream().anyMatch(column -> isDoomed(key.parent(), column)))
                .forEach(key -> refusals.add(
                        "dependents",
                        "the foreign key " + key.name() + " points at " + key.parent() + ", which contract drops",
                        "point it at a table of the new layout"));
    }

    private void newTable(MappedTable table, List<QueryDescriber.Use> uses) {
        DatasetCheck.requireComparableKey(blueprint.keys(), table, refusals);
        QueryDescriber rows = QueryDescriber.overRecord(
                session,
                blueprint.keys().names(),
                "rows of " + table.table().shortName(),
                blueprint.old().fields(),
                table.rows());
        readsOnlyTheRecord(rows, table.source() == TableSpec.Source.QUERY);
        String prefix = table.table().shortName() + ".";
        for (Column column : table.table().columns()) {
            boolean read = uses.contains(new QueryDescriber.Use(table.name(), column.name()));
            if (column.generated()) {
                continue;
            }
            if (!table.stored().contains(column)
                    || (!read && !table.key().contains(column.name()) && rows.ignoresInput(column.name()))) {
                refuseNewOnly(prefix + column.name());
            } else if (column.ownsSequence()) {
                refuseOwnSequence(prefix + column.name(), refusals);
            }
        }
        Table.names(rows.columns()).stream()
                .filter(name -> table.table().exactColumn(name).isEmpty())
                .forEach(name -> refusals.add(
                        CODE,
                        "rows gives " + name + ", which is not a column of "
                                + table.table().shortName(),
                        "add the column, or name the value after one"));
    }

    /** A record's new rows come and go alone, as a misfit's do, and such a key would fail that or cascade from it. */
    private void noKeyJoinsNewRecords() {
        for (Table.ForeignKey key : expansion.heldBack()) {
            List<String> parentKey = expansion.recordKeys().get(key.parent());
            if (parentKey != null && key.parentColumns().containsAll(parentKey) && !key.joins(expansion.recordKeys())) {
                refusals.add(
                        "unsupported_table",
                        "the foreign key " + key.name() + " points at another record's row in the new table "
                                + key.parent(),
                        "add it after contract; until then the old tables' own keys hold for both layouts");
            }
        }
    }

    /** {@code goes} takes a table and a column. */
    public static void oldColumnsAreInTheRecord(Mapping old, BiPredicate<String, String> goes, Refusals refusals) {
        for (MappedTable table : old.tables()) {
            table.table().columns().stream()
                    .filter(column -> !column.generated()
                            && !table.stored().contains(column)
                            && goes.test(table.name(), column.name()))
                    .forEach(column -> refusals.add(
                            CODE,
                            table.table().shortName() + "." + column.name()
                                    + " is not part of the record, so contract would lose it",
                            "release the dataset and adopt its tables as they are now"));
        }
    }

    private void normalizeKeepsTheFields() {
        String normalize = next.layout().normalize();
        if (normalize == null) {
            return;
        }
        QueryDescriber probe = QueryDescriber.overRecord(
                session, blueprint.keys().names(), "normalize", blueprint.old().fields(), normalize);
        readsOnlyTheRecord(probe, true);
        List<String> given = Table.names(probe.columns());
        Table.names(blueprint.old().fields()).stream()
                .filter(field -> !given.contains(field) || probe.ignoresInput(field))
                .forEach(field -> refusals.add(
                        CODE,
                        "normalize leaves out " + field + ", so its loss would go unseen",
                        "select every field of the record"));
    }

    /** The dataset's tables may not hold the record yet, and contract drops some of them. */
    private void readsOnlyTheRecord(QueryDescriber query, boolean fromThePlan) {
        List<QueryDescriber.Use> uses = query.uses();
        uses.stream()
                .map(QueryDescriber.Use::table)
                .distinct()
                .filter(blueprint.tableNames()::contains)
                .forEach(table -> refusals.add(CODE, query.what() + " reads " + table, "take the value from record"));
        // The rows of an array may draw a default from a sequence, which the record then keeps.
        if (fromThePlan) {
            readsNothingOutside(query.what(), uses);
        }
    }

    private void readsNothingOutside(String what, List<QueryDescriber.Use> uses) {
        uses.stream()
                .map(QueryDescriber.Use::table)
                .distinct()
                .filter(table -> !blueprint.tableNames().contains(table))
                .forEach(table -> refusals.add(
                        HiddenDependencies.CODE,
                        what + " reads " + table + ", whose changes would reach only one layout",
                        HiddenDependencies.NEXT));
    }

    public static void refuseOwnSequence(String column, Refusals refusals) {
        refusals.add(
                "own_sequence",
                column + " has a sequence of its own, which would give out values that the old layout has used",
                "make it a plain column with DEFAULT nextval('the old sequence'); contract hands that sequence over");
    }

    private void refuseNewOnly(String column) {
        refusals.add(
                CODE,
                "only the new layout would keep " + column + ", so a rollback would lose it",
                "derive it from the record in rows, or give it a home on the old side with from.add");
    }

    private boolean isDoomed(String table, @Nullable String column) {
        return expansion.doomed().contains(new DropTarget(table, null))
                || expansion.doomed().contains(new DropTarget(table, column));
    }
}
