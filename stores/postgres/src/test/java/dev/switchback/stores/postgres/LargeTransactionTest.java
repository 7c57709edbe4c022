package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GroupTest.assertEqual;
import static dev.switchback.stores.postgres.GroupTest.served;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group's transaction that no parcel holds. It goes to the new store as a deposit, and to the old one in parts. */
class LargeTransactionTest {
    private static final String CODE = "switchbackfn_" + Fixtures.DATASET;

    private static final String PAY = """
            CREATE TABLE pay (id int PRIMARY KEY, n int); INSERT INTO pay SELECT generate_series(1, 21000), 0;
            CREATE TABLE click (id int PRIMARY KEY, n int); INSERT INTO click VALUES (1, 0);""";

    private static final String RAISE = "UPDATE pay SET n = n + 1";

    @Test
    void beforeCutoverOthersGoAheadOnceItIsDepositedAndAnOldDiskGetsItAll() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill()) {
            Database next = rig.next.getFirst();
            Database.Backup before = rig.backUp(rig.old);
            rig.stopAgent();
            Outbox sender = rig.side(true).outbox();
            Outbox receiver = rig.side(false).outbox();
            Connection late = rig.old.connectApplication();
            Database.execute(late, "BEGIN; UPDATE click SET n = 1");
            rig.old.write(RAISE + "; UPDATE pay SET n = 2 WHERE id % 1000 < 2");
            rig.old.write("INSERT INTO pay VALUES (-3, 3)");
            assertThat(sender.take(List.of()).deposited()).isEmpty();

            try (Deposit deposit = receiver.beginDeposit().orElseThrow()) {
                sender.fill(deposit);
            }
            Database.execute(late, "COMMIT");
            late.close();
            rig.old.write("INSERT INTO pay VALUES (-7, 7)");
            Outbox.Taken taken = sender.take(List.of());
            receiver.land(taken.parcel());

            assertThat(taken.deposited()).hasSize(1);
            assertThat(taken.bulk()).isTrue();
            assertThat(next.texts("SELECT sum(n) FROM pay UNION ALL SELECT n FROM click"))
                    .containsExactly("10", "1");
            rig.old.write("UPDATE pay SET n = 0 WHERE id = -7");
            assertThat(sender.take(List.of()).deposited()).hasSize(1);
            rig.old.write("UPDATE pay SET n = 9 WHERE id = 9");
            assertThat(sender.take(List.of()).deposited())
                    .as("beside a write of one of its rows")
                    .isEmpty();

            rig.old.write("UPDATE pay SET n = 1 WHERE id = 9; UPDATE pay SET n = 7 WHERE id = -7");
            List<String> rows = rig.old.rowsOf(rig.old.tables());
            before.restore();
            rig.startAgent().readmit().awaitRoutes();
            assertThat(rig.old.rowsOf(rig.old.tables())).isEqualTo(rows);
        }
    }

    @Test
    void aDepositOfImagesAndOfRowsThatHaveNoneLandsWhole() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill()) {
            served(rig, RAISE + "; TRUNCATE click");
            assertEqual(rig);
        }
    }

    @Test
    void othersCommitBesideItsPartsAndNoPartShowsBeforeTheLast() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                HeldSession large = rig.begin(RAISE + "; DELETE FROM pay WHERE id = 5")) {
            assertThat(large.sealOnce().sealed().precedesOthers()).isTrue();
            assertThat(large.sealed().chars()).isLessThan(2 << 20);
            assertThat(large.land()).isEqualTo(Verdict.Yes.CONFIRMED);

            served(rig, "UPDATE click SET n = 1");
            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("0");

            assertThat(large.commit()).isEqualTo(Verdict.Yes.CONFIRMED);
            assertEqual(rig);
            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("20999");
            assertThat(rig.old.texts("SELECT count(*) FROM " + CODE + ".parts")).containsExactly("0");
            assertThat(rig.rollBack().verify().faults()).isEmpty();
        }
    }

    @Test
    void rowsMayReferToThoseOfLaterParts() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                        CREATE TABLE node (id int PRIMARY KEY, next int REFERENCES node); CREATE INDEX ON node (next);
                        CREATE TABLE log (what text); INSERT INTO log VALUES ('twice'), ('twice'), ('gone')""").start().fill().cutOver()) {
            served(rig, """
                    INSERT INTO node SELECT n, 21001 - n FROM generate_series(1, 21000) n;
                    INSERT INTO log VALUES ('twice'); DELETE FROM log WHERE what = 'gone'""");
            assertEqual(rig);
            served(rig, "TRUNCATE node");
            assertEqual(rig);
        }
    }

    @Test
    void aDeleteMayCascadeToRowsOfOtherParts() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                        CREATE TABLE batch (id int PRIMARY KEY); INSERT INTO batch VALUES (1), (2);
                        CREATE TABLE line (id int PRIMARY KEY, batch int REFERENCES batch ON DELETE CASCADE); CREATE INDEX ON line (batch);
                        INSERT INTO line SELECT n, CASE n WHEN 1 THEN 2 ELSE 1 END FROM generate_series(1, 21000) n""").start().fill().cutOver()) {
            served(rig, "DELETE FROM batch WHERE id = 1");
            assertThat(rig.old.texts("SELECT id FROM line")).containsExactly("1");
            assertEqual(rig);
        }
    }

    @Test
    void aResetOfItsSettingsDoesNotMakeItSeemSmall() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver()) {
            served(rig, """
                    TRUNCATE pay; RESET ALL;
                    SET LOCAL switchback.port = on; SET LOCAL switchback.dataset = %s; UPDATE click SET n = 1""".formatted(Fixtures.DATASET));
            assertEqual(rig);
        }
    }

    @Test
    void rowsMayTradeUniqueValuesWithThoseOfLaterParts() throws SQLException {
        String schema =
                "CREATE TABLE seat (id int PRIMARY KEY, place int UNIQUE); INSERT INTO seat SELECT n, n FROM generate_series(1, 21000) n";
        try (MoveRig rig = MoveRig.ofGroup(schema).start().fill().cutOver()) {
            served(rig, "UPDATE seat SET place = -place; UPDATE seat SET place = 21001 + place");
            assertEqual(rig);
        }
    }

    @Test
    void aFewLargeRowsGoInPartsTooButNoRowDoes() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE note (id int PRIMARY KEY, body text)")
                .start()
                .fill()
                .cutOver()) {
            served(rig, "INSERT INTO note SELECT generate_series(1, 20), repeat('x', 1 << 20)");
            assertThatThrownBy(() -> rig.wrapped("INSERT INTO note VALUES (0, repeat('x', 17 << 20))"))
                    .hasFieldOrPropertyWithValue("SQLState", "54000");
            assertEqual(rig);
        }
    }

    @Test
    void theOldStoreRefusesAllOfItForOneRow() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver()) {
            rig.old.alter("ALTER TABLE pay ADD CHECK (id <> 20000 OR n = 0)");

            assertThat(rig.wrapped(RAISE).toString()).contains("23514");

            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("0");
            assertEqual(rig);
        }
    }

    @Test
    void oneWhosePartTheOldStoreHasLostIsRefused() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                HeldSession large = rig.begin(RAISE).seal()) {
            rig.old.alter("DELETE FROM " + CODE + ".parts WHERE number = 2");

            assertThat(large.land()).hasFieldOrPropertyWithValue("sqlState", "40001");
            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("0");
        }
    }

    @Test
    void aHolderThatTakesAPartForTheWholeCannotCommit() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                HeldSession large = rig.begin(RAISE + "; CLOSE ALL").sealOnce()) {
            assertThatThrownBy(() -> large.end(large.land())).hasFieldOrPropertyWithValue("SQLState", "0A000");
            assertEqual(rig);
        }
    }

    @Test
    void aTriggerThatStaysSeesOneStatementButNotTheSumOfTwo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY, "pay").start().fill().cutOver()) {
            rig.old.alter("""
                    CREATE TABLE seen (n int);
                    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (NEW.n); RETURN NULL; END';
                    CREATE TRIGGER see AFTER UPDATE ON pay FOR EACH ROW EXECUTE FUNCTION see()""");

            served(rig, RAISE);
            assertThat(rig.wrapped(RAISE + "; " + RAISE).toString()).contains("54000");

            assertThat(rig.old.texts("SELECT count(*) || ' ' || max(n) FROM seen"))
                    .containsExactly("21000 1");
        }
    }

    @Test
    void oneThatIsLostAfterItHasLandedComesBackByAReadmit() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver()) {
            rig.lose(RAISE);
            rig.awaitFacts(facts -> !facts.admitted()).readmitUntilOpen();

            assertThat(rig.next.getFirst().texts("SELECT sum(n) FROM pay")).containsExactly("21000");
        }
    }

    @Test
    void anOldDiskFromBeforeItIsGivenEveryPart() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver().awaitMark()) {
            Database.Backup before = rig.backUp(rig.old);
            served(rig, RAISE);

            rig.restore(before);

            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("21000");
        }
    }
}
