package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.agent.move.schema.ViewRefreshes;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.MaterializedViews.Age;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** While a whole database moves, a REFRESH in one store is repeated in the other. */
class MaterializedViewsTest {
    private static final String REFRESH = """
            REFRESH MATERIALIZED VIEW CONCURRENTLY total; REFRESH MATERIALIZED VIEW doubled""";
    private static final String ALL = "SELECT concat_ws(' ', (TABLE total), (TABLE doubled), (TABLE at_first))";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void start() throws SQLException {
        rig = MoveRig.ofGroup("""
                CREATE TABLE team (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);
                INSERT INTO team DEFAULT VALUES;
                CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM team; CREATE UNIQUE INDEX ON total (count);
                CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count AS count FROM total;
                CREATE MATERIALIZED VIEW at_first AS SELECT count(*) FROM team;
                CREATE MATERIALIZED VIEW summed AS SELECT sum(nullif(note, 'served')::int) FROM team
                  WHERE pg_advisory_xact_lock_shared(7)::text = '';
                CREATE PROCEDURE recount() LANGUAGE plpgsql SECURITY DEFINER
                  AS 'BEGIN %s; REFRESH MATERIALIZED VIEW summed; END'""".formatted(REFRESH));
        next = rig.start().fill().next.getFirst();
        rig.awaitUntil(() -> agesIn(true).equals(agesIn(false)));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void noHandoffOvertakesOne() throws SQLException {
        addAndRefresh();
        rig.cutOver();
        assertThat(next.texts(ALL)).containsExactly("2 4 1");

        addAndRefresh();
        rig.rollBack();
        assertThat(rig.old.texts(ALL)).containsExactly("3 6 1");
        assertThat(rig.faults()).isEmpty();
    }

    @Test
    void noneIsRepeatedWhileARecordIsAMisfit() throws SQLException {
        next.alter("ALTER TABLE team ADD CONSTRAINT lone CHECK (id = 1)");
        addAndRefresh();
        MaterializedViews views = rig.side(false).materializedViews().orElseThrow();
        agesIn(true).forEach(age -> views.catchUpWith(age, false));

        next.alter("ALTER TABLE team DROP CONSTRAINT lone");
        rig.amend().repair(MigrationOrders.RepairSource.OLD).cutOver();

        assertThat(next.texts(ALL)).containsExactly("2 4 1");
    }

    @Test
    void noneIsRepeatedOnADiskThatMayLackRecords() throws SQLException {
        rig.stopAgent();
        rig.forgetTheOldRun();
        Fences fences = rig.side(true).fences();
        fences.beginReadmit(fences.read().orElseThrow().highestEpoch().next(), "again", Rig.PATIENT);
        MaterializedViews views = rig.side(true).materializedViews().orElseThrow();

        assertThatThrownBy(() -> views.catchUpWith(new Age("public.total", true, 9, 9), false))
                .hasMessageContaining("readmit");
    }

    @Test
    void noLookWaitsForOne() throws SQLException {
        try (Connection job = rig.old.connectOwner()) {
            Database.execute(job, "BEGIN; REFRESH MATERIALIZED VIEW total");

            rig.old.alter("REFRESH MATERIALIZED VIEW at_first");

            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void theOldStoreFollowsUnaskedAfterCutover() throws SQLException {
        rig.cutOver();
        addAndRefresh();

        rig.awaitUntil(() -> shows(rig.old, "2 4 1"));
    }

    @Test
    void aStoreThatIsRestoredFromBeforeOneRepeatsItBeforeItServes() throws SQLException {
        Database.Backup before = rig.backUp(rig.old);
        addAndRefresh();
        rig.awaitUntil(() -> shows(next, "2 4 1"));
        addAndRefresh();
        rig.awaitUntil(() -> shows(next, "3 6 1"));

        rig.restore(before);

        assertThat(rig.old.texts(ALL)).containsExactly("3 6 1");
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 1L << 39})
    void oneThatARestartKeptFromBeingCountedIsRepeatedAtAnyEpoch(long epoch) throws SQLException {
        Rig.served(rig.wrapped("INSERT INTO team DEFAULT VALUES"));
        rig.stopAgent();
        rig.old.alter(REFRESH);
        rig.forgetTheOldRun();
        rig.startAgent().useEpochsPast(epoch);

        rig.readmit().awaitRoutes().cutOver();

        assertThat(next.texts(ALL)).containsExactly("2 4 1");
    }

    @ParameterizedTest
    @CsvSource({"true, 2 4 1", "false, 2 4 2"})
    void aDetachLosesNone(boolean asksTheNewStore, String counts) throws SQLException {
        refreshUnseen("SELECT");

        rig.beginDetach(asksTheNewStore)
                .startAgent()
                .awaitFacts(facts -> facts.move().alone());

        // A new store that answers too late is not waited for.
        assertThat(rig.old.texts(ALL).getFirst()).isIn(counts, "2 4 2");
    }

    @Test
    void norDoesItRefreshAViewThatTheNewStoreSaysItHasNot() throws SQLException {
        refreshUnseen("SELECT");
        DatasetOrders detach = rig.beginDetach(false).orders();
        StorePair ends = StorePair.open(rig.driver, detach, 0, Thread::startVirtualThread);
        new ViewRefreshes(ends).passOnLastAges(detach.shards().getFirst().epoch());
        ends.retire();

        rig.startAgent().awaitFacts(facts -> facts.move().alone());

        assertThat(rig.old.texts(ALL)).containsExactly("2 4 1");
    }

    /** Its restore refreshes each view, which is not the refresh that it lacks. */
    @Test
    void soDoesOneThatIsRestoredFromADump() throws Exception {
        Database.Backup dump = rig.old.dumpFor("");
        addAndRefresh();
        rig.awaitUntil(() -> shows(next, "2 4 1"));

        rig.restore(dump);

        assertThat(rig.old.texts("TABLE doubled")).containsExactly("4");
    }

    @Test
    void aDetachShowsNoEarlierRowsBesideAReportAndFillsWhatMayHaveBeenFilled() throws SQLException {
        rig.old.alter("REFRESH MATERIALIZED VIEW at_first WITH NO DATA");
        refreshUnseen("SELECT");
        next.alter("REFRESH MATERIALIZED VIEW at_first");

        try (Connection report = rig.old.connectOwner()) {
            Database.execute(report, "BEGIN; SELECT FROM total, doubled");
            rig.beginDetach(false).startAgent().awaitRoutes();

            for (String view : List.of("total", "doubled")) {
                assertThatThrownBy(() -> rig.old.alter("SET LOCAL lock_timeout = 1; SELECT FROM " + view))
                        .hasFieldOrPropertyWithValue("SQLState", "55P03");
            }
        }

        rig.awaitFacts(facts -> facts.move().alone());
        assertThat(rig.old.texts(ALL)).containsExactly("2 4 2");
    }

    @Test
    void howeverManyViewsTheReportReads() throws SQLException {
        List<String> views = IntStream.range(10, 22).mapToObj(n -> "v" + n).toList();
        rig.close();
        rig = MoveRig.ofGroup("CREATE TABLE team (id int PRIMARY KEY);"
                + views.stream()
                        .map(view -> "CREATE MATERIALIZED VIEW " + view + " AS SELECT count(*) FROM team;")
                        .collect(Collectors.joining()));
        rig.start().fill().cutOver().stopAgent();

        try (Connection report = rig.old.connectOwner()) {
            Database.execute(report, "BEGIN; SELECT FROM " + String.join(", ", views));
            rig.beginDetach(false).startAgent().awaitRoutes();

            for (String view : views) {
                assertThatThrownBy(() -> rig.old.alter("SET LOCAL lock_timeout = 1; SELECT FROM " + view), view)
                        .hasFieldOrPropertyWithValue("SQLState", "55P03");
            }
        }

        rig.awaitFacts(facts -> facts.move().alone());
    }

    @Test
    void aDetachDoesNotWaitForALongOne() throws SQLException {
        refreshUnseen("SELECT");
        try (Connection slowing = rig.old.connectApplication()) {
            Database.execute(slowing, "SELECT pg_advisory_lock(7)");

            rig.beginDetach(false).startAgent().awaitRoutes();
            rig.old.alter("UPDATE team SET note = 'served'");
        }

        rig.awaitFacts(facts -> facts.move().alone());
        assertThat(rig.old.texts("TABLE doubled")).containsExactly("4");
    }

    @Test
    void oneThatFailsAfterADetachIsNamedUntilItsRowsAreMended() throws SQLException {
        refreshUnseen("UPDATE team SET note = 'no number'");

        rig.beginDetach(false)
                .startAgent()
                .awaitRoutes()
                .awaitWaiting("cannot refresh the materialized view public.summed");
        assertThatThrownBy(() -> rig.old.texts("TABLE summed")).hasMessageContaining("has not been populated");
        rig.old.alter("UPDATE team SET note = '5'");

        rig.awaitFacts(facts -> facts.move().alone());
        assertThat(rig.old.texts("TABLE summed")).containsExactly("10");
    }

    @Test
    void oneThatFailsInTheOtherStoreIsAFaultUntilItsRowsAreMended() throws SQLException {
        Rig.served(rig.wrapped("CALL recount(); UPDATE team SET note = 'no number'"));

        rig.awaitFault("view_not_refreshed");
        assertThatThrownBy(() -> next.texts("TABLE summed")).hasMessageContaining("has not been populated");
        Rig.served(rig.wrapped("UPDATE team SET note = '5'"));

        rig.awaitUntil(() -> rig.faults().isEmpty());
        assertThat(next.texts("TABLE summed")).containsExactly("5");
    }

    @Test
    void orUntilTheApplicationRefreshesItThere() throws SQLException {
        rig.cutOver();
        rig.stopAgent();
        next.alter("REFRESH MATERIALIZED VIEW summed");
        Rig.served(rig.wrapped("UPDATE team SET note = 'no number'"));
        rig.startAgent().awaitFault("view_not_refreshed").rollBack();

        Rig.served(rig.wrapped("UPDATE team SET note = '2'; CALL recount(); UPDATE team SET note = 'no number'"));

        rig.awaitUntil(
                () -> rig.side(true).materializedViews().orElseThrow().fault().isEmpty());
        assertThat(rig.old.texts("TABLE summed")).containsExactly("2");
    }

    /** After cutover, and with the agent stopped, so that the old store hears nothing of it. */
    private void refreshUnseen(String writtenBefore) throws SQLException {
        rig.cutOver();
        Rig.served(rig.wrapped("INSERT INTO team DEFAULT VALUES; " + writtenBefore));
        rig.stopAgent();
        next.alter(REFRESH);
    }

    private void addAndRefresh() throws SQLException {
        Rig.served(rig.wrapped("INSERT INTO team DEFAULT VALUES"));
        Rig.served(rig.wrapped("CALL recount()"));
    }

    private Set<Age> agesIn(boolean oldStore) {
        return Set.copyOf(rig.side(oldStore).materializedViews().orElseThrow().ages());
    }

    private static boolean shows(Database store, String counts) {
        try {
            return store.texts(ALL).equals(List.of(counts));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
