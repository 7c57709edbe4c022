package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application's own migrations, while a table and the one that replaces it are both written. */
class WindowChangesTest {
    private static final String WIDEN = "ALTER TABLE people ALTER id TYPE bigint";
    private static final String PARTITION = "ALTER TABLE people PARTITION BY HASH (id) PARTITIONS 2";

    private static Rig verified(String alter) throws SQLException {
        Rig rig = new Rig("""
                CREATE TABLE people (id int PRIMARY KEY, name varchar(5), age int);
                INSERT INTO people VALUES (1, 'Ana', 30), (2, 'Bo', 40)""", Json.MAPPER.readTree("{\"people\": [\"id\"]}")).adopt();
        return rig.expand(rig.draft(alter)).copy().verify();
    }

    private static List<String> tablesWith(Rig rig, String index) throws SQLException {
        return rig.database.texts("SELECT indrelid::regclass::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid"
                + " WHERE indisvalid AND relname = " + Sql.literal(index));
    }

    @ParameterizedTest
    @CsvSource({WIDEN + ", false", WIDEN + ", true", PARTITION + ", false", PARTITION + ", true"})
    void oneAmendGivesBothTablesANewColumnAndItsRules(String alter, boolean cutOver) throws SQLException {
        try (Rig rig = cutOver ? verified(alter).cutOver() : verified(alter)) {
            rig.database.alter("""
                    ALTER TABLE people ADD nick text; UPDATE people SET nick = name;
                    ALTER TABLE people ALTER nick SET NOT NULL, ADD CONSTRAINT adult CHECK (age > 17);
                    CREATE INDEX "By nick" ON people (lower(nick)) WHERE age > 0;
                    CREATE UNIQUE INDEX once ON people (name, id)""");
            rig.amend().verify();

            assertThat(tablesWith(rig, "By nick")).hasSize(2);
            assertThat(tablesWith(rig, "once")).hasSize(2);
            for (Runnable step : List.<Runnable>of(
                    rig::cutOver, rig::rollBack, () -> rig.cutOver().verify().contract())) {
                step.run();
                assertThatThrownBy(() -> rig.database.write("UPDATE people SET age = 3"))
                        .hasMessageContaining("adult");
                assertThatThrownBy(() -> rig.database.write("UPDATE people SET nick = NULL"))
                        .hasMessageContaining("not-null");
            }
        }
    }

    @Test
    void anIndexThatTheNewTableCannotHaveStopsNoAmendment() throws SQLException {
        try (Rig rig = verified(PARTITION)) {
            rig.database.alter("CREATE UNIQUE INDEX once ON people (name); ALTER TABLE people ADD nick text");

            assertThat(rig.amend().get("1").record()).contains("nick");
            assertThat(tablesWith(rig, "once")).containsExactly("people");
        }
    }

    @ParameterizedTest
    @CsvSource({WIDEN + ", false", WIDEN + ", true", PARTITION + ", true"})
    void amendWidensAColumnInBothTables(String alter, boolean cutOver) throws SQLException {
        try (Rig rig = cutOver ? verified(alter).cutOver() : verified(alter)) {
            rig.database.alter("ALTER TABLE people ADD nick text; UPDATE people SET nick = 'kept'");
            rig.inspectAmendment(
                            "BEGIN; -- Alter field\nALTER TABLE \"people\" ALTER COLUMN \"name\" TYPE varchar(12); COMMIT;")
                    .refit();
            rig.database.write("UPDATE people SET name = 'Anastasia' WHERE id = 1");
            rig.patch("2", "{\"name\": \"Bonaventure\"}");
            rig.inspectAmendment("alter table people alter name type text")
                    .refit()
                    .verify();

            for (Runnable step : List.<Runnable>of(
                    rig::cutOver, rig::rollBack, () -> rig.cutOver().verify().contract())) {
                step.run();
                assertThat(rig.database.texts("SELECT concat_ws(' ', name, pg_typeof(name), nick) FROM people"))
                        .containsExactlyInAnyOrder("Anastasia text kept", "Bonaventure text kept");
            }
        }
    }

    @Test
    void anyOtherChangeOfTypeMustWait() throws SQLException {
        try (Rig rig = verified(WIDEN)) {
            rig.database.alter("CREATE VIEW names AS SELECT name FROM people");
            Map.of(
                            "ALTER name TYPE varchar(4)", "after contract",
                            "ALTER age TYPE bigint", "after contract",
                            "ALTER name TYPE text USING upper(name)", "no conversion",
                            "ALTER name TYPE text CHECK (true)", "the type text CHECK",
                            "DROP age", "takes only",
                            "ALTER name TYPE text", "view names")
                    .forEach((action, cause) -> assertThatThrownBy(
                                    () -> rig.inspectAmendment("ALTER TABLE people " + action))
                            .isInstanceOf(ProblemException.class)
                            .hasMessageContaining(cause));
            for (String action : List.of("ALTER age TYPE bigint", "DROP age")) {
                assertThatThrownBy(() -> rig.database.alter("ALTER TABLE people " + action))
                        .hasMessageContainingAll("reshape", "wait");
            }
        }
    }

    @Test
    void aRollbackTakesAnIndexAndARequiredColumnAlongUnasked() throws SQLException {
        try (Rig rig = verified(WIDEN).cutOver()) {
            rig.database.alter("""
                    ALTER TABLE people ADD nick text DEFAULT 'none' NOT NULL; ALTER TABLE people ALTER nick DROP DEFAULT;
                    CREATE INDEX by_nick ON people (nick)""");

            assertThat(tablesWith(rig.rollBack(), "by_nick")).hasSize(2);
            assertThat(rig.database.texts("SELECT DISTINCT pg_typeof(id) || nick FROM people"))
                    .containsExactly("integernone");
        }
    }
}
