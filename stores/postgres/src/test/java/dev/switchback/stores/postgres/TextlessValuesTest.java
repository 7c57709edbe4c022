package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that do not read back from their own text. */
class TextlessValuesTest {

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTsqueryArrivesAsItWas() throws SQLException {
        assertArrives("tsquery", "'a'::tsquery && ('b'::tsquery && 'c'::tsquery)");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesASeg() throws SQLException {
        assertArrives("seg", "'1234567'::seg");
    }

    private static void assertArrives(String type, String value) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE kept (id int PRIMARY KEY)")) {
            rig.next.add(Database.newStore());
            for (Database store : List.of(rig.old, rig.next.getFirst())) {
                store.alterAsSuperuser("CREATE EXTENSION seg");
            }
            rig.old.alter("ALTER TABLE kept ADD value %s; INSERT INTO kept VALUES (1, %s)".formatted(type, value));
            rig.start().fill().cutOver();

            assertThat(rig.next.getFirst().texts("SELECT value = (%s) FROM kept".formatted(value)))
                    .containsExactly("t");
        }
    }
}
