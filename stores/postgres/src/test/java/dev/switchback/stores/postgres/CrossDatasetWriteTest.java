package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A routed or wrapped write of one dataset, which cascades into another that is moving. */
class CrossDatasetWriteTest {
    @Test
    void itIsAcknowledgedOnlyOnceBothOfThatDatasetsStoresHaveIt() throws SQLException {
        try (MoveRig move = new MoveRig("""
                CREATE TABLE people (id integer PRIMARY KEY);
                CREATE TABLE leave (person integer PRIMARY KEY REFERENCES people ON DELETE CASCADE);
                INSERT INTO people VALUES (1), (2), (3), (4), (5);
                INSERT INTO leave VALUES (1), (2), (4), (5)""", Json.MAPPER.readTree("{\"leave\": [\"person\"]}"))) {
            move.start().fill();
            try (Rig people = new Rig(move.old, "people", Json.MAPPER.readTree("{\"people\": [\"id\"]}")).adopt()) {
                Rig.served(delete(people, "1"));
                assertThat(move.next.getFirst().texts("TABLE leave")).containsExactlyInAnyOrder("2", "4", "5");

                deleteAndWait(move.old, 4);
                assertThat(move.next.getFirst().texts("TABLE leave")).containsExactlyInAnyOrder("2", "5");

                move.stopAgent();

                assertThatThrownBy(() -> deleteAndWait(move.old, 5)).hasFieldOrPropertyWithValue("SQLState", "SB503");

                Rig.served(delete(people, "3"));
                assertThatThrownBy(() -> delete(people, "2"))
                        .isInstanceOfSatisfying(
                                StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.LOST));
            }
        }
    }

    @Test
    void soIsOneThatReachesAnotherLinkOfItsOwn() throws SQLException {
        try (MoveRig move = new MoveRig("""
                CREATE TABLE people (id integer PRIMARY KEY, boss integer REFERENCES people ON DELETE SET NULL);
                INSERT INTO people VALUES (2, NULL), (3, 2), (4, NULL), (5, 4), (6, NULL)""", Json.MAPPER.readTree("{\"people\": [\"id\"]}"))) {
            move.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                    .fill();
            Database odd = move.next.get(1);
            odd.alter("BEGIN; LOCK people IN SHARE MODE");

            assertThat(move.send(Kind.DELETE, "2", null).toString()).contains("504");
            assertThat(move.batch(List.of(
                                    move.operation(Kind.DELETE, List.of("4"), null),
                                    move.operation(Kind.DELETE, List.of("6"), null)))
                            .toString())
                    .contains("504");

            odd.alter("COMMIT");
        }
    }

    /** As the wrapper does. */
    private static void deleteAndWait(Database store, int id) throws SQLException {
        try (Connection connection = store.connectApplication();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute("DELETE FROM people WHERE id = " + id);
            ResultSet row = statement.executeQuery(
                    "SELECT current_setting('" + SqlTicket.REACHED + "'), pg_current_xact_id()::text");
            row.next();
            String waiting = SqlTicket.awaitCarriedStatement(row.getString(1), row.getLong(2));
            connection.commit();
            statement.execute(waiting);
        }
    }

    private static DataReply delete(Rig dataset, String key) {
        return dataset.group(dataset.operation(Kind.DELETE, List.of(key), null)).getFirst();
    }
}
