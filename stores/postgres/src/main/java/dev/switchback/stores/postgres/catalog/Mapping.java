package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table.Column;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A layout as it stands in one database.
 *
 * @param tables parents before the tables that refer to them
 * @param root the table with exactly one row for each record
 * @param query reads every record
 * @param fields that query's columns
 * @param wholeFields those of them that are nothing but a further table's rows
 * @param domains the type under each domain that a field or a column has, with its length or precision
 * @param enums text, or an array of it, for each enum that is in no key and so could be held as its labels
 */
public record Mapping(
        Layout layout,
        List<MappedTable> tables,
        MappedTable root,
        String query,
        List<Column> fields,
        List<String> wholeFields,
        Map<String, String> domains,
        Map<String, String> enums) {
    /** The same tables, which give the record of another layout. */
    public Mapping giving(List<Column> record, List<String> whole) {
        return new Mapping(layout, tables, root, query, record, whole, domains, enums);
    }

    /** The fields that are still whole in a layout that lacks these tables and columns. */
    public List<String> wholeFieldsWithout(List<DropTarget> doomed) {
        return tables.stream()
                .filter(table -> table.source() == TableSpec.Source.ARRAY
                        && doomed.stream().noneMatch(each -> each.table().equals(table.name())))
                .map(MappedTable::field)
                .filter(wholeFields::contains)
                .toList();
    }

    /** The tables each of whose rows is a record. */
    public List<MappedTable> roots() {
        return layout.holdsAGroup() ? tables : List.of(root);
    }

    public boolean adopted() {
        return layout.record() == null;
    }

    public boolean has(String table) {
        return tables.stream().anyMatch(mapped -> mapped.name().equals(table));
    }

    /** The root first, which is the order of locking. */
    public List<String> tableNames() {
        return Stream.concat(Stream.of(root), tables.stream())
                .map(MappedTable::name)
                .distinct()
                .toList();
    }

    List<String> arrayFields() {
        return tables.stream()
                .filter(table -> table.source() == TableSpec.Source.ARRAY)
                .map(table -> table.table().shortName())
                .toList();
    }
}
