package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two datasets are moving out of one database, which is restored to before a transaction that wrote both. */
class TwoMovesRestoreTest {
    private static final String TRANSFER = "UPDATE wallets SET n = n - 5; UPDATE savings SET n = n + 5";
    private static final String BOTH = "SELECT wallets.n || ' ' || savings.n FROM wallets, savings";
    private static final String REPAIRS = Names.of(Fixtures.DATASET).state() + ".repairs";

    private MoveRig wallets;
    private MoveRig savings;
    private Database.Backup backup;
    private Database.Backup ofNewStore;

    @BeforeEach
    void startBoth() throws SQLException {
        wallets = new MoveRig("""
                CREATE TABLE wallets (id integer PRIMARY KEY, n integer); INSERT INTO wallets VALUES (1, 5);
                CREATE TABLE savings (id integer PRIMARY KEY, n integer); INSERT INTO savings VALUES (2, 0)""", Json.MAPPER.readTree("{\"wallets\": [\"id\"]}"));
        savings = wallets.beside("savings", Json.MAPPER.readTree("{\"savings\": [\"id\"]}"));
        wallets.start().fill();
        savings.start().fill().stopAgent();
        backup = wallets.backUp(wallets.old);
        ofNewStore = wallets.backUp(wallets.next.getFirst());
        wallets.old.write(TRANSFER);
        wallets.awaitEntries(0);
    }

    @AfterEach
    void close() throws SQLException {
        savings.close();
        wallets.close();
    }

    @Test
    void aHalfThatCameBackAloneIsNamedAndKeepsItsLinkClosed() throws SQLException {
        backup.restore();
        savings.startAgent().readmit().awaitRoutes();
        wallets.old.write("UPDATE savings SET n = n");

        wallets.readmit().awaitWaitingOf(0, "lacks records of savings");

        assertThat(wallets.old.texts("DELETE FROM " + REPAIRS
                        + " RETURNING concat(rows #>> '{taken_back, keys}', rows #>> '{missing_part, keys}')"))
                .containsExactly("{(1)}{(2)}");
        assertThat(wallets.awaitRoutes().old.texts(BOTH)).containsExactly("0 0");
    }

    @Test
    void soIsOneWhoseNewStoreWasRestoredInBetween() throws SQLException {
        wallets.restore(ofNewStore);
        backup.restore();

        wallets.readmit().awaitWaitingOf(0, "lacks records of savings");

        assertThat(wallets.old.texts("SELECT rows #>> '{missing_part, keys}' FROM " + REPAIRS))
                .containsExactly("{(2)}");
    }

    @Test
    void itOpensUnaidedOnceTheOtherMoveHasBroughtTheRest() throws SQLException {
        savings.startAgent().awaitEntries(0);
        backup.restore();
        wallets.readmit().awaitWaitingOf(0, "lacks records of savings");
        wallets.stopAgent();

        savings.readmit().awaitRoutes();
        wallets.old.write("UPDATE savings SET n = n");

        assertThat(wallets.startAgent().awaitRoutes().old.texts(BOTH)).containsExactly("0 5");
        assertThat(wallets.old.texts("TABLE " + REPAIRS)).isEqualTo(List.of());
    }

    @Test
    void soDoesOneBesideAnotherRolesMoveWhichCannotBeAsked() throws SQLException {
        savings.startAgent().awaitEntries(0);
        savings.stopAgent();
        Database.Backup beforeTheRole = wallets.backUp(wallets.old);
        wallets.old.alterAsSuperuser(
                "ALTER SCHEMA switchbackfn_savings OWNER TO application; GRANT USAGE ON SCHEMA switchbackfn_savings TO PUBLIC");
        wallets.old.write(TRANSFER);
        wallets.awaitEntries(0);
        wallets.forgetTheOldRun();
        wallets.readmit().awaitRoutes();

        beforeTheRole.restore();

        expectHeldForTheUnaskedMove();
    }

    @Test
    void andOneOnADiskWithTheLastReleasesFunctions() throws SQLException {
        wallets.stopAgent();
        backup.restore();
        wallets.old.alter(Names.of(Fixtures.DATASET).template().fill("""
                DROP FUNCTION ${code}.note_missing_parts, ${code}.unsettled_repairs;
                CREATE OR REPLACE FUNCTION ${code}.keep_riders(_link integer, _riders ${code}.riders) RETURNS void LANGUAGE sql
                AS 'INSERT INTO ${move}.riders VALUES (_link, md5(_riders.parcels), _riders.run, _riders.taken_at, _riders.parcels)'"""));
        wallets.startAgent();

        expectHeldForTheUnaskedMove();
    }

    private void expectHeldForTheUnaskedMove() throws SQLException {
        wallets.readmit().awaitWaitingOf(0, "cannot ask the move of savings");
        assertThat(wallets.old.texts("DELETE FROM " + REPAIRS + " RETURNING rows ->> 'unasked_move'"))
                .containsExactly("savings");
        wallets.awaitRoutes();
    }

    @Test
    void aRestartThatLosesNothingWaitsForNoOtherMove() throws SQLException {
        wallets.forgetTheOldRun();

        assertThat(wallets.readmit().awaitRoutes().old.texts(BOTH)).containsExactly("0 5");
    }
}
