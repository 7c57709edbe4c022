package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One store gains a partition, and a row of its range lands in the other's default partition before the amendment. */
class DefaultPartitionTest {
    private static final String ROWS = "SELECT concat_ws(' ', tableoid::regclass, id, edits) FROM logs ORDER BY id";
    private static final String LATE = "CREATE TABLE late PARTITION OF logs FOR VALUES FROM (10) TO (20)";

    private static MoveRig adopted() throws SQLException {
        return new MoveRig("""
                CREATE TABLE logs (id integer PRIMARY KEY, edits integer DEFAULT 0) PARTITION BY RANGE (id);
                CREATE TABLE rest PARTITION OF logs DEFAULT;
                CREATE TABLE lines (id integer PRIMARY KEY REFERENCES logs ON DELETE CASCADE);
                CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edits := NEW.edits + 1; RETURN NEW; END';
                CREATE TRIGGER counted BEFORE INSERT ON logs FOR EACH ROW EXECUTE FUNCTION count_edit();
                INSERT INTO logs VALUES (99)""", Json.MAPPER.readTree("{\"logs\": [\"id\"], \"lines\": [\"id\"]}"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAmendmentMovesItOver(boolean cutOver) throws SQLException {
        try (MoveRig rig = adopted()) {
            rig.start().fill();
            Database next = (cutOver ? rig.cutOver() : rig).next.getFirst();
            (cutOver ? next : rig.old).alter(LATE);
            Rig.served(rig.wrapped("INSERT INTO logs VALUES (11); INSERT INTO lines VALUES (11)"));

            assertThat(rig.amend().faults()).isEmpty();

            Rig.served(rig.send(Kind.PUT, "12", "{\"edits\": 4, \"lines\": []}"));
            for (Database store : new Database[] {rig.old, next}) {
                assertThat(store.texts(ROWS)).containsExactly("late 11 1", "late 12 5", "rest 99 1");
                assertThat(store.texts("TABLE lines")).containsExactly("11");
            }
        }
    }

    @Test
    void butNotAtTheCostOfAnotherTablesRows() throws SQLException {
        try (MoveRig rig = adopted()) {
            Database next =
                    withALateRow(rig, "ALTER TABLE marks ADD FOREIGN KEY (id) REFERENCES logs ON DELETE CASCADE");

            assertThatThrownBy(rig::amend).hasMessageContaining("cannot be carried");
            assertThat(next.texts("TABLE marks")).containsExactly("99");
        }
    }

    @Test
    void norDoesThatSetOffATriggerOfTheNewStoreAlone() throws SQLException {
        try (MoveRig rig = adopted()) {
            Database next = withALateRow(rig, """
                    CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM marks; RETURN NULL; END';
                    CREATE TRIGGER tidy AFTER DELETE ON rest FOR EACH ROW EXECUTE FUNCTION tidy();
                    COMMENT ON TRIGGER tidy ON rest IS 'switchback: fires from cutover on'""");

            assertThat(rig.amend().faults()).isEmpty();
            assertThat(next.texts("TABLE marks")).containsExactly("99");
        }
    }

    /** Gives the new store, which has a table of its own with this tie to the moving one. */
    private static Database withALateRow(MoveRig rig, String tie) throws SQLException {
        rig.start(Json.MAPPER.createObjectNode().put("create", "CREATE TABLE marks (id integer);" + tie), 1, null);
        Database next = rig.fill().next.getFirst();
        next.alter("INSERT INTO marks VALUES (99)");
        rig.old.alter(LATE);
        Rig.served(rig.wrapped("INSERT INTO logs VALUES (11)"));
        return next;
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRowThatOthersReferToIsMovedOverToo() throws SQLException {
        try (MoveRig rig = adopted()) {
            rig.start(
                            Json.MAPPER
                                    .createObjectNode()
                                    .put("create", "CREATE TABLE marks (id integer REFERENCES logs)"),
                            1,
                            null)
                    .fill();
            rig.old.alter(LATE + "; INSERT INTO logs VALUES (11)");
            rig.awaitEntries(0);
            rig.next.getFirst().alter("INSERT INTO marks VALUES (11)");

            assertThatCode(rig::inspectAmendment).doesNotThrowAnyException();
        }
    }
}
