package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that we create shows a role more than the dataset's own tables do. */
class NoWiderRightsTest {
    private static final String PAY = """
            CREATE SCHEMA hr;
            CREATE TABLE hr.pay (id text PRIMARY KEY, amount integer);
            INSERT INTO hr.pay VALUES ('confidential', 1), ('confidential misfit', NULL);""";
    private static final String HIDDEN = "ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY;";
    private static final String DEFAULTS = """
            ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO application; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO application;
            ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO application;""";
    private static final String FAIL_IF_ANY_SHOWS = """
            DO $$
            DECLARE
              relation text;
              shows boolean;
            BEGIN
              FOR relation IN SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE relkind IN ('r', 'v') AND oid >= 16384 LOOP
                BEGIN
                  EXECUTE format('SELECT EXISTS (SELECT FROM %s t WHERE t::text ~ ''confidential'')', relation) INTO shows;
                  ASSERT NOT shows, relation || ' shows a hidden row';
                EXCEPTION WHEN insufficient_privilege THEN
                  NULL;
                END;
              END LOOP;
            END $$""";

    @Test
    void defaultPrivilegesGiveNothingOfOurs() throws SQLException {
        try (Rig rig =
                migrating(DEFAULTS + PAY + HIDDEN + "COMMENT ON SCHEMA hr IS 'switchback: trusts application.';")) {
            rig.database.write(FAIL_IF_ANY_SHOWS);
            assertThat(rig.database.texts("""
                            WITH ours AS (SELECT oid FROM pg_namespace WHERE nspname ~ '^switchback(fn|sql)?_')
                            SELECT oid::regnamespace::text FROM ours WHERE has_schema_privilege('application', oid, 'CREATE')
                            UNION ALL
                            SELECT relname FROM pg_class WHERE relnamespace IN (TABLE ours) AND has_table_privilege('application', oid, 'SELECT, INSERT, UPDATE, DELETE, TRIGGER')
                            UNION ALL
                            SELECT proname FROM pg_proc
                            WHERE pronamespace IN (TABLE ours) AND prosecdef AND prorettype = 'trigger'::regtype AND has_function_privilege('application', oid, 'EXECUTE')""")).isEmpty();
        }
    }

    @Test
    void rowSecurityBindsARoleThatMayReadAllData() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = migrating(PAY + HIDDEN)) {
                rig.database.alterAsSuperuser("GRANT pg_read_all_data TO application");
                rig.database.write(FAIL_IF_ANY_SHOWS);
            }
        });
    }

    @Test
    void andDoesSoInBothStoresOfAMove() throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = Way.MOVE.start(PAY + HIDDEN, "{dataset: {hr.pay: [id]}, to: {}}")) {
                Rig.served(run.fill().cutOver().send(Kind.PUT, "confidential too", "{}"));
                for (Database store : List.of(run.old(), run.next())) {
                    store.alterAsSuperuser("GRANT pg_read_all_data TO application");
                    store.write(FAIL_IF_ANY_SHOWS);
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT SELECT ON hr.pay TO application",
                "GRANT SELECT ON hr.pay TO application; GRANT USAGE ON SCHEMA hr TO application"
            })
    void theWaitingTableOutlastsNoRight(String rights) throws SQLException {
        try (Rig rig = migrating(PAY + rights)) {
            rig.database.alter("REVOKE ALL ON SCHEMA hr FROM application");
            rig.mirror();
            rig.database.write(FAIL_IF_ANY_SHOWS);
        }
    }

    @Test
    void aMovedTableHasNoRightsFromTheNewStoresDefaults() throws SQLException {
        String schema = """
                CREATE TABLE staff (id integer PRIMARY KEY, salary integer);
                REVOKE ALL ON staff FROM application; GRANT SELECT (id) ON staff TO application""";
        try (Migrating run = Way.MOVE.start(schema, "{dataset: {staff: [id]}, to: {}}")) {
            run.next().write("SELECT id FROM staff");
            assertThatThrownBy(() -> run.next().write("SELECT salary FROM staff"))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void norHasAPartitionThatAnAmendmentMakes() throws SQLException {
        String schema =
                "CREATE TABLE staff (id integer PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE first PARTITION OF staff FOR VALUES IN (1)";
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))
                .start()
                .fill()) {
            rig.old.alter(
                    "CREATE TABLE second PARTITION OF staff FOR VALUES IN (2); REVOKE ALL ON second FROM application");
            rig.awaitFault("schema_changed");
            rig.amend();
            assertThatThrownBy(() -> rig.next.getFirst().write("TABLE second"))
                    .hasMessageContaining("permission denied");
        }
    }

    private static Rig migrating(String schema) throws SQLException {
        Rig rig = new Rig(schema, Json.MAPPER.readTree("{\"hr.pay\": [\"id\"]}")).adopt();
        return rig.expand(rig.draft("ALTER TABLE hr.pay ALTER amount SET NOT NULL"))
                .copy();
    }

    /** Past 2^31 transactions an old row's age is negative. A table that a new one refers to has a new row in any case. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whoeverMayDumpTheDatasetGetsTheNewTablesAndNoOthers(boolean hasWrapped) throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE desks (id integer PRIMARY KEY, floor integer);
                CREATE TABLE floors (floor integer PRIMARY KEY);
                CREATE TABLE salaries (cents integer);
                REVOKE ALL ON floors, salaries FROM application""", Json.MAPPER.readTree("{\"desks\": [\"id\"]}")).adopt()) {
            rig.database.alter(
                    "GRANT USAGE ON SCHEMA switchback_things TO application; ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE ALL ON TABLES FROM application");
            rig.database.alterAsSuperuser(
                    hasWrapped
                            ? "ALTER FUNCTION age(xid) RENAME TO real_age; CREATE FUNCTION pg_catalog.age(xid) RETURNS integer RETURN -1"
                            : "");
            rig.expand(Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "CREATE TABLE seats (id integer PRIMARY KEY, floor integer REFERENCES floors) PARTITION BY HASH (id); CREATE TABLE all_seats PARTITION OF seats FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
                     "tables": {"seats": {"record_key": ["id"]}}, "record": "SELECT id, floor FROM seats"}""")));

            assertThat(rig.database.texts("""
                    SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND has_table_privilege('application', format('%I.%I', schemaname, tablename), 'SELECT')""")).containsExactlyInAnyOrder("desks", "seats", "all_seats");
        }
    }
}
