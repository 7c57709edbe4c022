package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.switchback.lab.data.DirectShards;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After cutover, a schema change through the port reaches both stores as it would a plain database, or is refused. */
class DeployIT extends DeployScenario {
    private static final String SCHEMA = """
            CREATE TYPE stage AS ENUM ('open', 'paid');
            CREATE TABLE orders (id serial PRIMARY KEY, stage stage NOT NULL, memo text, total int);
            CREATE TABLE lines (
              id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
              order_id int REFERENCES orders ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, n int);
            CREATE TABLE log (what text);
            CREATE TABLE events (id int, month int, PRIMARY KEY (id, month)) PARTITION BY RANGE (month);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2);
            INSERT INTO orders (stage, memo, total) SELECT 'open', 'memo', g FROM generate_series(1, 500) g;
            INSERT INTO lines (order_id, n) SELECT g, g FROM generate_series(1, 50) g;
            INSERT INTO log VALUES ('a'), ('a'), ('b');
            INSERT INTO events VALUES (1, 1)""";

    private static final List<String> DEPLOYS = """
            BEGIN; ALTER TABLE orders ADD channel text NOT NULL DEFAULT 'web'; UPDATE orders SET channel = 'shop' WHERE id < 50; ALTER TABLE orders DROP memo; COMMIT
            /* with a key */ CREATE TABLE refunds (id serial PRIMARY KEY, order_id int REFERENCES orders); INSERT INTO refunds (order_id) VALUES (7)
            INSERT INTO refunds (order_id) VALUES (8)
            CREATE INDEX CONCURRENTLY ON orders (channel, lower(channel))
            CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS "By total" ON public.orders (total)
            CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS "By total" ON public.orders (total)
            DROP INDEX CONCURRENTLY "By total"
            ALTER TYPE stage ADD VALUE 'refunded'
            UPDATE orders SET stage = 'refunded' WHERE id = 7
            CREATE TABLE events_2 (LIKE events); INSERT INTO events_2 VALUES (2, 2); ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (2) TO (3); UPDATE events SET month = 2; DROP TABLE events_1
            UPDATE orders SET total = 1003 WHERE id = 3; DELETE FROM log WHERE what = 'b'; INSERT INTO log VALUES ('early'); ALTER TABLE log ADD n int; DELETE FROM orders WHERE id = 20; UPDATE log SET n = 1
            ALTER TABLE orders ALTER id TYPE bigint, ADD CONSTRAINT small CHECK (total < 1000) NOT VALID; ALTER SEQUENCE orders_id_seq AS bigint
            ALTER TABLE lines RENAME TO items; UPDATE items SET n = -n WHERE id < 5; ALTER TABLE items RENAME n TO count
            INSERT INTO items (order_id, count) VALUES (1, 1)
            CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES ('once'); RETURN NULL; END$$; CREATE TRIGGER noting AFTER INSERT ON refunds FOR EACH ROW EXECUTE FUNCTION noted(); INSERT INTO refunds (order_id) VALUES (9)
            INSERT INTO refunds (order_id) VALUES (10)
            CREATE TYPE stage2 AS ENUM ('open', 'refunded'); ALTER TABLE orders ALTER stage TYPE stage2 USING stage::text::stage2; DROP TYPE stage; ALTER TYPE stage2 RENAME TO stage
            CREATE SCHEMA extra; SET LOCAL search_path = extra, public; CREATE TABLE kept AS SELECT id FROM orders; CREATE VIEW big AS SELECT id FROM orders WHERE total > 100; GRANT SELECT ON big TO PUBLIC
            DO $$BEGIN IF to_regtype('mood') IS NULL THEN CREATE TYPE mood AS ENUM ('glad'); INSERT INTO refunds (order_id) VALUES (11); END IF; END$$
            BEGIN; SAVEPOINT a; ALTER TABLE log ADD gone int; ROLLBACK TO a; INSERT INTO log VALUES ('saved'); COMMIT
            BEGIN; ALTER TABLE log ADD kept int; SAVEPOINT a; ALTER TABLE log ADD gone int; INSERT INTO log VALUES ('no'); ROLLBACK TO a; TRUNCATE extra.kept; COMMIT
            BEGIN; DROP TABLE items; ROLLBACK
            CREATE MATERIALIZED VIEW sums AS SELECT stage, sum(total) FROM orders GROUP BY 1; CREATE MATERIALIZED VIEW later AS SELECT now() WITH NO DATA
            COMMENT ON TABLE orders IS 'sales'; COMMENT ON INDEX orders_pkey IS 'key'; ALTER TABLE orders SET (fillfactor = 80), ALTER total SET STATISTICS 50; REVOKE EXECUTE ON FUNCTION noted FROM PUBLIC; CREATE STATISTICS paired ON id, total FROM orders; CREATE POLICY own ON orders USING (total > 0) WITH CHECK (EXISTS (SELECT FROM refunds))
            ALTER TABLE log ADD quiet int; ALTER TABLE refunds DISABLE TRIGGER USER; INSERT INTO refunds (order_id) VALUES (12); ALTER TABLE refunds ENABLE TRIGGER USER
            """.lines().toList();

    /** Each line has what would differ, and the deploy. The old store does not have the client's settings. */
    private static final List<String> TWO_FACED = """
            view public.since: CREATE VIEW since AS SELECT 'now'::timestamptz AS at
            policy recent: CREATE POLICY recent ON orders USING (now() > 'now')
            trigger recently: CREATE TRIGGER recently BEFORE UPDATE ON log FOR EACH ROW WHEN (now() > 'now') EXECUTE FUNCTION suppress_redundant_updates_trigger()
            materialized view public.places: CREATE MATERIALIZED VIEW places AS SELECT current_setting('app.env', true)
            table public.log .comment.: DO $$BEGIN IF NOT repeats() THEN COMMENT ON TABLE log IS 'kept'; END IF; ALTER TABLE log ADD c int; END$$
            rows of public.fresh: CREATE TABLE fresh (id int); INSERT INTO fresh VALUES (1); SELECT wipe('fresh')
            public.pairs.a: DO $$BEGIN IF repeats() THEN ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a; ALTER TABLE pairs RENAME c TO b; END IF; END$$
            public.lines.n: DO $$BEGIN IF repeats() THEN ALTER TABLE lines DROP n, ADD n int; END IF; END$$
            rows of public.events_1: DO $$BEGIN ALTER TABLE orders ADD a int; DELETE FROM events WHERE repeats(); END$$
            rows of public.log: CREATE TEMP TABLE log (n int) ON COMMIT DROP; ALTER TABLE orders ADD b int; TRUNCATE log
            rows of public.lines: CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM public.lines WHERE public.repeats(); RETURN NULL; END$$; CREATE CONSTRAINT TRIGGER late AFTER INSERT ON pairs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late(); DO $$BEGIN INSERT INTO pairs VALUES (2); END$$
            """.lines().toList();

    /** Each line has what would differ, and a statement that only the old store would run. */
    private static final List<String> ONE_SIDED = """
            table public.log .comment.: COMMENT ON TABLE log IS 'kept'
            column public.log.what .comment.: COMMENT ON COLUMN log.what IS NULL
            table public.log .options.: ALTER TABLE log SET (fillfactor = 50)
            table public.log .forced security.: ALTER TABLE log FORCE ROW LEVEL SECURITY
            column public.log.what .statistics.: ALTER TABLE log ALTER what SET STATISTICS 7
            view public.memos .options.: ALTER VIEW memos SET (security_invoker)
            public.wipe.* .settings.: ALTER FUNCTION wipe SET search_path = public
            orders_id_seq .start.: ALTER SEQUENCE orders_id_seq START 5
            table public.log .rights of public.: GRANT SELECT ON log TO PUBLIC
            public.wipe.* .rights of public.: REVOKE EXECUTE ON FUNCTION wipe FROM PUBLIC
            schema public .rights of public.: GRANT CREATE ON SCHEMA public TO PUBLIC
            type public.stage .rights of public.: REVOKE USAGE ON TYPE stage FROM PUBLIC
            statistics object public.both_: CREATE STATISTICS both_ ON a, b FROM pairs
            catalog pg_collation: CREATE COLLATION own FROM "C"
            catalog pg_default_acl: ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC
            """.lines().toList();

    private static final String TRUST = "COMMENT ON SCHEMA public IS 'switchback: trusts deployer.'";

    private static final String WRITE =
            "INSERT INTO refunds (order_id) VALUES (1); INSERT INTO orders (stage, total) VALUES ('open', 1)";

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void eachKindOfChangeOutlastsHandoffsAndContract(String protocol) throws SQLException {
        PlainDatabase plain = closedAtTheEnd(PlainDatabase.beside(cluster));
        plain.shards().execute(SCHEMA);
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        Instant windowEnd = status().windowEndsAt();
        List<SqlSession> both = new ArrayList<>();
        for (DirectShards database : List.of(port(), plain.shards())) {
            both.add(closedAtTheEnd(new SqlSession(database.connect(0, "?preferQueryMode=" + protocol))));
        }

        for (String deploy : DEPLOYS) {
            both.forEach(session -> session.run(deploy));
            expectSameContents(store(Side.OLD), plain.shards());
        }

        assertThat(status().windowEndsAt()).isNotNull().isEqualTo(windowEnd);
        awaitStatus(
                "the deploys have been verified with no command",
                status -> new Blockers(status.blockers()).codes().equals(List.of("not_approved")));
        for (int handoffs = 0; handoffs < 2; handoffs++) {
            handOver();
            both.forEach(session -> session.run(WRITE));
            expectSameContents(store(Side.OLD), plain.shards());
        }
        finish();
        operator.run("release", DATASET);
        assertThat(plain.schemaOf(store(Side.NEW))).isEqualTo(plain.schemaOf(plain.shards()));
        expectSameContents(store(Side.NEW), plain.shards());
        store(Side.NEW).execute("DROP SCHEMA extra CASCADE");
        store(Side.OLD).execute("DROP SCHEMA IF EXISTS extra CASCADE");
    }

    @Test
    void whatAStatementComputesIsComputedOnce() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();

        port().execute("ALTER TABLE orders ADD seen timestamptz NOT NULL DEFAULT now()");
        port().execute("""
                ALTER TABLE lines ADD token uuid UNIQUE DEFAULT gen_random_uuid();
                UPDATE orders SET seen = clock_timestamp() WHERE id < 9;
                ALTER TABLE orders ALTER total TYPE float8 USING random();
                CREATE TABLE drawn AS SELECT random() FROM log;
                DO $$BEGIN ALTER TABLE log ADD id serial PRIMARY KEY; INSERT INTO log VALUES (clock_timestamp()); END$$""");

        expectStoresAlike();
        cluster.kill(Side.NEW.server);
        run("rollback", "--detach");
        assertThat(port().sum("WITH added AS (INSERT INTO log VALUES ('next') RETURNING id) TABLE added"))
                .isBetween(5L, 2_000L);
        cluster.restartWhatIsDown();
    }

    @Test
    void whatCannotBeCarriedIsRefusedAndChangesNothing() {
        store(Side.OLD).execute(SCHEMA + """
                ; CREATE TABLE wide AS SELECT g AS id, repeat('w', 1000) AS filler FROM generate_series(1, 9000) g;
                ALTER TABLE wide ADD PRIMARY KEY (id);
                CREATE FUNCTION hidden() RETURNS void LANGUAGE plpgsql AS $$BEGIN ALTER TABLE log ADD unseen int; END$$""");
        cutOverWholeDatabase();
        List<String> before = contentsOf(store(Side.NEW));
        SqlSession application = closedAtTheEnd(new SqlSession(port(), 0));

        Map.of(
                        "CREATE TABLE child () INHERITS (log)", "0A000.*uses inheritance.*",
                        "ALTER TABLE log ADD frozen timestamp DEFAULT 'now'", "0A000.*log.frozen would be different.*",
                        "ALTER TABLE wide ADD u uuid DEFAULT gen_random_uuid()", "0A000.*too many to send.*",
                        "ALTER TABLE log ADD n int; UPDATE wide SET id = -id", "54000.*",
                        "INSERT INTO log SELECT generate_series(1, 20001); ALTER TABLE log ADD n int", "54000.*",
                        "ALTER TABLE log ADD n int; SELECT hidden()", "0A000.*a function may not change.*",
                        "SELECT hidden(); ALTER TABLE log ADD n int", "0A000.*schema may not change.*",
                        "ALTER TABLE log ADD n int; CREATE COLLATION own FROM \"C\"", "0A000.*pg_collation.*",
                        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; DROP TABLE log", "0A000.*READ COMMITTED.*",
                        "CREATE UNIQUE INDEX CONCURRENTLY ON orders (memo)", "23505.*")
                .forEach((deploy, refusal) -> assertThatThrownBy(() -> application.run(deploy), deploy)
                        .hasMessageMatching("(?s)" + refusal));

        for (Side side : Side.values()) {
            assertThat(contentsOf(store(side))).isEqualTo(before);
        }
        application.run("INSERT INTO orders (stage, memo) VALUES ('open', 'memo')");
        application.run("ALTER TABLE wide ALTER id TYPE bigint; ALTER TABLE wide ADD seen timestamptz DEFAULT now()");
        expectStoresAlike();
        handOver();
    }

    @Test
    void aStatementThatWouldLeaveTheOldStoreDifferentIsRefused() {
        store(Side.OLD).execute(SCHEMA + """
                ; CREATE TABLE pairs (id int PRIMARY KEY, a int, b int);
                INSERT INTO pairs VALUES (1, 2, 3);
                COMMENT ON COLUMN log.what IS 'an event';
                CREATE VIEW memos AS SELECT memo FROM orders;
                CREATE FUNCTION repeats() RETURNS boolean LANGUAGE sql AS $$SELECT current_setting('app.env', true) IS NULL$$;
                CREATE FUNCTION wipe(_name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'TRUNCATE ' || _name; END$$""");
        cutOverWholeDatabase();
        List<String> before = contentsOf(store(Side.NEW));
        SqlSession application = closedAtTheEnd(new SqlSession(port(), 0));
        application.run("SET app.env = 'production'");

        assertSoftly(softly -> TWO_FACED.forEach(line -> {
            String[] parts = line.split(": ", 2);
            softly.assertThatThrownBy(() -> application.run(parts[1]), parts[1])
                    .hasMessageMatching("(?s)0A000.*" + parts[0] + ".* would be different here.*");
        }));
        assertSoftly(softly -> ONE_SIDED.forEach(line -> {
            String[] parts = line.split(": ", 2);
            String deploy = "DO $$BEGIN ALTER TABLE pairs ADD c int; IF repeats() THEN " + parts[1] + "; END IF; END$$";
            softly.assertThatThrownBy(() -> application.run(deploy), deploy)
                    .hasMessageMatching("(?s)0A000.*" + parts[0] + ".* here.*");
        }));

        for (Side side : Side.values()) {
            assertThat(contentsOf(store(side))).isEqualTo(before);
        }
        application.run("TRUNCATE log; INSERT INTO log VALUES ('c'); ALTER TABLE pairs ADD n int; TRUNCATE log");
        expectStoresAlike();
    }

    @Test
    void aReplayLeavesTheOldStoresSequencesWhereTheyRest() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        String place = "SELECT last_value::text FROM orders_id_seq";
        List<String> rest = textsIn(Side.OLD, place);
        SqlSession application = closedAtTheEnd(new SqlSession(port(), 0));
        application.run("SET app.env = 'production'");
        String setting = """
                DO $$BEGIN ALTER TABLE log ADD n int;
                  PERFORM setval('orders_id_seq', 7000) WHERE current_setting('app.env', true) IS NULL; END$$""";

        assertThatThrownBy(() -> application.run(setting + "; CREATE TABLE child () INHERITS (log)"))
                .hasMessageContaining("uses inheritance");
        assertThat(textsIn(Side.OLD, place)).isEqualTo(rest);
        application.run(setting);

        assertThat(textsIn(Side.OLD, place)).isEqualTo(rest);
        handOver();
        assertThat(port().sum("SELECT nextval('orders_id_seq')")).isEqualTo(501);
    }

    /** PostgreSQL 15 prints the table's name before each column of such a view, and later releases do not. */
    @Test
    void aQueryIsComparedHoweverTheOtherServerPrintsIt() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        String differing = """
                SELECT switchbackfn_%s.differing_queries(jsonb_agg(jsonb_build_object(
                  'subject', subject, 'query', query, 'restating', statement || query)))
                FROM (VALUES ('view public.big', 'CREATE VIEW switchbackfn_%1$s.restated AS ', 'select O.id from public.orders O where total>%2$d'),
                             ('policy big on public.orders', 'ALTER POLICY big ON public.orders ', 'using (total>%2$d)')) q(subject, statement, query)""";
        SqlSession old = closedAtTheEnd(new SqlSession(store(Side.OLD), 0));

        old.run("""
                BEGIN; CREATE VIEW big AS SELECT id FROM orders o WHERE total > 100;
                CREATE POLICY big ON orders USING (total > 100)""");

        assertThat(old.texts(differing.formatted(DATASET, 101)))
                .containsExactlyInAnyOrder("view public.big", "policy big on public.orders");
        assertThat(old.texts(differing.formatted(DATASET, 100))).isEmpty();
        old.run("ROLLBACK");
    }

    @Test
    void aDiskThatLacksEarlierWritesRepeatsAMaterializedView() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        port().execute("UPDATE orders SET total = 0");
        port().execute("CREATE MATERIALIZED VIEW sums AS SELECT sum(total) FROM orders");

        restore.run();
        cluster.restartWhatIsDown();

        await("it has caught up", () -> store(Side.OLD).sum("SELECT sum(total) FROM orders") == 0);
        assertThat(textsIn(Side.OLD, "SELECT matviewname FROM pg_matviews")).containsExactly("sums");
        awaitStatus("it has been readmitted", status -> !status.busy());
    }

    @Test
    void aDefaultThatIsNullOnlyInTheOldStoreIsFilledIn() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();

        port().execute(
                        "SET app.env = 'production'; ALTER TABLE log ADD env text DEFAULT current_setting('app.env', true)");

        assertThat(textsIn(Side.OLD, "SELECT DISTINCT env FROM log")).containsExactly("production");
    }

    @Test
    void aDeployWaitsForAnOpenTransactionAndRunsAsItsOwnRole() {
        createRole("deployer");
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        port().execute(TRUST);
        SqlSession writer = closedAtTheEnd(new SqlSession(port(), 0));
        writer.run("BEGIN; INSERT INTO log VALUES ('first')");

        CompletableFuture<Void> deploy = inBackground(
                () -> port().execute("SET ROLE deployer; CREATE TABLE theirs AS SELECT current_user::text AS who"));
        new LinkEnd(this, Side.NEW).awaitBlockedBy(writer);
        writer.run("INSERT INTO log VALUES ('second'); COMMIT");
        deploy.join();

        expectStoresAlike();
        assertThat(textsIn(Side.OLD, "SELECT tableowner FROM pg_tables WHERE tablename = 'theirs'"))
                .containsExactly("deployer");
        run("rollback", "--all");
        assertThat(contentsOf(store(Side.NEW))).isEmpty();
        operator.run("release", DATASET);
    }

    @Test
    void aRoleThatIsNotTrustedGetsNoCodeIntoOurWrites() {
        createRole("deployer");
        createRole("keeper");
        store(Side.OLD).execute(SCHEMA + """
                ; CREATE SCHEMA own AUTHORIZATION deployer;
                COMMENT ON SCHEMA own IS 'switchback: trusts deployer.';
                CREATE FUNCTION own.who() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
                  IF current_user <> 'deployer' THEN RAISE 'it ran as %', current_user; END IF; RETURN true; END$$;
                ALTER FUNCTION own.who OWNER TO deployer;
                ALTER TABLE log OWNER TO keeper""");
        cutOverWholeDatabase();
        List<String> before = contentsOf(store(Side.NEW));
        SqlSession application = closedAtTheEnd(new SqlSession(port(), 0));
        String checked =
                "SET LOCAL ROLE deployer; CREATE TABLE own.t (n int CHECK (own.who())); INSERT INTO own.t VALUES (1)";

        for (String deploy : List.of(
                checked,
                "ALTER TABLE log ADD n int; " + checked,
                "SET LOCAL ROLE deployer; DO $$BEGIN CREATE DOMAIN own.d AS int CHECK (own.who()); END$$",
                "SET LOCAL ROLE deployer; CREATE OR REPLACE FUNCTION own.who() RETURNS boolean RETURN false")) {
            assertThatThrownBy(() -> application.run(deploy), deploy)
                    .hasMessageMatching("(?s)0A000.*deployer may not change the schema, since in the new store.*"
                            + "COMMENT ON SCHEMA public IS '.*switchback: trusts deployer.'.*");
        }

        for (Side side : Side.values()) {
            assertThat(contentsOf(store(side))).isEqualTo(before);
        }
        cluster.asSuperuser(Side.NEW.store).execute("GRANT keeper TO deployer");
        assertThatThrownBy(() -> application.run(checked))
                .hasMessageMatching("(?s)0A000.*deployer may not change the schema, since in the old store.*");
        cluster.asSuperuser(Side.NEW.store).execute("REVOKE keeper FROM deployer");
        port().execute(TRUST);
        port().execute("SET ROLE deployer; CREATE TABLE own.t (n int); INSERT INTO own.t VALUES (1)");
        expectStoresAlike();
        run("rollback", "--all");
        operator.run("release", DATASET);
    }

    private void createRole(String name) {
        for (Side side : Side.values()) {
            DirectShards superuser = cluster.asSuperuser(side.store);
            superuser.execute("CREATE ROLE %s ROLE %s"
                    .formatted(name, textsIn(side, "SELECT current_user").getFirst()));
            closedAtTheEnd(() -> superuser.execute("DROP OWNED BY %1$s CASCADE; DROP ROLE %1$s".formatted(name)));
            store(side).execute("GRANT ALL ON SCHEMA public TO " + name);
        }
    }

    @Test
    void djangoMigratesUnderTrafficAndTheOldStoreAloneHasItAll() {
        PlainDatabase plain = closedAtTheEnd(PlainDatabase.beside(cluster));
        for (DirectShards database : List.of(store(Side.OLD), plain.shards())) {
            migrate(database, "shop", "0001");
        }
        cutOverWholeDatabase();
        AtomicInteger orders = new AtomicInteger();
        SqlSession writer = closedAtTheEnd(new SqlSession(port(), 0));
        SqlSession reader = closedAtTheEnd(new SqlSession(port(), 0));
        Repeater writing = closedAtTheEnd(new Repeater(() -> order(writer, orders.incrementAndGet())));
        Repeater reading = closedAtTheEnd(new Repeater(() ->
                assertThat(reader.text("SELECT count(*) FROM shop_customer")).isEqualTo("300")));

        for (String target : List.of("0002", "0003", "0004", "0005", "0006")) {
            migrate(port(), "shop", target);
            long written = writing.done();
            await("orders go on", () -> writing.done() > written + 10);
        }
        writing.close();
        reading.close();
        cluster.kill(Side.NEW.server);
        run("rollback", "--detach");

        try (SqlSession twin = new SqlSession(plain.shards(), 0)) {
            for (int order = 1; order <= orders.get(); order++) {
                order(twin, order);
            }
        }
        migrate(plain.shards(), "shop", "0006");
        expectSameContents(port(), plain.shards());
        cluster.restartWhatIsDown();
        run("rollback", "--all");
        operator.run("release", DATASET);
        assertThat(plain.schemaOf(store(Side.OLD))).isEqualTo(plain.schemaOf(plain.shards()));
    }

    /** Migration 0006 updates the last ten customers and then alters their table. To lock one meanwhile deadlocks on any database. */
    private static void order(SqlSession session, int number) {
        session.run("BEGIN");
        String customer = session.text("SELECT id FROM shop_customer WHERE id = " + (1 + number % 290) + " FOR SHARE");
        session.run("INSERT INTO shop_order (customer_id, total) VALUES (%s, %d)".formatted(customer, number));
        session.run("COMMIT");
    }

    private static void migrate(DirectShards database, String app, String target) {
        Cluster.output(List.of(
                Programs.pythonWithDjango(),
                "-B",
                "src/test/resources/django/manage.py",
                database.urls().getFirst(),
                "migrate",
                app,
                target));
    }
}
