package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Changes.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The controllers and the plan know tables and columns by the names that they had. So that a rename does not bar the way back, its
 * transaction gives them those names, and ends by renaming them again. Nobody else sees that, but everyone waits for it.
 */
record EarlierNames(DatasetShard datasetShard, Installed installed, LockAttempt attempt) {

    /** A table that has left its name, or whatever has taken that name since. The names are quoted. */
    record Move(String schema, String name, String earlierSchema, String earlierName, boolean ours) {
        private String table() {
            return schema + "." + name;
        }

        private Move reversed() {
            return new Move(earlierSchema, earlierName, schema, name, ours);
        }
    }

    boolean differForATable() {
        try (Session session = datasetShard.server().brief()) {
            return !moves(session).isEmpty();
        }
    }

    boolean differ() {
        try (Session session = datasetShard.server().background()) {
            return !moves(session).isEmpty() || !renamedColumns(session).isEmpty();
        }
    }

    /** The shard's tables, with the names that some have now. */
    List<String> presentTables() {
        try (Session session = datasetShard.server().brief()) {
            return Stream.concat(installed.tables().stream(), renamedTables(session).stream())
                    .toList();
        }
    }

    /** Returns the statements that must end the transaction. */
    String giveToTables(Session session) {
        List<String> present = renamedTables(session);
        if (present.isEmpty()) {
            return "";
        }
        lock(session, present);
        List<Move> moves = moves(session);
        session.execute(moving(moves));
        return moving(moves.stream().map(Move::reversed).toList())
                + Sql.lines(
                        expansion().swapped()
                                ? moves.stream().filter(Move::ours).toList()
                                : List.of(),
                        move -> UnvalidatedKeys.follow(
                                datasetShard.names(), move.reversed().table(), move.table()));
    }

    /** The same for the columns too, in a transaction that goes on to swap the tables. */
    String giveToAll(Session session) {
        String tables = giveToTables(session);
        if (renamedColumns(session).isEmpty()) {
            return tables;
        }
        lock(session, installed.tables());
        List<Column> columns = renamedColumns(session);
        session.execute(Unamended.renaming(columns, Column::now, Column::was));
        UnaryOperator<String> twin = Staging.traded(expansion().replacements())::of;
        List<Column> afterwards = columns.stream()
                .map(column -> takes(Table.require(session, twin.apply(column.relation())), column, columns)
                        ? column
                        : new Column(twin.apply(column.relation()), column.was(), column.now()))
                .toList();
        return Unamended.renaming(afterwards, Column::was, Column::now) + tables;
    }

    private void lock(Session session, List<String> tables) {
        session.execute(datasetShard.lock(tables, LockMode.EVERYONE, NameSwap.onTheWayBack(attempt)));
    }

    /** Whether the rename goes with the table's name. A column that only the new table has stays with that. */
    private static boolean takes(Table successor, Column renamed, List<Column> all) {
        return successor.exactColumn(Objects.requireNonNull(renamed.was())).isPresent()
                && (successor.exactColumn(Objects.requireNonNull(renamed.now())).isEmpty()
                        || all.stream()
                                .anyMatch(other -> other.relation().equals(renamed.relation())
                                        && Objects.equals(other.was(), renamed.now())));
    }

    /** None if an added column has taken one of their names. */
    private List<Column> renamedColumns(Session session) {
        List<Column> changed =
                new Changes(session, datasetShard.names()).found().columns();
        List<Column> renamed = changed.stream()
                .filter(each ->
                        each.was() != null && each.now() != null && !each.was().equals(each.now()))
                .toList();
        return renamed.stream().anyMatch(each -> changed.contains(new Column(each.relation(), null, each.was())))
                ? List.of()
                : renamed;
    }

    private List<String> renamedTables(Session session) {
        return moves(session).stream().filter(Move::ours).map(Move::table).toList();
    }

    private List<Move> moves(Session session) {
        return session.records(
                datasetShard
                        .names()
                        .template()
                        .with("pins", DeferredDrops.pinsIn(datasetShard.names().code()))
                        .with("newTables", Sql.textArray(expansion().newTables()))
                        .render("shard/way_back#renamed_tables"),
                Move.class);
    }

    /** By way of spare names, since each may be taken by another. */
    private static String moving(List<Move> moves) {
        List<String> aside = new ArrayList<>();
        List<String> onward = new ArrayList<>();
        for (Move move : moves) {
            String spare = Sql.identifier("switchback renames " + onward.size());
            aside.add("ALTER TABLE %s RENAME TO %s;".formatted(move.table(), spare));
            if (!move.schema().equals(move.earlierSchema())) {
                aside.add("ALTER TABLE %s.%s SET SCHEMA %s;".formatted(move.schema(), spare, move.earlierSchema()));
            }
            onward.add("ALTER TABLE %s.%s RENAME TO %s;".formatted(move.earlierSchema(), spare, move.earlierName()));
        }
        return "\n" + Sql.script(aside) + "\n" + Sql.script(onward);
    }

    private Expansion expansion() {
        return Objects.requireNonNull(installed.expansion());
    }
}
