package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** What a statement does to its table. Each has a trigger of its own, since a trigger with transition tables takes only one. */
enum TriggerEvent {
    INSERT,
    UPDATE,
    DELETE;

    static final String OLD_ROWS = "old_rows";
    static final String NEW_ROWS = "new_rows";

    /** A statement that runs those of the event that fired the trigger. */
    static String choose(Function<TriggerEvent, String> statements) {
        SqlTemplate filled = new SqlTemplate();
        for (TriggerEvent event : values()) {
            filled = filled.with(event.word(), statements.apply(event));
        }
        return filled.render("codegen/capture/written#by_event");
    }

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The rows before come before the rows after. */
    List<String> transitionTables() {
        return switch (this) {
            case INSERT -> List.of(NEW_ROWS);
            case UPDATE -> List.of(OLD_ROWS, NEW_ROWS);
            case DELETE -> List.of(OLD_ROWS);
        };
    }

    /** The table with a row for each that was written. A row that leaves its partition has no new one if a trigger discards that. */
    String everyRow() {
        return transitionTables().getFirst();
    }

    String referencing() {
        return "REFERENCING "
                + Sql.join(
                        " ", transitionTables(), rows -> (rows.equals(OLD_ROWS) ? "OLD" : "NEW") + " TABLE AS " + rows);
    }
}
