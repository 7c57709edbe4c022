package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A record's new rows never depend on when it was copied. */
class ClockWordsInRecordsTest {
    private static final String TASKS = """
            CREATE TABLE tasks (id integer PRIMARY KEY, due text, note text);
            INSERT INTO tasks VALUES (1, '2026-01-01', 'do it today');""";
    private static final String PLAN = """
            dataset: {tasks: [id]}
            to:
              create: CREATE TABLE deadlines (id integer PRIMARY KEY, due text, note text, moment timestamptz)
              tables:
                deadlines: {record_key: [id], rows: "SELECT id, due, note, nullif(due, 'tomorrow')::timestamptz AS moment FROM record"}
              record: SELECT id, due, note FROM deadlines""";

    @ParameterizedTest
    @EnumSource
    void aWordThatTheMappingTakesForATimeMakesAMisfit(Way way) throws SQLException {
        try (Migrating run = way.start(TASKS, PLAN)) {
            run.write("INSERT INTO tasks VALUES (2, 'now'), (3, 'Today 10:00'), (4, 'tomorrow')");
            assertThat(run.fill().faultyKeys("misfits")).containsExactly("2", "3");
            run.write("DELETE FROM tasks WHERE id IN (2, 3)");
            assertThat(run.verify().cutOver().newTexts("SELECT id FROM deadlines ORDER BY 1"))
                    .containsExactly("1", "4");
        }
    }
}
