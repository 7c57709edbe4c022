package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** What a move should never lose, and still can. */
class OpenLossesTest {
    private static final String JOBS =
            "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0)";

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void theRowsOfAStrangersTableInTheNewStoreStandAgainstARollback() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS).start().fill().cutOver()) {
            rig.next.getFirst().alterAsSuperuser("CREATE TABLE seed AS SELECT 1 AS n");

            rig.verify().verify();

            assertThat(rig.report().facts().move().leftBehind().toString()).contains("public.seed");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCommitThatIsRolledForwardStillNotifies() throws SQLException {
        try (MoveRig rig = jobs().start().fill().cutOver();
                Connection listener = rig.next.getFirst().connectApplication()) {
            Database.execute(listener, "LISTEN jobs");
            rig.stopAgent();
            rig.lose("UPDATE jobs SET tries = 1; NOTIFY jobs");

            rig.startAgent().awaitUntil(() -> rig.side(false).seals().look().rolledForward() > 0);
            Database.execute(listener, "SELECT");

            assertThat(listener.unwrap(PGConnection.class).getNotifications()).hasSize(1);
        }
    }

    /** In place of the million transactions after which a server forgets one, the slot gets a number that initdb has forgotten. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLostCommitStaysLostOnceItsServerHasForgottenIt() throws SQLException {
        try (MoveRig rig = jobs().start().fill().cutOver()) {
            rig.stopAgent();
            rig.lose("UPDATE jobs SET tries = 1");
            Seals seals = rig.side(false).seals();
            Rig.require(seals.look().transactions().size() == 1, seals.look());

            rig.next.getFirst().alter(filled("""
                    SELECT setval(${moveName} || '.slot_' || number, 4 * 4096 + ${code}.in_slot(number) % 4096)
                    FROM ${code}.slots_of(0)"""));

            assertThat(seals.look().transactions()).hasSize(1);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLoadThatAProcedureCommitsIsInBothStoresOrNeither() throws SQLException {
        try (MoveRig rig = jobs().start().fill();
                PortSession port = new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET)) {
            port.enter();
            String before = port.call("before_commits()");
            port.run("DO $$ BEGIN " + WayBackTest.load("jobs", "tries = 7") + " COMMIT; END $$");
            Throwable refusal = catchThrowable(() -> port.call("after_commits('" + before + "')"));
            Rig.require(String.valueOf(refusal).contains("may have one copy"), refusal);

            rig.awaitEntries(0);

            String tries = "SELECT tries FROM jobs";
            assertThat(rig.next.getFirst().texts(tries)).isEqualTo(rig.old.texts(tries));
        }
    }

    private static MoveRig jobs() throws SQLException {
        return new MoveRig(JOBS, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
    }

    private static String filled(String sql) {
        return Names.of(Fixtures.DATASET).template().fill(sql);
    }
}
