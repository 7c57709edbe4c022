package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.FLUSH;
import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.message;
import static dev.switchback.router.sql.RawClient.query;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After cutover, the new store commits only what the old one has taken. */
class HolderTest extends PortFixture {
    private static final String WRITE = "INSERT INTO notes VALUES (1)";
    private static final String AT_THE_ORPHAN =
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'";
    private static final Optional<SqlRefusal> NO = Optional.of(new SqlRefusal("23503", "the old store refuses it"));

    @BeforeEach
    void cutOver() {
        store.turn("NEW");
        router.hold("land");
    }

    private List<String> prepared() {
        return store.texts("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()");
    }

    @Test
    void aCommitThatIsCompletedWithoutItsNotificationsEndsThoseWhoListen() throws Exception {
        try (RawClient listener = client();
                RawClient other = client()) {
            listener.ask("LISTEN news");
            other.ask("SELECT 1");
            await(() -> port.sessions().stream().anyMatch(session -> session.anchor() != null));

            router.silences = 1;
            store.turn("NEW");

            assertThat(listener.read()).isEqualTo("E:57P01 closed");
            assertThat(other.ask("SELECT 1")).contains("D:1");
        }
    }

    @Test
    void aListenerHearsEverythingWhileNoCommitIsLost() throws Exception {
        try (RawClient listener = client()) {
            listener.ask("LISTEN news");
            for (int before = router.entries.get(); router.entries.get() == before; ) {
                store.execute("NOTIFY news");
                assertThat(listener.readUntil('A')).doesNotContain("closed");
            }
            assertThat(listener.ask("SELECT pg_listening_channels()")).contains("D:news");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void yesCommits(boolean prepares) throws Exception {
        router.prepares = prepares;
        try (RawClient client = client().send(query(WRITE))) {
            CompletableFuture<Object> landing = router.awaitHeld("land");
            assertThat(store.ids()).isEmpty();
            assertThat(prepared()).hasSize(prepares ? 1 : 0);
            assertSilent(client);

            landing.complete(Optional.empty());
            assertThat(client.read()).isEqualTo("C:INSERT 0 1 Z:I");
        }
        assertThat(store.ids()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRollsBack(boolean prepares) throws Exception {
        router.prepares = prepares;
        try (RawClient client = client().send(query(WRITE))) {
            router.awaitHeld("land").complete(NO);

            assertThat(client.read()).isEqualTo("E:23503 Z:I");
            assertThat(client.ask("SELECT pg_advisory_unlock(77)"))
                    .as("a held one was unsealed")
                    .contains(prepares ? "D:f" : "D:t");
        }
        assertThat(store.ids()).isEmpty();
        assertThat(prepared()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silenceGoesByTheDecision(boolean hadLanded) throws Exception {
        router.hold("decide");
        try (RawClient client = client().send(query(WRITE))) {
            router.awaitHeld("land").completeExceptionally(new TimeoutException());
            router.awaitHeld("decide").complete(hadLanded ? Optional.empty() : NO);

            assertThat(client.read()).isEqualTo(hadLanded ? "C:INSERT 0 1 Z:I" : "E:23503 Z:I");
        }
        assertThat(store.ids()).hasSize(hadLanded ? 1 : 0);
    }

    /** The old store forgets a yes once the new one has committed, and then answers no. */
    @ParameterizedTest
    @CsvSource({
        "COMMIT, false, E:08007 closed",
        "COMMIT, true, C:INSERT 0 1 Z:I",
        "ROLLBACK, false, E:23503 Z:I",
        "ROLLBACK, true, E:08007 closed"
    })
    void aDecisionIsToldOnlyIfTheResolverHasDoneTheSame(String resolved, boolean isYes, String told) throws Exception {
        router.prepares = true;
        router.hold("decide");
        try (RawClient client = client().send(query(WRITE))) {
            router.awaitHeld("land").completeExceptionally(new TimeoutException());
            store.execute(resolved + " PREPARED '" + prepared().getFirst() + "'");
            router.awaitHeld("decide").complete(isYes ? Optional.empty() : NO);

            assertThat(client.read()).isEqualTo(told);
        }
    }

    @Test
    void onlyUpkeepRunsOutsideABlock() {
        try (RawClient client = client()) {
            assertThat(client.ask("CREATE INDEX CONCURRENTLY made ON notes (id)"))
                    .isEqualTo("E:0A000 Z:I");
            assertThat(client.ask("DO $$ BEGIN CREATE TABLE made (); COMMIT; END $$"))
                    .isEqualTo("E:0A000 Z:I");
            assertThat(client.ask("VACUUM notes")).isEqualTo("C:VACUUM Z:I");
            assertThat(client.ask("REINDEX TABLE CONCURRENTLY notes")).endsWith("C:REINDEX Z:I");
        }
        assertThat(store.texts("SELECT 1 FROM pg_class WHERE relname = 'made'")).isEmpty();
    }

    @Test
    void theServerHearsFromAHolderWhoseLandingIsLate() throws Exception {
        try (RawClient client = client().send(query(WRITE))) {
            CompletableFuture<Object> landing = router.awaitHeld("land");
            await(() -> !store.texts("""
                    SELECT pid FROM pg_stat_activity WHERE datname = current_database()
                      AND state = 'idle in transaction' AND state_change > query_start + interval '1.5 s'""").isEmpty());

            landing.complete(Optional.empty());
            assertThat(client.read()).isEqualTo("C:INSERT 0 1 Z:I");
        }
        assertThat(store.ids()).containsExactly("1");
    }

    @Test
    void withNoDecisionAPreparedOneIsLeftToTheResolver() throws Exception {
        router.prepares = true;
        router.hold("decide");
        try (RawClient client = client().send(query(WRITE))) {
            router.awaitHeld("land").completeExceptionally(new TimeoutException());
            router.awaitHeld("decide").completeExceptionally(new TimeoutException());

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
        store.execute("ROLLBACK PREPARED '" + prepared().getFirst() + "'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "BEGIN; SET LOCAL jit = off",
                "BEGIN; SELECT 1"
            })
    void aReadShowsTheOrphanThatItHasWaitedFor(String before) throws Exception {
        try (RawClient client = client()) {
            client.ask(before);
            router.outwaitOrphansSql = "SELECT pg_advisory_xact_lock_shared(5)";
            store.execute(
                    "BEGIN; SELECT pg_advisory_xact_lock(5); " + WRITE + "; PREPARE TRANSACTION '" + store.name + "'");
            try {
                client.send(query("SELECT count(*) FROM notes"));
                await(() -> !store.texts(AT_THE_ORPHAN).isEmpty());
            } finally {
                store.execute("COMMIT PREPARED '" + store.name + "'");
            }
            assertThat(client.read()).contains("D:1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO notes VALUES (1) | DELETE FROM notes              | C:DELETE 1 Z:T
            INSERT INTO notes VALUES (1) | DELETE FROM notes RETURNING id | E:22012 Z:E
            INSERT INTO notes VALUES (1) | DELETE FROM notes; TABLE notes | E:22012 Z:E
            DELETE FROM notes            | DELETE FROM notes              | E:22012 Z:E
            """)
    void onlyAWritersFurtherPlainWritesLeaveOrphansToItsSeal(String first, String next, String reply) {
        try (RawClient client = client()) {
            client.ask("BEGIN; " + first);
            router.outwaitOrphansSql = "SELECT 1 / 0";

            assertThat(client.ask(next)).isEqualTo(reply);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 2", "SELECT 2; COMMIT"})
    void aQueryThatTheServerSkipsAfterAFailedStatementOfOursIsAnswered(String sql) {
        try (RawClient client = client()) {
            client.ask("BEGIN; SELECT 1");
            router.outwaitOrphansSql = "SELECT 1 / 0";

            assertThat(client.ask(sql)).isEqualTo("E:22012 Z:E");
            assertThat(client.ask("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
        }
    }

    @Test
    void aServerThatIsLostWhileItLandsLeavesTheOutcomeUnknown() throws Exception {
        try (RawClient client = client().send(query(WRITE))) {
            var _ = router.awaitHeld("land");
            store.terminateSessions();

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
    }

    /** The server may not know yet that the connection is lost. */
    @Test
    void anUnknownOutcomeIsToldOnlyOnceAReadWouldShowIt() throws Exception {
        router.hold("outlastHolders");
        try (RawClient client = client().send(query(WRITE))) {
            var _ = router.awaitHeld("land");
            store.terminateSessions();
            await(() ->
                    router.calls.contains("outlastHolders") || port.sessions().isEmpty());
            assertThat(port.sessions()).hasSize(1);
            assertSilent(client);

            router.awaitHeld("outlastHolders").complete(true);

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
    }

    @Test
    void itIsStillToldAsUnknownIfNoAgentCanSayThat() throws Exception {
        router.hold("outlastHolders");
        try (RawClient client = client().send(query(WRITE))) {
            var _ = router.awaitHeld("land");
            store.terminateSessions();

            router.awaitHeld("outlastHolders").completeExceptionally(new TimeoutException());

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
    }

    @Test
    void neitherACancelNorTheClientsLeavingStopsALanding() throws Exception {
        RawClient client = client().send(query(WRITE));
        CompletableFuture<Object> landing = router.awaitHeld("land");
        client.cancelAt(port.address().getPort(), 0);
        client.close();
        try (RawClient other = client()) {
            other.ask("SELECT 1");
        }

        landing.complete(Optional.empty());
        await(() -> port.sessions().isEmpty());
        assertThat(store.ids()).containsExactly("1");
    }

    @Test
    void aDeferredRuleIsCheckedBeforeAnythingLands() {
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO late VALUES (1), (1)")).isEqualTo("E:23505 Z:I");
        }
        assertThat(router.calls).doesNotContain("land");
    }

    @Test
    void aPreparedOneIsFinishedAsTheRoleThatItTookLocally() throws Exception {
        String role = store.name + "_writer";
        StandInStore.asSuperuser(store.name, "CREATE ROLE " + role + " ROLE " + StandInStore.SERVER.owner());
        router.prepares = true;
        try (RawClient client = client().send(query("BEGIN; SET LOCAL ROLE " + role + "; " + WRITE + "; COMMIT"))) {
            router.awaitHeld("land").complete(Optional.empty());

            assertThat(client.read()).endsWith("C:COMMIT Z:I");
            assertThat(client.ask("SHOW role")).contains("D:none");
        }
        assertThat(store.ids()).containsExactly("1");
    }

    @Test
    void thePortClaimsTheSessionThatHasItsTransaction() {
        try (RawClient client = client()) {
            client.ask("BEGIN; " + WRITE);

            assertThat(port.backends())
                    .containsExactlyElementsOf(store.texts("""
        SELECT concat(pid, ' ', extract(epoch FROM pg_postmaster_start_time()))
        FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'"""))
                    .hasSize(1);
        }
    }

    @Test
    void theClientCannotReadThePass() {
        try (RawClient client = client()) {
            client.ask("SELECT 1");

            assertThat(client.ask("SELECT count(*) FROM pg_prepared_statements WHERE statement LIKE '%secret%'"))
                    .contains("D:0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "BEGIN; SELECT 1", "BEGIN; EXPLAIN TABLE notes", "BEGIN; SELECT 1 / 0"})
    void aReadIsAnsweredOnceTheOldStoreHasVouched(String sql) throws Exception {
        router.hold("vouch");
        try (RawClient client = client().send(query(sql))) {
            CompletableFuture<Object> vouch = router.awaitHeld("vouch");
            assertSilent(client);

            vouch.complete(true);
            assertThat(client.read()).doesNotContain("closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT current_database()", "BEGIN; SELECT current_database()"})
    void aReadOfADetachedStoreRunsAgainInTheOldOne(String sql) throws Exception {
        StandInStore old = new StandInStore();
        old.turn("ALONE");
        router.hold("vouch");
        try (RawClient client = client().send(query(sql))) {
            CompletableFuture<Object> vouch = router.awaitHeld("vouch");
            router.route(old.at("127.0.0.1"));
            vouch.complete(false);

            assertThat(client.read())
                    .contains("T D:" + old.name + " C:SELECT 1")
                    .doesNotContain(store.name);
        }
    }

    @Test
    void aPipelineThatRunsAgainDescribesItsRows() throws Exception {
        router.hold("vouch");
        try (RawClient client = client()) {
            client.send(run("SELECT 'x'").andThen(message('D', "P\0")).andThen(FLUSH));
            CompletableFuture<Object> vouch = router.awaitHeld("vouch");
            assertSilent(client);
            vouch.complete(false);

            assertThat(client.readUntil('T')).isEqualTo("1 2 D:x C:SELECT 1 T");
        }
    }

    @Test
    void aPipelineThatHasSeenADetachedStoreFailsAndKeepsItsSession() throws Exception {
        try (RawClient client = client()) {
            client.ask("BEGIN; SELECT 1");
            router.hold("vouch");
            client.send(run("SELECT 'x'").andThen(FLUSH));
            router.awaitHeld("vouch").complete(false);

            assertThat(client.readUntil('E')).doesNotContain("D:").endsWith("E:40001");
            assertThat(client.send(run("SELECT 'y'").andThen(SYNC)).read()).isEqualTo("Z:E");
        }
    }

    @Test
    void aBlockThatHasSeenADetachedStoreFails() throws Exception {
        try (RawClient client = client()) {
            client.ask("BEGIN; SELECT 1");
            router.hold("vouch");
            client.send(query("SELECT 2"));
            router.awaitHeld("vouch").complete(false);

            assertThat(client.read()).isEqualTo("T E:40001 Z:E");
        }
    }
}
