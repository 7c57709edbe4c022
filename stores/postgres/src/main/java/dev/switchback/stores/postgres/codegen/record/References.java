package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.PlannedFact;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Fills in references.sql. */
public record References(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/record/references#";

    String functions() {
        return blueprint
                .template()
                .with("tables", Sql.textArray(blueprint.tableNames()))
                .with("splitting", blueprint.migration() != null)
                .render(TEMPLATES + "functions");
    }

    /** Statements for a block of store.sql, before it writes the table. {@code mirrored} are the tables whose rows it decides as a mirror. */
    String beforeStoring(SqlTemplate ofTable, MappedTable table, List<MappedTable> mirrored) {
        SqlTemplate template = ofTable.with("isPlain", new Effects(blueprint).isPlain())
                .with("splitting", blueprint.migration() != null)
                .with("identityNames", Sql.textArray(table.identity()))
                .with(
                        "addedToItsRecord",
                        "(" + Sql.columns("a.", table.key()) + ") = (" + Sql.columns("r.", table.key()) + ")")
                .with(
                        "ownTables",
                        Sql.textArray(mirrored.stream().map(MappedTable::name).toList()))
                .with(
                        "sameRecordText",
                        Sql.literal(
                                "(" + Sql.columns("t.", table.key()) + ") = (" + Sql.columns("r.", table.key()) + ")"));
        return (hasList(table) ? template.render(TEMPLATES + "values_stay") : "") + "\n"
                + (mirrored.contains(table) ? template.render(TEMPLATES + "unreferred") : "");
    }

    /** A statement for the trigger of a split's table. */
    public String noteUpdate(SqlTemplate ofTrigger, MappedTable table) {
        boolean isOld = blueprint.old().has(table.name());
        if (blueprint.migration() == null || (isOld && !blueprint.isDropped(table))) {
            return "";
        }
        return ofTrigger.with("hasList", hasList(table)).render(TEMPLATES + "note_update");
    }

    /** The columns that tell this table's rows apart, and those that the other layout's keys may be computed from. */
    public List<String> keyColumns(MappedTable table) {
        if (!hasList(table)) {
            return table.identity();
        }
        boolean isOld = blueprint.old().has(table.name());
        List<MappedTable> others = (isOld
                        ? counterparts(blueprint.newTables(), other -> reads(other, table.field()))
                        : counterparts(blueprint.droppedTables(), other -> reads(table, other.field())))
                .stream().filter(References::hasList).toList();
        List<String> keys = Stream.concat(
                        others.stream().flatMap(other -> other.identity().stream()), keysInOldStore(table))
                .toList();
        List<String> sources = keys.isEmpty() ? List.of() : sourcesOf(keys, table, others);
        return Stream.concat(
                        table.identity().stream(), table.storedNames().stream().filter(sources::contains))
                .distinct()
                .toList();
    }

    /** Only a table that no query fills has its columns as fields of the same names. */
    private List<String> sourcesOf(List<String> keys, MappedTable table, List<MappedTable> others) {
        if (others.stream().anyMatch(other -> other.source() == TableSpec.Source.QUERY)) {
            return others.stream().allMatch(other -> other.rows().equals(table.rows())) ? keys : table.storedNames();
        }
        Blueprint.Migration migration = blueprint.migration();
        Mapping own = migration == null || blueprint.old().has(table.name()) ? blueprint.old() : migration.next();
        return table.source() == TableSpec.Source.QUERY
                ? new KeySources(table, keys).in(Objects.toString(own.layout().record(), ""))
                : keys;
    }

    /** For a table of a move's new store, the keys of the tables that it may stand for. */
    private Stream<String> keysInOldStore(MappedTable table) {
        Move move = blueprint.move();
        if (move == null || move.isOld()) {
            return Stream.empty();
        }
        List<Map.Entry<String, List<String>>> replaced =
                PlannedFact.keysByTable(move.transplant().definitions()).entrySet().stream()
                        .filter(keys -> keys.getKey().equals(table.field())
                                || (table.source() == TableSpec.Source.QUERY
                                        && blueprint.tables().stream()
                                                .noneMatch(kept -> kept.source() != TableSpec.Source.QUERY
                                                        && kept.field().equals(keys.getKey()))))
                        .toList();
        return counterparts(replaced, keys -> reads(table, keys.getKey())).stream()
                .filter(keys ->
                        !keys.getValue().equals(blueprint.keys().slicing().keyColumns()))
                .flatMap(keys -> keys.getValue().stream());
    }

    /** A table stands for the lists that its rows are made from. Where no name tells which, it may be any. */
    private static <T> List<T> counterparts(List<T> candidates, Predicate<T> isNamed) {
        return candidates.stream().anyMatch(isNamed)
                ? candidates.stream().filter(isNamed).toList()
                : candidates;
    }

    private static boolean reads(MappedTable table, String field) {
        return SqlText.mentions(table.rows()).stream()
                .anyMatch(mention -> mention.name().equals(field));
    }

    private static boolean hasList(MappedTable table) {
        return !table.key().containsAll(table.identity());
    }
}
