package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What every layout is resolved by in the catalog's place, until the end of the session's transaction.
 *
 * @param tables those whose keys or columns have changed, as they were
 * @param unseen columns that have been added since
 * @param queries by the id of each layout whose own query would take those in: one that does not
 * @param traded where {@code tables} has them under names that they have yet to get
 */
public record AgreedTables(List<Table> tables, List<DropTarget> unseen, Map<Long, String> queries, TradedNames traded) {
    private static final String SETTING = "switchback.agreed_tables";

    public static AgreedTables of(List<Table> tables) {
        return new AgreedTables(tables, List.of(), Map.of(), TradedNames.NONE);
    }

    public static AgreedTables without(List<DropTarget> unseen) {
        return new AgreedTables(List.of(), unseen, Map.of(), TradedNames.NONE);
    }

    public void set(Session session) {
        session.texts("SELECT set_config(?, ?, true)", SETTING, Json.text(this));
    }

    public static AgreedTables in(Session session) {
        String held = session.texts("SELECT concat(current_setting(?, true))", SETTING)
                .getFirst();
        return held.isEmpty()
                ? new AgreedTables(List.of(), List.of(), Map.of(), TradedNames.NONE)
                : Json.read(held, AgreedTables.class);
    }

    public Table of(Table present) {
        return tables.stream()
                .filter(table -> table.name().equals(present.name()))
                .findFirst()
                .orElse(present)
                .without(unseen);
    }

    Optional<String> queryOf(Layout layout) {
        return Optional.ofNullable(queries.get(layout.id().value()));
    }
}
