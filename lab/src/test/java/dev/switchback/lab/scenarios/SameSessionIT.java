package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A session of the port goes on through an outage or a handoff only as the session that it was. */
class SameSessionIT extends PortScenario {
    private static final String HELD =
            "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 7";

    private void moveNotes() {
        adopt(JdbcScenario.NOTES + "INSERT INTO notes SELECT generate_series(1, 9)", "{notes: {record_key: [id]}}");
        startMove();
    }

    @Test
    void inTheOldStoresSilenceAHeldCursorGoesOnAndNoLockIsLeftBehind() {
        moveNotes();
        handOver();
        SqlSession reader = closedAtTheEnd(new SqlSession(port(), 0));
        SqlSession worker = closedAtTheEnd(new SqlSession(port(), 0));
        reader.run("DECLARE job NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM notes ORDER BY id");

        cluster.freeze(Side.OLD.server);
        try {
            assertThat(reader.texts("FETCH 2 job")).containsExactly("1", "2");
            assertThatThrownBy(() -> worker.run("SELECT pg_advisory_lock(7)")).hasMessageStartingWith("57P01");
            awaitTrouble("store_unreachable", Side.OLD.server);
        } finally {
            cluster.thaw(Side.OLD.server);
        }
        awaitNoTrouble("store_unreachable");

        await("the lock is free", () -> store(Side.NEW).sum(HELD) == 0);
        assertThat(reader.texts("FETCH 2 job")).containsExactly("3", "4");
    }

    @Test
    void aListenerThatSleptThroughACutoverAndItsRollbackIsEnded() {
        moveNotes();
        SqlSession listener = closedAtTheEnd(new SqlSession(port(), 0));
        listener.run("LISTEN jobs");
        // It holds up no handoff.
        listener.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        listener.run("SELECT 1");
        handOver();
        handOver();

        assertThatThrownBy(() -> {
                    listener.run("COMMIT");
                    listener.run("SELECT 1");
                    listener.run("SELECT 2");
                })
                .hasMessageStartingWith("57P01");
    }
}
