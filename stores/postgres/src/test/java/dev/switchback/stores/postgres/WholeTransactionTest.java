package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** After a move's cutover, the old store judges each transaction whole, and each write of a record by itself. */
class WholeTransactionTest {
    private static final List<String> TABLES = List.of("accounts");
    private static final String SCHEMA = """
            CREATE TABLE branches (id integer PRIMARY KEY);
            INSERT INTO branches VALUES (1), (2);
            CREATE TABLE accounts (id integer PRIMARY KEY, balance integer, branch integer REFERENCES branches, name text UNIQUE);
            INSERT INTO accounts SELECT i, 0, 1 FROM generate_series(1, 1200) i;
            """;
    private static final String ROLL_UP = """
            CREATE FUNCTION roll_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              UPDATE accounts SET balance = balance + NEW.balance - OLD.balance WHERE id = 1;
              RETURN NULL;
            END $$;
            CREATE TRIGGER roll_up AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.id > 1) EXECUTE FUNCTION roll_up();
            """;
    private static final String HISTORY = """
            CREATE TABLE history (n serial, balance integer);
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history (balance) VALUES (NEW.balance); RETURN NULL; END';
            CREATE TRIGGER keep AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep();
            """;

    private MoveRig rig;

    private MoveRig cutOver(String setup) throws SQLException {
        rig = new MoveRig(SCHEMA + setup, Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        return rig.start().fill().cutOver();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aTransactionOfMoreThanAParcelIsRefusedWhole() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);

        assertThat(rig.wrapped("UPDATE accounts SET balance = 1, branch = CASE id WHEN 7 THEN 99 ELSE 1 END")
                        .toString())
                .contains("422");

        assertBothStoresHold(before);
    }

    @Test
    void aRoutedWriteIsRefusedWithWhatItsTriggersWrote() throws SQLException {
        List<String> before = cutOver(ROLL_UP).old.rowsOf(TABLES);

        assertThat(rig.send(Kind.PATCH, "2", "{\"balance\": 5, \"branch\": 99}").toString())
                .contains("422");

        assertBothStoresHold(before);
    }

    @Test
    void soIsOneThatAnotherTablesDeferredTriggerWroteAgain() throws SQLException {
        cutOver("").next.getFirst().alter("""
                CREATE TABLE visits (account integer);
                CREATE FUNCTION visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO visits VALUES (NEW.id); RETURN NULL; END';
                CREATE TRIGGER visit AFTER UPDATE OF branch ON accounts FOR EACH ROW WHEN (NEW.branch = 99) EXECUTE FUNCTION visit();
                CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN UPDATE accounts SET balance = balance - 1 WHERE id = NEW.account; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER charge AFTER INSERT ON visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION charge()""");

        assertThat(rig.send(Kind.PATCH, "2", "{\"branch\": 99}").toString()).contains("422");

        assertThat(rig.next.getFirst().texts("TABLE visits")).isEmpty();
    }

    /** An agent halves a group that is rejected, and answers all of one that fails otherwise with 503. */
    @Test
    void separateClientsWritesThatShareACommitAreRejectedTogether() throws SQLException {
        cutOver("").stopAgent();
        List<String> before = rig.old.rowsOf(TABLES);
        List<Operation> group = List.of(patch("2", "{\"balance\": 5}"), patch("3", "{\"balance\": 5, \"branch\": 99}"));

        assertThatThrownBy(() -> rig.holding().write(group, Duration.ofSeconds(20)))
                .hasMessageContaining("branch")
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));

        assertBothStoresHold(before);
    }

    @Test
    void aGroupLandsWithWhatItsTriggersWroteOrNotAtAll() throws SQLException {
        cutOver(ROLL_UP).stopAgent();

        List<String> before = rig.old.rowsOf(TABLES);
        List<Operation> batch = List.of(patch("2", "{\"balance\": 5}"), patch("3", "{\"balance\": 5, \"branch\": 99}"));
        assertThatThrownBy(() -> rig.holding().writeAtomically(batch, Duration.ofSeconds(20)))
                .hasMessageContaining("branch")
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
        assertRefused(batch.getLast());
        assertBothStoresHold(before);

        write(patch("2", "{\"balance\": 5}"), patch("3", "{\"balance\": 5}"));

        assertThat(rig.old.texts("SELECT balance FROM accounts WHERE id = 1")).containsExactly("10");
        assertThat(rig.next.getFirst().rowsOf(TABLES)).isEqualTo(rig.old.rowsOf(TABLES));
    }

    @Test
    void aGroupsLaterWriteOfARecordDoesNotExcuseItsFirst() throws SQLException {
        cutOver("").stopAgent();

        assertRefused(patch("1", "{\"branch\": 99}"), patch("1", "{\"branch\": 2}"));
    }

    @Test
    void noTriggerGoesByAWriteThatTheOldStoreHasYetToTake() throws SQLException {
        cutOver("""
                CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(balance) FROM accounts';
                CREATE FUNCTION covered() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT total() >= 0; RETURN NULL; END';
                CREATE TRIGGER covered AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION covered()""").stopAgent();
        assertRefused(patch("1", "{\"balance\": 5, \"branch\": 99}"), patch("2", "{\"balance\": -5}"));

        try (var _ = rig.begin("UPDATE accounts SET balance = 5, branch = 99 WHERE id = 1")
                .seal()) {
            assertRefused(patch("2", "{\"balance\": -5}"));
        }
    }

    @Test
    void aStoreWithNoHolderCommitsNoRoutedWrite() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);
        Authority unheld = rig.side(false).shard().authority();
        List<Operation> writes = List.of(patch("1", "{\"balance\": 5}"));

        assertThatThrownBy(() -> unheld.write(writes, Duration.ofSeconds(20)))
                .hasMessageContaining("only once the old store");
        assertThatThrownBy(() -> unheld.writeAtomically(writes, Duration.ofSeconds(20)))
                .hasMessageContaining("only once the old store");
        assertThatThrownBy(() -> rig.side(false).contents().resend(List.of(List.of("1"))))
                .hasMessageContaining("only once the old store");

        assertBothStoresHold(before);
    }

    @Test
    void aDeleteTakesNothingThatAnEarlierWriteOfItsBatchSaved() throws SQLException {
        cutOver("""
                ALTER TABLE accounts ADD parent integer REFERENCES accounts ON DELETE CASCADE;
                UPDATE accounts SET parent = 1 WHERE id = 2;
                CREATE TABLE notes (account integer REFERENCES accounts ON DELETE CASCADE);
                INSERT INTO notes VALUES (1), (2)""").stopAgent();

        rig.holding()
                .writeAtomically(
                        List.of(patch("2", "{\"parent\": 3}"), rig.operation(Kind.DELETE, List.of("1"), null)),
                        Duration.ofSeconds(20));

        assertThat(rig.old.texts("SELECT account FROM notes")).containsExactly("2");
    }

    @Test
    void deletesThatCascadeOnlyIntoATableThatStaysLandTogether() throws SQLException {
        cutOver("""
                CREATE TABLE notes (account integer REFERENCES accounts ON DELETE CASCADE);
                INSERT INTO notes SELECT generate_series(1, 8);
                CREATE SEQUENCE tries;
                CREATE FUNCTION tried() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('tries'); RETURN NULL; END $$;
                CREATE TRIGGER tried AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION tried()""").stopAgent();

        write(IntStream.rangeClosed(1, 8)
                .mapToObj(id -> rig.operation(Kind.DELETE, List.of("" + id), null))
                .toArray(Operation[]::new));

        assertThat(rig.old.texts("SELECT last_value FROM tries")).containsExactly("8");
    }

    @Test
    void aValueThatOnlyARefusedWriteHadIsNotCalledTaken() throws SQLException {
        assertThat(cutOver("")
                        .send(Kind.PATCH, "1", "{\"name\": \"ann\", \"branch\": 99}")
                        .toString())
                .contains("422");

        Rig.served(rig.send(Kind.PATCH, "2", "{\"name\": \"ann\"}"));

        assertThat(rig.send(Kind.PATCH, "3", "{\"name\": \"ann\"}").toString()).contains("409");
    }

    @Test
    void aTriggerThatStaysSeesEachOfManyWritesToOneRecord() throws SQLException {
        cutOver(HISTORY);

        List<String> balances =
                IntStream.rangeClosed(1, 20).mapToObj(String::valueOf).toList();

        balances.stream()
                .map(balance -> CompletableFuture.runAsync(() -> patchUntilServed(balance), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(rig.old.texts("SELECT balance FROM history")).containsExactlyInAnyOrderElementsOf(balances);
    }

    /** One that has waited too long for its turn is told that it had no effect, so it must not be in the history twice. */
    private void patchUntilServed(String balance) {
        DataReply reply;
        do {
            reply = rig.send(Kind.PATCH, "1", "{\"balance\": " + balance + "}");
        } while (reply instanceof DataReply.Failed(var problem)
                && problem.code().equals("shard_busy"));
        Rig.served(reply);
    }

    @Test
    void itSeesEachWriteOfABatchAndOfATransactionToo() throws SQLException {
        cutOver(HISTORY);

        Rig.served(rig.batch(List.of(patch("1", "{\"balance\": 1}"), patch("1", "{\"balance\": 2}"))));
        Rig.served(rig.wrapped("UPDATE accounts SET balance = 3; UPDATE accounts SET balance = 4"));

        assertThat(rig.old.texts("SELECT balance || 'x' || count(*) FROM history GROUP BY balance ORDER BY max(n)"))
                .containsExactly("1x1", "2x1", "3x1200", "4x1200");
        assertThat(rig.next
                        .getFirst()
                        .texts(Names.of(Fixtures.DATASET).template().fill("SELECT 1 FROM ${code}.steps")))
                .isEmpty();
    }

    @Test
    void andEachStatementOnMappedTablesThatLeavesARecordWhole() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE accounts (id integer PRIMARY KEY, balance integer NOT NULL); INSERT INTO accounts VALUES (1, 0);"
                        + HISTORY,
                Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        rig.start(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE holders (id integer PRIMARY KEY); CREATE TABLE funds (id integer PRIMARY KEY, balance integer)",
                 "tables": {"holders": {"record_key": ["id"]}, "funds": {"record_key": ["id"]}},
                 "record": "SELECT id, balance FROM holders LEFT JOIN funds USING (id)"}"""), 1, null);
        rig.fill().cutOver();

        Rig.served(rig.wrapped("""
                UPDATE funds SET balance = 1; UPDATE funds SET balance = 2;
                DELETE FROM funds; INSERT INTO funds VALUES (1, 0);
                INSERT INTO holders VALUES (2); INSERT INTO funds VALUES (2, 3); UPDATE funds SET balance = 4 WHERE id = 2"""));

        assertThat(rig.old.texts("SELECT balance FROM history ORDER BY n")).containsExactly("1", "2", "0", "4");
        assertThat(rig.wrapped("UPDATE funds SET balance = 5; DELETE FROM funds")
                        .toString())
                .contains("422");
    }

    @Test
    void aLaterStatementDoesNotExcuseOneThatBreaksARule() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);

        assertThat(rig.wrapped(
                                "UPDATE accounts SET branch = 99 WHERE id = 1; UPDATE accounts SET branch = 2 WHERE id = 1")
                        .toString())
                .contains("422");

        assertBothStoresHold(before);
    }

    @Test
    void aTriggerThatStaysSeesEachStatementOrTheTransactionIsRefused() throws SQLException {
        cutOver("ALTER TABLE accounts ADD note text; UPDATE accounts SET note = repeat('x', 1000000) WHERE id = 1;"
                + HISTORY);
        String update = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;";

        Rig.served(rig.wrapped(update.repeat(9)));
        assertThat(rig.wrapped(update.repeat(10)).toString()).contains("54000", "split it up");

        assertThat(rig.old.texts("SELECT balance FROM history")).hasSize(9);
        rig.old.alter("DROP TRIGGER keep ON accounts");
        Rig.served(rig.wrapped(update.repeat(10)));
    }

    @Test
    void aRefusedWriteLeavesNothingThatItsTriggerWroteInAnotherTable() throws SQLException {
        Database next = cutOver("").next.getFirst();
        next.alter(HISTORY);

        assertThat(rig.send(Kind.PATCH, "1", "{\"branch\": 99}").toString()).contains("422");
        assertThat(rig.batch(List.of(patch("3", "{\"balance\": 1}"), patch("2", "{\"branch\": 99}")))
                        .toString())
                .contains("422");
        Rig.served(rig.send(Kind.PATCH, "1", "{\"balance\": 7}"));

        assertThat(next.texts("SELECT balance FROM history")).containsExactly("7");
    }

    @Test
    void andOneWhoseHolderDiesLosesNoneOfThat() throws SQLException {
        Database next = cutOver("").next.getFirst();
        next.alter(HISTORY);

        rig.holding(held -> rig.side(true).decisions().land(held.sealed()))
                .write(List.of(patch("1", "{\"balance\": 7}")), Duration.ofSeconds(20));

        assertThat(rig.records().get(List.of("1"))).contains("\"balance\":7");
        assertThat(next.texts("SELECT balance FROM history")).containsExactly("7");
    }

    @Test
    void aLostCommitThatTheNewStoreCannotTakeBackHandsItsSlicesToTheOldOne() throws SQLException {
        Database next = cutOver("").next.getFirst();
        next.alter("""
                CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN IF session_user <> ''application'' THEN RAISE check_violation; END IF; RETURN NEW; END';
                CREATE TRIGGER refuse BEFORE INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION refuse()""");
        try (HeldSession session =
                rig.begin("UPDATE accounts SET balance = 7 WHERE id = 1").seal()) {
            session.land();
        }

        // Paused, or the agent would try the misfit again at once, and clear it before any report had shown it.
        rig.pause().readmit().awaitFault("misfits");

        rig.awaitUntil(() ->
                rig.side(true).fences().read().orElseThrow().fences().getFirst().authority());
        assertThat(rig.old.texts("SELECT balance FROM accounts WHERE id = 1")).containsExactly("7");
    }

    @Test
    void clientsShareATransactionOnlyUntilATriggerOfTheOldStoreCouldTell() throws SQLException {
        cutOver("""
                CREATE TABLE cards (account integer REFERENCES accounts ON DELETE CASCADE);
                INSERT INTO cards VALUES (1), (2);""");
        write(patch("1", "{\"balance\": 1}"), patch("2", "{\"balance\": 1}"));
        assertThat(rig.next.getFirst().texts("SELECT DISTINCT xmin::text FROM accounts WHERE id <= 2"))
                .hasSize(1);

        rig.old.alter(SharedCommitTest.NOTE
                + "CREATE TRIGGER note AFTER DELETE ON cards FOR EACH ROW EXECUTE FUNCTION note()");
        write(rig.operation(Kind.DELETE, List.of("1"), null), rig.operation(Kind.DELETE, List.of("2"), null));

        assertThat(rig.old.texts("SELECT DISTINCT id FROM transactions")).hasSize(2);
    }

    @Test
    void aTransactionThatResetsItsSettingsLosesNoStep() throws SQLException {
        cutOver(HISTORY);

        Rig.served(rig.wrapped("""
                UPDATE accounts SET balance = 1 WHERE id = 1; UPDATE accounts SET balance = 2 WHERE id = 1;
                RESET ALL; SET LOCAL switchback.port = on; SET LOCAL switchback.dataset = %s;
                UPDATE accounts SET balance = 3 WHERE id = 1; UPDATE accounts SET balance = 4 WHERE id = 1""".formatted(Fixtures.DATASET)));

        assertThat(rig.old.texts("SELECT balance FROM history ORDER BY n")).containsExactly("1", "2", "3", "4");
    }

    @Test
    void aTransactionThatNoAgentCouldCarryIsRefusedBeforeItCommits() throws SQLException {
        List<String> before = cutOver("ALTER TABLE accounts ADD note text").old.rowsOf(TABLES);

        assertThatThrownBy(() -> rig.wrapped("UPDATE accounts SET note = repeat('x', 1 << 20) WHERE id <= 20"))
                .hasFieldOrPropertyWithValue("SQLState", "54000");
        assertThatThrownBy(() -> rig.wrapped("INSERT INTO accounts SELECT generate_series(2000, 22000)"))
                .hasFieldOrPropertyWithValue("SQLState", "54000");

        assertBothStoresHold(before);
    }

    @Test
    void aLockedRowOfTheOldStoreHoldsUpOnlyTheWriteThatNeedsIt() throws SQLException {
        cutOver("").old.write("BEGIN; SELECT FROM branches WHERE id = 2 FOR UPDATE");

        assertThat(rig.send(Kind.PATCH, "1", "{\"branch\": 2}").toString()).contains("503", "shard_busy");
        Rig.served(rig.send(Kind.PATCH, "2", "{\"balance\": 5}"));

        rig.old.write("COMMIT");
        Rig.served(rig.send(Kind.PATCH, "1", "{\"branch\": 2}"));
    }

    private Operation patch(String key, String body) {
        return rig.operation(Kind.PATCH, List.of(key), body);
    }

    private void write(Operation... group) {
        Rig.asAnAgentWrites(rig.holding(), Duration.ofSeconds(20), group).forEach(Rig::served);
    }

    private void assertRefused(Operation... group) {
        assertThatThrownBy(() -> write(group))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
    }

    private void assertBothStoresHold(List<String> rows) throws SQLException {
        assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(rows);
    }
}
