package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The further tables that both layouts keep whole, and that no new table is made from. Their rows cannot differ between the layouts,
 * so a mirror need not load them.
 */
public record UnreadTables(Mapping old, Mapping next) {
    /** EXPLAIN does not show the expressions of these clauses. */
    private static final Pattern UNEXPLAINED =
            Pattern.compile("(?i)\\b(?:values|limit|offset|fetch|preceding|following)\\b");

    /** Their fields in the record. */
    public List<String> fields(Session session) {
        if (!old.adopted() || old.layout().normalize() != null || next.layout().normalize() != null) {
            return List.of();
        }
        List<MappedTable> unread = new ArrayList<>(old.tables());
        unread.removeIf(table -> table.source() != TableSpec.Source.ARRAY
                || !next.has(table.name())
                || !next.wholeFields().contains(table.field()));
        for (MappedTable table : next.tables()) {
            if (!unread.isEmpty() && !old.has(table.name())) {
                List<String> read = fieldsReadFor(session, table);
                unread.removeIf(kept -> read.contains(kept.field()));
            }
        }
        return unread.stream().map(MappedTable::field).toList();
    }

    private List<String> fieldsReadFor(Session session, MappedTable table) {
        if (table.source() != TableSpec.Source.QUERY) {
            return table.source() == TableSpec.Source.ARRAY ? List.of(table.field()) : table.storedNames();
        }
        return Table.names(
                UNEXPLAINED.matcher(table.rows()).find()
                        ? old.fields()
                        : QueryDescriber.fieldsRead(session, old.fields(), table.rows()));
    }
}
