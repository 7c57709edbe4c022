package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a role may do to its own session, or to a schema, gets it past no trigger and runs none of its code as our role. */
class OrdinaryRoleTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String SHOPS = """
            CREATE TABLE shops (id integer PRIMARY KEY); INSERT INTO shops VALUES (1), (2);
            CREATE TABLE items (id integer PRIMARY KEY, shop integer REFERENCES shops ON DELETE CASCADE, edits integer DEFAULT 0);
            INSERT INTO items VALUES (1, 1), (2, 2), (3, 2), (4, 2);
            CREATE FUNCTION remove(integer) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM items WHERE id = $1';
            ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO application;""";
    private static final String TO_GOODS =
            CasesTest.replace("id", "id bigint PRIMARY KEY, shop integer, edits integer");
    private static final String COUNTED = """
            CREATE TABLE items (id integer PRIMARY KEY, name text, edits integer DEFAULT 0); INSERT INTO items VALUES (1);
            CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edits := NEW.edits + 1; RETURN NEW; END';
            CREATE TRIGGER count_edit BEFORE UPDATE ON items FOR EACH ROW WHEN (NEW.name <> '') EXECUTE FUNCTION count_edit();
            ALTER TABLE items ENABLE ALWAYS TRIGGER count_edit;
            CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON items DEFERRABLE FOR EACH ROW EXECUTE FUNCTION count_edit();
            COMMENT ON TRIGGER at_commit ON items IS 'kept'""";
    private static final String LAND =
            "SELECT set_config('switchback.landing', 'on', true), set_config(%s, 'on', true);";

    @ParameterizedTest
    @EnumSource
    void noSettingKeepsAWriteFromTheOtherLayout(Way way) throws SQLException {
        try (Migrating run = way.start(SHOPS, TO_GOODS).fill()) {
            String forge = NAMES.template().fill("""
                    SELECT set_config('switchback.storing', '%d', true), set_config(${underWay}, concat('(storing ', max(last_value), ')'), true)
                    FROM pg_sequences WHERE sequencename = 'password';""");
            run.old().write(forge.formatted(0) + "UPDATE items SET edits = 7 WHERE id = 2");
            run.old().write(forge.formatted(0) + "SELECT remove(3)");
            run.old().write(forge.formatted(1) + "DELETE FROM shops WHERE id = 1");
            assertThat(run.newTexts(CasesTest.NEW_ROWS)).containsExactly("(2,2,7)", "(4,2,0)");
        }
    }

    @ParameterizedTest
    @EnumSource
    void norOpensAClosedLayout(Way way) throws SQLException {
        try (Migrating run = way.start(SHOPS, TO_GOODS).fill()) {
            assertThatThrownBy(() -> run.next().write("SET LOCAL switchback.storing = 0; DELETE FROM goods"))
                    .hasMessageContaining("switchback: ");
        }
    }

    @Test
    void onlyThisDatasetsLandingsPassTheUsersTriggers() throws SQLException {
        try (Migrating run =
                Way.MOVE.start(COUNTED, "dataset: {items: [id]}\nto: {}").fill()) {
            run.old().write(LAND.formatted(NAMES.setting("landing")) + "UPDATE items SET name = 'forged'");
            run.old()
                    .alter(LAND.formatted(Names.of("others").setting("landing"))
                            + "UPDATE items SET name = 'by a cascade'");
            assertThat(run.newTexts("SELECT edits FROM items")).containsExactly("2");

            run.verify().cutOver().write("UPDATE items SET name = 'cut over'");
            for (Database store : List.of(run.old(), run.next())) {
                assertThat(store.texts("SELECT edits FROM items")).containsExactly("3");
                assertThat(store.texts("""
                                SELECT concat_ws(' ', tgenabled, obj_description(oid)) FROM pg_trigger
                                WHERE tgname IN ('at_commit', 'count_edit') ORDER BY tgname""")).containsExactly("O kept", "A");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"public", "pg_temp, hr"})
    void aTemporaryTypeDoesNotStandInForARealOne(String path) throws SQLException {
        String schema = """
                CREATE SCHEMA hr; CREATE TYPE hr.grade AS ENUM ('junior');
                CREATE TABLE hr.people (id integer PRIMARY KEY, grade hr.grade NOT NULL);
                GRANT USAGE ON SCHEMA hr TO application; GRANT INSERT ON hr.people TO application;
                DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I SET search_path = %s', current_database()); END $$""".formatted(path);
        try (Migrating run = Way.SPLIT.start(schema, """
                        dataset: {hr.people: [id]}
                        to:
                          keep: [hr.people]
                          drop_at_contract: [hr.people.grade]
                          create: CREATE TABLE hr.posts (id integer PRIMARY KEY, grade text)
                          tables: {hr.posts: {record_key: [id]}}
                          record: SELECT id, coalesce(o.grade, 'junior')::hr.grade AS grade FROM hr.people LEFT JOIN hr.posts o USING (id)""")) {
            run.fill()
                    .cutOver()
                    .write("CREATE DOMAIN pg_temp.grade AS hr.grade CHECK (false); INSERT INTO hr.people VALUES (1)");
            assertThat(run.newTexts("SELECT grade FROM hr.posts")).containsExactly("junior");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT CREATE ON SCHEMA public TO PUBLIC                                                                              | REVOKE CREATE ON SCHEMA public FROM PUBLIC
            DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO PUBLIC', current_database()); END $$                      | REVOKE CREATE ON DATABASE
            GRANT CREATE ON SCHEMA public TO application                                                                         | REVOKE CREATE ON SCHEMA public FROM application
            DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO application', current_database()); END $$                 | REVOKE CREATE ON DATABASE
            CREATE FUNCTION cardinality(point[]) RETURNS integer RETURN 0; ALTER FUNCTION cardinality(point[]) OWNER TO application | DROP ROUTINE cardinality(point[])
            """)
    void aSearchPathThatOthersCanWriteIsRefused(String exposure, String remedy) throws SQLException {
        JsonNode tables = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
        try (Rig rig = new Rig(SHOPS, tables);
                Migrating adopted = Way.SPLIT.adopt(SHOPS, TO_GOODS);
                MoveRig moving = new MoveRig(SHOPS, tables)) {
            moving.next.add(Database.newStore());
            for (Database database : List.of(rig.database, adopted.old(), moving.next.getFirst())) {
                database.alterAsSuperuser(exposure);
            }
            for (ThrowingCallable step : List.<ThrowingCallable>of(rig::adopt, adopted::start, moving::start)) {
                assertThatThrownBy(step)
                        .isInstanceOfSatisfying(
                                ProblemException.class,
                                e -> assertThat(e.problem().blockers())
                                        .singleElement()
                                        .satisfies(blocker ->
                                                assertThat(blocker.next()).startsWith(remedy)));
            }
        }
    }

    @Test
    void aSchemasOwnerMayDeclareARoleTrusted() throws SQLException {
        try (Rig rig = new Rig(
                SHOPS + "; GRANT CREATE ON SCHEMA public TO application",
                Json.MAPPER.readTree("{\"items\": [\"id\"]}"))) {
            rig.database.alter("COMMENT ON SCHEMA public IS 'switchback: trusts application_2.'");
            Declaring.asRefused(rig::adopt, rig.database);
            assertThatCode(rig::adopt).doesNotThrowAnyException();
        }
    }
}
