package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store that survives a move comes back on an earlier disk, while a reader holds up the drop of the other's tables. */
class RestoreAtTheEndOfAMoveTest {
    private static final String TRIES = "SELECT tries::text FROM jobs WHERE id = 1";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
                INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 4) i""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        next = Database.newStore();
        rig.next.add(next);
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSurvivorIsGivenTheWritesThatItLacks(boolean contract) throws SQLException {
        rig.start().fill();
        Database survivor = contract ? rig.cutOver().next.getFirst() : rig.old;
        Database other = contract ? rig.old : next;
        Database.Backup earlier = rig.awaitMark().backUp(survivor);
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 5}"));
        Rig.served(rig.send(Kind.DELETE, "2", null));
        String tombstone = Names.of(Fixtures.DATASET).template().fill("SELECT k1 FROM ${state}.versions WHERE k1 = 2");
        for (int sweep = 0; sweep < 20 && !other.texts(tombstone).isEmpty(); sweep++) {
            rig.sweep();
        }
        assertThat(other.texts(tombstone)).isEmpty();
        Rig.served(rig.send(Kind.DELETE, "3", null));
        Rig.served(rig.send(Kind.PUT, "5", "{\"tries\": 1}"));
        if (contract) {
            rig.beginContract().awaitFacts(facts -> facts.move().alone());
        }

        restoreWhileTheDropWaits(earlier, other, contract ? rig::commitContract : rig::commitRemoval);

        rig.awaitFacts(facts -> facts.admitted() && facts.move() == null);
        assertThat(survivor.texts("SELECT jobs::text FROM jobs ORDER BY id"))
                .containsExactly("(1,5)", "(4,0)", "(5,1)");
    }

    @Test
    void contractKeepsTheOldTablesIfTheNewStoreCannotTakeOne() throws SQLException {
        Database.Backup earlier = rig.start().fill().cutOver().awaitMark().backUp(next);

        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 5}"));
        rig.beginContract().awaitFacts(facts -> facts.move().alone());

        restoreWhileTheDropWaits(
                earlier.writtenAtOnce("ALTER TABLE jobs ADD CHECK (tries < 5)"), rig.old, rig::commitContract);

        assertTheWriteIsKept(next, rig.old);
    }

    @Test
    void aRemovalKeepsTheNewTablesIfNoJournalReachesTheDisk() throws SQLException {
        Database.Backup earlier = rig.backUp(rig.old);
        Rig.served(rig.start().fill().send(Kind.PATCH, "1", "{\"tries\": 5}"));

        restoreWhileTheDropWaits(earlier, next, rig::commitRemoval);

        assertTheWriteIsKept(rig.old, next);
    }

    private void restoreWhileTheDropWaits(Database.Backup earlier, Database other, Runnable end) throws SQLException {
        try (Connection report = other.connectApplication()) {
            report.setAutoCommit(false);
            Database.execute(report, "SET application_name = 'report'; LOCK jobs IN ROW EXCLUSIVE MODE");
            end.run();
            rig.awaitWaiting("(application, report)");
            earlier.restore();
            rig.readmitAlone();
        }
    }

    private void assertTheWriteIsKept(Database survivor, Database other) throws SQLException {
        rig.awaitWaiting("is on a disk from before its move ended");
        assertThat(survivor.texts(Names.of(Fixtures.DATASET).template().fill("SELECT admitted FROM ${state}.boot")))
                .containsExactly("f");

        rig.stopClearing().awaitFacts(facts -> facts.admitted() && facts.move() == null);

        assertThat(survivor.texts(TRIES)).containsExactly("0");
        other.alter("SET switchback.stale_reads = on");
        assertThat(other.texts(TRIES)).containsExactly("5");
    }
}
