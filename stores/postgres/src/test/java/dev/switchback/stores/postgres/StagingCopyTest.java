package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.LoneDump;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A dump that was taken during a move is restored where no agent will see it. */
class StagingCopyTest {
    private static final String SCHEMA = """
            CREATE TABLE jobs (id serial PRIMARY KEY, tries integer); INSERT INTO jobs (tries) VALUES (0);
            CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tries := NEW.tries * 2; RETURN NEW; END';
            CREATE TRIGGER twice BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION twice()""";
    private static final String TASKS = """
            ;CREATE TABLE tasks (id integer PRIMARY KEY, job integer CONSTRAINT of_job REFERENCES jobs ON DELETE CASCADE,
              earlier integer CONSTRAINT follows REFERENCES jobs) PARTITION BY RANGE (id);
            CREATE TABLE first_tasks PARTITION OF tasks FOR VALUES FROM (0) TO (10); INSERT INTO tasks VALUES (1, 1, 1);
            COMMENT ON CONSTRAINT of_job ON tasks IS 'whose it is'""";
    private static final String KEYS = """
            ;ALTER TABLE jobs ADD parent integer CONSTRAINT under REFERENCES jobs, ADD CONSTRAINT few CHECK (tries < 9) NOT VALID;
            GRANT ALL ON jobs_id_seq TO PUBLIC""";
    private static final String RULES = """
            SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
            FROM pg_constraint WHERE conrelid >= 16384
            UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
            UNION ALL SELECT nspname FROM pg_namespace WHERE nspname LIKE 'switchback%' ORDER BY 1""";
    private static final String FREEING = "SELECT " + Names.of(Fixtures.DATASET).code() + ".free_this_copy()";

    @Test
    void itsRefusalNamesAStatementThatFreesItButNotTheOriginal() throws Exception {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                        .start()
                        .fill();
                Database untouched = new Database(SCHEMA);
                Database copy = rig.old.emptySibling()) {
            LoneDump.copy(rig.old.url(), copy.url());
            assertThatThrownBy(() -> copy.write("UPDATE jobs SET tries = 1")).hasMessageContaining(FREEING);
            assertThatThrownBy(() -> rig.old.alter(FREEING)).hasMessageContaining("takes part in a move");

            copy.alter(FREEING);

            copy.write("UPDATE jobs SET tries = 1");
            assertThat(copy.texts("SELECT tries FROM jobs")).containsExactly("2");
            assertThat(copy.dumpOfSchema()).isEqualTo(untouched.dumpOfSchema());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDumpOfEitherStoreIsFreedInEveryPhase(boolean ofAGroup) throws Exception {
        String change = "ALTER TABLE tasks DROP CONSTRAINT follows";
        JsonNode tables = Json.MAPPER.readTree("{\"jobs\": [\"id\"]}");
        String schema = SCHEMA + (ofAGroup ? TASKS : "") + KEYS;
        try (MoveRig rig = ofAGroup ? MoveRig.ofGroup(schema) : new MoveRig(schema, tables);
                Database untouched = new Database(schema)) {
            rig.start().fill();
            assertFreed(untouched, rig.old, rig.next.getFirst());
            if (ofAGroup) {
                rig.old.alter(change);
                untouched.alter(change);
                rig.amend();
            }
            assertFreed(untouched, rig.cutOver().old, rig.next.getFirst());
            assertFreed(untouched, rig.rollBack().old, rig.next.getFirst());
            assertFreed(untouched, rig.verify().cutOver().detach().old, rig.next.getFirst());
            rig.attachAgain()
                    .verify()
                    .cutOver()
                    .beginContract()
                    .awaitFacts(facts -> facts.move().alone());
            assertFreed(untouched, rig.next.getFirst());
            assertThat(rig.contract().next.getFirst().texts("SELECT conname FROM pg_constraint"))
                    .doesNotContain("follows");
        }
    }

    private static void assertFreed(Database untouched, Database... stores) throws Exception {
        for (Database store : stores) {
            try (Database copy = store.emptySibling()) {
                LoneDump.copy(store.url(), copy.url());

                copy.alter(FREEING);

                copy.write("INSERT INTO jobs (tries, parent) VALUES (1, 1)");
                assertThat(copy.texts("SELECT max(id) < 5000 FROM jobs")).containsExactly("t");
                assertThatThrownBy(() -> copy.write("UPDATE jobs SET parent = -1"))
                        .hasMessageContaining("under");
                assertThat(copy.texts(RULES)).isEqualTo(untouched.texts(RULES));
            }
        }
    }
}
