package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.node.ObjectNode;

class LateIndexesTest {
    private static final String BY_MONTH =
            "CREATE INDEX \"By month\" ON public.slips USING btree (month DESC) INCLUDE (gross) WITH (fillfactor='80')";
    private static final String BY_GROSS = "CREATE INDEX by_gross ON public.slips USING btree (gross)";
    private static final String KEY = "CREATE UNIQUE INDEX slips_pkey ON public.slips USING btree (staff_id, month)";

    private final Rig rig = Rig.ofCase("json-to-table").adopt();

    LateIndexesTest() throws SQLException {
        seemLarge();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    private void seemLarge() throws SQLException {
        rig.database.alterAsSuperuser("UPDATE pg_class SET reltuples = 1e6 WHERE oid = 'staff'::regclass");
    }

    private static ObjectNode splitWith(String... statements) {
        ObjectNode to = Fixtures.yaml("cases/json-to-table/plan.yaml").get("to").asObject();
        return to.put(
                "create",
                to.get("create").asString() + String.join(";\n", statements).replace("public.", ""));
    }

    private static Plan split(String... statements) {
        return Fixtures.plan(splitWith(statements));
    }

    private Mirror mirror() {
        return new PostgresShard(rig.datasetShard()).mirror();
    }

    private List<String> waiting() throws SQLException {
        return rig.database.texts("SELECT indexname FROM pg_indexes WHERE indexdef LIKE '%built after the copy%'");
    }

    private List<String> indexesOf(String table) throws SQLException {
        return rig.database.texts(
                "SELECT pg_get_indexdef(indexrelid) || CASE WHEN indisvalid THEN '' ELSE ' INVALID' END"
                        + " FROM pg_index WHERE indrelid = '" + table + "'::regclass");
    }

    @Test
    void theyAreBuiltOneAtATimeAsThePlanHasThemAndCutoverWaitsForTheLast() throws SQLException {
        rig.expand(split(BY_MONTH, BY_GROSS));
        assertThat(waiting()).containsExactlyInAnyOrder("By month", "by_gross");

        rig.copy().verify();
        assertThat(waiting()).hasSize(1);
        assertThat(rig.isCutoverDeclined()).isTrue();

        mirror().build();
        assertThat(indexesOf("slips")).containsExactlyInAnyOrder(KEY, BY_MONTH, BY_GROSS);
        rig.cutOver().contract();
        assertThat(indexesOf("slips")).containsExactlyInAnyOrder(KEY, BY_MONTH, BY_GROSS);
    }

    @Test
    void aRecordThatIsTooLargeForOneIsAMisfitBeforeTheBuild() throws SQLException {
        String grow = """
                UPDATE staff SET pay = jsonb_build_array(jsonb_build_object('month', '01', 'gross',
                  (SELECT string_agg(translate(md5(n::text), 'abcdef', '123456'), '') FROM generate_series(1, %d) n)::numeric)) WHERE id = %d""";
        rig.database.write(grow.formatted(300, 1));
        rig.database.write(grow.formatted(100, 2));
        rig.expand(split(BY_GROSS));
        rig.database.write(grow.formatted(300, 3));
        assertThat(waiting()).containsExactly("by_gross");

        rig.copy().verify();

        assertThat(rig.faultyKeys("misfits")).containsExactly("1", "3");
        assertThat(indexesOf("slips")).containsExactlyInAnyOrder(KEY, BY_GROSS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE UNIQUE INDEX ON slips (gross, staff_id)",
                "CREATE INDEX ON slips (staff_id, gross)",
                "CREATE INDEX ON slips ((1 / gross))",
                "CREATE INDEX ON slips (gross) WHERE gross > 0",
                "CREATE INDEX told ON slips (gross); COMMENT ON INDEX told IS 'for reports'",
                "CREATE INDEX ON slips (month); ALTER TABLE slips ADD FOREIGN KEY (month) REFERENCES months",
                "CREATE INDEX ON slips (gross); CREATE TRIGGER same BEFORE UPDATE ON slips"
                        + " FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
            })
    void oneThatMayBeNeededOrMayRefuseARowIsThereFromTheStart(String index) throws SQLException {
        rig.database.alter("CREATE TABLE months (month text PRIMARY KEY); INSERT INTO months VALUES ('01'), ('02')");

        rig.expand(split(index));

        assertThat(waiting()).isEmpty();
    }

    @Test
    void soIsOneThroughWhichTheRecordIsRead() throws SQLException {
        ObjectNode to =
                splitWith("ALTER TABLE slips ADD owner bigint", "CREATE INDEX by_owner ON slips (owner)", BY_GROSS);
        to.withObject("/tables/slips")
                .put("rows", to.at("/tables/slips/rows").asString().replace("p.*", "p.*, -r.id AS owner"));
        to.put("record", to.get("record").asString().replace("staff_id = s.id", "owner = -s.id"));

        rig.expand(Fixtures.plan(to));

        assertThat(waiting()).containsExactly("by_gross");
    }

    @Test
    void aSmallCopyWaitsForNoOlderSnapshot() throws SQLException {
        rig.database.alter("ANALYZE staff");
        rig.expand(split(BY_GROSS));

        assertThat(waiting()).isEmpty();
    }

    /** The first transaction holds up the build of the index, and the second the drop of its placeholder. */
    @ParameterizedTest
    @ValueSource(strings = {"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT", "BEGIN; LOCK slips IN ACCESS SHARE MODE"})
    void aBuildThatIsCutShortGoesOnAndLeavesNothingBehind(String inTheWay) throws Exception {
        rig.expand(split(BY_GROSS));
        cutTheBuildShort(inTheWay);
        assertThat(indexesOf("slips")).hasSize(3);
        assertThat(rig.mirror().built()).isFalse();

        mirror().build();

        assertThat(indexesOf("slips")).containsExactlyInAnyOrder(KEY, BY_GROSS);
        rig.verify().cutOver();
    }

    @Test
    void aRollbackRemovesWhatItHasLeft() throws Exception {
        List<String> before = rig.database.schema();
        rig.expand(split(BY_GROSS));
        cutTheBuildShort("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");

        rig.discard();

        assertThat(rig.database.schema()).isEqualTo(before);
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBuildNamesTheReportThatItWaitsForAndARollbackWaitsForNeither() throws Exception {
        List<String> before = rig.database.schema();
        rig.expand(split(BY_GROSS));
        try (Connection report = rig.database.connectOwner()) {
            Database.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
            CompletableFuture<Rig> copying = CompletableFuture.supplyAsync(rig::copy, Thread::startVirtualThread);
            String named = "waits for the transactions of pid "
                    + report.unwrap(PGConnection.class).getBackendPID() + " ";
            while (!rig.look().facts().mirror().cutoverBlockers().toString().contains(named)) {
                assertThat(copying).isNotDone();
                Thread.sleep(100);
            }

            rig.discard();

            assertThatThrownBy(copying::join).hasCauseInstanceOf(StoreException.class);
        }
        assertThat(rig.database.schema()).isEqualTo(before);
    }

    private void cutTheBuildShort(String inTheWay) throws Exception {
        try (Connection other = rig.database.connectOwner()) {
            Database.execute(other, inTheWay);
            int holder = other.unwrap(PGConnection.class).getBackendPID();
            CompletableFuture<Rig> copying = CompletableFuture.supplyAsync(rig::copy, Thread::startVirtualThread);
            while (!copying.isDone()
                    && rig.database.texts("""
                    SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                    WHERE wait_event = 'virtualxid' AND %d = ANY (pg_blocking_pids(pid))""".formatted(holder)).isEmpty()) {
                Thread.sleep(10);
            }
            assertThatThrownBy(copying::join).hasCauseInstanceOf(StoreException.class);
        }
    }

    @Test
    void aDumpFromBeforeTheBuildStillKnowsThem() throws Exception {
        rig.expand(split(BY_MONTH));
        Database.Backup dump = rig.database.dumpFor("");
        rig.copy();

        dump.restore();
        rig.reconnect().readmit();
        assertThat(waiting()).containsExactly("By month");

        rig.copy().verify().cutOver();
        assertThat(indexesOf("slips")).containsExactlyInAnyOrder(KEY, BY_MONTH);
    }

    @Test
    void aTableThatTakesAnOldOnesNameGetsThemTooAndAnAmendmentCanDropOne() throws SQLException {
        try (Rig twin = new Rig("""
                CREATE TABLE staff (id integer PRIMARY KEY, name varchar(9), hired date);
                INSERT INTO staff SELECT n, n, date '2026-01-01' + n FROM generate_series(1, 5) n;
                CREATE INDEX by_name ON staff (name); CREATE INDEX by_date ON staff (hired)""", Json.MAPPER.readTree("{\"staff\": [\"id\"]}")).adopt()) {
            twin.database.alterAsSuperuser("UPDATE pg_class SET reltuples = 1e6 WHERE oid = 'staff'::regclass");
            twin.expand(twin.draft("ALTER TABLE staff ALTER id TYPE bigint"));
            assertThat(twin.database.texts(
                            "SELECT indexname FROM pg_indexes WHERE indexdef LIKE '%built after the copy%'"))
                    .containsExactlyInAnyOrder("by_name", "by_date");

            twin.database.alter("DROP INDEX by_date");
            twin.amend().copy().verify().cutOver().rollBack().cutOver().contract();

            assertThat(twin.database.texts(
                            "SELECT indexdef FROM pg_indexes WHERE tablename = 'staff' AND indexname <> 'staff_pkey'"))
                    .containsExactly("CREATE INDEX by_name ON public.staff USING btree (name)");
        }
    }
}
