package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows that pass both the port and our triggers, which only an agent's look can find. */
class PastThePortTest {
    private static final String STAFF =
            "CREATE TABLE staff (id int PRIMARY KEY, grade text); INSERT INTO staff VALUES (1, 'before')";
    private static final String LOAD = """
            ALTER TABLE staff DISABLE TRIGGER USER; UPDATE staff SET grade = 'loaded'; ALTER TABLE staff ENABLE TRIGGER USER""";

    @ParameterizedTest
    @ValueSource(strings = {LOAD, "CREATE TABLE temps () INHERITS (staff); INSERT INTO temps VALUES (2, 'inherited')"})
    void noVerdictStandsBesideThem(String change) throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(change);

            rig.awaitFacts(facts -> !facts.mirror().faults().isEmpty());
            assertThat(rig.verify().faults()).isNotEmpty();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLoadIsCarriedOnceItHasBeenSeen() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.old.alter(LOAD);

            assertThat(gradesOnceSeen(rig, rig.next.getFirst())).containsExactly("loaded");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soIsOneIntoTheStoreThatDoesNotServe() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.next.getFirst().alter(LOAD);

            assertThat(gradesOnceSeen(rig, rig.old)).containsExactly("loaded");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soIsALargeNewTableOfAGroup() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(STAFF).start().fill()) {
            rig.old.alter("CREATE TABLE archive AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 2000) n");
            rig.awaitFault("schema_changed").awaitEntries(0);

            assertThat(rig.next
                            .getFirst()
                            .texts("SELECT count(*) FROM "
                                    + Names.of(Fixtures.DATASET).move() + ".newcomers"))
                    .containsExactly("2000");
        }
    }

    private static List<String> gradesOnceSeen(MoveRig rig, Database store) throws SQLException {
        rig.awaitFault("verdict_void").awaitEntries(0);
        return store.texts("SELECT grade FROM staff");
    }

    private static MoveRig moving() throws SQLException {
        return new MoveRig(STAFF, Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .start()
                .fill();
    }
}
