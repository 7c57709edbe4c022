package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a piece of the user's SQL did, found by comparing the catalog before and after it in one snapshot.
 *
 * @param objects new objects that stand alone, newest first
 * @param columns new columns of tables that existed
 * @param touched objects that existed, and were altered, written or dropped, or had something attached
 */
public record CatalogChange(List<Added> objects, List<DropTarget> columns, List<String> touched) {
    /** As a DROP statement names it. */
    public record Added(String type, String identity) {
        /** The scope, with the objects as the arrays {@code types} and {@code identities}. */
        static SqlTemplate asArrays(SqlTemplate template, List<Added> objects) {
            return template.with(
                            "types",
                            Sql.textArray(objects.stream().map(Added::type).toList()))
                    .with(
                            "identities",
                            Sql.textArray(objects.stream().map(Added::identity).toList()));
        }
    }

    private record Address(long catalog, long id, int part) {
        Address whole() {
            return new Address(catalog, id, 0);
        }
    }

    private record Marked(Address address, String mark) {}

    private record Described(
            Address address,
            String type,
            @Nullable String identity,
            @Nullable String table,
            @Nullable String column,
            List<Address> belongsTo) {
        String label() {
            return identity == null ? "an existing " + type + " (it drops it)" : type + " " + identity;
        }
    }

    public static CatalogChange of(Session session, String what, String lock, @Nullable String sql) {
        if (sql == null) {
            return new CatalogChange(List.of(), List.of(), List.of());
        }
        Map<Address, String> before = snapshot(session);
        try {
            // Inside a DO block the SQL cannot end our transaction.
            session.execute(lock + "DO " + Sql.literal("BEGIN EXECUTE " + Sql.literal(sql) + "; END"));
        } catch (StoreException e) {
            throw Refusals.ofSql(what, e);
        }
        Map<Address, String> after = snapshot(session);

        List<Added> objects = new ArrayList<>();
        List<DropTarget> columns = new ArrayList<>();
        List<String> touched = new ArrayList<>();
        List<Address> changed = before.keySet().stream()
                .filter(address -> !Objects.equals(before.get(address), after.get(address)))
                .toList();
        describe(session, changed).forEach(object -> touched.add(object.label()));
        for (Described object : describe(
                session,
                after.keySet().stream()
                        .filter(address -> !before.containsKey(address))
                        .toList())) {
            if (object.belongsTo().stream()
                    .anyMatch(owner ->
                            !before.containsKey(owner) && (owner.part() > 0 || !before.containsKey(owner.whole())))) {
                continue;
            }
            if (object.table() != null) {
                columns.add(new DropTarget(object.table(), object.column()));
            } else if (object.belongsTo().isEmpty()) {
                objects.add(new Added(object.type(), Objects.requireNonNull(object.identity())));
            } else {
                touched.add("an existing table, with the " + object.label());
            }
        }
        return new CatalogChange(
                objects, columns, touched.stream().distinct().limit(5).toList());
    }

    private static Map<Address, String> snapshot(Session session) {
        return session
                .query(
                        new SqlTemplate().render("catalog/catalog#objects"),
                        row -> new Marked(new Address(row.getLong(1), row.getLong(2), row.getInt(3)), row.getString(4)))
                .stream()
                .collect(Collectors.toMap(Marked::address, Marked::mark));
    }

    private static List<Described> describe(Session session, List<Address> addresses) {
        return addresses.isEmpty()
                ? List.of()
                : session.records(
                        new SqlTemplate().render("catalog/catalog#describe"), Described.class, Json.text(addresses));
    }
}
