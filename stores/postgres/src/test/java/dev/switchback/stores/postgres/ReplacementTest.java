package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.SchemaDump;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Plan;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGStatement;
import tools.jackson.databind.JsonNode;

/** A new table that takes an old one's name. */
class ReplacementTest {
    private static final JsonNode REFUSALS = Fixtures.yaml("replacement/refusals.yaml");
    private static final String FURNISHED = Fixtures.text("replacement/furnished.sql");
    private static final String WIDEN = REFUSALS.get("alter").asString();
    private static final String WIDEN_FURNISHED = """
            ALTER TABLE public.orders ALTER id TYPE bigint USING id::bigint, ALTER follows TYPE bigint;
            alter table "Sales"."Order lines" alter "order" type bigint, alter number type bigint""";

    private static Rig furnished() throws SQLException {
        return new Rig(FURNISHED.replace("KEY_TYPE", "integer"), Json.MAPPER.readTree("""
                        {"orders": ["id"], "\\"Sales\\".\\"Order lines\\"": ["order"]}"""));
    }

    private static Rig plain(String setup) throws SQLException {
        return new Rig(REFUSALS.get("schema").asString() + setup, Json.MAPPER.readTree("{\"orders\": [\"id\"]}"));
    }

    @Test
    void afterContractTheDatabaseIsAsIfItHadBeenMadeThatWay() throws Exception {
        try (Rig rig = furnished();
                Database twin = new Database(FURNISHED.replace("KEY_TYPE", "bigint"))) {
            Plan plan = rig.adopt().draft(WIDEN_FURNISHED);
            assertThat(rig.rehearse(plan).warnings())
                    .extracting(Blocker::message)
                    .anyMatch(message -> message.startsWith("payments.paid is integer"))
                    .anyMatch(message -> message.contains("id from integer to bigint"));
            List<Runnable> steps = List.of(
                    () -> rig.expand(plan),
                    () -> rig.copy().verify().cutOver(),
                    rig::rollBack,
                    () -> assertThat(rig.cutOver().verify().mirror().contractBlockers())
                            .isEmpty(),
                    rig::contract,
                    rig::release);
            for (int step = 0; step < steps.size(); step++) {
                steps.get(step).run();
                for (Database each : List.of(rig.database, twin)) {
                    each.write("""
                            INSERT INTO orders (customer, code) VALUES (1, 'c%d') RETURNING id;
                            INSERT INTO "Sales"."Order lines" ("order") VALUES (currval('orders_id_seq'));
                            INSERT INTO orders (code) VALUES ('a') ON CONFLICT ON CONSTRAINT one_code DO UPDATE SET code = 'a';
                            SELECT FROM recent FOR UPDATE""".formatted(step));
                    each.write("COPY \"Sales\".\"Order lines\" (\"order\", price) FROM STDIN\n10\t" + step);
                }
            }
            assertThat(SchemaDump.of(rig.database.url())).isEqualTo(SchemaDump.of(twin.url()));
            assertThat(rig.database.rowsOf(twin.tables())).isEqualTo(twin.rowsOf(twin.tables()));
            assertThat(rig.database.schema()).noneMatch(object -> object.contains("switchbacknew"));
        }
    }

    @Test
    void rollingEverythingBackLeavesNoTrace() throws Exception {
        try (Rig rig = furnished()) {
            List<String> found = rig.database.schema();
            var dump = SchemaDump.of(rig.database.url());
            rig.adopt().migrate(rig.draft(WIDEN_FURNISHED)).rollBack().discard().release();
            assertThat(rig.database.schema()).isEqualTo(found);
            assertThat(SchemaDump.of(rig.database.url())).isEqualTo(dump);
        }
    }

    @Test
    void theWaitingTableHidesWhatTheOldOneHides() throws SQLException {
        try (Rig rig = furnished()) {
            rig.adopt().migrate(rig.draft(WIDEN_FURNISHED));
            rig.database.alter("GRANT USAGE ON SCHEMA switchbacknew_things TO application");
            rig.database.write("CREATE TEMP TABLE seen AS SELECT code FROM switchbacknew_things.orders;"
                    + "SELECT 1 / (array_agg(code ORDER BY code) = '{a,b}')::integer FROM seen");
            assertThatThrownBy(() -> rig.database.write("DELETE FROM switchbacknew_things.\"Order lines\""))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void whatComesToTheOldTableAfterTheCopyIsCarriedOrBlocksCutover() throws SQLException {
        try (Rig rig = plain("")) {
            rig.adopt().expand(rig.draft(WIDEN)).copy().verify();
            rig.database.alter("""
                    CREATE VIEW late AS SELECT id FROM orders; REVOKE DELETE ON orders FROM application;
                    CREATE INDEX by_total ON orders (total); ALTER TABLE orders ALTER code SET DEFAULT '2'""");
            assertThat(rig.mirror().cutoverBlockers())
                    .extracting(Blocker::message)
                    .contains(
                            "the default of code of public.orders has changed since the migration began",
                            "the table that replaces public.orders lacks its index by_total");
            rig.amend().database.alter("CREATE INDEX late_code ON orders (code)");
            assertThatThrownBy(rig.verify()::cutOver).hasMessageContaining("late_code");

            rig.amend().verify().cutOver();
            assertThat(rig.database.texts("SELECT indexname FROM pg_indexes WHERE schemaname = 'public'"))
                    .contains("by_total", "late_code");
            assertThat(rig.database.texts("""
                    SELECT column_default FROM information_schema.columns
                    WHERE (table_schema, table_name, column_name) = ('public', 'orders', 'code')""")).singleElement().asString().contains("2");
            assertThat(rig.database.texts("SELECT pg_typeof(id) FROM late")).containsExactly("bigint");
            assertThatThrownBy(() -> rig.database.write("DELETE FROM orders"))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void orBlocksContractWhereThatSwapsTheNames() throws SQLException {
        try (Rig rig = plain("")) {
            rig.adopt()
                    .expand(rig.draft(WIDEN))
                    .swappingAtContract()
                    .copy()
                    .verify()
                    .cutOver();
            rig.database.alter("CREATE VIEW late AS SELECT id FROM orders; CREATE INDEX by_total ON orders (total)");
            assertThat(rig.mirror().contractBlockers())
                    .extracting(Blocker::message)
                    .contains("the table that replaces public.orders lacks its index by_total");
            assertThatThrownBy(rig.verify()::contract).hasMessageContaining("by_total");

            rig.amend().verify().contract();
            assertThat(rig.database.texts("SELECT indexname FROM pg_indexes WHERE schemaname = 'public'"))
                    .contains("by_total");
            assertThat(rig.database.texts("SELECT pg_typeof(id) FROM late")).containsExactly("bigint");
        }
    }

    @Test
    void aValueThatOnlyTheNewTypeHoldsWaitsForContractAndTheTableCanBeAlteredAgain() throws SQLException {
        try (Rig rig = plain("")) {
            rig.adopt()
                    .migrate(rig.draft("ALTER TABLE orders ALTER total TYPE numeric(9, 2) USING total::numeric(9, 2)"));
            assertThatThrownBy(() -> rig.database.write("UPDATE switchbacknew_things.orders SET total = 1"))
                    .hasMessageContaining("permission denied");
            assertThatThrownBy(() -> rig.database.write("UPDATE orders SET total = 1.5"))
                    .hasMessageContaining("does not fit the layout original");
            rig.verify().contract();
            assertThat(rig.patch("1", "{\"total\": 1.5}").record()).contains("1.50");

            rig.migrate(rig.draft(WIDEN)).verify().contract();
            assertThat(rig.put("2147483648", "{}").record()).contains("2147483648");
        }
    }

    @Test
    void aNewRuleNamesTheRowsThatBreakItAndHoldsFromCutover() throws SQLException {
        try (Rig rig = plain("INSERT INTO orders (code) SELECT n FROM generate_series(1, 9) n")) {
            rig.adopt()
                    .expand(rig.draft("CREATE UNIQUE INDEX one_code ON orders (code)"))
                    .copy()
                    .verify();
            assertThat(rig.faultyKeys("misfits")).containsExactly("2");
            rig.database.write("UPDATE orders SET code = 'mended' WHERE id = 2");
            rig.verify().cutOver();
            assertThatThrownBy(() -> rig.database.write("INSERT INTO orders (code) VALUES ('1')"))
                    .hasMessageContaining("one_code");
        }
    }

    @Test
    void commentsInADraftChangeNothing() throws SQLException {
        try (Rig rig = plain("")) {
            rig.adopt().migrate(rig.draft("""
                            -- ALTER TABLE customers comes later; so does the UPDATE
                            ALTER TABLE /* ours */ orders ALTER total TYPE bigint -- no TYPE numeric USING yet
                              USING total::bigint;"""));
            assertThat(rig.contract().database.texts("SELECT pg_typeof(total) FROM orders"))
                    .containsExactly("bigint");
        }
    }

    @Test
    void aRightThatTheOwnerGaveUpStaysGivenUp() throws Exception {
        String setup = """
                CREATE VIEW v AS SELECT id FROM orders; REVOKE INSERT ON v FROM CURRENT_USER;
                REVOKE TRUNCATE, REFERENCES ON orders FROM CURRENT_USER; GRANT REFERENCES (id) ON orders TO CURRENT_USER;""";
        try (Rig rig = plain(setup);
                Rig twin = plain(setup + "ALTER TABLE orders ALTER total TYPE bigint")) {
            rig.adopt().migrate(rig.draft("ALTER TABLE orders ALTER total TYPE bigint"));
            assertThat(SchemaDump.of(rig.contract().release().database.url()))
                    .isEqualTo(SchemaDump.of(twin.database.url()));
        }
    }

    @Test
    void aWrittenPlanMayRepeatTheOldTablesRights() throws SQLException {
        try (Rig rig = plain("")) {
            rig.adopt().migrate(planOf(Json.MAPPER.createObjectNode().put("create", """
                    CREATE TABLE orders (LIKE orders INCLUDING DEFAULTS, PRIMARY KEY (id)); CREATE INDEX by_code ON orders (code);
                    GRANT SELECT ON orders TO application"""), rig));
        }
    }

    @Test
    void aCheckThatOldRowsBreakStaysNotValid() throws Exception {
        String alter = "ALTER TABLE orders ALTER total TYPE bigint";
        String setup =
                "UPDATE orders SET total = -1; ALTER TABLE orders ADD CONSTRAINT positive CHECK (total > 0) NOT VALID;";
        try (Rig rig = plain(setup);
                Rig twin = plain(setup + alter)) {
            rig.adopt().migrate(rig.draft(alter)).contract().release();
            assertThat(SchemaDump.of(rig.database.url())).isEqualTo(SchemaDump.of(twin.database.url()));
            assertThat(rig.database.texts("SELECT total FROM orders")).containsExactly("-1");
        }
    }

    /** The server refuses to change the result type of a prepared statement, whatever changed the column. */
    @Test
    void aPreparedStatementGoesOnUnlessItReturnsARetypedColumn() throws SQLException {
        try (Rig rig = plain("");
                Connection session = rig.database.connectApplication()) {
            session.setAutoCommit(false);
            PreparedStatement byKey =
                    preparedOnServer(session, "UPDATE orders SET total = 7 WHERE id = ? RETURNING total");
            PreparedStatement ofKey = preparedOnServer(session, "SELECT id FROM orders WHERE id = ?");
            rig.adopt().expand(rig.draft(WIDEN)).copy().verify();
            for (Runnable swap : List.<Runnable>of(rig::cutOver, rig::rollBack, rig::cutOver)) {
                swap.run();
                assertThat(answer(byKey)).isEqualTo(7);
                assertThatThrownBy(() -> answer(ofKey)).hasMessageContaining("cached plan must not change result type");
                session.rollback();
                assertThat(answer(ofKey)).isEqualTo(1);
            }

            rig.verify().contract();
            assertThat(List.of(answer(byKey), answer(ofKey))).containsExactly(7L, 1L);
        }
    }

    private static PreparedStatement preparedOnServer(Connection session, String sql) throws SQLException {
        PreparedStatement statement = session.prepareStatement(sql);
        statement.unwrap(PGStatement.class).setPrepareThreshold(1);
        statement.setInt(1, 1);
        answer(statement);
        return statement;
    }

    private static long answer(PreparedStatement statement) throws SQLException {
        try (ResultSet rows = statement.executeQuery()) {
            rows.next();
            long answer = rows.getLong(1);
            statement.getConnection().commit();
            return answer;
        }
    }

    @Test
    void aViewsCastsStandInTheWayOnlyIfTheyWouldChangeItsAnswers() throws SQLException {
        try (Rig rig = plain("""
                ALTER TABLE orders ALTER code TYPE varchar(8);
                CREATE VIEW v AS SELECT id + 0.5 AS half, total::text FROM orders WHERE code = '1';
                CREATE VIEW named AS SELECT total AS due, customer AS who FROM orders;
                CREATE VIEW above AS SELECT due, greatest(who, count(*) OVER ()) FROM named""")) {
            rig.adopt()
                    .expand(
                            rig.draft(
                                    "ALTER TABLE orders ALTER id TYPE bigint, ALTER code TYPE varchar(20), ALTER total TYPE numeric"))
                    .copy()
                    .verify();
            rig.database.alter("CREATE VIEW late AS SELECT coalesce(total, count(*) OVER ()) FROM orders");
            assertThatThrownBy(rig::cutOver).hasMessageContaining("the view public.late casts total to bigint");
        }
    }

    @Test
    void extendedStatisticsAreGatheredAgain() throws SQLException {
        try (Rig rig = plain("""
                INSERT INTO orders (code, total) SELECT n % 5, n % 5 FROM generate_series(1, 100) n;
                CREATE STATISTICS alike ON code, total FROM orders; ANALYZE orders""")) {
            rig.adopt().migrate(rig.draft(WIDEN)).contract();
            assertThat(rig.database.texts("SELECT statistics_name FROM pg_stats_ext WHERE dependencies IS NOT NULL"))
                    .containsExactly("alike");
        }
    }

    @Test
    void aValueThatTheNewTypeOnlySpellsOtherwiseFits() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE orders (id integer PRIMARY KEY, doc json, total numeric);
                CREATE TABLE lines (order_id integer, n integer, doc json, total numeric, PRIMARY KEY (order_id, n));
                INSERT INTO orders VALUES (1, '{"b":1,"a":1}', 1.5); INSERT INTO lines VALUES (1, 1, '[1,2]', 2)""", Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"order_id\"]}"))) {
            String retype = "ALTER TABLE %s ALTER doc TYPE jsonb, ALTER total TYPE numeric(12, 2);";
            rig.adopt().migrate(rig.draft(retype.formatted("orders") + retype.formatted("lines")));
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(rig.rollBack().database.texts("SELECT concat(doc, total) FROM orders"))
                    .containsExactly("{\"b\":1,\"a\":1}1.5");

            for (String table : List.of("orders", "lines")) {
                rig.database.write("UPDATE " + table + " SET doc = '{\"a\":2}', total = 3");
                assertThatThrownBy(() -> rig.database.write("UPDATE " + table + " SET total = 3.456"))
                        .hasMessageContaining("does not fit");
            }
            rig.put("2", "{\"doc\": {\"a\":3}, \"total\": 4, \"lines\": [{\"n\": 1, \"total\": 5}]}");

            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(
                            rig.cutOver()
                                    .contract()
                                    .database
                                    .texts(
                                            "SELECT concat(doc, total) FROM (SELECT doc, total FROM orders UNION ALL SELECT doc, total FROM lines) t"))
                    .containsExactlyInAnyOrder("{\"a\": 2}3.00", "{\"a\": 2}3.00", "{\"a\": 3}4.00", "5.00");
        }
    }

    static Stream<JsonNode> refusals() {
        return REFUSALS.get("refusals").valueStream();
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void whatCannotBeCarriedIsRefusedByName(JsonNode refusal) throws SQLException {
        try (Rig rig = plain(refusal.path("setup").asString(""))) {
            rig.database.alterAsSuperuser(refusal.path("as_superuser").asString(""));
            rig.adopt();
            List<String> before = rig.database.schema();
            assertThatThrownBy(() -> rig.rehearse(planOf(refusal, rig)), "%s", refusal)
                    .isInstanceOf(ProblemException.class)
                    .hasMessageContaining(refusal.get("says").asString());
            assertThat(rig.database.schema()).isEqualTo(before);
        }
    }

    private static Plan planOf(JsonNode refusal, Rig rig) {
        return refusal.has("create")
                ? Fixtures.plan(Json.MAPPER
                        .readTree("{\"tables\": {\"orders\": {\"record_key\": [\"id\"]}}}")
                        .asObject()
                        .set("create", refusal.get("create")))
                : rig.draft(refusal.path("alter").asString(WIDEN));
    }
}
