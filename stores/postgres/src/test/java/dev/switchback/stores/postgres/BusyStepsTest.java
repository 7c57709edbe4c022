package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A step that took one lock and then wanted another would be defeated, each time, by short transactions that have the second and want the first. */
class BusyStepsTest {
    /** Each transaction goes on to its write as soon as it is in a step's way. The deadline is for a step that never ends. */
    private static final String TRANSACTIONS = """
            DO $$ BEGIN
              WHILE clock_timestamp() < statement_timestamp() + interval '150 s' AND EXISTS (SELECT FROM busy) LOOP
                PERFORM {first};
                WHILE clock_timestamp() < transaction_timestamp() + interval '100 ms'
                  AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
                LOOP PERFORM pg_sleep(0.001); END LOOP;
                UPDATE boxes SET turns = turns + 1;
                COMMIT;
              END LOOP;
            END $$""";

    private MoveRig rig;

    private interface Step {
        void run() throws SQLException;
    }

    @BeforeEach
    void adopt() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE boxes (id serial PRIMARY KEY, turns integer);
                CREATE TABLE busy AS SELECT;
                GRANT USAGE ON boxes_id_seq TO application;
                INSERT INTO boxes (turns) VALUES (0)""", Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aMoveStartsUnderTransactionsThatDrawAnIdFirst() throws Exception {
        endsUnder("nextval('boxes_id_seq')", rig::start);
    }

    @Test
    void andIsRemovedUnderThoseThatReadFirst() throws Exception {
        rig.start().fill();
        endsUnder("FROM boxes", rig::remove);
    }

    @Test
    void aReaderThatHoldsUpContractsLastStepIsNamed() throws SQLException {
        rig.start().fill().cutOver();
        try (Connection report = rig.next.getFirst().connectApplication()) {
            Database.execute(report, "SET application_name = 'report'; BEGIN; SELECT FROM boxes");
            rig.commitContract().awaitWaiting("(application, report)");
        }
        rig.awaitFacts(facts -> facts.move() == null);
    }

    private void endsUnder(String first, Step step) throws Exception {
        try (Connection application = rig.old.connectApplication()) {
            FutureTask<Boolean> traffic = new FutureTask<>(() -> {
                Database.execute(application, TRANSACTIONS.replace("{first}", first));
                return true;
            });
            Thread.startVirtualThread(traffic);
            try {
                while (!traffic.isDone() && !hasTurned()) {
                    Thread.sleep(5);
                }
                step.run();
            } finally {
                rig.old.alter("DELETE FROM busy");
            }
            traffic.get();
        }
        assertThat(hasTurned()).isTrue();
    }

    private boolean hasTurned() throws SQLException {
        return !rig.old.texts("SELECT id FROM boxes WHERE turns > 0").isEmpty();
    }
}
