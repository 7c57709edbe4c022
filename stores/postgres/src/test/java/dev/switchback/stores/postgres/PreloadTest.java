package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.move.copy.Preload;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.PlainRows.Outcome;
import dev.switchback.stores.api.PlainRows.Share;
import dev.switchback.stores.api.Preloads;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of these load the new store by hand, since an agent would not for so few rows, and leave the rest to the agent. */
class PreloadTest {
    private static final List<Integer> ONE_LINK = List.of(0);
    private static final List<String> TABLES = List.of("things", "parts");
    private static final String SCHEMA = """
            CREATE TABLE things (id integer PRIMARY KEY, note text, code integer UNIQUE);
            CREATE INDEX ON things (note);
            CREATE TABLE parts (thing integer, n integer, PRIMARY KEY (thing, n));
            INSERT INTO things SELECT id, 'first', id FROM generate_series(10, 90, 10) id;
            INSERT INTO parts VALUES (10, 1), (10, 2), (30, 1);""";

    /** Of each kind, and past the last key. */
    private static final String WRITES = """
            UPDATE things SET note = 'later' WHERE id IN (20, 50); DELETE FROM parts WHERE thing = 30 OR n = 2;
            DELETE FROM things WHERE id IN (30, 90); INSERT INTO things VALUES (15, 'new'), (100, 'past the end')""";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCopySendsOnlyWhatHasChangedSinceAndComparesNothingTwice(boolean asGroup) throws SQLException {
        try (MoveRig rig = rig(asGroup)) {
            rig.old.write("UPDATE things SET note = 'second' WHERE id IN (40, 50)");
            loadAll(prepared(rig), UnaryOperator.identity());
            String untouched = "SELECT id || ' ' || xmin FROM things WHERE id IN (40, 60) ORDER BY id";
            List<String> loaded = mirror(rig).texts(untouched);
            rig.old.write(WRITES);
            rig.startAgent().awaitRoutes();

            assertThat(rig.side(false).ranges().isCopied()).isFalse();
            catchUpByHand(rig);
            assertThat(rig.side(false).ranges().unfinished(Ranges.Pass.VERIFY)).isEmpty();

            expectEqualStores(rig.fill());
            assertThat(mirror(rig).texts(untouched)).hasSize(2).isEqualTo(loaded);
            assertThat(versions(mirror(rig))).isEqualTo(versions(rig.old));
            assertThat(mirror(rig).texts(fill("SELECT 1 FROM ${move}.preloaded")))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAgentEndsOneThatStoppedHalfwayAndOverridesNoWriteSinceTheAttach(boolean asGroup) throws SQLException {
        try (MoveRig rig = prepared(rig(asGroup))) {
            for (int chunk = 0; chunk < 3; chunk++) {
                assertThat(load(rig, 2, UnaryOperator.identity())).isEqualTo(Outcome.STORED);
            }
            rig.old.write(WRITES);
            rig.startAgent().awaitRoutes();
            Rig.served(
                    rig.wrapped("UPDATE things SET note = 'latest' WHERE id = 20; DELETE FROM things WHERE id = 40"));

            expectEqualStores(rig.fill());
        }
    }

    @Test
    void aLateChunkBringsNoDeletedRecordBack() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            Range range = first(rig);
            Share read = preloads(rig.side(true)).read(range, 100, ONE_LINK).getFirst();
            rig.startAgent().awaitRoutes();
            Rig.served(rig.wrapped("DELETE FROM things WHERE id = 40"));

            assertThat(preloads(rig.side(false)).store(range, read, basis(rig))).isEqualTo(Outcome.DECLINED);

            expectEqualStores(rig.fill());
        }
    }

    @Test
    void itsComparisonFindsARowThatWasThereBefore() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            tamper(rig, "INSERT INTO things VALUES (45, 'extra')");
            loadAll(rig, UnaryOperator.identity());

            assertThat(rig.startAgent().awaitRoutes().fill().faultyKeys("differences"))
                    .containsExactly("45");
        }
    }

    @Test
    void aChunkWithAnotherDigestIsVerifiedAfresh() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            loadAll(rig, read -> new Share(0, read.ends(), read.versions(), read.columns(), read.digest() + 1));
            tamper(rig, """
                    UPDATE things SET note = 'changed' WHERE id = 20; DELETE FROM things WHERE id = 40;
                    INSERT INTO things VALUES (45, 'extra')""");

            assertThat(rig.startAgent().awaitRoutes().fill().faultyKeys("differences"))
                    .containsExactlyInAnyOrder("20", "40", "45");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilTheCatchUpARestoredOldStoreGetsBackNoPartOfWhatItLacks(boolean asGroup) throws Exception {
        try (MoveRig rig = prepared(rig(asGroup))) {
            List<String> restored = rig.old.rowsOf(TABLES);
            Database.Backup backup = rig.old.backUp();
            useUpEndedSessions(rig);
            rig.old.write(WRITES);
            loadAll(rig, UnaryOperator.identity());
            rig.startAgent().awaitRoutes();

            expectEqualStores(rig.restore(backup).fill());
            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(restored);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterItTheOldStoreGetsBackEveryWriteOfThePreload(boolean asGroup) throws Exception {
        try (MoveRig rig = prepared(rig(asGroup))) {
            Database.Backup backup = rig.old.backUp();
            useUpEndedSessions(rig);
            rig.old.write("UPDATE things SET note = 'second' WHERE id = 40; DELETE FROM things WHERE id = 60");
            loadAll(rig, UnaryOperator.identity());
            rig.old.write(WRITES);
            List<String> written = rig.old.rowsOf(TABLES);

            rig.startAgent().awaitRoutes().fill().restore(backup);

            assertThat(rig.old.rowsOf(TABLES)).containsExactlyInAnyOrderElementsOf(written);
        }
    }

    /** Neither store then has a version of it, and its chunk's digests had agreed. */
    @Test
    void aRecordThatNobodyHadWrittenGoesThoughASuspensionHasSweptItsTombstone() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            loadAll(rig, UnaryOperator.identity());
            rig.startAgent().awaitRoutes().suspend();
            rig.old.write("INSERT INTO things SELECT generate_series(1000, 101000)");
            rig.old.write("DELETE FROM things WHERE id = 40 OR id >= 1000");
            assertThat(rig.staySuspendedForAMinute()).isTrue();
            assertThat(versions(rig.old)).isEmpty();
            assertThat(mirror(rig).texts("SELECT note FROM things WHERE id = 40"))
                    .containsExactly("first");

            expectEqualStores(rig.catchUp().fill());
        }
    }

    @Test
    void rowsAreReplacedOnceTheOldTablesHaveChangedPastOurTriggers() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            loadAll(rig, UnaryOperator.identity());
            rig.old.alter("""
                    ALTER TABLE things DISABLE TRIGGER USER; UPDATE things SET note = 'unseen' WHERE id = 20;
                    DELETE FROM things WHERE id = 40; ALTER TABLE things ENABLE TRIGGER USER""");

            expectEqualStores(rig.startAgent().awaitRoutes().fill().verify());
        }
    }

    @Test
    void aUniqueValueThatAStaleRowStillHoldsLeavesNoMisfit() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            loadAll(rig, UnaryOperator.identity());
            rig.old.write("UPDATE things SET code = NULL WHERE id = 80");
            rig.startAgent().awaitRoutes();
            Rig.served(rig.wrapped("UPDATE things SET code = 80 WHERE id = 10"));

            expectEqualStores(rig.fill());
        }
    }

    @Test
    void aChunkThatDoesNotFitIsLeftToTheCopyWhichNamesTheMisfit() throws SQLException {
        try (MoveRig rig = prepared(rig(false))) {
            mirror(rig).alter("ALTER TABLE things ADD CHECK (id <> 70)");
            assertThat(load(rig, 3, UnaryOperator.identity())).isEqualTo(Outcome.STORED);
            assertThat(load(rig, 100, UnaryOperator.identity())).isEqualTo(Outcome.DECLINED);

            assertThat(rig.startAgent().awaitRoutes().fill().faultyKeys("misfits"))
                    .containsExactly("70");
        }
    }

    @Test
    void anAgentPreloadsEachLinkOfALargeTableBeforeItAttachesThem() throws SQLException {
        String schema = """
                CREATE TABLE things (team integer, name text, n integer, PRIMARY KEY (team, name));
                INSERT INTO things SELECT n / 10, n %% 10, n FROM generate_series(1, %d) n;""".formatted(Preload.LEAST_RECORDS * 3 / 2);
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"things\": [\"team\", \"name\"]}"))) {
            rig.beginStart(Json.MAPPER.createObjectNode(), 3, new Placement("team", Placement.Rule.HASH, List.of()))
                    .awaitFacts(facts -> facts.mirror() != null);
            mirror(rig).alter(fill("SELECT pg_advisory_lock(${holdLock})"));
            rig.unpaused().readmit().awaitUntil(() -> hasAChunkWaiting(mirror(rig)));

            assertThat(rig.side(true).fences().read().orElseThrow().alone()).isTrue();
            rig.old.write("UPDATE things SET n = 0 WHERE team % 100 = 0; DELETE FROM things WHERE team % 100 = 1");
            mirror(rig).alter(fill("SELECT pg_advisory_unlock(${holdLock})"));

            assertThat(rig.awaitRoutes().fill().verify().faults()).isEmpty();
            assertThat(rig.newRows(List.of("things")).stream().sorted().toList())
                    .isEqualTo(
                            rig.old.rowsOf(List.of("things")).stream().sorted().toList());
            for (Database shard : rig.next) {
                assertThat(shard.texts(fill("SELECT 1 FROM ${move}.ranges WHERE loaded_under IS NOT NULL")))
                        .isNotEmpty();
            }
        }
    }

    /** A backup ends them, and the pool finds that out one by one. */
    private static void useUpEndedSessions(MoveRig rig) {
        for (int session = 0; session < Server.MOST_CONNECTIONS; session++) {
            try {
                basis(rig);
            } catch (StoreException ended) {
                assertThat(ended.kind()).isEqualTo(StoreException.Kind.LOST);
            }
        }
    }

    private static boolean hasAChunkWaiting(Database shard) {
        try {
            return !shard.texts("""
                            SELECT 1 FROM pg_locks JOIN pg_database d ON d.oid = database
                            WHERE datname = current_database() AND locktype = 'advisory' AND NOT granted""").isEmpty();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static MoveRig rig(boolean asGroup) throws SQLException {
        return asGroup
                ? MoveRig.ofGroup(SCHEMA, "things", "parts")
                : new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing\"]}"));
    }

    /** Takes the steps before an agent's first chunk. One that is then started attaches at once, since the copy is paused. */
    private static MoveRig prepared(MoveRig rig) throws SQLException {
        rig.beginStart(Json.MAPPER.createObjectNode(), 1, null)
                .awaitFacts(facts -> facts.mirror() != null)
                .stopAgent();
        ShardOrders orders = rig.beginReadmit().orders().shards().getFirst();
        Side next = rig.side(false);
        next.fences().beginReadmit(orders.epoch(), ShardFacts.newBootOf(orders.boot()), Rig.PATIENT);
        preloads(next).divide(orders.epoch(), rig.side(true).copies().survey());
        next.ranges().beginRound(1, rig.side(true).armTriggers(rig.orders(), Rig.PATIENT));
        return rig;
    }

    private static void loadAll(MoveRig rig, UnaryOperator<Share> onItsWay) {
        while (!rig.side(false).ranges().unfinished(Ranges.Pass.PRELOAD).isEmpty()) {
            assertThat(load(rig, 4, onItsWay)).isEqualTo(Outcome.STORED);
        }
    }

    private static Outcome load(MoveRig rig, int size, UnaryOperator<Share> onItsWay) {
        Range range = first(rig);
        Share read = preloads(rig.side(true)).read(range, size, ONE_LINK).getFirst();
        return preloads(rig.side(false)).store(range, onItsWay.apply(read), basis(rig));
    }

    private static void catchUpByHand(MoveRig rig) {
        Preloads next = preloads(rig.side(false));
        assertThat(next.toCatchUp(basis(rig))).isNotEmpty().allSatisfy(range -> {
            Ranges.Chunk versions = preloads(rig.side(true)).versions(range, 100);
            rig.side(true)
                    .contents()
                    .parcels(next.outdated(range, versions))
                    .forEach(rig.side(false).outbox()::land);
            assertThat(next.noteCaughtUp(range, versions, basis(rig))).isTrue();
        });
    }

    private static void expectEqualStores(MoveRig rig) throws SQLException {
        assertThat(rig.faults()).isEmpty();
        assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
    }

    private static List<String> versions(Database store) throws SQLException {
        return store.texts(fill("SELECT to_jsonb(v) - 'mirrored' FROM ${state}.versions v ORDER BY 1"));
    }

    private static void tamper(MoveRig rig, String write) throws SQLException {
        mirror(rig).alter("SET LOCAL switchback.storing = 0; " + write);
    }

    private static String fill(String sql) {
        return Names.of(Fixtures.DATASET).template().fill(sql);
    }

    private static Database mirror(MoveRig rig) {
        return rig.next.getFirst();
    }

    private static String basis(MoveRig rig) {
        return preloads(rig.side(true)).basis().orElseThrow();
    }

    private static Range first(MoveRig rig) {
        return rig.side(false).ranges().unfinished(Ranges.Pass.PRELOAD).getFirst();
    }

    private static Preloads preloads(Side side) {
        return side.copies().preloads().orElseThrow();
    }
}
