package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.capture.TextlessValues;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;

/**
 * Finds the columns whose values point into their own database, or cannot leave it whole, and which a move therefore refuses. It goes by type, so that no
 * later write can bring such a value.
 */
public record BoundValues(Session session) {
    private static final String CODE = "bound_value";
    private static final Set<String> MAY_HOLD_A_NUMBER = Set.of("text", "character varying", "bigint", "integer");
    private static final String TO_BYTEA =
            "keep the contents in a bytea column instead, filled with lo_get(), or move such columns to a table that stays";

    /** A {@code place} is one in a server's own history or files, as a transaction id is. It is carried as the number that it is. */
    record Bound(String table, String column, String type, boolean place) {
        String label() {
            return table + "." + column;
        }

        String harm() {
            return label() + " holds the type " + type
                    + switch (type) {
                        case "oid" -> ", whose large objects or catalog entries would stay behind in the old database";
                        case "xml" -> " inside a composite, where it would lose its declaration on the way";
                        default -> ", whose values may name nothing, or something else, in the other database";
                    };
        }

        String wayOn() {
            return switch (type) {
                case "oid" -> TO_BYTEA + "; if the values are only numbers, make the type bigint";
                case "xml" -> "give the xml a column of its own, or use a composite that holds it as text";
                default -> "make the type text, and cast it where it is used";
            };
        }
    }

    /** For a plan. */
    public void check(Mapping old, Refusals refusals, Remarks remarks) {
        for (Bound bound : in(old.tableNames())) {
            if (bound.place()) {
                remarks.warn(
                        "crossing",
                        bound.label() + " holds the type " + bound.type()
                                + ". Its values are carried as they are, and cannot be compared with the new server's own",
                        "see that the application does not compare them across the move");
            } else {
                refusals.add(CODE, bound.harm(), bound.wayOn());
            }
        }
        if (session.isTrue(new SqlTemplate().render("move/bound_values#any_large_object"))) {
            remarks.warn(
                    "not_carried",
                    "the old database has large objects, and they stay there",
                    "see that no record refers to one by its number");
            old.tables().forEach(table -> refuseNumbersOfLargeObjects(table, refusals));
        }
        try {
            TextlessValues.requireNone(session, old.tableNames());
        } catch (ProblemException refused) {
            // The session can ask nothing more.
            refused.problem().blockers().forEach(each -> refusals.add(each.code(), each.message(), each.next()));
            refusals.throwIfAny();
        }
    }

    /** For an amendment. */
    public void requireNoneAdded(List<Changes.Column> changed) {
        Refusals refusals = new Refusals();
        in(changed.stream().map(Changes.Column::relation).toList()).stream()
                .filter(bound ->
                        !bound.place() && changed.contains(new Changes.Column(bound.table(), null, bound.column())))
                .forEach(bound -> refusals.add(CODE, bound.harm(), bound.wayOn()));
        refusals.throwIfAny();
        TextlessValues.requireNone(
                session,
                changed.stream().map(Changes.Column::relation).distinct().toList());
    }

    private List<Bound> in(List<String> tables) {
        Object names = tables.toArray(String[]::new);
        SqlTemplate template = new SqlTemplate().with("tables", "?::text[]");
        return session.records(
                template.with("holds", template.render("move/bound_values#holds"))
                        .render("move/bound_values#columns"),
                Bound.class,
                names);
    }

    private void refuseNumbersOfLargeObjects(MappedTable table, Refusals refusals) {
        for (Table.Column column : table.stored()) {
            String query = new SqlTemplate()
                    .with("table", table.name())
                    .with("column", column.quoted())
                    .render("move/bound_values#names_large_objects");
            if (MAY_HOLD_A_NUMBER.contains(column.baseType())
                    && !table.identity().contains(column.name())
                    && table.table().foreignKeys().stream()
                            .noneMatch(key -> key.columns().contains(column.name()))
                    && session.plainQuery(query, row -> row.getBoolean(1)).getFirst()) {
                refusals.add(
                        CODE,
                        table.name() + "." + column.name()
                                + " holds the numbers of large objects, which would stay behind in the old database",
                        TO_BYTEA);
            }
        }
    }
}
