package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids go on across handoffs. After a failure they leave a small gap, and never repeat. */
class HandedSequencesTest {
    private static final String INVOICES = """
            CREATE TABLE invoice (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); INSERT INTO invoice DEFAULT VALUES;
            GRANT ALL ON invoice_id_seq TO PUBLIC;""";
    private static final String NEXT = "SELECT nextval('invoice_id_seq')";

    /** The least margin of a ceiling, twice over for a store that had just drawn, and what a detach adds. */
    private static final long SMALL_GAP = 1_200;

    private MoveRig rig;

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void noHandoffLeavesAGap() throws SQLException {
        start(MoveRig.ofGroup(INVOICES + "CREATE SEQUENCE \"Un used\" START 100 INCREMENT 50"));
        assertThat(insert()).isEqualTo(2);
        rig.cutOver();
        assertThat(insert()).isEqualTo(3);
        rig.rollBack();
        assertThat(insert()).isEqualTo(4);
        rig.cutOver();
        assertThat(insert()).isEqualTo(5);
        rig.forgetTheOldRun();
        rig.readmit().awaitRoutes();
        assertThat(insert()).isEqualTo(6);

        Database next = rig.verify().contract().next.getFirst();
        assertThat(next.texts("INSERT INTO invoice DEFAULT VALUES RETURNING id || ' ' || nextval('\"Un used\"')"))
                .containsExactly("7 100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"int", "smallint"})
    void norDoesADatasetsAlsoWithLittleRoomOrAfterAMoveThatWasGivenUp(String type) throws SQLException {
        start(new MoveRig(
                INVOICES.replace(" int ", " " + type + " "), Json.MAPPER.readTree("{\"invoice\": [\"id\"]}")));
        rig.cutOver();
        assertThat(insert()).isEqualTo(2);
        rig.rollBack();
        assertThat(insert()).isEqualTo(3);
        rig.remove().start().fill().cutOver();
        assertThat(insert()).isEqualTo(4);
    }

    @Test
    void theStoreThatDoesNotServeGivesNoneOfTheOthersNumbers() throws SQLException {
        start(MoveRig.ofGroup(INVOICES));
        List<Long> strays = new ArrayList<>(List.of(draw(rig.next.getFirst())));
        for (int turn = 0; turn < 2; turn++) {
            strays.add(draw(rig.verify().cutOver().old));
            strays.add(draw(rig.rollBack().next.getFirst()));
        }

        assertThat(strays).doesNotHaveDuplicates().allMatch(stray -> stray > 500_000_000);
        assertThat(insert()).isEqualTo(2);
    }

    @Test
    void cutoverWaitsWhileATableThatStaysHasBegunToDrawToo() throws SQLException {
        start(MoveRig.ofGroup(INVOICES, "invoice"));
        rig.old.alter("CREATE TABLE stays (n int DEFAULT nextval('invoice_id_seq'))");

        rig.beginHandoff(false).awaitWaiting("has begun to use the sequence public.invoice_id_seq");
        assertThat(draw(rig.old)).isEqualTo(2);

        rig.old.alter("DROP TABLE stays");
        rig.awaitRoutes();
        assertThat(insert()).isEqualTo(3);
    }

    @Test
    void aSequenceThatDirectSqlIsUsingChangesHandsWithASmallGap() throws SQLException {
        start(MoveRig.ofGroup(INVOICES));
        try (Connection open = rig.old.connectOwner()) {
            Database.execute(open, "BEGIN; " + NEXT);
            rig.cutOver();
        }

        assertThat(insert()).isBetween(3L, 35L);
    }

    @Test
    void aDetachGoesOnJustPastNumbersThatNoRowHolds() throws SQLException {
        start(MoveRig.ofGroup(INVOICES)).cutOver().stopAgent();
        Rig.served(rig.wrapped(NEXT + " FROM generate_series(1, 5000)"));

        rig.beginDetach(false).startAgent().awaitRoutes();

        assertThat(draw(rig.old)).isBetween(5_002L, 5_002 + SMALL_GAP);
    }

    @Test
    void soDoesAnOldStoreFromBeforeTheCutover() throws SQLException {
        Database.Backup before = rig(INVOICES).backUp(rig.old);
        rig.cutOver();
        long given = insert();

        rig.restore(before).rollBack();

        assertThat(insert()).isEqualTo(given + 1);
    }

    @Test
    void andOneThatComesBackOnceTheSequenceHasChangedHandsAgain() throws SQLException {
        Database.Backup first = rig(INVOICES).backUp(rig.old);
        Database.Backup second = rig.backUp(rig.old);
        rig.cutOver();
        long inNew = insert();
        rig.rollBack().restore(first);
        long inOld = insert();
        rig.verify().cutOver();
        long inNewAgain = insert();
        rig.restore(second);
        long afterRestore = insert();
        rig.rollBack();

        assertThat(List.of(inNew, inOld, inNewAgain, afterRestore, insert()))
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(id -> id < SMALL_GAP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andANewStoreOnAnEarlierDisk(boolean isFromAfterTheCutover) throws SQLException {
        Database next = rig(INVOICES).next.getFirst();
        Database.Backup earlier =
                rig.backUp(isFromAfterTheCutover ? rig.cutOver().next.getFirst() : next);
        (isFromAfterTheCutover ? rig : rig.cutOver()).stopAgent();
        Rig.served(rig.wrapped(NEXT + " FROM generate_series(1, 5000)"));
        earlier.restore();

        rig.startAgent().readmit().awaitRoutes();

        assertThat(insert()).isBetween(5_002L, 5_002 + SMALL_GAP);
    }

    @Test
    void aTransactionThatStaysBelowTheCeilingWaitsForNobody() throws SQLException {
        start(MoveRig.ofGroup(INVOICES));
        awaitGrant(rig.old);
        assertThat(rig.old.texts(inOneTransaction(NEXT, unsettled()))).containsExactly("f");
        awaitGrant(rig.cutOver().next.getFirst());
        rig.stopAgent();

        try (HeldSession session = rig.begin(NEXT)) {
            assertThat(session.seal().sealed()).isNull();
        }
        try (HeldSession session = rig.begin(NEXT + " FROM generate_series(1, 5000)")) {
            assertThat(session.seal().sealed()).isNotNull();
        }
    }

    @Test
    void oneThatPassesItInTheOldStoreIsNotRepeatedAfterAColdCopyHasTakenItsPlace() throws SQLException {
        Database.Backup before = rig(INVOICES).backUp(rig.old);
        rig.stopAgent();
        assertThat(rig.old.texts(inOneTransaction(NEXT + " FROM generate_series(1, 5000)", unsettled())))
                .containsExactly("t");
        Rig.served(rig.startAgent().settleRead());
        rig.stopAgent();
        before.restore();

        rig.startAgent().readmit().awaitRoutes();

        assertThat(insert()).isBetween(5_002L, 5_002 + SMALL_GAP);
    }

    private static String unsettled() {
        return Names.of(Fixtures.DATASET).template().fill("${sql}.unsettled('{0}')");
    }

    private static String inOneTransaction(String draws, String question) {
        return "SELECT " + question + " FROM (SELECT count(*) FROM (" + draws + ") drawn) done";
    }

    private void awaitGrant(Database store) {
        String query =
                Names.of(Fixtures.DATASET).template().fill("SELECT round = ${code}.round() FROM ${move}.drawing");
        SetSequencesTest.awaitTrue(rig, store, query);
    }

    private MoveRig rig(String schema) throws SQLException {
        return start(MoveRig.ofGroup(schema));
    }

    private MoveRig start(MoveRig made) throws SQLException {
        rig = made;
        return rig.start().fill();
    }

    private static long draw(Database store) throws SQLException {
        return Long.parseLong(store.texts(NEXT).getFirst());
    }

    private long insert() throws SQLException {
        Rig.served(rig.wrapped("INSERT INTO invoice DEFAULT VALUES"));
        return Long.parseLong(rig.old.texts("SELECT max(id) FROM invoice").getFirst());
    }
}
