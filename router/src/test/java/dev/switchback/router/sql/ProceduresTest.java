package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A procedure runs once, in a block unless it can commit. */
class ProceduresTest extends PortFixture {
    private static final String PROCEDURES = """
            CREATE SEQUENCE tickets;
            CREATE SCHEMA jobs;
            CREATE PROCEDURE jobs."Draw"(commits boolean DEFAULT true) LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO notes VALUES (nextval('tickets'));
              IF commits THEN COMMIT; END IF;
            END $$;
            CREATE PROCEDURE relay(n int) LANGUAGE plpgsql AS $$ BEGIN
              IF n > 0 THEN CALL relay(n - 1); ELSE CALL jobs."Draw"(); END IF;
            END $$;
            CREATE PROCEDURE undo() LANGUAGE plpgsql AS $$ BEGIN
              PERFORM nextval('tickets');
              DO 'BEGIN ROLLBACK; END';
            END $$;
            CREATE PROCEDURE tidy() LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('tickets'); VACUUM notes; END $$;
            CREATE PROCEDURE gates(INOUT held bigint DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN
              -- It does not; COMMIT; and says so.
              PERFORM 'no; COMMIT;';
              SELECT count(*) INTO held FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock';
            END $$""";

    @BeforeEach
    void makeProcedures() {
        store.execute(PROCEDURES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD"})
    void itDrawsAsOftenAsOnAServer(String mode) {
        store.turn(mode);
        StandInStore plainStore = new StandInStore();
        plainStore.execute(PROCEDURES);
        try (RawClient through = client();
                RawClient plain = new RawClient(StandInStore.PORT, plainStore.name)) {
            for (String sql : List.of(
                    "DO $$ BEGIN INSERT INTO notes VALUES (nextval('tickets')); COMMIT; END $$",
                    "/* ; */ call jobs.\"Draw\"();",
                    "CALL jobs.\"Draw\"(false)",
                    "CALL RELAY(2)",
                    "DO LANGUAGE plpgsql $$ BEGIN CALL relay(0); END $$",
                    "CALL undo()",
                    "CALL tidy()",
                    "CALL relay(0); SELECT 1",
                    "CALL absent()",
                    "SELECT nextval('tickets'), set_config('transaction_isolation', 'serializable', true)")) {
                assertThat(through.ask(sql)).as(sql).isEqualTo(plain.ask(sql));
                assertThat(through.send(run(sql).andThen(SYNC)).read())
                        .as(sql)
                        .isEqualTo(plain.send(run(sql).andThen(SYNC)).read());
                assertThat(store.texts("TABLE tickets")).as(sql).isEqualTo(plainStore.texts("TABLE tickets"));
            }
        }
        assertThat(store.ids()).isNotEmpty().isEqualTo(plainStore.ids());
    }

    @Test
    void oneThatCannotCommitHoldsTheGate() {
        try (RawClient client = client()) {
            assertThat(client.ask("CALL gates()")).contains("D:1");
        }
    }

    @Test
    void afterCutoverOneThatDoesNotComeToItsCommitIsTaken() {
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            store.turn("NEW");

            assertThat(client.ask("CALL jobs.\"Draw\"(false)")).isEqualTo("C:CALL Z:I");
            assertThat(client.ask("CALL jobs.\"Draw\"()")).isEqualTo("E:0A000 Z:I");
        }
        assertThat(store.ids()).containsExactly("1");
        assertThat(router.calls).contains("land");
    }

    /** That is the call which has a commit wait for the standbys, and be heard if the wait is cancelled. */
    @ParameterizedTest
    @ValueSource(strings = {"CALL relay(0)", "CREATE INDEX CONCURRENTLY ON notes (body)"})
    void whatCommitsByItselfIsAcknowledgedOnlyAfterAConfirmingCommit(String sql) {
        router.beforeCommitSql = "SELECT 1 / 0";
        try (RawClient client = client()) {
            assertThat(client.ask(sql)).isEqualTo("E:08007 Z:I");
        }
    }

    @Test
    void aConcurrentDetachRunsOnlyOutsideAMove() {
        String detach = "ALTER TABLE days DETACH PARTITION monday CONCURRENTLY";
        store.execute(
                "CREATE TABLE days (day int) PARTITION BY LIST (day); CREATE TABLE monday PARTITION OF days FOR VALUES IN (1)");
        router.aroundProcedure = new Entry.AroundProcedure("SELECT ''", "SELECT $1::text");
        try (RawClient client = client()) {
            for (String mode : List.of("OLD", "NEW")) {
                store.turn(mode);

                assertThat(client.ask(detach)).as(mode).isEqualTo("E:0A000 Z:I");
                assertThat(client.send(run(detach).andThen(SYNC)).read())
                        .as(mode)
                        .endsWith("E:0A000 Z:I");
                assertThat(store.texts("SELECT inhdetachpending::text FROM pg_inherits"))
                        .containsExactly("false");
            }
            store.turn("ALONE");

            assertThat(client.ask(detach)).isEqualTo("C:ALTER TABLE Z:I");
        }
    }

    @Test
    void thatCommitWaitsEvenIfTheSessionsOwnDoNot() {
        router.beforeCommitSql = "SELECT 1 / (current_setting('synchronous_commit') <> 'on')::int";
        try (RawClient client = client()) {
            client.ask("SET synchronous_commit = local");

            assertThat(client.ask("CALL relay(0)")).isEqualTo("E:08007 Z:I");
            assertThat(client.ask("CREATE INDEX CONCURRENTLY ON notes (body)")).isEqualTo("C:CREATE INDEX Z:I");
            assertThat(client.ask("SHOW synchronous_commit")).contains("D:local");
        }
    }
}
