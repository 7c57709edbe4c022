package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What keeps a split's steps from having sessions wait, or plan anew, more than they must. */
class QuietStepsTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final Plan SPLIT = Fixtures.plan(
            Fixtures.yaml("cases/json-to-table/plan.yaml").get("to").asObject());
    private static final String SPENT =
            "SELECT objid FROM pg_depend WHERE refobjid = to_regnamespace('%s')".formatted(NAMES.spentCode());

    private Rig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = Rig.ofCase("json-to-table").adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theReplacedFunctionsAreGoneAfterExpand() throws SQLException {
        rig.expand(SPLIT);
        assertThat(rig.database.texts(SPENT)).isEmpty();
    }

    @Test
    void thoseThatABackupHoldsDoNotHoldUpExpandAndGoAtTheNextLook() throws SQLException {
        try (Session backup = rig.datasetShard().server().background()) {
            backup.begin("")
                    .execute("SET LOCAL idle_in_transaction_session_timeout = 0; TABLE " + NAMES.code() + ".known");
            rig.expand(SPLIT);
        }
        assertThat(rig.database.texts(SPENT)).isNotEmpty();

        rig.mirror();

        assertThat(rig.database.texts(SPENT)).isEmpty();
    }

    @Test
    void contractDropsThemAfterItsLockTooAndLeavesNoneOfTheirTriggers() throws SQLException {
        rig.expand(SPLIT).copy().verify().cutOver();
        try (Session reader = rig.datasetShard().server().background()) {
            reader.begin("")
                    .execute("SET LOCAL idle_in_transaction_session_timeout = 0; TABLE " + NAMES.code() + ".known");
            rig.contract();

            assertThat(rig.database.texts("""
                    SELECT DISTINCT pronamespace::regnamespace FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                    JOIN pg_class c ON c.oid = tgrelid WHERE NOT tgisinternal AND relnamespace = 'public'::regnamespace""")).containsExactly("switchbackfn_" + Fixtures.DATASET);
        }

        new PostgresShard(rig.datasetShard()).look(rig.orders());

        assertThat(rig.database.texts(SPENT)).isEmpty();
    }

    @Test
    void expandRaisesTheFencesOnlyAfterItsLock() throws SQLException {
        rig.expand(SPLIT);

        assertThat(transactionsOfTriggersAndFences()).hasSize(2);
    }

    @Test
    void butUnderItWhereThatGivesEveryRecordTheNewEpoch() throws SQLException {
        rig.database.alter("INSERT INTO " + NAMES.state() + ".forms VALUES ('owed', 0, '{}')");

        rig.expand(SPLIT);

        assertThat(transactionsOfTriggersAndFences()).hasSize(1);
    }

    private List<String> transactionsOfTriggersAndFences() throws SQLException {
        return rig.database.texts(
                NAMES.template()
                        .fill(
                                "SELECT xmin::text FROM pg_trigger WHERE tgname = 'switchback_update' UNION SELECT xmin::text FROM ${state}.fences"));
    }

    @Test
    void theBuildCommitsOnce() throws SQLException {
        rig.expand(SPLIT).copy().verify();
        assertThat(rig.database.texts("""
                SELECT xmin::text FROM pg_class WHERE oid = 'slips'::regclass
                UNION SELECT xmin::text FROM pg_constraint WHERE conrelid = 'slips'::regclass AND contype = 'f'
                """)).hasSize(1);
    }

    @Test
    void writesWithNoConditionDoNotAskWhetherTagsStand() throws SQLException {
        rig.database.alter(
                "DROP FUNCTION %1$s.tags_stand; CREATE FUNCTION %1$s.tags_stand() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE ''asked''; END'"
                        .formatted(NAMES.code()));
        Operation[] patches = rig.records().keySet().stream()
                .map(key -> rig.operation(Operation.Kind.PATCH, key, "{}"))
                .toArray(Operation[]::new);
        assertThat(rig.group(patches)).hasSizeGreaterThan(1).allSatisfy(Rig::served);
    }

    @Test
    void readsLeaveTheWritersSessionsAlone() {
        long writer;
        try (Session session = rig.datasetShard().server().foreground()) {
            writer = session.number("SELECT pg_backend_pid()");
        }
        try (Session session = rig.datasetShard().server().reading(List.of())) {
            assertThat(session.number("SELECT pg_backend_pid()")).isNotEqualTo(writer);
        }
    }
}
