package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.LoneDump;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What we install does not keep a dump from restoring, with psql or with pg_restore. */
class DumpTest {
    private static final String SCHEMA = Fixtures.text("cases/json-to-table/schema.sql");
    private static final String PLAN = Fixtures.text("cases/json-to-table/plan.yaml");

    @ParameterizedTest
    @EnumSource
    void eachStoreRestoresWholeInEveryPhase(Way way) throws Exception {
        String plan = way == Way.SPLIT ? PLAN : "{dataset: {staff: [id]}, to: {}}";
        try (Migrating run = way.adopt(SCHEMA, plan)) {
            assertRestores(run.old());
            assertBothRestore(run.start());
            assertBothRestore(run.fill());
            assertBothRestore(run.cutOver());
            assertBothRestore(run.rollBack());
            assertRestores(run.cutOver().verify().contract().next());
        }
    }

    @Test
    void aShardWithAnIndexRestoresWholeDuringARebuild() throws Exception {
        try (Rig rig = Rig.ofCase("json-to-table").adopt()) {
            Indexed.attach(Indexed.feed(rig), 2, "TABLE record", Indexed.LAYOUT, new LayoutId(2));
            assertRestores(rig.database);
        }
    }

    @Test
    void theFunctionThatEarlierReleasesLeftIsDropped() throws Exception {
        try (Rig rig = Rig.ofCase("json-to-table").adopt()) {
            rig.database.alter(Names.of(Fixtures.DATASET).template().fill("""
                    CREATE FUNCTION ${sql}.begin(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                    COMMENT ON SCHEMA ${code} IS NULL"""));

            rig.follow();

            assertRestores(rig.database);
            assertThat(rig.database.texts("SELECT proname FROM pg_proc WHERE proname = 'begin'"))
                    .isEmpty();
        }
    }

    /** The statements leave what pg_restore does with --no-owner and --no-acl, when the tables' owner runs it. */
    @Test
    void ourObjectsGetTheirOwnerAndTheirRightsBack() throws Exception {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            // No agent sees a database while it is restored, and its looks would deadlock with these locks.
            rig.stopAgent();
            // A look that it had sent goes on in the server.
            while (!rig.old.texts("""
                    SELECT pid FROM pg_stat_activity
                    WHERE datname = current_database() AND application_name = 'switchback' AND state <> 'idle'""").isEmpty()) {
                Thread.sleep(10);
            }
            rig.old.alterAsSuperuser("""
                    DO $$ BEGIN EXECUTE (SELECT string_agg(statement, ';') FROM (
                      SELECT format('ALTER DATABASE %I OWNER TO clerk', current_database())
                      UNION ALL
                      SELECT format('ALTER SCHEMA %1$I OWNER TO clerk; REVOKE ALL ON SCHEMA %1$I FROM PUBLIC;'
                                    'REVOKE ALL ON ALL TABLES IN SCHEMA %1$I FROM PUBLIC; GRANT ALL ON ALL ROUTINES IN SCHEMA %1$I TO PUBLIC', nspname)
                      FROM pg_namespace WHERE nspname ~ '^switchback'
                      UNION ALL
                      SELECT format('ALTER TABLE %s OWNER TO clerk', oid::regclass) FROM pg_class
                      WHERE relnamespace::regnamespace::text ~ '^switchback' AND relkind IN ('r', 'v')
                      UNION ALL
                      SELECT format('ALTER ROUTINE %s OWNER TO clerk', oid::regprocedure) FROM pg_proc
                      WHERE pronamespace::regnamespace::text ~ '^switchback') s(statement)); END $$""");

            rig.startAgent()
                    .start()
                    .fill()
                    .old
                    .write(Names.of(Fixtures.DATASET).template().fill("""
                    DO $$ BEGIN EXECUTE format('LOCK %s IN ROW EXCLUSIVE MODE', (${sql}.enter('main', 0)).admission::json ->> 'gate'); END $$;
                    INSERT INTO jobs VALUES (1)"""));

            assertThat(rig.old.texts("""
                    SELECT proname FROM pg_proc
                    WHERE prosecdef AND prorettype = 'trigger'::regtype AND has_function_privilege('public', oid, 'EXECUTE')""")).isEmpty();
        }
    }

    private static void assertBothRestore(Migrating run) throws Exception {
        for (Database store : Stream.of(run.old(), run.next()).distinct().toList()) {
            assertRestores(store);
        }
    }

    private static void assertRestores(Database store) throws Exception {
        for (LoneDump.Format format : LoneDump.Format.values()) {
            try (Database copy = store.emptySibling()) {
                LoneDump.copy(store.url(), copy.url(), format);
                assertThat(contentOf(copy)).as("%s", format).isEqualTo(contentOf(store));
            }
        }
    }

    private static List<String> contentOf(Database store) throws SQLException {
        String triggers = "SELECT tgrelid::regclass || ' ' || tgname FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1";
        return Stream.concat(store.rowsOf(store.tables()).stream(), store.texts(triggers).stream())
                .toList();
    }
}
