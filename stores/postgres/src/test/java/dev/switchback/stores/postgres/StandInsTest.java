package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.spec.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandInsTest {
    private static final String SLIPS = "CREATE TABLE slips (staff_id bigint %s ON DELETE CASCADE, month text,"
            + " gross numeric NOT NULL, PRIMARY KEY (staff_id, month))";
    private static final Plan SPLIT = Fixtures.plan(
            Fixtures.yaml("cases/json-to-table/plan.yaml").get("to").asObject());

    private Rig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = Rig.ofCase("json-to-table").adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aReaderOfTheOldTableDoesNotHoldUpExpand() throws SQLException {
        try (Connection reader = rig.database.connectApplication()) {
            reader.setAutoCommit(false);
            Database.execute(reader, "SELECT FROM staff");
            rig.expand(SPLIT);
        }
        assertThat(rig.database.texts("SELECT count(*) FROM slips")).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REFERENCES staff", "references /* the parent */ public.\"staff\"(id)"})
    void theKeyEndsOnTheRealTable(String reference) throws SQLException {
        assertThat(keysAfter(SLIPS.formatted(reference) + " -- no semicolon")).containsExactly("slips staff c");
    }

    @Test
    void soDoesOneThatTheTextHides() throws SQLException {
        assertThat(keysAfter("DO 'BEGIN " + SLIPS.formatted("REFERENCES staff") + "; END'"))
                .containsExactly("slips staff c");
    }

    @Test
    void andOneOfATableThatHoldsNoRecords() throws SQLException {
        assertThat(keysAfter(SLIPS.formatted("REFERENCES staff")
                        + "; CREATE TABLE notes (staff_id bigint REFERENCES staff)"))
                .containsExactly("notes staff a", "slips staff c");
    }

    private List<String> keysAfter(String create) throws SQLException {
        rig.expand(SPLIT.creating(create)).copy().verify();
        assertThat(rig.database.texts("SELECT relname FROM pg_class WHERE relname LIKE 'stand_in%'"))
                .isEmpty();
        return rig.database.texts("SELECT concat_ws(' ', conrelid::regclass, confrelid::regclass, confdeltype)"
                + " FROM pg_constraint WHERE contype = 'f' AND convalidated AND conname <> 'cascade_stop' ORDER BY 1");
    }
}
