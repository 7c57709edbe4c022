package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.OtherMoves;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A write of one dataset, routed or on the port, which cascades into another that is moving. */
class CrossDatasetWriteTest {
    /** A rig moves one dataset, so these stand in for the trigger and the await_carried of another move. */
    private static final String MOVE_THAT_IS_BEHIND = """
            CREATE SCHEMA other;
            CREATE TABLE other.behind AS SELECT true;
            CREATE FUNCTION other.await_carried(bigint) RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
              IF EXISTS (TABLE other.behind) AND pg_xact_status($1::text::xid8) = 'committed' THEN
                RAISE SQLSTATE 'SB503';
              END IF;
            END $$;
            CREATE FUNCTION other.capture() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN
              PERFORM set_config('%s', 'other', true);
              RAISE WARNING USING ERRCODE = '%s', SCHEMA = 'other', DETAIL = pg_current_xact_id();
              RETURN NULL;
            END $$;
            """.formatted(OtherMoves.SETTING, OtherMoves.CODE);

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

                assertThat(deleteOnThePort(move.old, 4))
                        .singleElement()
                        .satisfies(note ->
                                assertThat(note.get("dataset").asString()).isEqualTo(Fixtures.DATASET));
                Rig.served(move.settleRead());
                assertThat(move.next.getFirst().texts("TABLE leave")).containsExactlyInAnyOrder("2", "5");

                move.stopAgent();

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

    @Test
    void aWriteWhoseLandingReachesAMoveThatIsBehindIsNotAcknowledgedAndStopsNoOther() throws SQLException {
        try (MoveRig move = cutOverBesideAMoveThatIsBehind()) {
            assertUnknown(move.send(Kind.DELETE, "1", null));
            assertUnknown(move.wrapped("DELETE FROM people WHERE id = 2"));
            Rig.served(move.send(Kind.DELETE, "3", null));

            move.old.alter("DELETE FROM other.behind");
            Rig.served(move.send(Kind.DELETE, "4", null));
            assertThat(move.old.texts("TABLE people")).isEmpty();
            assertThat(move.newRows(List.of("people"))).isEmpty();
        }
    }

    @Test
    void norIsItByAHolderThatHasToAskWhetherItLanded() throws SQLException {
        try (MoveRig move = cutOverBesideAMoveThatIsBehind();
                HeldSession session = move.begin("DELETE FROM people WHERE id = 1")) {
            move.stopAgent();

            assertThat(List.of(
                            session.seal().land(),
                            move.side(true).decisions().decide(session.sealed().seal())))
                    .allMatch(verdict -> verdict instanceof Verdict.Yes yes && yes.unconfirmed() != null);
        }
    }

    @Test
    void aWriteWhoseLandingInTheNewStoreReachesAMoveThatIsBehindWaitsToo() throws SQLException {
        try (MoveRig move = new MoveRig(
                        "CREATE TABLE people (id integer PRIMARY KEY); INSERT INTO people VALUES (1), (2)",
                        Json.MAPPER.readTree("{\"people\": [\"id\"]}"))
                .start()
                .fill()) {
            Database next = move.next.getFirst();
            next.alter(MOVE_THAT_IS_BEHIND
                    + "CREATE TRIGGER capture AFTER DELETE ON people FOR EACH ROW EXECUTE FUNCTION other.capture()");

            assertUnknown(move.send(Kind.DELETE, "1", null));

            next.alter("DELETE FROM other.behind");
            move.awaitUntil(() -> move.send(Kind.DELETE, "2", null) instanceof DataReply.Served);
        }
    }

    private static MoveRig cutOverBesideAMoveThatIsBehind() throws SQLException {
        MoveRig move = new MoveRig(
                """
                CREATE TABLE people (id integer PRIMARY KEY);
                CREATE TABLE leave (person integer PRIMARY KEY REFERENCES people ON DELETE CASCADE);
                INSERT INTO people VALUES (1), (2), (3), (4);
                INSERT INTO leave VALUES (1), (2), (4);
                """ + MOVE_THAT_IS_BEHIND
                        + "CREATE TRIGGER capture AFTER DELETE ON leave FOR EACH ROW EXECUTE FUNCTION other.capture()",
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        return move.start().fill().cutOver().awaitMark();
    }

    private static void assertUnknown(DataReply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        DataReply.Failed.class,
                        failed -> assertThat(failed.problem().status()).isEqualTo(504));
    }

    /** Gives what the port is told to settle. */
    private static List<JsonNode> deleteOnThePort(Database store, int id) throws SQLException {
        try (PortSession port = new PortSession(store, "main", "people")) {
            return port.begin()
                    .run("DELETE FROM people WHERE id = " + id + "; COMMIT")
                    .notes();
        }
    }

    private static DataReply delete(Rig dataset, String key) {
        return dataset.group(dataset.operation(Kind.DELETE, List.of(key), null)).getFirst();
    }
}
