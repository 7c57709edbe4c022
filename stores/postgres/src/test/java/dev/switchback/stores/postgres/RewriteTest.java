package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is rewritten looks empty to an older snapshot, which none of our calls may take for the truth. */
class RewriteTest {
    private static final String CASE = "partitioned-split";
    private static final String PLAN = "cases/" + CASE + "/plan.yaml";
    private static final String ROOT = rewriting("accounts");
    private static final String CHILD = rewriting("entries");
    private static final String PARTITION = "ALTER TABLE entries_odd SET UNLOGGED; ALTER TABLE entries_odd SET LOGGED";
    private static final String SWAPPED_PARTITION = """
            CREATE TABLE fresh (LIKE entries INCLUDING ALL); INSERT INTO fresh TABLE entries_2025; DROP TABLE entries_2025;
            ALTER TABLE fresh RENAME TO entries_2025; ALTER TABLE entries ATTACH PARTITION entries_2025 FOR VALUES IN (2025)""";
    private static final List<List<String>> KEYS = List.of(List.of("1"), List.of("2"), List.of("3"));
    private static final List<List<String>> MANY_KEYS =
            IntStream.range(0, 100).mapToObj(id -> List.of(String.valueOf(id))).toList();
    private static final Ranges.Range ALL = new Ranges.Range(1, null, null, 0, 1, Epoch.NONE);

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "POOLED"})
    void readsAndAnIndexsFeedWaitAndSeeEveryRow(Hosting hosting) throws Throwable {
        hosting.run(() -> {
            try (Rig rig = Rig.ofCase(CASE).adopt()) {
                Feed feed = Indexed.feed(rig);
                rig.patch("1", "{}");
                Map<String, Callable<Object>> calls = Map.of(
                        "read", () -> rig.get("1").record(),
                        "list", rig::records,
                        "write", () -> rig.patch("2", "{}").record(),
                        "take", () -> feed.take(Indexed.LAYOUT, 1),
                        "documents", () -> feed.documents(Indexed.LAYOUT, KEYS).entries(),
                        "a stream of documents",
                                () -> feed.documents(Indexed.LAYOUT, MANY_KEYS).entries(),
                        "copy", () -> feed.documents(Indexed.LAYOUT, ALL, 10).entries(),
                        "absent", () -> feed.absent(KEYS),
                        "versions", () -> feed.verification(Indexed.LAYOUT).versions(ALL, 10, false),
                        "rehearse",
                                () -> rig.rehearse(Fixtures.plan(
                                                Fixtures.yaml(PLAN).get("to")))
                                        .sampledRecords());
                assertUnmoved(rig.database, List.of(ROOT, CHILD, PARTITION, SWAPPED_PARTITION), calls);
            }
        });
    }

    @Test
    void aSplitCopiesAndVerifiesEveryRow() throws Exception {
        try (Rig rig = Rig.ofCase(CASE).adopt()) {
            Map<List<String>, String> records = rig.records();
            rig.expand(Fixtures.plan(Fixtures.yaml(PLAN).get("to")));
            PostgresShard shard = new PostgresShard(rig.datasetShard());
            during(rig.database, ROOT, () -> {
                shard.mirror().divide();
                return true;
            });
            assertThat(during(rig.database, ROOT, () -> shard.mirror().copy(10)))
                    .isEqualTo(4);
            rig.copy().verify().cutOver();
            assertUnmoved(
                    rig.database,
                    List.of(ROOT, rewriting("tags")),
                    Map.of("read", () -> rig.get("1").record(), "list", rig::records));
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(rig.records()).isEqualTo(records);
        }
    }

    @Test
    void collectingTombstonesTakesNoLivingRecordsVersion() throws Exception {
        try (Rig rig = Rig.ofCase(CASE).adopt()) {
            rig.patch("1", "{}");
            rig.database.alter("UPDATE switchback_things.fences SET epoch = epoch + 1");
            during(rig.database, ROOT, () -> new PostgresShard(rig.datasetShard()).collectTombstones(List.of()));
            assertThat(rig.database.texts("SELECT k1 FROM switchback_things.versions"))
                    .containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherStoreOfAMoveSendsAndComparesEveryRow(boolean inOld) throws Exception {
        try (MoveRig rig = new MoveRig(
                Fixtures.text("cases/" + CASE + "/schema.sql"),
                Fixtures.yaml(PLAN).get("dataset"))) {
            rig.start().fill();
            if (!inOld) {
                rig.cutOver();
            }
            rig.stopAgent();
            Side side = rig.side(inOld);
            (inOld ? side.shard().authority() : rig.holding())
                    .write(List.of(rig.operation(Operation.Kind.PATCH, List.of("1"), "{}")), Rig.PATIENT.patience());
            Contents contents = side.contents();
            Parcel parcel = contents.pack(KEYS);
            assertUnmoved(
                    inOld ? rig.old : rig.next.getFirst(),
                    List.of(ROOT, CHILD, PARTITION),
                    Map.of(
                            "take", () -> side.outbox().take(List.of()).parcel(),
                            "pack", () -> contents.pack(KEYS),
                            "survey", side.copies()::survey,
                            "copy", () -> side.copies().copyOut(ALL, 10),
                            "plain copy",
                                    () -> inOld ? side.copies().plainRows().copyOut(ALL, 10, List.of(0)) : "",
                            "plain digest", () -> side.copies().plainRows().digest(null, null, 0, List.of(0)),
                            "digest", () -> contents.digest(null, null, 10),
                            "hashes", () -> contents.hashes(null, null),
                            "compare", () -> contents.compare(parcel)));
        }
    }

    @Test
    void plainSqlWaitsForARewriteOfAnotherTableAndIsMirroredWhole() throws Exception {
        try (Rig rig = Rig.ofCase(CASE).adopt()) {
            rig.migrate(Fixtures.plan(Fixtures.yaml(PLAN).get("to")));
            for (String table : List.of("accounts", "tags")) {
                during(rig.database, table.equals("tags") ? CHILD : rewriting("tags"), () -> {
                    rig.database.write(
                            table.equals("tags")
                                    ? "UPDATE tags SET tag = 'new' WHERE account = 1"
                                    : "UPDATE accounts SET name = 'old' WHERE id = 2");
                    return true;
                });
            }
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(rig.database.texts("SELECT tags FROM accounts WHERE id < 3 ORDER BY id"))
                    .containsExactly("{new,new}", "{t2,all}");
        }
    }

    @Test
    void aWriterWhoseSnapshotIsFromBeforeARewriteIsToldToRetry() throws Exception {
        try (Rig rig = Rig.ofCase(CASE).adopt();
                Connection writer = rig.database.connectApplication()) {
            rig.migrate(Fixtures.plan(Fixtures.yaml(PLAN).get("to")));
            String write = "INSERT INTO tags VALUES (1, 3, 'late')";
            Database.execute(writer, "BEGIN; " + write + "; ROLLBACK");
            Database.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.database.alter(CHILD);

            assertThatThrownBy(() -> Database.execute(writer, write))
                    .hasFieldOrPropertyWithValue("SQLState", "40001")
                    .hasMessageContaining("was rewritten");
            Database.execute(writer, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + write + "; COMMIT");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyFunctionThatReadsATableInItsCallersSnapshotHasTheGuard(Migrating.Way way) throws Exception {
        try (Migrating run = way.start(CasesTest.ITEMS, CasesTest.TO_GOODS).fill()) {
            for (Database database : List.of(run.old(), run.next())) {
                assertThat(database.texts("""
                        SELECT proname || CASE WHEN prosrc ~ 'require_no_rewrite' THEN '' ELSE ' lacks it' END FROM pg_proc
                        WHERE pronamespace::regnamespace::text ~ '^switchback' AND provolatile <> 'v'
                          AND prosrc ~ '(FROM|JOIN) [\\w".]*(wait for contract |items\\M|goods\\M)'"""))
                        .contains("load_old", "keys_between", "have_roots", "read", "list")
                        .noneMatch(function -> function.endsWith("lacks it"));
            }
        }
    }

    private static String rewriting(String table) {
        return "ALTER TABLE %s ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE %1$s DROP token".formatted(table);
    }

    /** Each call answers the same while each rewrite overtakes it as it did just before. */
    private static void assertUnmoved(Database database, List<String> rewrites, Map<String, Callable<Object>> calls)
            throws Exception {
        SoftAssertions softly = new SoftAssertions();
        for (String rewrite : rewrites) {
            for (Map.Entry<String, Callable<Object>> call : calls.entrySet()) {
                String before = Json.text(call.getValue().call());
                softly.assertThat(Json.text(during(database, rewrite, call.getValue())))
                        .as("%s during %s", call.getKey(), rewrite)
                        .isEqualTo(before);
            }
        }
        softly.assertAll();
    }

    /** The rewrite commits once the call waits for it, or has ended without needing its table. */
    private static <T> T during(Database database, String rewrite, Callable<T> call) throws Exception {
        FutureTask<T> task = new FutureTask<>(call);
        database.alter("BEGIN; " + rewrite);
        try {
            Thread.ofVirtual().start(task);
            while (!task.isDone() && !isWaitedFor(database)) {
                Thread.sleep(1);
            }
        } finally {
            database.alter("COMMIT");
        }
        return task.get();
    }

    private static boolean isWaitedFor(Database database) throws SQLException {
        return !database.texts(
                        "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")
                .isEmpty();
    }
}
