package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.sql.Names;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The store that takes over grants no advisory lock that a session still has in the one before. */
class KeptLocksTest {
    private static final String TRY = "SELECT pg_try_advisory_xact_lock(42)";

    enum Way {
        CUTOVER,
        READMIT,
        ROLLBACK,
        DETACH
    }

    @ParameterizedTest
    @EnumSource
    void whicheverWayItOpens(Way way) throws SQLException {
        boolean toOld = way == Way.ROLLBACK || way == Way.DETACH;
        try (MoveRig rig = verified();
                Connection holder = (toOld ? rig.cutOver().next.getFirst() : rig.old).connectApplication()) {
            Database.execute(holder, "SELECT pg_advisory_lock(42)");

            switch (way) {
                case CUTOVER, ROLLBACK -> rig.beginHandoff(toOld);
                case DETACH -> rig.beginDetach(true);
                case READMIT -> {
                    rig.stopAgent();
                    rig.beginHandoff(false).beginReadmit().startAgent();
                }
            }
            rig.awaitRoutes();

            Database serving = toOld ? rig.old : rig.next.getFirst();
            // A detach gives the new store only two seconds.
            SetSequencesTest.awaitTrue(
                    rig,
                    serving,
                    "SELECT count(*) = 1 FROM pg_locks JOIN pg_database d ON d.oid = database"
                            + " WHERE datname = current_database() AND objid = 42");
            assertThat(serving.texts(TRY)).containsExactly("f");
            Database.execute(holder, "SELECT pg_advisory_unlock(42)");
            SetSequencesTest.awaitTrue(rig, serving, TRY);
        }
    }

    @Test
    void aKeyThatLooksLikeOursIsKeptAndOursAreNot() throws SQLException {
        String lookalike = "(x'53581234'::bigint)";
        String ours = Names.of(Fixtures.DATASET).template().fill("(${permitLocks})");
        try (Database before = new Database("");
                Database after = new Database("");
                Server from = new Server(before.url());
                Server to = new Server(after.url());
                Connection holder = before.connectOwner()) {
            holder.setAutoCommit(false);
            Database.execute(
                    holder,
                    Names.of(Fixtures.DATASET)
                            .template()
                            .fill("SELECT pg_advisory_xact_lock_shared(${fenceLock}), pg_advisory_xact_lock" + ours
                                    + ", pg_advisory_lock" + lookalike));

            to.keepLocksOf(from, () -> false);

            assertThat(after.texts("SELECT pg_try_advisory_xact_lock" + lookalike))
                    .containsExactly("f");
            assertThat(after.texts("SELECT pg_try_advisory_xact_lock" + ours)).containsExactly("t");
        }
    }

    @Test
    @Timeout(300)
    void aServerThatIsOutOfReachKeepsItsHoldersUntilItIsGivenUp() throws Exception {
        Semaphore failedLooks = new Semaphore(0);
        AtomicBoolean isGivenUp = new AtomicBoolean();
        try (Database before = new Database("");
                Database after = new Database("");
                Server to = new Server(after.url());
                Connection holder = before.connectOwner()) {
            Database.execute(holder, "SELECT pg_advisory_lock(42)");
            try (Cable cable = new Cable(URI.create(before.url()));
                    Server from = new Server(cable.url())) {
                to.keepLocksOf(from, () -> {
                    failedLooks.release();
                    return isGivenUp.get();
                });
            }

            failedLooks.acquire(22);
            assertThat(after.texts(TRY)).containsExactly("f");

            isGivenUp.set(true);
            after.alter("SELECT pg_advisory_xact_lock(42)");
        }
    }

    private static MoveRig verified() throws SQLException {
        return new MoveRig("CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                .start()
                .fill();
    }
}
