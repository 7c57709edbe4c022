package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.List;

/** Columns that every layout is resolved without, until the end of the session's transaction. */
public final class UnseenColumns {
    private static final String SETTING = "switchback.unseen_columns";

    private UnseenColumns() {}

    public static void set(Session session, List<Doomed> columns) {
        session.texts("SELECT set_config(?, ?, true)", SETTING, Json.text(columns));
    }

    static List<Doomed> in(Session session) {
        String held = session.texts("SELECT concat(current_setting(?, true))", SETTING)
                .getFirst();
        return held.isEmpty() ? List.of() : List.of(Json.read(held, Doomed[].class));
    }
}
