package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.regex.Pattern;

/** Fills in clock_words_in_records.sql. */
record ClockWordsInRecords(Blueprint blueprint, LayoutCode layouts) {
    private static final String TEMPLATES = "codegen/record/clock_words_in_records#";
    private static final Pattern TIME = Pattern.compile("(?i)date|time|ts(tz)?(multi)?range");

    String functions() {
        return Sql.lines(
                tables(),
                table -> scopeOf(table)
                        .with("rows", layouts.uncheckedRowsOf(table, "_record"))
                        .render(TEMPLATES + "functions"));
    }

    /** What to add to a condition on the record {@code r} from which the table's rows are to be made. */
    String condition(MappedTable table) {
        return tables().contains(table) ? scopeOf(table).render(TEMPLATES + "condition") : "";
    }

    /** Those of a migration's new layout whose rows could make a time. */
    private List<MappedTable> tables() {
        Move move = blueprint.move();
        return (move != null && !move.isOld() ? blueprint.old().tables() : blueprint.newTables())
                .stream()
                        .filter(table -> table.source() == TableSpec.Source.QUERY)
                        .filter(table -> TIME.matcher(table.rows()).find()
                                || table.stored().stream()
                                        .anyMatch(column ->
                                                TIME.matcher(column.baseType()).find()))
                        .toList();
    }

    private SqlTemplate scopeOf(MappedTable table) {
        return layouts.scopeOf(table).with("firstLetters", new SqlTemplate().render(TEMPLATES + "first_letters"));
    }
}
