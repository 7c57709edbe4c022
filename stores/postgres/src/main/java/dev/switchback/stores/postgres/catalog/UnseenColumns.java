package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Columns that every layout is resolved without, until the end of the session's transaction.
 *
 * @param queries by the id of each layout whose own query would take them in: one that does not
 */
public record UnseenColumns(List<Doomed> columns, Map<Long, String> queries) {
    private static final String SETTING = "switchback.unseen_columns";

    public void set(Session session) {
        session.texts("SELECT set_config(?, ?, true)", SETTING, Json.text(this));
    }

    static UnseenColumns in(Session session) {
        String held = session.texts("SELECT concat(current_setting(?, true))", SETTING)
                .getFirst();
        return held.isEmpty() ? new UnseenColumns(List.of(), Map.of()) : Json.read(held, UnseenColumns.class);
    }

    Optional<String> queryOf(Layout layout) {
        return Optional.ofNullable(queries.get(layout.id().value()));
    }
}
