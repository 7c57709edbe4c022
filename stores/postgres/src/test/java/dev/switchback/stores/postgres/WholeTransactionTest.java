package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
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
    void aTransactionOfMoreThanAParcelIsUndoneWhole() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);

        assertThat(rig.wrapped("UPDATE accounts SET balance = 1, branch = CASE id WHEN 7 THEN 99 ELSE 1 END")
                        .toString())
                .contains("422");

        assertBothStoresHold(before);
    }

    @Test
    void soIsOneWhoseUniqueValueALaterTransactionHasTaken() throws SQLException {
        List<String> before =
                cutOver("UPDATE accounts SET name = 'ann' WHERE id = 1").old.rowsOf(TABLES);
        Database next = rig.next.getFirst();
        Scope names = Names.of(Fixtures.DATASET).scope();
        // Nothing is undone while this is held.
        next.alter(names.fill("BEGIN; SELECT FROM ${move}.move FOR UPDATE"));
        String begin = "BEGIN; " + SqlTicket.beginStatement(Fixtures.DATASET).replace("?", "NULL");
        next.write(begin + "; UPDATE accounts SET name = NULL, branch = 99 WHERE id < 1200; COMMIT");
        // As when the functions are replaced between the two. Otherwise the second would be told to retry.
        next.alterAsSuperuser(names.fill("DELETE FROM ${code}.freed"));
        next.write(begin + "; UPDATE accounts SET name = 'ann' WHERE id = 1200; COMMIT");

        next.alter("COMMIT");

        assertBothStoresHold(before);
    }

    @Test
    void aRoutedWriteIsUndoneWithWhatItsTriggersWrote() throws SQLException {
        List<String> before = cutOver(ROLL_UP).old.rowsOf(TABLES);

        assertThat(rig.send(Kind.PATCH, "2", "{\"balance\": 5, \"branch\": 99}").toString())
                .contains("422");

        assertBothStoresHold(before);
    }

    @Test
    void aWriteIsToldThatItWasUndoneThoughAnotherTablesDeferredTriggerWroteItAgain() throws SQLException {
        cutOver("").next.getFirst().alter("""
                CREATE TABLE visits (account integer);
                CREATE FUNCTION visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO visits VALUES (NEW.id); RETURN NULL; END';
                CREATE TRIGGER visit AFTER UPDATE OF branch ON accounts FOR EACH ROW WHEN (NEW.branch = 99) EXECUTE FUNCTION visit();
                CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN UPDATE accounts SET balance = balance - 1 WHERE id = NEW.account; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER charge AFTER INSERT ON visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION charge()""");

        assertThat(rig.send(Kind.PATCH, "2", "{\"branch\": 99}").toString()).contains("504", "were undone");
    }

    @Test
    void writesWhoseTriggersWriteRecordsShareNoTransaction() throws SQLException {
        cutOver(ROLL_UP).stopAgent();

        assertContended(patch("2", "{\"balance\": 5}"), patch("3", "{\"balance\": 5}"));
    }

    @Test
    void noWriteGoesOnTopOfOneThatIsUnsettled() throws SQLException {
        cutOver(ROLL_UP).stopAgent();
        rig.writeUnsettled("1", "{\"branch\": 99}");

        assertContended(patch("1", "{\"branch\": 1}"));
        assertContended(patch("2", "{\"balance\": 5}"));
    }

    @Test
    void noTriggerGoesByAWriteThatIsUnsettled() throws SQLException {
        cutOver("""
                CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(balance) FROM accounts';
                CREATE FUNCTION covered() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT total() >= 0; RETURN NULL; END';
                CREATE TRIGGER covered AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION covered()""").stopAgent();
        assertContended(patch("1", "{\"balance\": 5, \"branch\": 99}"), patch("2", "{\"balance\": -5}"));

        rig.writeUnsettled("1", "{\"balance\": 5, \"branch\": 99}");

        assertContended(patch("2", "{\"balance\": -5}"));
    }

    @Test
    void aTriggerThatKeepsToItsRowWaitsForNoOtherWrite() throws SQLException {
        cutOver("""
                CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN IF NEW.name IS DISTINCT FROM OLD.name THEN SELECT lower(trim(FROM NEW.name)) INTO NEW.name; END IF; RETURN NEW; END';
                CREATE TRIGGER tidy BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION tidy()""").stopAgent();

        rig.writeUnsettled("1", "{\"name\": \"Ann\"}");
        rig.writeUnsettled("2", "{\"name\": \"Bob\"}");

        assertThat(rig.next.getFirst().texts("SELECT name FROM accounts WHERE name > '' ORDER BY id"))
                .containsExactly("ann", "bob");
    }

    @Test
    void aDeleteThatSharesAParcelWithAnEarlierWriteTakesNothingThatTheWriteSaved() throws SQLException {
        cutOver("""
                ALTER TABLE accounts ADD parent integer REFERENCES accounts ON DELETE CASCADE;
                UPDATE accounts SET parent = 1 WHERE id = 2;
                CREATE TABLE notes (account integer REFERENCES accounts ON DELETE CASCADE);
                INSERT INTO notes VALUES (1), (2)""").stopAgent();
        rig.writeUnsettled("2", "{\"parent\": 3}");
        rig.side(false)
                .shard()
                .authority()
                .writeAtomically(
                        List.of(patch("1", "{\"balance\": 1}"), rig.operation(Kind.DELETE, List.of("1"), null)),
                        Duration.ofSeconds(20));

        assertThat(rig.side(true)
                        .outbox()
                        .land(rig.side(false).outbox().take(List.of()).parcel()))
                .isEmpty();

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
        IntStream.rangeClosed(1, 8).mapToObj(Integer::toString).forEach(rig::deleteUnsettled);

        assertThat(rig.side(true)
                        .outbox()
                        .land(rig.side(false).outbox().take(List.of()).parcel()))
                .isEmpty();

        assertThat(rig.old.texts("SELECT last_value FROM tries")).containsExactly("8");
    }

    @Test
    void aValueThatOnlyAnUndoneWriteHadIsNotCalledTaken() throws SQLException {
        cutOver("").writeUnsettled("1", "{\"name\": \"ann\", \"branch\": 99}");

        Rig.served(rig.send(Kind.PATCH, "2", "{\"name\": \"ann\"}"));

        assertThat(rig.send(Kind.PATCH, "3", "{\"name\": \"ann\"}").toString()).contains("409");
    }

    @Test
    void aTriggerThatStaysSeesEachOfManyWritesToOneRecord() throws SQLException {
        cutOver(HISTORY);

        List<CompletableFuture<String>> acknowledged = IntStream.rangeClosed(1, 20)
                .mapToObj(balance -> CompletableFuture.supplyAsync(
                        () -> rig.send(Kind.PATCH, "1", "{\"balance\": " + balance + "}")
                                        .toString()
                                        .startsWith("Served")
                                ? String.valueOf(balance)
                                : null,
                        Thread::startVirtualThread))
                .toList();

        List<String> balances = acknowledged.stream()
                .map(CompletableFuture::join)
                .filter(each -> each != null)
                .toList();
        assertThat(rig.old.texts("SELECT balance FROM history")).isNotEmpty().containsAll(balances);
    }

    @Test
    void itSeesEachWriteOfABatchAndOfATransactionToo() throws SQLException {
        cutOver(HISTORY);

        Rig.served(rig.batch(List.of(patch("1", "{\"balance\": 1}"), patch("1", "{\"balance\": 2}"))));
        Rig.served(rig.wrapped("UPDATE accounts SET balance = 3; UPDATE accounts SET balance = 4"));

        assertThat(rig.old.texts("SELECT balance || 'x' || count(*) FROM history GROUP BY balance ORDER BY max(n)"))
                .containsExactly("1x1", "2x1", "3x1200", "4x1200");
        assertThat(rig.next.getFirst().texts(Names.of(Fixtures.DATASET).scope().fill("SELECT 1 FROM ${code}.steps")))
                .isEmpty();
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
    void aTransactionOfWhichAPartStaysIsNotCalledUndone() throws SQLException {
        cutOver("").next.getFirst().alter("""
                CREATE TABLE letters (body text);
                GRANT ALL ON letters TO application;
                CREATE FUNCTION drop_letters() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DROP TABLE letters'
                """);

        assertThat(List.of(
                        "INSERT INTO letters VALUES ('moved')",
                        "TRUNCATE letters",
                        "SELECT drop_letters()",
                        "SELECT lo_from_bytea(0, 'moved')"))
                .allSatisfy(part -> assertThat(rig.wrapped("UPDATE accounts SET branch = 99 WHERE id = 1; " + part)
                                .toString())
                        .contains("504", "other tables"));
    }

    @Test
    void butATemporaryTableOfItsOwnMakingIsNoSuchPart() throws SQLException {
        assertThat(cutOver("").wrapped("""
                        CREATE TEMPORARY TABLE staged (id serial PRIMARY KEY, note text) ON COMMIT DROP;
                        INSERT INTO staged DEFAULT VALUES;
                        UPDATE accounts SET branch = 99 WHERE id IN (SELECT id FROM staged)""").toString()).contains("422");
    }

    @Test
    void norIsARoutedWriteWhoseTriggerWroteAnotherTable() throws SQLException {
        Database next = cutOver("").next.getFirst();
        next.alter(HISTORY);

        assertThat(rig.send(Kind.PATCH, "1", "{\"branch\": 99}").toString()).contains("504", "other tables");
        assertThat(rig.batch(List.of(
                                rig.operation(Kind.PATCH, List.of("3"), "{\"balance\": 1}"),
                                rig.operation(Kind.PATCH, List.of("2"), "{\"branch\": 99}")))
                        .toString())
                .contains("504", "other tables");
        Rig.served(rig.send(Kind.PATCH, "1", "{\"balance\": 7}"));

        assertThat(next.texts("SELECT balance FROM history WHERE balance = 7")).hasSize(1);
    }

    @Test
    void aTransactionThatHasForgottenItsWritesIsRefusedBeforeItCommits() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);

        assertThatThrownBy(() -> rig.wrapped("UPDATE accounts SET balance = 1 WHERE id = 1; DO 'BEGIN RESET ALL; END'"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");

        assertBothStoresHold(before);
    }

    @Test
    void aWriterOfARecordThatWasUndoneMeanwhileIsToldToRunAgain() throws SQLException {
        List<String> before = cutOver("").old.rowsOf(TABLES);
        Database next = rig.next.getFirst();
        next.write("BEGIN; " + SqlTicket.beginStatement(Fixtures.DATASET).replace("?", "'1'"));
        assertThat(rig.wrapped("UPDATE accounts SET branch = 99 WHERE id = 2").toString())
                .contains("422");
        next.write("UPDATE accounts SET balance = 10 WHERE id = 2");

        assertThatThrownBy(() -> next.write(
                        SqlTicket.readsStandStatement(Fixtures.DATASET).replace("?, ?", "'1', 0")))
                .hasFieldOrPropertyWithValue("SQLState", "40001");

        next.write("ROLLBACK");
        assertBothStoresHold(before);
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

        assertThat(rig.send(Kind.PATCH, "1", "{\"branch\": 2}").toString()).contains("503", "locked");
        Rig.served(rig.send(Kind.PATCH, "2", "{\"balance\": 5}"));

        rig.old.write("COMMIT");
        Rig.served(rig.send(Kind.PATCH, "1", "{\"branch\": 2}"));
    }

    private Operation patch(String key, String body) {
        return rig.operation(Kind.PATCH, List.of(key), body);
    }

    private void assertContended(Operation... group) {
        assertThatThrownBy(() -> rig.side(false).shard().authority().write(List.of(group), Duration.ofMillis(50)))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.CONTENDED));
    }

    private void assertBothStoresHold(List<String> rows) throws SQLException {
        assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(rows);
    }
}
