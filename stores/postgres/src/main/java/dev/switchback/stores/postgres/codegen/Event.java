package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Locale;

/** What a statement does to its table. Each has a trigger of its own, since a trigger with transition tables takes only one. */
enum Event {
    INSERT,
    UPDATE,
    DELETE;

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The rows before come before the rows after. */
    List<String> transitionTables() {
        return switch (this) {
            case INSERT -> List.of("new_rows");
            case UPDATE -> List.of("old_rows", "new_rows");
            case DELETE -> List.of("old_rows");
        };
    }

    String referencing() {
        return "REFERENCING "
                + Sql.join(
                        " ",
                        transitionTables(),
                        rows -> (rows.equals("old_rows") ? "OLD" : "NEW") + " TABLE AS " + rows);
    }
}
