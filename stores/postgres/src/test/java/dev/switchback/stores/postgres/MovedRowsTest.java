package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that leaves its partition is captured, though the client's text does not show what moved it. */
class MovedRowsTest {
    private static final String MERGE =
            "MERGE INTO items USING (VALUES (2)) v(i) ON id = i WHEN MATCHED THEN UPDATE SET id = -2";
    private static final String SCHEMA = """
            CREATE TABLE items (id integer PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE kept PARTITION OF items FOR VALUES FROM (1) TO (1000);
            CREATE TABLE discarded PARTITION OF items DEFAULT;
            CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER discard BEFORE INSERT ON discarded FOR EACH ROW EXECUTE FUNCTION discard();
            CREATE FUNCTION shifted() RETURNS boolean LANGUAGE sql AS '%s; SELECT true';
            INSERT INTO items VALUES (1), (2)""".formatted(MERGE);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT shifted()",
                "UPDATE items SET id = 1 WHERE id = 1 AND (SELECT shifted())",
                "PREPARE shift AS " + MERGE + "; EXECUTE shift",
                "DO 'BEGIN UPDATE items SET id = -2 WHERE id = 2; END'"
            })
    void itsRecordGetsAVersion(String statement) throws SQLException {
        try (Migrating run = Way.MOVE.adopt(SCHEMA, "{dataset: {items: [id]}, to: {}}")) {
            run.old().write(statement);
            assertThat(run.old().texts("SELECT id FROM items")).containsExactly("1");
            assertThat(run.old().texts("SELECT k1 FROM switchback_things.versions WHERE counter > 0"))
                    .contains("2");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s",
                "DO $$BEGIN %s; END$$",
                "PREPARE shift AS %s; EXECUTE shift",
                "CREATE FUNCTION pg_temp.shift() RETURNS void LANGUAGE sql AS $$%s$$; SELECT pg_temp.shift()"
            })
    void aWriterThatClearsOurSettingAndPutsItBackHidesNothing(String around) throws SQLException {
        String merge = """
                MERGE INTO items USING (VALUES (1), (2)) v(i) ON id = i WHEN MATCHED AND CASE id
                  WHEN 1 THEN set_config('app.kept', current_setting(%1$s), true) || set_config(%1$s, '', true) IS NOT NULL
                  ELSE set_config(%1$s, current_setting('app.kept'), true) IS NULL END
                THEN UPDATE SET id = -1""".formatted(Names.of(Fixtures.DATASET).setting("updating"));
        try (Migrating run =
                Way.MOVE.adopt(SCHEMA + "; DROP TRIGGER discard ON discarded", "{dataset: {items: [id]}, to: {}}")) {
            run.old().write(around.formatted(merge));
            assertThat(run.old().texts("SELECT k1 FROM switchback_things.versions WHERE counter > 0"))
                    .containsExactlyInAnyOrder("1", "-1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"''", "replace(current_setting(%1$s), '>', ' plain>')"})
    void aStatementThatSpoilsOurSettingFails(String value) throws SQLException {
        String spoils = ("set_config(%1$s, " + value + ", true) IS NOT NULL")
                .formatted(Names.of(Fixtures.DATASET).setting("updating"));
        try (Migrating run = Way.MOVE.adopt(SCHEMA, "{dataset: {items: [id]}, to: {}}")) {
            assertThatThrownBy(() -> run.old().write(MERGE.replace("MATCHED", "MATCHED AND " + spoils)))
                    .hasMessageContaining("was changed during a write to items");
            assertThat(run.old().texts("SELECT id FROM items")).containsExactly("1", "2");
        }
    }
}
