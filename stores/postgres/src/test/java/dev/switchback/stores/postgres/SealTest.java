package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Seals.State;
import dev.switchback.stores.api.Seals.Unfinished;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** The commit after cutover, step by step. The agent is stopped, so the test is both holder and resolver. */
class SealTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String BALANCES = "SELECT balance FROM accounts ORDER BY id";

    private static final String OUTWAIT_ORPHANS = NAMES.fill("SELECT ${sql}.outwait_orphans('{0}')");
    private static final String REQUIRE_NO_ORPHANS = NAMES.fill("SELECT ${sql}.require_no_orphans('{0}')");

    private MoveRig rig;
    private Database next;
    private Seals seals;

    @BeforeEach
    void cutOver() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE branches (id integer PRIMARY KEY);
                INSERT INTO branches VALUES (1), (2);
                CREATE TABLE accounts (
                  id serial PRIMARY KEY, balance integer, branch integer REFERENCES branches, name text UNIQUE);
                INSERT INTO accounts (balance, branch) SELECT 0, 1 FROM generate_series(1, 3);
                GRANT ALL ON accounts, accounts_id_seq TO clerk""", Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();
        next.alter("CREATE TABLE letters (body text); GRANT ALL ON letters TO clerk");
        seals = rig.side(false).seals();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theOldStoreHasAWriteBeforeTheNewOneShowsIt() throws SQLException {
        try (HeldSession session =
                begin("UPDATE accounts SET balance = 5 WHERE id = 1").seal()) {
            assertThat(session.isPrepared()).isFalse();
            assertThat(states()).containsExactly(State.OPEN);
            Verdict verdict = session.land();
            assertThat(rig.old.texts(BALANCES)).containsExactly("5", "0", "0");
            assertThat(next.texts(BALANCES)).containsExactly("0", "0", "0");

            session.end(verdict);
        }
        assertBothHold("5", "0", "0");
        assertThat(states()).isEmpty();
    }

    @Test
    void aRefusalIsARollbackWithTheOldStoresCode() throws SQLException {
        assertThat(commit("UPDATE accounts SET balance = 5, branch = 99; INSERT INTO letters VALUES ('moved')"))
                .isInstanceOfSatisfying(
                        Verdict.No.class, no -> assertThat(no.sqlState()).isEqualTo("23503"));
        assertThat(commit("UPDATE accounts SET balance = 5, branch = 99")).isInstanceOf(Verdict.No.class);

        assertBothHold("0", "0", "0");
        assertThat(next.texts("TABLE letters")).isEmpty();
        assertThat(states()).isEmpty();
    }

    @Test
    void noCommitGetsPastTheSeal() throws SQLException {
        for (String ending : List.of(
                "COMMIT", "SET CONSTRAINTS ALL IMMEDIATE; COMMIT", "PREPARE TRANSACTION 'own'", "RESET ALL; COMMIT")) {
            assertFails("0A000", () -> begin("UPDATE accounts SET balance = 5;" + ending));
        }
        assertFails(
                "0A000",
                () -> begin(
                        "SAVEPOINT a; UPDATE accounts SET balance = 4; ROLLBACK TO a; UPDATE accounts SET balance = 5; COMMIT"));
        try (HeldSession session =
                begin("UPDATE accounts SET balance = 5 WHERE id = 1").seal()) {
            assertFails("0A000", () -> session.run("UPDATE accounts SET balance = 5 WHERE id = 2"));
        }
        assertBothHold("0", "0", "0");
    }

    @Test
    void norOneOfAProcedureThatClosesTheCursor() throws SQLException {
        try (HeldSession session = begin("COMMIT")) {
            session.run("SET switchback.port = on; SET switchback.dataset = " + Fixtures.DATASET)
                    .run("SELECT FROM switchbacksql_" + Fixtures.DATASET + ".enter('next', 0)");

            assertFails(
                    "0A000",
                    () -> session.run(
                            "DO $$ BEGIN UPDATE accounts SET balance = 5; EXECUTE 'CLOSE ALL'; COMMIT; END $$"));
        }
        assertBothHold("0", "0", "0");
    }

    @Test
    void noHeldCursorIsLeftToFailAfterTheLanding() throws SQLException {
        String declare = "DECLARE kept CURSOR WITH HOLD FOR SELECT 1 / (n - %d) FROM generate_series(1, 5) n;";
        assertFails("0A000", () -> commit(declare.formatted(3) + "UPDATE accounts SET balance = 5"));
        assertBothHold("0", "0", "0");

        Connection withAnEarlierCursor = next.connectClerk();
        Database.execute(withAnEarlierCursor, declare.formatted(9));
        try (HeldSession session = rig.begin(withAnEarlierCursor, "UPDATE accounts SET balance = 5")) {
            session.commit();
        }
        assertBothHold("5", "5", "5");
    }

    @Test
    void theSealGoesByNeitherTheCursorNorASetting() throws SQLException {
        commit("UPDATE accounts SET balance = 4; UPDATE accounts SET balance = 5; CLOSE ALL; RESET ALL");

        assertBothHold("5", "5", "5");
    }

    @Test
    void noRoleReadsRecordsByWayOfAParcel() {
        assertFails(
                "42501", () -> begin(NAMES.fill("UPDATE accounts SET balance = 5; SELECT ${sql}.seal(0, 'guess')")));
        assertFails("42501", () -> begin(NAMES.fill("UPDATE accounts SET balance = 5; SELECT ${code}.seal(0, NULL)")));
        assertFails("42501", () -> begin(NAMES.fill("TABLE ${move}.pass")));
    }

    @Test
    void anUpgradeEndsThePassButForTransactionsUnderWay() throws SQLException {
        String stolen = next.texts(NAMES.fill("SELECT pass FROM ${move}.pass")).getFirst();
        try (HeldSession underWay = begin("UPDATE accounts SET balance = 5")) {
            next.alter(NAMES.render("schema/move_3_pass")
                    + NAMES.fill("; UPDATE ${move}.former_pass SET begun_before = begun_before - interval '1 min'"));
            assertThat(underWay.commit()).isInstanceOf(Verdict.Yes.class);
        }
        assertFails(
                "42501",
                () -> begin(NAMES.fill("UPDATE accounts SET balance = 6; SELECT ${sql}.seal(0, '" + stolen + "')")));
    }

    @Test
    void nobodyWritesPastALostCommit() throws SQLException {
        try (HeldSession early = begin("SELECT FROM accounts");
                HeldSession earlyOfOwnTables = begin("INSERT INTO letters SELECT balance FROM accounts")) {
            Unfinished lost = lose("UPDATE accounts SET balance = 5 WHERE id = 1");
            assertFails("40001", () -> commit("UPDATE accounts SET balance = 6 WHERE id = 2"));
            assertFails("40001", () -> commit("INSERT INTO letters VALUES ('no')"));
            assertFails(
                    "40001", () -> begin(NAMES.fill("INSERT INTO letters VALUES ('no'); SELECT ${sql}.may_commit(0)")));
            commit("SELECT FROM accounts");

            rollForward(lost);
            assertFails("40001", () -> commit("UPDATE accounts SET balance = 6 WHERE id = 2"));
            seals.release(lost, true);

            assertFails("40001", early.run("UPDATE accounts SET balance = 6 WHERE id = 2")::commit);
            assertFails("40001", earlyOfOwnTables::commit);
        }
        commit("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        assertBothHold("6", "0", "0");
        assertThat(seals.look().rolledForward()).isOne();
    }

    @Test
    void nobodyReadsPastALostCommit() throws SQLException {
        try (HeldSession session =
                begin("UPDATE accounts SET balance = 5 WHERE id = 1").seal()) {
            session.run("SET LOCAL idle_in_transaction_session_timeout = 0");
            assertReads("0");
        }
        assertReadsAreHeldBack();
        seals.release(seals.look().transactions().getFirst(), false);
        assertReads("0");

        Unfinished lost = lose("UPDATE accounts SET balance = 5 WHERE id = 1");
        rollForward(lost);
        seals.release(lost, true);
        assertReads("5");
    }

    @Test
    void norPastAPreparedOneWhoseHolderHasGone() throws SQLException {
        Connection holder = next.connectClerk();
        int pid = holder.unwrap(PGConnection.class).getBackendPID();
        try (HeldSession session =
                rig.begin(holder, "UPDATE accounts SET balance = 5; INSERT INTO letters VALUES ('paid')")) {
            session.seal().land();
        }
        String lingers = "SELECT pg_sleep(0.01) FROM pg_stat_activity WHERE pid = " + pid;
        while (!next.texts(lingers).isEmpty()) {
            Thread.onSpinWait();
        }
        try {
            assertReadsAreHeldBack();
        } finally {
            seals.finish(seals.look().transactions().getFirst(), true);
        }
        assertReads("5");
    }

    @Test
    void aPreparedCommitAgesOnlyWhileItsHolderIsSilent() throws SQLException {
        try (HeldSession session = begin("UPDATE accounts SET balance = 5; INSERT INTO letters VALUES ('paid')")
                .seal()) {
            session.run("SELECT pg_sleep(0.5)");
            long spokeAfter = System.nanoTime();
            session.run("SELECT");
            Duration age = seals.look().transactions().getFirst().age();
            Duration silence = Duration.ofNanos(System.nanoTime() - spokeAfter);
            session.end(session.land());

            assertThat(age).isLessThanOrEqualTo(silence);
        }
    }

    @Test
    void anAgentSpeaksWhileItWaitsForTheOldStore() throws SQLException {
        next.alter("""
                CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO letters DEFAULT VALUES; RETURN NULL; END';
                CREATE TRIGGER post AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION post()""");
        List<Duration> ages = new ArrayList<>();
        Authority slow = rig.holding(held -> {
            held.awaiting(() -> {
                for (int look = 0;
                        look < 200 && (look < 2 || ages.getLast().compareTo(ages.get(look - 2)) > 0);
                        look++) {
                    LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                    ages.add(seals.look().transactions().getFirst().age());
                }
                return Verdict.Yes.CONFIRMED;
            });
            held.commit();
        });

        slow.write(onAccount(Operation.Kind.DELETE, "1"), Duration.ofSeconds(30));

        assertThat(ages.getLast()).isLessThanOrEqualTo(ages.get(ages.size() - 2));
        assertThat(next.texts("SELECT count(*) FROM letters")).containsExactly("1");
    }

    @Test
    void serializableUpdatesOfOtherRowsDoNotConflict() throws SQLException {
        assertOverlappingWritersCommit("UPDATE accounts SET balance = balance + 1 WHERE id = %d");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void serializableInsertsDoNotConflict() throws SQLException {
        assertOverlappingWritersCommit("INSERT INTO accounts (balance) VALUES (%d)");
    }

    private void assertOverlappingWritersCommit(String write) throws SQLException {
        String serializable = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off;";
        try (HeldSession first = begin(serializable + write.formatted(1));
                HeldSession second = begin(serializable + write.formatted(2))) {
            assertThatCode(() -> {
                        first.run(write.formatted(1) + "; RESET enable_seqscan");
                        second.run(write.formatted(2) + "; RESET enable_seqscan");
                        first.commit();
                        second.commit();
                    })
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aSessionsFirstTemporaryTableIsNoOtherTable() throws SQLException {
        // Only a session that inherits an earlier one's temporary schema locks it, and the server picks which does.
        for (boolean inherited = false; !inherited; ) {
            Connection connection = next.connectClerk();
            try (HeldSession session = rig.begin(connection, "CREATE TEMPORARY TABLE staged () ON COMMIT DROP")) {
                inherited = !next.texts("SELECT 1 FROM pg_locks WHERE classid = 'pg_namespace'::regclass"
                                + " AND mode = 'AccessExclusiveLock' AND pid = "
                                + connection.unwrap(PGConnection.class).getBackendPID())
                        .isEmpty();
                session.run("UPDATE accounts SET balance = 5").commit();
                assertThat(session.isPrepared()).isFalse();
            }
        }
        assertBothHold("5", "5", "5");
    }

    @Test
    void aCommitIsLostAsSoonAsItsSavepointIs() throws SQLException {
        try (HeldSession session =
                begin("SAVEPOINT a; UPDATE accounts SET balance = 5").seal()) {
            session.land();
            assertFails("22012", () -> session.run("SELECT 1 / 0"));

            assertThat(states()).containsExactly(State.LOST);
        }
    }

    @Test
    void aSealNamesItsOwnTransactionThoughASavepointSharesItsRowLocks() throws SQLException {
        // As the upsert of a step does, when nested triggers write a record again.
        next.alter(NAMES.fill("""
                CREATE FUNCTION lock_steps() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN PERFORM FROM ${code}.steps FOR KEY SHARE; END'"""));
        try (HeldSession session =
                begin("UPDATE accounts SET balance = 5 WHERE id = 1; SELECT lock_steps(); SAVEPOINT a")) {
            session.seal();
            assertThat(next.texts("SELECT pg_xact_status('%d')"
                            .formatted(session.sealed().seal().transaction())))
                    .containsExactly("in progress");
            session.end(session.land());
        }
        commit("UPDATE accounts SET balance = 6 WHERE id = 2");
        assertBothHold("5", "6", "0");
    }

    @Test
    void aSlotThatNamesNoTransactionIsResolvedAsALostOne() throws SQLException {
        commit("UPDATE accounts SET balance = 5 WHERE id = 1");
        next.texts(NAMES.fill("SELECT setval(${code}.slot(1), ${code}.slot_entry(4294967299, 0))"));

        Unfinished left = seals.look().transactions().getFirst();
        assertThat(left.state()).isEqualTo(State.LOST);
        seals.release(left, false);

        commit("UPDATE accounts SET balance = 6 WHERE id = 2");
        assertBothHold("5", "6", "0");
    }

    @Test
    void aSealLeavesTheSessionsLastvalAlone() throws SQLException {
        try (HeldSession session = begin("UPDATE accounts SET balance = 5")) {
            session.commit();
            assertFails("55000", () -> session.run("SELECT lastval()"));
        }
        try (HeldSession session = begin("INSERT INTO accounts DEFAULT VALUES")) {
            session.commit();
            session.run("DO $$ BEGIN ASSERT lastval() = currval('accounts_id_seq'); END $$");
        }
    }

    @Test
    void aLateResolverChangesNothing() throws SQLException {
        Unfinished lost = lose("UPDATE accounts SET balance = 5 WHERE id < 3");
        rollForward(lost);
        seals.release(lost, true);
        lose("UPDATE accounts SET balance = 6 WHERE id > 1");

        rollForward(lost);
        seals.release(lost, true);

        assertThat(next.texts(BALANCES)).containsExactly("5", "5", "0");
        assertThat(states()).containsExactly(State.LOST);
    }

    @Test
    void aNoIsForGood() throws SQLException {
        try (HeldSession session = begin("UPDATE accounts SET balance = 5").seal()) {
            assertThat(decide(session.sealed().seal())).isEqualTo(new Verdict.NotLanded());

            assertThatThrownBy(session::land).isInstanceOf(StoreException.class);
        }
        seals.release(seals.look().transactions().getFirst(), false);

        assertBothHold("0", "0", "0");
        assertThat(seals.look().transactions()).isEmpty();
        assertThat(seals.look().rolledForward()).isZero();
    }

    @Test
    void noParcelLandsTwice() throws SQLException {
        try (HeldSession session = begin("UPDATE accounts SET balance = 5").seal()) {
            session.land();

            assertThat(session.land()).isInstanceOf(Verdict.No.class);
            assertThat(decide(session.sealed().seal())).isEqualTo(Verdict.Yes.CONFIRMED);
        }
    }

    @Test
    void norAfterTheOldStoresFenceHasMovedOn() throws SQLException {
        try (HeldSession session = begin("UPDATE accounts SET balance = 5").seal()) {
            rig.old.alter(NAMES.fill("UPDATE ${move}.fences SET epoch = epoch + 1"));

            assertThatThrownBy(session::land).hasMessageContaining("another epoch");
            assertThatThrownBy(() -> decide(session.sealed().seal())).hasMessageContaining("another epoch");
        }
        assertBothHold("0", "0", "0");
    }

    @Test
    void aRollForwardSwapsUniqueValues() throws SQLException {
        commit("UPDATE accounts SET name = id");

        rollForward(lose("""
                UPDATE accounts SET name = NULL WHERE id = 1; UPDATE accounts SET name = '1' WHERE id = 2;
                UPDATE accounts SET name = '2' WHERE id = 1; DELETE FROM accounts WHERE id = 3"""));

        assertThat(next.texts("SELECT name FROM accounts ORDER BY id")).containsExactly("2", "1");
    }

    @Test
    void oneThatARuleRefusesKeepsNoMisfitAndAsksForAReadmit() throws SQLException {
        Unfinished lost = lose("UPDATE accounts SET balance = 5");
        next.alter("ALTER TABLE accounts ADD CHECK (balance < 5 OR id < 3)");

        assertThatThrownBy(() -> rollForward(lost))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
        assertThat(next.texts(BALANCES)).containsExactly("0", "0", "0");

        String run = rig.side(false).look(rig.orders(), "").orElseThrow().boot();
        seals.askForReadmit(lost);
        assertThat(rig.side(false).fences().read().orElseThrow().valid()).isFalse();
        assertThat(rig.side(false).look(rig.orders(), "").orElseThrow().boot()).isNotEqualTo(run);
    }

    @Test
    void whatARollForwardCouldNotBringBackIsPrepared() throws SQLException {
        next.alter("""
                CREATE TABLE spare ();
                CREATE FUNCTION drop_spare() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DROP TABLE spare'""");
        for (String part : List.of(
                "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
                "INSERT INTO letters VALUES ('moved')",
                "TRUNCATE letters",
                "SELECT drop_spare()",
                "SELECT lo_from_bytea(0, 'moved')")) {
            try (HeldSession session =
                    begin(part + "; UPDATE accounts SET balance = balance + 1").seal()) {
                assertThat(session.isPrepared()).as(part).isTrue();
                session.end(session.land());
            }
        }
        assertBothHold("5", "5", "5");
    }

    @Test
    void whatCannotBePreparedIsHeldOrElseRefusedBeforeItLands() throws SQLException {
        for (String part : List.of(
                "NOTIFY changed",
                "CREATE TEMPORARY TABLE staged (id serial PRIMARY KEY, note text); INSERT INTO staged DEFAULT VALUES")) {
            commit("UPDATE accounts SET balance = balance + 1;" + part);
            assertFails(
                    "0A000",
                    () -> commit("UPDATE accounts SET balance = 99; INSERT INTO letters VALUES ('no');" + part));
        }
        assertBothHold("2", "2", "2");
        assertThat(states()).isEmpty();
    }

    @Test
    void noRolePreparesWhatTheAgentsCouldNotFinish() throws SQLException {
        next.alter("GRANT ALL ON letters TO application");

        assertThatThrownBy(() -> rig.wrapped("UPDATE accounts SET balance = 5; INSERT INTO letters VALUES ('no')"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000")
                .hasMessageContaining("GRANT application TO");
    }

    @Test
    void anOrphanThatIsPreparedIsFinishedWholeAndStopsNobodyElse() throws SQLException {
        for (boolean lands : List.of(true, false)) {
            try (HeldSession session = begin(
                            "UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO letters VALUES ('"
                                    + lands + "')")
                    .seal()) {
                if (lands) {
                    session.land();
                }
            }
            commit("UPDATE accounts SET balance = balance + 1 WHERE id = 2");
            Unfinished orphan = seals.look().transactions().getFirst();
            assertThat(orphan.state()).isEqualTo(State.PREPARED);
            seals.finish(new Unfinished(orphan.seal(), orphan.state(), orphan.age(), "another run"), true);
            assertThat(states()).containsExactly(State.PREPARED);

            seals.finish(orphan, decide(orphan.seal()) instanceof Verdict.Yes);
            seals.finish(orphan, true);
        }
        assertBothHold("1", "2", "0");
        assertThat(next.texts("TABLE letters")).containsExactly("true");
        assertThat(states()).isEmpty();
    }

    @Test
    void aDeferredTriggerRunsAsTheWriterAndWhatItWritesLandsToo() throws SQLException {
        next.alter("""
                CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN UPDATE accounts SET name = current_user WHERE id = 1; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER sign AFTER INSERT ON letters INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sign()""");

        commit("INSERT INTO letters VALUES ('signed')");

        assertThat(rig.old.texts("SELECT name FROM accounts WHERE id = 1")).containsExactly("clerk");
    }

    @Test
    void aHeldCommitWaitsForTheDiskAndItsHolderNotForEver() throws SQLException {
        try (HeldSession session = begin("SET synchronous_commit = off; UPDATE accounts SET balance = 5")
                .seal()) {
            session.run("""
                    DO $$ BEGIN
                      ASSERT current_setting('synchronous_commit') = 'on';
                      ASSERT current_setting('idle_in_transaction_session_timeout')::interval BETWEEN '4 s' AND '5 s';
                    END $$""");
        }
    }

    @Test
    void landingsThatDrawIdsDoNotQueueForTheLinksRow() throws SQLException {
        commit("INSERT INTO accounts (balance) VALUES (0), (0)");
        rig.old.alter(NAMES.fill("BEGIN; SELECT FROM ${move}.links FOR SHARE"));

        assertThat(commit("INSERT INTO accounts DEFAULT VALUES")).isEqualTo(Verdict.Yes.CONFIRMED);

        assertThat(rig.old.texts(
                        NAMES.fill("SELECT peer_sequences[1][1] >= (SELECT max(id) FROM accounts) FROM ${move}.links")))
                .containsExactly("t");
    }

    @Test
    void aMarkTrimsTheYesesAndKeepsTheNoes() throws SQLException {
        commit("UPDATE accounts SET balance = 5");
        decide(new Seal(seals.look().admittedAt(), 1, List.of()));
        var readmit = rig.side(false).fences().read().orElseThrow().readmit();
        var journal = rig.side(true).journal();

        assertThat(journal.setMark(readmit, journal.end(readmit).orElseThrow(), 0, 100))
                .isTrue();

        assertThat(rig.old.texts(NAMES.fill("SELECT xid FROM ${move}.decisions")))
                .containsExactly("1");
    }

    private void assertReadsAreHeldBack() {
        for (ThrowingCallable routed : List.<ThrowingCallable>of(
                () -> authority().read(onAccount(Operation.Kind.GET, "1")),
                () -> authority().write(onAccount(Operation.Kind.DELETE, "99"), Duration.ofSeconds(1)))) {
            assertThatThrownBy(routed).hasMessageContaining("an earlier commit is in doubt");
        }
        assertFails("40001", () -> begin(REQUIRE_NO_ORPHANS));
        assertFails("40001", () -> begin(OUTWAIT_ORPHANS));
    }

    private void assertReads(String balance) throws SQLException {
        assertThat(authority()
                        .read(onAccount(Operation.Kind.GET, "1"))
                        .replies()
                        .getFirst())
                .isInstanceOfSatisfying(
                        DataReply.Served.class,
                        served ->
                                assertThat(served.results().getFirst().record()).contains("\"balance\":" + balance));
        begin(OUTWAIT_ORPHANS).close();
        begin(REQUIRE_NO_ORPHANS).close();
    }

    private Authority authority() {
        return rig.holding(_ -> fail("nothing is written"));
    }

    private List<Operation> onAccount(Operation.Kind kind, String id) {
        return List.of(new Operation(kind, List.of(id), seals.look().epochs().getFirst(), null, null, null));
    }

    private HeldSession begin(String sql) throws SQLException {
        return rig.begin(next.connectClerk(), sql);
    }

    private Verdict commit(String sql) throws SQLException {
        try (HeldSession session = begin(sql)) {
            return session.commit();
        }
    }

    /** Its holder dies between the landing and the commit. */
    private Unfinished lose(String sql) throws SQLException {
        try (HeldSession session = begin(sql).seal()) {
            assertThat(session.land()).isEqualTo(Verdict.Yes.CONFIRMED);
        }
        assertThat(states()).containsExactly(State.LOST);
        return seals.look().transactions().getFirst();
    }

    private void rollForward(Unfinished lost) {
        assertThat(decide(lost.seal())).isEqualTo(Verdict.Yes.CONFIRMED);
        seals.rollForward(lost, rig.side(true).decisions().recordsOf(lost.seal()));
    }

    private Verdict decide(Seal seal) {
        return rig.side(true).decisions().decide(seal);
    }

    private List<State> states() {
        return seals.look().transactions().stream().map(Unfinished::state).toList();
    }

    private void assertBothHold(String... balances) throws SQLException {
        assertThat(next.texts(BALANCES)).containsExactly(balances);
        assertThat(rig.old.texts(BALANCES)).containsExactly(balances);
    }

    private static void assertFails(String state, ThrowingCallable call) {
        assertThatThrownBy(call).hasFieldOrPropertyWithValue("SQLState", state);
    }
}
