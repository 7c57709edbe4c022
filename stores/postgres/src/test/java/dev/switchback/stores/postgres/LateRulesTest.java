package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.LockAttempt;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rules that a move's old store enforces for the new one, at the moment when it stops. */
class LateRulesTest {
    private static final String PEOPLE = """
            CREATE TABLE people (id integer PRIMARY KEY, manager integer REFERENCES people ON DELETE SET NULL, salary integer);
            INSERT INTO people VALUES (%d, NULL, 1), (%<d + 2, %<d, 1);
            ALTER TABLE people ADD CONSTRAINT "is; paid" CHECK (salary >= 0) NOT VALID;
            COMMENT ON CONSTRAINT "is; paid" ON people IS 'by law'""";

    /** The deadline is for a writer that has missed the step's only try. */
    private static final String COMMIT_ONCE_AWAITED = """
            DO $$ BEGIN
              WHILE clock_timestamp() < statement_timestamp() + interval '10 s'
                AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
              LOOP PERFORM pg_sleep(0.001); END LOOP;
            END $$; COMMIT""";

    private MoveRig rig;
    private Database next;

    private void cutOver(Integer... firstIds) throws SQLException {
        rig = new MoveRig(
                Stream.of(firstIds).map(PEOPLE::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        next = rig.start().fill().cutOver().next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theNewStoreHasThemOnceItsLinksServeAloneAndKeepsThem() throws SQLException {
        cutOver(2, 1);
        rig.beginContract().awaitFacts(facts -> facts.move().alone());
        requireRules();
        next.write("DELETE FROM people WHERE id = 1");
        assertThat(next.texts("SELECT id FROM people WHERE manager IS NULL ORDER BY 1"))
                .containsExactly("2", "3");

        rig.contract();
        requireRules();
        assertThat(next.texts("SELECT obj_description(oid) FROM pg_constraint WHERE conname = 'is; paid'"))
                .containsExactly("by law");
    }

    @Test
    void aCheckSeesAGeneratedColumnAndBindsOnlyIfItIsEnforced() throws SQLException {
        rig = new MoveRig("""
                DO $$ DECLARE has_both boolean := current_setting('server_version_num')::integer >= 180000; BEGIN
                  EXECUTE format('CREATE TABLE pay (id integer PRIMARY KEY, gross integer, net integer GENERATED ALWAYS AS (gross - 10) %s)',
                                 CASE WHEN has_both THEN 'VIRTUAL' ELSE 'STORED' END);
                  EXECUTE concat('ALTER TABLE pay ADD CONSTRAINT paid CHECK (net >= 0) NOT VALID',
                                 CASE WHEN has_both THEN ', ADD CHECK (gross < 50) NOT ENFORCED' END);
                END $$""", Json.MAPPER.readTree("{\"pay\": [\"id\"]}"));
        next = rig.start().fill().cutOver().next.getFirst();
        rig.beginContract().awaitFacts(facts -> facts.move().alone());

        assertThatThrownBy(() -> next.write("INSERT INTO pay VALUES (2, 1)")).hasMessageContaining("paid");
        next.write("INSERT INTO pay VALUES (3, 99)");
    }

    @Test
    void aWrongWriteThatCommitsWhileContractWaitsIsRefused() throws SQLException {
        cutOver(1);
        try (HeldSession writer = rig.begin("INSERT INTO people VALUES (9, NULL, -1)")) {
            rig.beginContract();
            writer.run(COMMIT_ONCE_AWAITED.replace("; COMMIT", "; SAVEPOINT awaited"));
            assertThatThrownBy(() -> writer.run("INSERT INTO people VALUES (10, -1, 1)"))
                    .hasFieldOrPropertyWithValue("SQLState", "23503");
            assertThat(writer.run("ROLLBACK TO awaited").commit()).isInstanceOf(Verdict.No.class);
        }
        rig.awaitFacts(facts -> facts.move().alone());

        assertThat(next.texts("SELECT id FROM people WHERE id = 9")).isEmpty();
    }

    @Test
    void aTriggerUnderAKeysActionSeesTheDepthThatItDidInTheOldStore() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE nodes (id integer PRIMARY KEY, parent integer REFERENCES nodes ON DELETE SET NULL, depth integer);
                INSERT INTO nodes VALUES (1, NULL), (2, 1), (3, NULL), (4, 3);
                CREATE FUNCTION deep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.depth := pg_trigger_depth(); RETURN NEW; END';
                CREATE TRIGGER deep BEFORE UPDATE ON nodes FOR EACH ROW EXECUTE FUNCTION deep()""", Json.MAPPER.readTree("{\"nodes\": [\"id\"]}"));
        Rig.served(rig.start().fill().wrapped("DELETE FROM nodes WHERE id = 1"));
        Rig.served(rig.cutOver().wrapped("DELETE FROM nodes WHERE id = 3"));

        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            assertThat(store.texts("SELECT depth FROM nodes")).containsExactly("2", "2");
        }
    }

    @Test
    void aLinkThatHasYetToContractFindsNoFaultWithThemAndStillCarriesACascade() throws SQLException {
        cutOver(2, 1);
        rig.side(false).fences().takeOverRules(new LockAttempt(0, Duration.ofSeconds(5)));

        assertThat(rig.beginHandoff(false).awaitRoutes().faults()).isEmpty();
        Rig.served(rig.send(Operation.Kind.DELETE, "2", null));
        assertThat(rig.old.texts("SELECT concat(id, manager) FROM people")).containsExactly("4");
    }

    @Test
    void aReadmitDuringContractWaitsForNoReader() throws SQLException {
        cutOver(1);
        try (Connection report = next.connectApplication()) {
            Database.execute(report, "BEGIN; SELECT FROM people");
            rig.forgetTheOldRun();
            rig.beginContract().readmit().awaitFacts(facts -> facts.move().alone());
            requireRules();
        }
    }

    @Test
    void norDoesItForANotNullThatIsNotValid() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE pay (id integer PRIMARY KEY, "Gross" integer);
                DO $$ BEGIN
                  EXECUTE format('ALTER TABLE pay ADD CONSTRAINT known %s NOT VALID',
                    CASE WHEN current_setting('server_version_num')::integer >= 180000 THEN 'NOT NULL "Gross"' ELSE 'CHECK ("Gross" IS NOT NULL)' END);
                END $$""", Json.MAPPER.readTree("{\"pay\": [\"id\"]}"));
        next = rig.start().fill().cutOver().next.getFirst();
        try (Connection report = next.connectApplication()) {
            Database.execute(report, "BEGIN; SELECT FROM pay");
            rig.forgetTheOldRun();
            rig.beginContract().readmit().awaitFacts(facts -> facts.move().alone());

            assertThatThrownBy(() -> next.write("INSERT INTO pay VALUES (2, NULL)"))
                    .hasMessageContaining("known");
            next.write("INSERT INTO pay VALUES (3, 1)");
        }
    }

    private void requireRules() {
        assertThatThrownBy(() -> next.write("INSERT INTO people VALUES (9, -1, 1)"))
                .hasFieldOrPropertyWithValue("SQLState", "23503");
        assertThatThrownBy(() -> next.write("INSERT INTO people VALUES (9, NULL, -1)"))
                .hasFieldOrPropertyWithValue("SQLState", "23514");
    }
}
