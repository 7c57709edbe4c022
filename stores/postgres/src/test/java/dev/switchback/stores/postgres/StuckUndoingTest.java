package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.SqlTicket;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The old store refuses a write, and a rule that only the new one has does not let it be undone. A rollback ends all the same. */
class StuckUndoingTest {
    private static final String BEGIN =
            "BEGIN; " + SqlTicket.beginStatement(Fixtures.DATASET).replace("?", "NULL") + "; ";

    private static MoveRig cutOver(String inNewStore) throws SQLException {
        MoveRig rig = new MoveRig("""
                CREATE TABLE teams (id integer PRIMARY KEY);
                CREATE TABLE people (id integer PRIMARY KEY, mail text, team integer REFERENCES teams);
                INSERT INTO people VALUES (1, 'a'), (2, 'b')""", Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        return rig.start(Json.MAPPER.createObjectNode().put("create", inNewStore), 1, null)
                .fill()
                .cutOver();
    }

    @Test
    void underADeferredRuleAValueCanBeTakenBeforeItIsGivenUp() throws SQLException {
        try (MoveRig rig = cutOver("ALTER TABLE people ADD UNIQUE (mail) DEFERRABLE INITIALLY DEFERRED");
                Connection taker = rig.next.getFirst().connectApplication()) {
            Database.execute(taker, BEGIN + "UPDATE people SET mail = 'a' WHERE id = 2");
            rig.next.getFirst().write(BEGIN + "UPDATE people SET mail = 'c', team = 9 WHERE id = 1; COMMIT");
            Database.execute(taker, "COMMIT");

            rig.rollBack();

            assertThat(rig.old.texts("SELECT mail FROM people WHERE id = 1")).containsExactly("a");
            Rig.served(rig.send(Kind.PATCH, "2", "{\"mail\": \"b\"}"));
            rig.awaitFacts(facts -> facts.mirror().faults().stream()
                    .noneMatch(fault -> fault.code().equals("misfits")));
            assertThat(rig.verify().faults()).isEmpty();
            assertThat(rig.next.getFirst().texts("SELECT mail FROM people ORDER BY id"))
                    .containsExactly("a", "b");
        }
    }

    @Test
    void aTableOfItsOwnMayHaveComeToReferToTheRecord() throws SQLException {
        try (MoveRig rig = cutOver("CREATE TABLE badges (person integer REFERENCES people)")) {
            Database next = rig.next.getFirst();
            next.alter(BEGIN + "INSERT INTO people VALUES (3, 'c', 9); INSERT INTO badges VALUES (3); COMMIT");

            rig.rollBack();

            assertThat(rig.verify().faultyKeys("misfits")).containsExactly("3");
            assertThat(rig.records()).hasSize(2);
            assertThat(next.texts("TABLE badges")).containsExactly("3");
        }
    }
}
