package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A step of a move that meets the application's open transactions. */
class LongTransactionTest {
    private MoveRig rig;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE boxes (id integer PRIMARY KEY, note text); INSERT INTO boxes VALUES (1), (2)",
                Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"));
        rig.start().fill();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aHandoffWaitsForNoTransactionOfTheStoreThatItOpens() throws SQLException {
        try (var _ = pastTheFence(rig.next.getFirst())) {
            rig.cutOver();
        }
        try (var _ = pastTheFence(rig.old)) {
            rig.rollBack();
        }
    }

    @Test
    void callingOffACutoverThatWaitsChangesNeitherStoreUntilBothCanChange() throws SQLException {
        changesNothingWhileHeldUp(rig.old, () -> {
            rig.beginHandoff(false).awaitWaiting("(application, report)");
            rig.beginHandoff(true);
        });
    }

    @Test
    void norDoesAReadmitOfALinkThatIsServed() throws SQLException {
        changesNothingWhileHeldUp(rig.old, rig::beginReadmit);
    }

    @Test
    void norDoesTheDetachThatRemovesAMove() throws SQLException {
        changesNothingWhileHeldUp(rig.old, () -> rig.beginDetach(true));
    }

    @Test
    void whichWaitsForTheNewStoresTransactionsToo() throws SQLException {
        rig.cutOver();
        changesNothingWhileHeldUp(rig.next.getFirst(), () -> rig.beginDetach(true));
    }

    @Test
    void norDoesContract() throws SQLException {
        rig.cutOver();
        changesNothingWhileHeldUp(rig.next.getFirst(), rig::beginContract);
    }

    @Test
    void theOldTablesAreWrittenForAsLongAsATransactionReadsThem() throws SQLException {
        rig.cutOver();
        try (Connection dump = rig.old.connectApplication()) {
            dump.setAutoCommit(false);
            Database.execute(dump, "SET application_name = 'dump'; SELECT FROM boxes");
            rig.beginContract().awaitWaiting("(application, dump)");
            Rig.served(rig.wrapped("UPDATE boxes SET note = 'paid' WHERE id = 1"));
            assertThat(rig.old.texts("SELECT note FROM boxes WHERE id = 1")).containsExactly("paid");
        }
        rig.contract();
        assertThat(rig.old.tables()).isEmpty();
    }

    @Test
    void aReadmitDuringContractLetsNoEarlierReaderReadStaleRows() throws SQLException {
        rig.cutOver();
        try (Connection dump = rig.old.connectApplication()) {
            dump.setAutoCommit(false);
            Database.execute(dump, "SET application_name = 'pg_dump'; SELECT FROM boxes");
            try (Connection report = rig.old.connectApplication()) {
                report.setAutoCommit(false);
                Database.execute(report, "SET application_name = 'report'; SELECT FROM boxes");
                rig.beginContract().awaitWaiting("(application, report)");
                rig.forgetTheOldRun();
                rig.readmit().awaitFacts(facts -> facts.admitted());
                rig.awaitWaiting("(application, report)");
                rig.awaitFacts(facts -> !facts.move().alone());
            }
            rig.awaitWaiting("(application, pg_dump)");
        }
        rig.awaitFacts(facts -> facts.move().alone());
    }

    @Test
    void theOldTablesCannotBeReadOnceTheNewStoreServesAlone() throws SQLException {
        rig.old.alter("GRANT SELECT (note) ON boxes TO PUBLIC");
        rig.amend().cutOver().beginContract().awaitFacts(facts -> facts.move().alone());

        assertThatThrownBy(() -> rig.old.write(" COPY boxes (note) TO STDOUT"))
                .hasMessageContaining("cannot copy from view");
        assertThatThrownBy(() -> rig.old.texts("TABLE boxes")).hasMessageContaining("moved to another store");
        assertThatThrownBy(() -> rig.old.alterAsSuperuser("SELECT count(*) FROM boxes"))
                .hasMessageContaining("moved to another store");
        rig.old.alterAsSuperuser("ANALYZE");
        assertThat(rig.old.texts("""
                SELECT has_column_privilege('public', stxrelid, 'note', 'SELECT')::text FROM pg_statistic_ext
                JOIN pg_attribute ON attrelid = stxrelid AND attname = 'note'""")).containsExactly("false");
        assertThat(rig.contract().old.tables()).as("what the drop has left").isEmpty();
    }

    @Test
    void aReadmitWaitsForAWriteThatWasPreparedBeforeTheRestart() throws SQLException {
        rig.old.write("BEGIN; UPDATE boxes SET note = 'paid' WHERE id = 1; PREPARE TRANSACTION 'payment'");
        try {
            rig.forgetTheOldRun();
            rig.readmit().awaitWaiting("a prepared transaction");
        } finally {
            rig.old.write("COMMIT PREPARED 'payment'");
        }

        assertThat(rig.awaitRoutes().newRows(List.of("boxes"))).anyMatch(row -> row.contains("paid"));
    }

    @Test
    void anUnwrappedWriterIsListedBeforeItCommits() throws SQLException {
        try (Connection job = rig.old.connectApplication()) {
            job.setAutoCommit(false);
            Database.execute(job, "SET application_name = 'payroll'; UPDATE boxes SET note = 'paid' WHERE id = 1");
            rig.awaitFacts(facts -> facts.move().writers().contains("application (payroll)"));
        }
    }

    private void changesNothingWhileHeldUp(Database store, Runnable order) throws SQLException {
        List<List<Standing.Fence>> before = fences();
        try (var _ = pastTheFence(store)) {
            order.run();
            rig.awaitWaiting("(application, report)");
            assertThat(fences()).isEqualTo(before);
        }
        rig.awaitRoutes();
    }

    private List<List<Standing.Fence>> fences() {
        return Stream.of(true, false)
                .map(isOld -> rig.side(isOld).fences().read().orElseThrow().fences())
                .toList();
    }

    /** As a transaction on any slice that is open in this store. The rig moves all slices at once, so it may have none. */
    private static Connection pastTheFence(Database store) throws SQLException {
        Connection report = store.connectApplication();
        report.setAutoCommit(false);
        Database.execute(
                report,
                Names.of(Fixtures.DATASET)
                        .template()
                        .fill("SET application_name = 'report'; SELECT pg_advisory_xact_lock_shared(${fenceLock})"));
        return report;
    }
}
