package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.LoneDump;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import org.junit.jupiter.api.Test;

/** A dump that was taken during a move is restored where no agent will see it. */
class StagingCopyTest {
    private static final String SCHEMA = """
            CREATE TABLE jobs (id serial PRIMARY KEY, tries integer); INSERT INTO jobs (tries) VALUES (0);
            CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tries := NEW.tries * 2; RETURN NEW; END';
            CREATE TRIGGER twice BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION twice()""";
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
}
