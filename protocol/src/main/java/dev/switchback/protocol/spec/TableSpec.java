package dev.switchback.protocol.spec;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One table of a layout.
 *
 * @param name as SQL would spell it, with a schema or quotes where needed
 * @param recordKey the columns that hold the record's key, in the key's order
 * @param rows a query over {@code record}; present exactly when {@code source} is {@code QUERY}
 */
public record TableSpec(
        String name,
        List<String> recordKey,
        Source source,
        @Nullable String rows) {
    /** A group of all that the database has. */
    public static final TableSpec EVERY_TABLE = inGroup("*");

    /** Takes a table's name, or {@code schema.*}. */
    public static TableSpec inGroup(String name) {
        return new TableSpec(name, List.of(), Source.GROUP, null);
    }

    /** The schema all of whose tables it stands for. */
    public Optional<String> wholeSchema() {
        return source == Source.GROUP && name.endsWith(".*")
                ? Optional.of(name.substring(0, name.length() - 2))
                : Optional.empty();
    }

    public boolean standsForMany() {
        return equals(EVERY_TABLE) || wholeSchema().isPresent();
    }

    /** Letter case counts only in quotes, as in SQL. */
    public boolean isNamed(String other) {
        return name.contains("\"") ? name.equals(other) : name.equalsIgnoreCase(other);
    }

    /** Where the table's rows come from in a record. */
    public enum Source {
        /** One row, whose columns are the record's fields of the same names. */
        COLUMNS,
        /** One row for each element of the record's array that is named after the table. */
        ARRAY,
        QUERY,
        /** Each row is a record of its own, in a group of tables. */
        GROUP
    }
}
