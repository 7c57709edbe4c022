package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's part in a layout.
 *
 * @param key the columns that hold the record's key
 * @param stored the columns that storing a record writes
 * @param rows a query over {@code record} that gives them
 * @param sharesKeys it is a group's, and nothing keeps its rows apart
 */
public record MappedTable(
        Table table, TableSpec.Source source, List<String> key, List<Column> stored, String rows, boolean sharesKeys) {
    public MappedTable(Table table, TableSpec.Source source, List<String> key, List<Column> stored, String rows) {
        this(table, source, key, stored, rows, false);
    }

    public String name() {
        return table.name();
    }

    /** Its field in a record that holds the table's rows whole. */
    public String field() {
        return table.shortName();
    }

    public List<String> storedNames() {
        return Table.names(stored);
    }

    /** The columns that tell one row from every other: the record's key, then the rest of the table's own. */
    public List<String> identity() {
        List<String> own = hasOneRowPerRecord(table, source, key) ? List.of() : ownKey(table);
        return Stream.concat(key.stream(), own.stream()).distinct().toList();
    }

    /** Where partitioning keeps the key from being unique, a mapping that copies the record's fields still gives one row. */
    static boolean hasOneRowPerRecord(Table table, TableSpec.Source source, List<String> key) {
        return source == TableSpec.Source.GROUP
                || table.isUniqueOn(key)
                || (source == TableSpec.Source.COLUMNS && table.isUniqueInEachPartitionOn(key));
    }

    public static String asOids(List<MappedTable> tables) {
        return Sql.textArray(tables.stream().map(MappedTable::name).toList()) + "::regclass[]";
    }

    public static List<String> ownKey(Table table) {
        return table.indexes().stream()
                .filter(Table.Index::key)
                .findFirst()
                .map(Table.Index::columns)
                .orElseThrow(() -> ProblemException.refused(
                        "no_key",
                        table.shortName() + " has no primary key",
                        "add one, or a unique index on NOT NULL columns"));
    }
}
