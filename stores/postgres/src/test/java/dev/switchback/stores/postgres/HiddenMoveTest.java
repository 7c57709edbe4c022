package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A row that moves to another partition while our setting is cleared has changed its key, and has not been deleted. */
class HiddenMoveTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String SCHEMA = partitioned("items") + """
            CREATE TABLE refunds (id integer CONSTRAINT refunded REFERENCES items ON UPDATE CASCADE ON DELETE CASCADE);
            INSERT INTO items VALUES (1), (2), (3);
            INSERT INTO refunds VALUES (1), (3)""";
    private static final String PUT_BACK_BY_ANOTHER_ROW = """
            MERGE INTO %2$s USING (VALUES (1), (2)) v(i) ON id = i WHEN MATCHED AND CASE id
              WHEN 1 THEN set_config('app.kept', current_setting(%1$s), true) || set_config(%1$s, '', true) IS NOT NULL
              ELSE set_config(%1$s, current_setting('app.kept'), true) IS NULL END
            THEN UPDATE SET id = -1""";

    /** The second row queues the writer's trigger: after the first row's triggers, and before the statement's. */
    private static final String PUT_BACK_BY_A_TRIGGER = """
            CREATE TEMPORARY TABLE mine (i integer) ON COMMIT DROP;
            CREATE FUNCTION pg_temp.put_back() RETURNS trigger LANGUAGE plpgsql
              AS $$BEGIN PERFORM set_config(%1$s, current_setting('app.kept'), true); RETURN NULL; END$$;
            CREATE TRIGGER put_back AFTER INSERT ON mine FOR EACH ROW EXECUTE FUNCTION pg_temp.put_back();
            WITH queued AS (INSERT INTO mine VALUES (1) RETURNING i)
            MERGE INTO %2$s USING (VALUES (1), (2)) v(i) ON id = i WHEN MATCHED AND CASE id
              WHEN 1 THEN set_config('app.kept', current_setting(%1$s), true) || set_config(%1$s, '', true) IS NOT NULL
              ELSE (SELECT i FROM queued) IS NULL END
            THEN UPDATE SET id = -1""";

    @ParameterizedTest
    @ValueSource(strings = {PUT_BACK_BY_ANOTHER_ROW, PUT_BACK_BY_A_TRIGGER})
    void inASplit(String form) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "%s", "record": "SELECT id FROM goods",
                     "tables": {"goods": {"record_key": ["id"], "rows": "SELECT id FROM record"}}}""".formatted(partitioned("goods")))));

            Throwable refusal = catchThrowable(() -> rig.database.write(hiddenMove(form, "goods")));
            assertThat(rig.database.texts("TABLE refunds")).containsExactly("1", "3");
            assertThat(refusal).hasMessageContaining("refunded");

            rig.database.write(deleteAndThenUpsert("goods"));
            assertThat(rig.database.texts("TABLE refunds")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {PUT_BACK_BY_ANOTHER_ROW, PUT_BACK_BY_A_TRIGGER})
    void inAMove(String form) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            rig.start().fill().cutOver();

            String outcome = rig.wrapped(hiddenMove(form, "items")).toString();
            assertThat(rig.old.texts("TABLE refunds")).containsExactly("1", "3");
            assertThat(outcome).contains("refunded");

            Rig.served(rig.wrapped(deleteAndThenUpsert("items")));
            assertThat(rig.old.texts("TABLE refunds")).containsExactly("1");
        }
    }

    private static String partitioned(String table) {
        return """
            CREATE TABLE %1$s (id integer PRIMARY KEY) PARTITION BY RANGE (id); \
            CREATE TABLE %1$s_low PARTITION OF %1$s FOR VALUES FROM (1) TO (1000); \
            CREATE TABLE %1$s_rest PARTITION OF %1$s DEFAULT;""".formatted(table);
    }

    private static String hiddenMove(String form, String table) {
        return form.formatted(Names.of(Fixtures.DATASET).setting("updating"), table);
    }

    /** The comment has the deleted row taken for a stray, but the next statement's row is not its other half. */
    private static String deleteAndThenUpsert(String table) {
        return """
                DELETE FROM %1$s /* merge */ WHERE id = 3;
                INSERT INTO %1$s VALUES (5);
                DELETE FROM %1$s /* merge */ WHERE id = 5;
                INSERT INTO %1$s VALUES (4) ON CONFLICT (id) DO UPDATE SET id = 4 /* merge */""".formatted(table);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aMergeThatReallyDeletesOneRowAndInsertsAnotherIsTaken() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "%s", "record": "TABLE goods", "tables": {"goods": {"record_key": ["id"]}}}""".formatted(partitioned("goods")))));

            assertThatCode(() -> rig.database.write("""
                    MERGE INTO goods USING (VALUES (3), (4)) v(i) ON id = i
                    WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (i)""")).doesNotThrowAnyException();
        }
    }
}
