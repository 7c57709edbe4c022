package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old shard that is being split in two is restored. Its transactions and its rules span both links. */
class SplitRestoreTest {

    private static final String ROWS = "SELECT count(*) || ' ' || sum(balance) FROM accounts";

    private static MoveRig split(int accounts) throws SQLException {
        MoveRig rig = new MoveRig("""
                CREATE TABLE accounts (id integer PRIMARY KEY, balance integer, mail text UNIQUE);
                INSERT INTO accounts SELECT i, 0 FROM generate_series(1, %d) i""".formatted(accounts), Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        return rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                .fill();
    }

    private static boolean shows(Database store, String query, String row) {
        try {
            return store.texts(query).equals(List.of(row));
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    /** The larger one goes by a deposit. */
    @ParameterizedTest
    @ValueSource(ints = {4, 2400})
    void aTransactionThatReachedOneNewShardComesBackWhole(int accounts) throws SQLException {
        try (MoveRig rig = split(accounts)) {
            Database.Backup backup = rig.backUp(rig.old);
            Database.Backup untouched = rig.backUp(rig.next.getLast());
            String half = accounts / 2 + " " + accounts / 2;
            try (Connection jam = rig.next.getLast().connectOwner()) {
                Database.execute(
                        jam,
                        Names.of(Fixtures.DATASET)
                                .template()
                                .fill("BEGIN; LOCK accounts, ${move}.deposits IN SHARE MODE"));
                rig.old.write("UPDATE accounts SET balance = 1");
                rig.awaitUntil(() -> shows(rig.next.getFirst(), ROWS, half));
                rig.stopAgent();
                backup.restore();
            }
            // A landing that was under way may have got through since.
            untouched.restore();

            rig.startAgent().readmit().awaitRoutes();

            assertThat(rig.old.texts(ROWS)).containsExactly(accounts + " " + accounts);
            assertThat(rig.next.getLast().texts(ROWS)).containsExactly(half);
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    /** The larger one goes by a deposit. */
    @ParameterizedTest
    @CsvSource({"4, false", "4, true", "4400, false"})
    void soDoesOneThatGaveUpTheUniqueValueWhichAnotherLinkTook(int accounts, boolean routed) throws SQLException {
        try (MoveRig rig = split(accounts)) {
            rig.old.write("UPDATE accounts SET mail = 'ann' WHERE id = 1");
            rig.awaitEntries(0);
            Database.Backup backup = rig.backUp(rig.old);
            Database.Backup untouched = rig.backUp(rig.next.getLast());
            String owner = "SELECT id FROM accounts WHERE mail = 'ann'";
            try (Connection jam = rig.next.getLast().connectOwner()) {
                Database.execute(
                        jam,
                        Names.of(Fixtures.DATASET)
                                .template()
                                .fill("BEGIN; LOCK accounts, ${move}.deposits IN SHARE MODE"));
                rig.old.write("UPDATE accounts SET mail = NULL, balance = 1 WHERE id % 2 = 1");
                if (routed) {
                    Rig.served(rig.send(Operation.Kind.PATCH, "2", "{\"mail\": \"ann\"}"));
                } else {
                    rig.old.write("UPDATE accounts SET mail = 'ann' WHERE id = 2");
                }
                rig.awaitUntil(() -> shows(rig.next.getFirst(), owner, "2"));
                rig.stopAgent();
                backup.restore();
            }
            untouched.restore();

            rig.startAgent().readmit().awaitRoutes();

            assertThat(rig.old.texts(owner)).containsExactly("2");
            assertThat(rig.old.texts(ROWS)).containsExactly(accounts + " " + accounts / 2);
        }
    }

    @Test
    void bothLinksAreSuspendedInOneTransaction() throws SQLException {
        try (MoveRig rig = split(4)) {
            rig.suspend();

            assertThat(rig.old.texts(Names.of(Fixtures.DATASET)
                            .template()
                            .fill("SELECT count(DISTINCT xmin::text) FROM ${move}.fences WHERE alone")))
                    .containsExactly("1");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTransactionOfASuspensionComesBackWholeOrNotAtAllThoughOnlyOneLinkHasCaughtUp() throws SQLException {
        try (MoveRig rig = split(4)) {
            Database.Backup ofOld = rig.backUp(rig.old);
            Database.Backup notCaughtUp = rig.backUp(rig.next.getLast());
            rig.suspend().old.write("UPDATE accounts SET balance = 1");
            rig.catchUp().stopAgent();
            ofOld.restore();
            notCaughtUp.restore();

            rig.startAgent().readmit().awaitRoutes();

            assertThat(rig.old.texts(ROWS).getFirst()).isIn("4 0", "4 4");
        }
    }

    /** A landing that is under way gets through once the jam ends, so the second shard's disk must then be put back. */
    private static void reachOnlyTheFirstShard(MoveRig rig, Connection jam) throws SQLException {
        Database.execute(jam, "BEGIN; LOCK accounts IN SHARE MODE");
        rig.old.write("UPDATE accounts SET balance = 1");
        rig.awaitUntil(() -> shows(rig.next.getFirst(), ROWS, "2 2"));
    }

    @Test
    void soDoesOneWhoseShardWasRestoredInBetween() throws SQLException {
        try (MoveRig rig = split(4)) {
            Database.Backup ofOld = rig.backUp(rig.old);
            Database.Backup ofFirst = rig.backUp(rig.next.getFirst());
            Database.Backup ofSecond = rig.backUp(rig.next.getLast());
            try (Connection jam = rig.next.getLast().connectOwner()) {
                reachOnlyTheFirstShard(rig, jam);
                rig.awaitEntries(2);
                rig.stopAgent();
                ofFirst.restore();
                rig.startAgent().awaitFacts(facts -> facts.mirror() != null).beginReadmit();
                rig.awaitUntil(() -> rig.side(false)
                        .fences()
                        .read()
                        .filter(first -> first.valid() && !first.reconciling())
                        .isPresent());
                rig.stopAgent();
                ofOld.restore();
            }
            ofSecond.restore();

            rig.startAgent().readmit().awaitRoutes();

            assertThat(rig.old.texts(ROWS)).containsExactly("4 4");
        }
    }

    @Test
    void aRiderFromBeforeAnAmendmentIsNamedAndKeepsTheStoreClosed() throws SQLException {
        try (MoveRig rig = split(4)) {
            Database.Backup ofOld = rig.backUp(rig.old);
            Database.Backup ofSecond = rig.backUp(rig.next.getLast());
            try (Connection jam = rig.next.getLast().connectOwner()) {
                reachOnlyTheFirstShard(rig, jam);
                rig.old.alter("ALTER TABLE accounts ADD note text");
                rig.stopAgent();
                rig.inspectAmendment().refit(false);
                ofOld.restore("ALTER TABLE public.accounts ADD note text");
            }
            ofSecond.restore();

            rig.startAgent().readmit().awaitWaitingOf(1, "missing_part");

            assertThat(rig.old.texts(
                            Names.of(Fixtures.DATASET).template().fill("DELETE FROM ${state}.repairs RETURNING label")))
                    .containsExactly("{(1),(3)}");
            assertThat(rig.awaitRoutes().old.texts(ROWS)).containsExactly("4 2");
        }
    }

    @Test
    void aRiderBringsBackNothingThatWasWrittenOverOrDeletedSince() throws SQLException {
        try (MoveRig rig = split(4)) {
            Database.Backup backup = rig.backUp(rig.old);
            rig.old.write("UPDATE accounts SET balance = 1; INSERT INTO accounts VALUES (5, 1)");
            rig.awaitEntries(0);
            rig.old.write("UPDATE accounts SET balance = 10 WHERE id = 1; DELETE FROM accounts WHERE id IN (3, 5)");
            rig.awaitEntries(0);

            rig.sweep().restore(backup);

            assertThat(rig.old.texts(ROWS)).containsExactly("3 12");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLinkOpensWhileAnotherHasYetToGiveBackItsRecords(boolean cutOver) throws SQLException {
        try (MoveRig rig = cutOver ? split(4).cutOver() : split(4)) {
            Database.Backup backup = rig.backUp(rig.old);
            try (Connection jam = rig.next.getLast().connectOwner()) {
                Database.execute(jam, Names.of(Fixtures.DATASET).template().fill("BEGIN; LOCK ${move}.journal"));
                backup.restore();
                rig.readmit().awaitWaitingOf(0, "every shard that it is linked with");

                assertThat(rig.side(0, !cutOver).fences().read().orElseThrow().fences())
                        .noneMatch(Standing.Fence::authority);
            }
            rig.awaitRoutes();
        }
    }
}
