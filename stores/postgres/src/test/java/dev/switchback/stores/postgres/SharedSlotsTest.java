package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two old shards are cut over to one server: even ids are of link 0, and odd ones of link 1. With no agent, a lost commit stays in doubt. */
class SharedSlotsTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();

    private MoveRig rig;
    private Database next;

    private static String schema(int id) {
        return """
            CREATE TABLE people (id integer PRIMARY KEY, mail text, n integer, boss integer);
            CREATE TABLE pets (owner integer REFERENCES people ON DELETE CASCADE, name text, PRIMARY KEY (owner, name));
            INSERT INTO people VALUES (%d, 'm%<d', 0);""".formatted(id);
    }

    private void cutOver(String more) throws SQLException {
        rig = new MoveRig(
                Stream.of(2, 1).map(id -> schema(id) + more).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"], \"pets\": [\"owner\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        if (rig != null) {
            rig.close();
        }
    }

    @Test
    void aCommitWithNoDecisionKeepsItsLocksAndStopsJustThoseWhoNeedThem() throws Exception {
        cutOver("ALTER TABLE people ADD UNIQUE (mail)");
        try (HeldSession undecided = rig.begin(
                        "UPDATE people SET mail = 'taken' WHERE id = 2; INSERT INTO pets VALUES (2, 'rex')")
                .seal()) {
            undecided.land();
            CompletableFuture<Void> keeping = CompletableFuture.runAsync(
                    () -> assertThatThrownBy(() -> undecided.run(NAMES.fill("SELECT ${sql}.keep_locks()")))
                            .hasFieldOrPropertyWithValue("SQLState", "40001"),
                    Thread::startVirtualThread);
            awaitDoubt(0);

            write(
                    "SELECT FROM people WHERE id = 1 FOR UPDATE; INSERT INTO people VALUES (3, 'free'); INSERT INTO pets VALUES (3, 'tom')");
            assertHeldUp("INSERT INTO people VALUES (4)");
            assertThatThrownBy(() -> write("SET LOCAL lock_timeout = 200; INSERT INTO people VALUES (5, 'taken')"))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");

            rig.startAgent().awaitUntil(() -> seals(0).look().transactions().isEmpty());
            keeping.join();
        }
        assertThat(next.texts("SELECT name FROM pets ORDER BY 1")).containsExactly("rex", "tom");
    }

    @Test
    void soDoesARoutedOneAfterItsAgentHasLeftUntilAStepNeedsTheServer() throws SQLException {
        cutOver("");
        Authority leaving = rig.holding(held -> {
            held.leaveInDoubt();
            throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", "silence", null);
        });
        assertThatThrownBy(() -> leaving.write(
                        List.of(rig.operation(Kind.PATCH, List.of("2"), "{\"n\": 1}")), Duration.ofSeconds(20)))
                .hasMessage("silence");
        awaitDoubt(0);
        String locking = "SELECT FROM people WHERE id = 1 FOR UPDATE; UPDATE people SET n = n + 1 WHERE id = 1";
        write(locking);

        rig.side(1, false)
                .fences()
                .hold(new LockAttempt(0, Duration.ofSeconds(30)))
                .close();

        assertHeldUp(locking);
    }

    @Test
    void itAlsoGivesWayToAStepThatWaitsOutsideTheQueue() throws SQLException {
        cutOver("");
        try (HeldSession undecided =
                rig.begin("UPDATE people SET n = 1 WHERE id = 2").seal()) {
            assertThatThrownBy(() -> rig.side(1, false).fences().hold(new LockAttempt(0, Duration.ofMillis(25))))
                    .hasFieldOrPropertyWithValue("kind", StoreException.Kind.CONTENDED);

            undecided.run("SET LOCAL statement_timeout = '30s'");
            assertThatThrownBy(() -> undecided.run(NAMES.fill("SELECT ${sql}.keep_locks()")))
                    .hasFieldOrPropertyWithValue("SQLState", "40001");
        }
    }

    @Test
    void oneQuestionFindsWhatEachLinkHasInFlight() throws SQLException {
        cutOver("");
        assertThat(statesOfLinks()).containsExactly(List.of(), List.of());
        try (HeldSession open =
                rig.begin("UPDATE people SET n = 1 WHERE id = 1").seal()) {
            assertThat(statesOfLinks()).containsExactly(List.of(), List.of(Seals.State.OPEN));
            open.end(open.land());
        }
        Connection serializable = next.connectOwner();
        serializable.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        try (HeldSession prepared =
                rig.begin(serializable, "UPDATE people SET n = 2 WHERE id = 1").seal()) {
            rig.lose("UPDATE people SET n = 1 WHERE id = 2");
            assertThat(statesOfLinks()).containsExactly(List.of(Seals.State.LOST), List.of(Seals.State.PREPARED));

            // Its slot may go to another transaction, as every slot does in a restart.
            next.texts(NAMES.fill("SELECT setval(${code}.slot(number), 0) FROM ${code}.slots_of(1)"));
            assertThat(statesOfLinks().getLast()).containsExactly(Seals.State.PREPARED);

            next.alter(NAMES.fill("""
                    DROP FUNCTION ${code}.unended_in, ${code}.unfinished;
                    CREATE FUNCTION ${code}.unfinished(integer) RETURNS TABLE (run bigint, xid bigint, state text, millis bigint, slot integer)
                    LANGUAGE sql AS 'SELECT run, xid, state, millis, slot FROM ${code}.in_flight(ARRAY[$1])'"""));
            assertThat(statesOfLinks())
                    .as("by the functions of 0.7")
                    .containsExactly(List.of(Seals.State.LOST), List.of(Seals.State.PREPARED));
            prepared.end(prepared.land());
        }
    }

    private List<List<Seals.State>> statesOfLinks() {
        return seals(0).lookAt(List.of(1, 0, 1)).subList(1, 3).stream()
                .map(link -> link.transactions().stream()
                        .map(Seals.Unfinished::state)
                        .toList())
                .toList();
    }

    @Test
    void aLostCommitHoldsUpTheSqlOfEveryLink() throws SQLException {
        cutOver("");
        rig.lose("UPDATE people SET n = 1 WHERE id = 2");
        assertThat(seals(1).look().heldUpBy()).isEmpty();

        assertHeldUp("INSERT INTO people VALUES (4)");
        assertHeldUp("UPDATE people SET n = 6 WHERE id = 1");
        assertThat(seals(1).look().heldUpBy()).hasValue(0);

        rig.startAgent().awaitUntil(() -> seals(0).look().transactions().isEmpty());
        write("UPDATE people SET n = 5 WHERE id = 1");
        assertThat(next.texts("SELECT n FROM people ORDER BY id")).containsExactly("5", "1");
    }

    @Test
    void butNoRoutedWriteOfAnother() throws SQLException {
        cutOver("");
        rig.lose("SELECT FROM people WHERE id = 1 FOR UPDATE; UPDATE people SET n = 1 WHERE id = 1");
        refuseToDecide(rig.oldShards.getLast());

        rig.startAgent().awaitRoutes();
        Rig.served(rig.send(Kind.PATCH, "2", "{\"n\": 7, \"pets\": [{\"name\": \"rex\"}]}"));

        assertThat(rig.old.texts("SELECT name FROM pets")).containsExactly("rex");
        assertHeldUp("UPDATE people SET n = 5 WHERE id = 2");
        // Each link says so, in words of its own.
        rig.awaitWaiting(" commit");
    }

    /** No sign on the server tells these from a plain write or read. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO people VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 9 WHERE false",
                "SELECT * FROM grab(1)"
            })
    void nobodyPassesARowThatALostCommitHadLockedAndNotWritten(String locking) throws SQLException {
        cutOver("");
        next.alter("""
                CREATE FUNCTION grab(int) RETURNS TABLE (n int) LANGUAGE sql STABLE AS 'SELECT n FROM people WHERE id = $1 FOR UPDATE'""");

        // As the router of release 0.7 vouches for both.
        rig.lose("SET LOCAL switchback.only_writes = on; " + locking + "; UPDATE people SET n = 2 WHERE id = 2");

        assertHeldUp("UPDATE people SET n = 7 WHERE id = 1");
    }

    @Test
    void noRoutedWriteTakesItsUniqueValue() throws SQLException {
        cutOver("ALTER TABLE people ADD UNIQUE (mail)");
        rig.lose("UPDATE people SET mail = 'taken' WHERE id = 1");

        route(Kind.PATCH, "2", "{\"n\": 5}");
        assertThatThrownBy(() -> route(Kind.PATCH, "2", "{\"mail\": \"taken\"}"))
                .hasMessageContaining("in doubt");
        assertThatThrownBy(() -> route(Kind.PUT, "4", "{\"mail\": \"taken\"}")).hasMessageContaining("in doubt");
    }

    @Test
    void orDeletesWhatItRefersTo() throws SQLException {
        cutOver("ALTER TABLE people ADD FOREIGN KEY (boss) REFERENCES people ON DELETE CASCADE");
        rig.lose("UPDATE people SET n = 1 WHERE id = 1");

        assertThatThrownBy(() -> route(Kind.DELETE, "2", null)).hasMessageContaining("in doubt");
    }

    private void route(Kind kind, String id, String body) {
        rig.holding().write(List.of(rig.operation(kind, List.of(id), body)), Duration.ofSeconds(20));
    }

    @Test
    void aBurstLeavesLaterCommitsNoMoreSlotsToReadAndNoLinkTakesThemAll() throws SQLException {
        cutOver("");
        List<HeldSession> burst = new ArrayList<>();
        for (int id = 4; burst.size() < 32; id += 2) {
            // A sealed transaction is ended after 4 s of silence.
            burst.add(rig.begin("INSERT INTO people VALUES (" + id + ")")
                    .seal()
                    .run("SET LOCAL idle_in_transaction_session_timeout = 0"));
        }
        assertHeldUp("INSERT INTO people VALUES (1000)");
        write("INSERT INTO people VALUES (3)");
        burst.removeLast().close();
        for (HeldSession each : burst) {
            try (each) {
                each.end(each.land());
            }
        }

        Seals.Unfinished lost = seals(0).look().transactions().getFirst();
        assertThat(slotsInUse()).isGreaterThanOrEqualTo(32);
        seals(0).release(lost, false);
        seals(1).look();

        assertThat(slotsInUse()).isEqualTo(2);
        write("INSERT INTO people VALUES (1000)");
    }

    @Test
    void afterABurstNobodyReadsTheSlotsUntilACommitIsLostOrKeepsItsLocks() throws Throwable {
        // Another test's rollback would have them read.
        OwnServers.run(() -> {
            cutOver("");
            try (MoveRig _ = rig) {
                assertSlotsAreReadOnlyInDoubt();
            } finally {
                rig = null;
            }
        });
    }

    private void assertSlotsAreReadOnlyInDoubt() throws SQLException {
        next.texts(NAMES.fill("SELECT setval(${code}.slot(0), 100)"));
        write("UPDATE people SET n = 1 WHERE id = 1");
        try (HeldSession open =
                rig.begin("UPDATE people SET n = 2 WHERE id = 1").seal()) {
            assertThat(next.texts("SELECT count(*) FROM pg_locks WHERE relation::regclass::text ~ 'slot_[1-9]'"))
                    .containsExactly("1");
            open.end(open.land());
        }

        try (HeldSession undecided =
                rig.begin("UPDATE people SET n = 1 WHERE id = 2").seal()) {
            Thread.startVirtualThread(
                    () -> assertThatThrownBy(() -> undecided.run(NAMES.fill("SELECT ${sql}.keep_locks()")))
                            .isInstanceOf(SQLException.class));
            while (!hasOrphan(0)) {
                Thread.onSpinWait();
            }
            for (int n = 0; n < 20; n++) {
                write("UPDATE people SET n = 3 WHERE id = 1");
            }
            assertThat(hasOrphan(0)).isTrue();
            assertHeldUp("INSERT INTO people VALUES (4)");
            rig.startAgent().awaitUntil(() -> seals(0).look().transactions().isEmpty());
            rig.stopAgent();
        }

        next.texts(NAMES.fill("SELECT setval(${code}.slot(0), 100)"));
        write("UPDATE people SET n = 4 WHERE id = 1");
        rig.lose("UPDATE people SET n = 2 WHERE id = 1");
        for (int n = 0; n < 20; n++) {
            route(Kind.PATCH, "2", "{\"n\": " + n + "}");
        }
        assertThat(hasOrphan(1)).isTrue();
        assertHeldUp("INSERT INTO people VALUES (4)");
    }

    private boolean hasOrphan(int link) throws SQLException {
        return next.texts(NAMES.fill("SELECT ${code}.has_orphan(" + link + ")")).equals(List.of("t"));
    }

    @Test
    void aCommitThatWasLostUnderTheLastReleaseIsRolledForwardAfterTheUpgrade() throws SQLException {
        cutOver("");
        rig.lose("UPDATE people SET n = 1 WHERE id = 2");
        next.alter(NAMES.fill("""
                CREATE SEQUENCE ${move}.slot_0_3;
                SELECT setval(${moveName} || '.slot_0_3', xid), setval(${code}.slot(number), 0) FROM ${code}.slots_of(0) WHERE ${code}.is_lost(xid);
                CREATE FUNCTION ${code}.in_slot(integer, integer) RETURNS bigint RETURN 0;
                COMMENT ON SCHEMA ${code} IS '{"format": 6}'"""));

        assertThat(seals(0).look().transactions()).isEmpty();

        rig.side(0, false).refit(rig.orders(), new LockAttempt(0, Duration.ofSeconds(5)));

        assertHeldUp("UPDATE people SET n = 5 WHERE id = 2");
        rig.startAgent().awaitUntil(() -> seals(0).look().transactions().isEmpty());
        assertThat(next.texts("SELECT n FROM people WHERE id = 2")).containsExactly("1");
    }

    /** To the resolver, that old shard is then as good as down. */
    private static void refuseToDecide(Database shard) throws SQLException {
        shard.alter(NAMES.fill("""
                CREATE FUNCTION silent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE io_error; END';
                CREATE TRIGGER silent BEFORE INSERT ON ${move}.decisions EXECUTE FUNCTION silent()"""));
    }

    private void awaitDoubt(int link) {
        while (seals(link).look().transactions().stream().noneMatch(each -> each.state() == Seals.State.LOST)) {
            Thread.onSpinWait();
        }
    }

    private int slotsInUse() throws SQLException {
        return Integer.parseInt(
                next.texts(NAMES.fill("SELECT ${code}.in_slot(0)")).getFirst());
    }

    private Seals seals(int link) {
        return rig.side(link, false).seals();
    }

    private void assertHeldUp(String sql) {
        assertThatThrownBy(() -> write(sql), sql).hasFieldOrPropertyWithValue("SQLState", "40001");
    }

    private void write(String sql) throws SQLException {
        Rig.served(rig.wrapped(sql));
    }
}
