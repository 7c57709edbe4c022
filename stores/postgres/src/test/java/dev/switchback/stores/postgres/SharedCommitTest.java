package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Separate clients' writes share a commit only if each could have had one of its own. */
class SharedCommitTest {
    private static final String GUESTS =
            "CREATE TABLE guests (id integer PRIMARY KEY, seat integer); INSERT INTO guests VALUES (1, 1), (2, 2);";
    static final String NOTE = """
            CREATE TABLE transactions (id bigint);
            CREATE FUNCTION noted() RETURNS integer LANGUAGE sql AS 'INSERT INTO public.transactions VALUES (txid_current()) RETURNING 1';
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.noted(); RETURN NULL; END';
            """;
    private static final String BILLS = """
            CREATE TABLE bills (guest integer PRIMARY KEY REFERENCES guests ON DELETE CASCADE);
            CREATE TABLE items (bill integer REFERENCES bills ON DELETE SET NULL) PARTITION BY LIST (bill);
            CREATE TABLE all_items PARTITION OF items DEFAULT;
            INSERT INTO bills VALUES (1), (2);
            INSERT INTO items VALUES (1), (2);
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TRIGGER note AFTER UPDATE ON guests FOR EACH ROW EXECUTE FUNCTION note()",
                "ALTER TABLE guests ADD CHECK (noted() = 1) NOT VALID"
            })
    void writesShareATransactionOnlyUntilTheUsersCodeCouldTell(String change) throws SQLException {
        try (Rig rig = adopted(NOTE)) {
            assertShareATransaction(rig);

            rig.database.alter(change);
            rig.group(seat(rig, "1", 5), seat(rig, "2", 6), seat(rig, "1", 7)).forEach(Rig::served);

            assertThat(rig.database.texts("SELECT DISTINCT id FROM transactions"))
                    .hasSize(3);
        }
    }

    @Test
    void aTriggerThatSeesOnlyItsRowCannotTell() throws SQLException {
        String function =
                "CREATE OR REPLACE FUNCTION mend() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;";
        try (Rig rig = adopted(
                NOTE
                        + function.formatted(
                                "IF NEW.seat::text = 'none' THEN RAISE 'no seat'; END IF; NEW.seat := abs(NEW.seat)")
                        + "CREATE TRIGGER mend BEFORE UPDATE ON guests FOR EACH ROW WHEN (NEW.seat IS DISTINCT FROM OLD.seat) EXECUTE FUNCTION mend()")) {
            assertShareATransaction(rig);

            int seat = 10;
            for (String body : List.of(
                    "PERFORM OLD.xmin",
                    "PERFORM '--', txid_current()",
                    "PERFORM FROM transactions",
                    "PERFORM noted()",
                    "NOTIFY seats")) {
                rig.database.alter(function.formatted(body));
                rig.group(seat(rig, "1", seat++), seat(rig, "2", seat++)).forEach(Rig::served);
                assertThat(rig.database.texts("SELECT DISTINCT xmin::text FROM guests"))
                        .as(body)
                        .hasSize(2);
            }
        }
    }

    @Test
    void thatGoesForATriggerThatOnlyActionsReach() throws SQLException {
        try (Rig rig = adopted(NOTE + BILLS)) {
            assertShareATransaction(rig);

            rig.database.alter("CREATE TRIGGER note AFTER UPDATE ON all_items FOR EACH ROW EXECUTE FUNCTION note()");
            rig.group(
                            rig.operation(Operation.Kind.DELETE, List.of("1"), null),
                            rig.operation(Operation.Kind.DELETE, List.of("2"), null))
                    .forEach(Rig::served);

            assertThat(rig.database.texts("SELECT DISTINCT id FROM transactions"))
                    .hasSize(2);
        }
    }

    @Test
    void manyPartitionsAreNotSearchedForSuchCodeAtEachWrite() throws SQLException {
        try (Rig rig = adopted(BILLS + """
                DO $$BEGIN FOR i IN 100 .. 140 LOOP
                  EXECUTE format('CREATE TABLE items_%s PARTITION OF items FOR VALUES IN (%1$s)', i);
                END LOOP; END$$""")) {
            rig.group(seat(rig, "1", 5), seat(rig, "2", 6)).forEach(Rig::served);

            assertThat(rig.database.texts("SELECT DISTINCT xmin::text FROM guests"))
                    .hasSize(2);
        }
    }

    @Test
    void andForOneOnASplitsNewTable() throws SQLException {
        try (Rig rig = adopted(NOTE).migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["guests"], "drop_at_contract": ["guests.seat"],
                 "create": "CREATE TABLE seats (id int PRIMARY KEY, seat int)",
                 "tables": {"seats": {"record_key": ["id"], "rows": "SELECT id, seat FROM record WHERE seat IS NOT NULL"}},
                 "record": "SELECT id, s.seat FROM guests LEFT JOIN seats s USING (id)"}""")))) {
            assertShareATransaction(rig);

            rig.database.alter("CREATE TRIGGER note AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION note()");
            rig.group(seat(rig, "1", 5), seat(rig, "2", 6)).forEach(Rig::served);

            assertThat(rig.database.texts("SELECT DISTINCT id FROM transactions"))
                    .hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UNIQUE (seat) DEFERRABLE INITIALLY DEFERRED",
                "UNIQUE (seat) DEFERRABLE",
                "EXCLUDE (seat WITH =) DEFERRABLE INITIALLY DEFERRED"
            })
    void twoWritesThatEachBreakARuleDoNotPassTogether(String rule) throws SQLException {
        try (Rig rig = adopted("ALTER TABLE guests ADD " + rule)) {
            Operation[] swap = {seat(rig, "1", 2), seat(rig, "2", 1)};
            assertRejected(rig, swap);

            assertThat(rig.group(seat(rig, "1", 3), seat(rig, "2", 1))).allMatch(DataReply.Served.class::isInstance);
        }
    }

    @Test
    void norDoesOneBringBackWhatAnotherHadNoRightToDelete() throws SQLException {
        try (Rig rig = adopted(
                "CREATE TABLE bills (guest integer REFERENCES guests INITIALLY DEFERRED); INSERT INTO bills VALUES (1)")) {
            Operation[] writes = {
                rig.operation(Operation.Kind.DELETE, List.of("1"), null),
                rig.operation(Operation.Kind.PUT, List.of("1"), "{}")
            };
            assertRejected(rig, writes);

            assertThat(rig.batch(writes)).isInstanceOf(DataReply.Served.class);
        }
    }

    @Test
    void norDoesOneExcuseAnotherFromAKeyThatStaysInTheOldStore() throws SQLException {
        String seats = "CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1), (2);"
                + " ALTER TABLE guests ADD FOREIGN KEY (seat) REFERENCES seats INITIALLY DEFERRED";
        try (MoveRig rig = new MoveRig(GUESTS + seats, Json.MAPPER.readTree("{\"guests\": [\"id\"]}"))) {
            rig.start().fill().cutOver();
            Operation invalid = rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"seat\": 9}");
            Operation valid = rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"seat\": 2}");

            assertThatThrownBy(() -> Rig.asAnAgentWrites(rig.holding(), Rig.PATIENT.patience(), invalid, valid))
                    .hasMessageContaining("guests_seat_fkey");
        }
    }

    private static void assertShareATransaction(Rig rig) throws SQLException {
        rig.group(seat(rig, "1", 3), seat(rig, "2", 4)).forEach(Rig::served);
        assertThat(rig.database.texts("SELECT DISTINCT xmin::text FROM guests")).hasSize(1);
    }

    private static void assertRejected(Rig rig, Operation... writes) {
        assertThatThrownBy(() -> rig.group(writes))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
    }

    private static Rig adopted(String more) throws SQLException {
        return new Rig(GUESTS + more, Json.MAPPER.readTree("{\"guests\": [\"id\"]}")).adopt();
    }

    private static Operation seat(Rig rig, String guest, int seat) {
        return rig.operation(Operation.Kind.PATCH, List.of(guest), "{\"seat\": " + seat + "}");
    }
}
