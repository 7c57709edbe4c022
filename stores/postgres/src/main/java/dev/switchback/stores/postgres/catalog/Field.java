package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table.Column;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How clients may write one of the record's fields. It is stored, because it must outlast the column or table that it
 * was learned from.
 *
 * @param defaultValue SQL for what a PUT that leaves it out gets
 * @param array it is, or once was, a table of its own
 */
public record Field(String name, @Nullable String defaultValue, boolean array) {
    public static List<Field> of(Mapping mapping, List<Field> remembered) {
        return mapping.fields().stream()
                .map(column -> of(mapping, column.name(), remembered))
                .toList();
    }

    /** A default that is dropped from a field's own column must not live on as one that is remembered. */
    public static List<Field> without(List<Field> remembered, List<String> droppedDefaults) {
        return remembered.stream()
                .filter(field -> !droppedDefaults.contains(field.name()))
                .toList();
    }

    private static Field of(Mapping mapping, String name, List<Field> remembered) {
        if (mapping.arrayFields().contains(name)) {
            return new Field(name, "'[]'", true);
        }
        String own = mapping.root()
                .table()
                .exactColumn(name)
                .map(Column::defaultValue)
                .orElse(null);
        Optional<Field> before =
                remembered.stream().filter(field -> field.name().equals(name)).findFirst();
        if (mapping.adopted()
                || before.isEmpty()
                || (own != null && mapping.root().source() == TableSpec.Source.COLUMNS)) {
            return new Field(name, own, false);
        }
        // A dropped column takes its sequence with it, so only the new table can say where to draw from.
        String old = before.get().defaultValue();
        return old != null && old.contains("nextval(") ? new Field(name, own, false) : before.get();
    }
}
