package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A whole database's ids go on across handoffs. After a failure they may jump, but never repeat. */
class SequenceLoansTest {
    private static final long BLOCK = 536_870_912;

    private MoveRig rig;

    @BeforeEach
    void start() throws SQLException {
        rig = MoveRig.ofGroup("""
                CREATE TABLE invoice (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
                INSERT INTO invoice DEFAULT VALUES; CREATE SEQUENCE "Un used" START 100 INCREMENT 50""");
        rig.start().fill();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void noHandoffLeavesAGap() throws SQLException {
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

    @Test
    void aDetachStepsOverWhatTheNewStoreNeverReported() throws SQLException {
        rig.cutOver().next.getFirst().alter("SELECT setval('invoice_id_seq', 50000000)");

        rig.detach();

        assertThat(Long.parseLong(
                        rig.old.texts("SELECT nextval('invoice_id_seq')").getFirst()))
                .isBetween(50_000_001L, BLOCK - 1);
    }

    @Test
    void anOldStoreFromBeforeTheLoanStepsOverIt() throws SQLException {
        Database.Backup before = rig.backUp(rig.old);
        rig.cutOver();
        long given = insert();

        rig.restore(before).rollBack();

        assertThat(insert()).isGreaterThan(given);
    }

    @Test
    void soDoesOneThatComesBackOnceTheLoanHasBeenReturnedAndMadeAgain() throws SQLException {
        Database.Backup first = rig.backUp(rig.old);
        Database.Backup second = rig.backUp(rig.old);
        rig.cutOver();
        long lent = insert();
        rig.rollBack().restore(first);
        long own = insert();
        rig.verify().cutOver();
        long lentAgain = insert();
        rig.restore(second);
        long afterRestore = insert();
        rig.rollBack();

        assertThat(List.of(lent, own, lentAgain, afterRestore, insert()))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aNewStoreFromDuringTheLoanTurnsToItsBlock() throws SQLException {
        Database.Backup during = rig.backUp(rig.cutOver().next.getFirst());
        insert();

        rig.restore(during);

        assertThat(insert()).isGreaterThan(BLOCK);
    }

    @Test
    void aLoanThatIsHalfUsedEnds() throws SQLException {
        Database next = rig.cutOver().next.getFirst();
        next.alter("SELECT setval('invoice_id_seq', 200000000)");

        rig.verify();

        assertThat(insert()).isGreaterThan(BLOCK);
    }

    private long insert() throws SQLException {
        Rig.served(rig.wrapped("INSERT INTO invoice DEFAULT VALUES"));
        return Long.parseLong(rig.old.texts("SELECT max(id) FROM invoice").getFirst());
    }
}
