package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However a session chose its tenant, it goes on as that tenant or not at all. */
class SameSessionTest extends PortFixture {
    private static final String ENDS = "E:57P01 closed";

    @BeforeEach
    void makeRoutines() {
        store.execute("""
                CREATE FUNCTION who() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.who', true) $$;
                CREATE FUNCTION choose(v text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.who', v, false) $$;
                CREATE FUNCTION by_format() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                  EXECUTE format('SET SESSION %I = %L', 'app.who', 'b'); END $$;
                CREATE FUNCTION by_variable() RETURNS void LANGUAGE plpgsql AS $$ DECLARE q text; BEGIN
                  q := format('SET %s = b', 'app.who'); EXECUTE q; END $$;
                CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$;
                CREATE FUNCTION evaluate(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || q; END $$;
                CREATE FUNCTION blank(c text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE q text := 'UPDATE notes'; BEGIN
                  IF c IS NULL THEN RAISE 'Set %', 'a column'; END IF;
                  q := q || ' SET ' || c || ' = NULL'; EXECUTE q; END $$""");
    }

    private static String goesOnAs(String who) {
        return who.equals("ends") ? ENDS : "T D:" + who + " C:SELECT 1 Z:I";
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            SET "app.who" = b                                                       | b
            SET SESSION "app.who" TO b                                              | b
            SET U&"app\\002ewho" = b                                                | ends
            SELECT set_config(E'app\\056who', 'b', false)                           | ends
            PREPARE s AS SELECT set_config($1, 'b', false); EXECUTE s('app.who')    | ends
            SELECT by_format()                                                      | ends
            SELECT by_variable()                                                    | ends
            SELECT run('SET app.who = b')                                           | ends
            SELECT evaluate($$choose('b')$$)                                        | b
            SET app.who = b; SELECT blank('body')                                   | b
            BEGIN; SET LOCAL app.who = b; COMMIT                                    | ``
            """)
    void atAHandoff(String choosing, String who) {
        try (RawClient client = client()) {
            assertThat(client.ask(choosing)).doesNotContain("E:");
            handOff("NEW");

            assertThat(client.ask("SELECT who()")).isEqualTo(goesOnAs(who));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            EXECUTE format('(SELECT 1 FROM %I) UNION (SELECT 1)', 'notes') | a
            EXECUTE E'\\nSELECT 1'                                         | a
            EXECUTE query_of('notes')                                      | a
            PERFORM r.execute FROM (SELECT true AS execute) r              | a
            EXECUTE E'\\nSET app.who = b'                                  | b
            EXECUTE same(q)                                                | ends
            EXECUTE query_of('notes'); EXECUTE q                           | ends
            EXECUTE setter_of('app.who')                                   | ends
            """)
    void afterDynamicSql(String body, String who) {
        store.execute("""
                CREATE FUNCTION query_of(t text) RETURNS text LANGUAGE sql AS $$ SELECT 'SELECT 1 FROM ' || t $$;
                CREATE FUNCTION setter_of(n text) RETURNS text LANGUAGE sql AS $$ SELECT 'SET ' || n || ' = b' $$;
                CREATE FUNCTION same(q text) RETURNS text LANGUAGE sql AS $$ SELECT q $$;
                CREATE FUNCTION act(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN %s; END $$""".formatted(body));
        try (RawClient client = client()) {
            assertThat(client.ask("SET app.who = a; SELECT act('SET app.who = b')"))
                    .doesNotContain("E:");
            handOff("NEW");

            assertThat(client.ask("SELECT who()")).isEqualTo(goesOnAs(who));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            SELECT count(*) INTO temp FROM notes                          | a
            INSERT INTO readings (id, temp) VALUES (1, 2)                 | a
            EXECUTE 'UPDATE ' || temp || ' SET n = n + 1'                 | a
            CREATE LOCAL TEMP TABLE t ()                                  | ends
            EXECUTE 'UPDATE ' || temp || '; ' || 'SET work_mem = 100'     | ends
            EXECUTE 'UPDATE ' || temp; EXECUTE '' || 'SET work_mem = 100' | ends
            """)
    void whenItsServerIsLostBesideATrigger(String body, String who) {
        store.execute("""
                CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE temp text; BEGIN %s; END $$;
                CREATE TRIGGER hooked AFTER INSERT ON notes EXECUTE FUNCTION hook()""".formatted(body));
        MortalHost host = new MortalHost(store, router);
        try (RawClient client = client()) {
            client.ask("SET app.who = a");
            client.ask("SELECT 1");
            host.shutDown();
            router.detachTo(otherHost());

            assertThat(client.ask("SELECT who()")).isEqualTo(goesOnAs(who));
        }
    }

    @Test
    void aSettingThatAViewMadeFollows() {
        store.execute("CREATE VIEW chooser AS SELECT set_config('app.who', 'b', false)");
        try (RawClient client = client()) {
            client.ask("TABLE chooser");
            handOff("NEW");

            assertThat(client.ask("SELECT who()")).isEqualTo(goesOnAs("b"));
        }
    }

    @Test
    void aSettingThatWasOnlyReadIsTheNextServersOwn() {
        StandInStore.asSuperuser("postgres", "ALTER DATABASE " + store.name + " SET app.who = first");
        try (RawClient client = client()) {
            client.ask("SELECT current_setting('app.who')");
            StandInStore.asSuperuser("postgres", "ALTER DATABASE " + store.name + " SET app.who = second");
            handOff("NEW");

            assertThat(client.ask("SELECT who()")).isEqualTo(goesOnAs("second"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            EXECUTE become('7MB')
            EXPLAIN ANALYZE EXECUTE become('7MB')
            UPDATE pg_settings SET setting = '7MB' WHERE name = 'work_mem'
            """)
    void whenItsServerIsLostUnasked(String setting) {
        MortalHost host = new MortalHost(store, router);
        try (RawClient client = client()) {
            client.ask("PREPARE become(text) AS SELECT set_config('work_mem', $1, false); EXECUTE become('5MB')");
            client.ask(setting);
            // This is answered only after the port has read the session's state.
            client.ask("SELECT 1");
            host.shutDown();
            router.detachTo(otherHost());

            assertThat(client.ask("SELECT current_setting('work_mem')")).isIn(goesOnAs("7MB"), ENDS);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SET app.who = a    | SET app.who = b; SET ROLE pg_database_owner; SET TIME ZONE 9 | a none
            SELECT 1           | SET app.who = b                                              | none
            SET app.who = a    | SELECT 1                                                     | a none
            SET app.who = a    | SELECT choose('b')                                           | ends
            SELECT choose('a') | SET app.who = b                                              | ends
            """)
    void afterACommitThatWasPreparedAndThenRefused(String before, String inside, String who) throws Exception {
        store.turn("NEW");
        router.prepares = true;
        router.hold("land");
        try (RawClient client = client()) {
            client.ask(before);
            client.ask("BEGIN; INSERT INTO notes VALUES (1); " + inside);
            client.send(query("COMMIT"));
            router.awaitHeld("land").complete(Optional.of(new SqlRefusal("40001", "the old store is down")));

            if (who.equals("ends")) {
                assertThat(client.read()).endsWith(ENDS);
            } else {
                assertThat(client.read()).startsWith("E:40001").endsWith("Z:I");
                assertThat(client.ask("SELECT trim(who() || ' ' || current_setting('role'))"))
                        .isEqualTo(goesOnAs(who));
            }
        }
    }
}
