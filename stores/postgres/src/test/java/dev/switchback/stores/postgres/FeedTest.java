package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.Indexed.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Verification;
import dev.switchback.stores.postgres.index.FeedInstaller;
import dev.switchback.stores.postgres.index.PostgresFeed;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private static final String DOCUMENT = "SELECT note, 10 / (id - 3) AS share FROM record WHERE note <> 'hidden'";

    private Rig rig;
    private Feed feed;
    private Verification rounds;
    private List<String> schemaAsFound;

    @BeforeEach
    void adopt() throws SQLException {
        rig = Rig.ofCase("serial-to-bigint");
        schemaAsFound = rig.database.schema();
        feed = Indexed.open(rig.adopt());
        rounds = feed.verification(LAYOUT);
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({"500000, 1", "1, 500000"})
    void aBatchEndsOnceItsRecordsOrItsDocumentsFillIt(int recordChars, int documentChars) throws SQLException {
        rig.close();
        rig = new Rig(
                "CREATE TABLE orders (id integer PRIMARY KEY, note text)",
                Json.MAPPER.readTree("{\"orders\": [\"id\"]}"));
        feed = Indexed.feed(rig.adopt(), "SELECT repeat(left(note, 1), " + documentChars + ") AS note FROM record");
        rig.database.write("INSERT INTO orders SELECT generate_series(1, 12), repeat('x', " + recordChars + ")");
        List<List<String>> keys = rig.database.texts("SELECT id FROM orders").stream()
                .map(List::of)
                .toList();

        assertThat(List.of(
                        feed.take(LAYOUT, 1000, List.of()),
                        feed.documents(LAYOUT, keys),
                        feed.documents(LAYOUT, new Ranges.Range(0, null, null, 0, 0, Epoch.NONE), 1000)))
                .extracting(batch -> batch.entries().size() + " " + batch.passed() + " " + batch.more())
                .containsOnly("5 5 true");
        try (var _ = ByteBudget.FOR_COURIERS.enter()) {
            rig.database.write("UPDATE orders SET note = repeat(note, 8) WHERE id = 1");
            assertThat(feed.take(LAYOUT, 1000))
                    .as("one that may be past the usual allowance")
                    .isNotEmpty();
        }
        List<List<String>> given = new ArrayList<>();
        feed.forEachBatch(LAYOUT, keys, batch -> batch.forEach(entry -> given.add(entry.key())));
        assertThat(given).isEqualTo(keys);
    }

    @Test
    void everyKindOfWriteIsPostedUntilItIsCleared() throws SQLException {
        assertThat(feed.take(LAYOUT, 10)).isEmpty();
        attach(1);
        rig.patch("1", "{\"note\": \"routed\"}");
        rig.database.write("UPDATE orders SET note = 'hidden' WHERE id = 2; DELETE FROM orders WHERE id = 4");

        List<Feed.Entry> taken = feed.take(LAYOUT, 10);
        assertThat(taken)
                .extracting(Feed.Entry::source)
                .containsExactly("{\"note\":\"routed\",\"share\":-5}", null, null);

        rig.patch("1", "{\"note\": \"later\"}");
        feed.clear(LAYOUT, taken);
        feed.compact();
        assertThat(keysOf(feed.take(LAYOUT, 10))).containsExactly("1");
    }

    @Test
    void aTombstoneIsKeptUntilTheIndexHasItAndTheNextVersionIsAboveIt() throws SQLException {
        attach(1);
        rig.database.write("DELETE FROM orders WHERE id = 4");
        String state = Names.of(Fixtures.DATASET).state();
        rig.database.alter("UPDATE " + state + ".fences SET epoch = epoch + 1");
        PostgresShard shard = new PostgresShard(rig.datasetShard());

        shard.collectTombstones(List.of());
        assertThat(rig.database.texts("SELECT k1 FROM " + state + ".versions")).containsExactly("4");

        List<Feed.Entry> deleted = feed.take(LAYOUT, 10);
        feed.clear(LAYOUT, deleted);
        shard.collectTombstones(List.of());
        assertThat(rig.database.texts("SELECT k1 FROM " + state + ".versions"))
                .as("before a checkpoint")
                .containsExactly("4");

        keepPlaceUntil(() -> {
            shard.collectTombstones(List.of());
            return checkpoints().versionsAfter(null, false).isEmpty();
        });
        assertThat(rig.database.texts("SELECT k1 FROM " + state + ".versions")).isEmpty();
        assertThat(feed.take(LAYOUT, 10)).isEmpty();

        rig.database.write("UPDATE orders SET id = 4 WHERE id = 5");
        assertThat(feed.take(LAYOUT, 1)
                        .getFirst()
                        .version()
                        .epoch()
                        .isAfter(deleted.getFirst().version().epoch()))
                .isTrue();
    }

    @Test
    void thinningLeavesEachRecordsLastEntry() throws SQLException {
        attach(1);
        rig.database.write("UPDATE orders SET note = 'first' WHERE id IN (1, 2)");
        List<Feed.Entry> late = feed.take(LAYOUT, 10);
        rig.database.write("UPDATE orders SET note = 'a' WHERE id IN (1, 2); DELETE FROM orders WHERE id = 2");

        feed.thin(LAYOUT);
        feed.clear(LAYOUT, late);

        assertThat(rig.database.texts("SELECT k1 || '@' || counter FROM "
                        + Names.of(Fixtures.DATASET).feed() + ".outbox"))
                .containsExactlyInAnyOrder("1@2", "2@3");
    }

    @Test
    void aWriterWithAnOlderSnapshotIsPostedToo() throws SQLException {
        try (Connection writer = rig.database.connectApplication()) {
            Database.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            attach(1);
            Database.execute(writer, "UPDATE orders SET note = 'late' WHERE id = 5; COMMIT");
        }
        assertThat(keysOf(feed.take(LAYOUT, 10))).containsExactly("5");
    }

    @Test
    void aFailingDocumentIsAMisfitUntilItsRecordIsWrittenAgain() {
        attach(1);
        feed.divide(LAYOUT);
        Ranges.Range range = feed.unfinished(LAYOUT, Ranges.Pass.COPY).getFirst();
        List<Feed.Entry> entries = feed.documents(LAYOUT, range, 100).entries();
        assertThat(keysOf(entries)).containsExactly("1", "2", "3", "4", "5");
        assertThat(entries.get(2).failure()).contains("division by zero");

        feed.noteMisfits(LAYOUT, entries);
        assertThat(facts().faults().getFirst().keys()).containsExactly("3");
        assertThat(feed.misfits(LAYOUT, List.of(List.of("2"), List.of("3")))).containsExactly(List.of("3"));

        rig.patch("3", "{\"note\": \"hidden\"}");
        assertThat(facts().faults()).isEmpty();
    }

    @Test
    void aFailingDocumentKeepsTheFieldsThatCanBeMade() throws SQLException {
        Indexed.attach(feed, 1, "SELECT id, 6 / (id - 3) AS share, NULL AS \"no%thing\" FROM record -- all", LAYOUT);
        rig.database.write("UPDATE orders SET note = note WHERE id = 3");

        Feed.Entry entry = feed.take(LAYOUT, 10).getFirst();
        assertThat(entry.source()).isEqualTo("{\"id\":3,\"no%thing\":null}");
        assertThat(entry.failure()).contains("division by zero");
    }

    @Test
    void manyDocumentsComeFromOneQueryAsFarAsTheFirstMisfitAndAreTheSame() throws SQLException {
        rig.database.write("INSERT INTO orders (id) SELECT generate_series(1001, 1100)");
        Indexed.attach(feed, 1, "SELECT *, 100 % (id - 1090) AS rest FROM record WHERE id <> 1005 -- all", LAYOUT);
        rig.database.write("UPDATE orders SET note = 'new' WHERE id = 1007; DELETE FROM orders WHERE id = 1009");
        List<List<String>> keys = IntStream.rangeClosed(1001, 1100)
                .mapToObj(id -> List.of("" + id))
                .toList();
        List<Feed.Entry> oneByOne = keys.stream()
                .map(key -> feed.documents(LAYOUT, List.of(key)).entries().getFirst())
                .toList();
        assertThat(feed.documents(LAYOUT, keys)).isEqualTo(new Feed.Batch(oneByOne, 100, false));

        rig.database.alter(
                rig.datasetShard().names().template().fill("ALTER FUNCTION ${code}.load_shown RENAME TO unused"));
        assertThat(feed.documents(LAYOUT, keys.subList(0, 80)).entries()).isEqualTo(oneByOne.subList(0, 80));
    }

    @Test
    void aQueryThatFailsBeforeItGivesARowIsRunWithoutTheValuesAtFault() throws SQLException {
        rig.database.write("UPDATE orders SET note = '1'");
        Indexed.attach(
                feed,
                1,
                "SELECT id, n FROM record LEFT JOIN generate_series(1, note::int) n ON true WHERE id <> 4",
                LAYOUT);
        rig.database.write("UPDATE orders SET note = 'one' WHERE id IN (3, 4)");

        assertThat(feed.take(LAYOUT, 10)).extracting(Feed.Entry::source).containsExactly("{\"id\":3,\"n\":null}", null);
    }

    @Test
    void aMisfitThatIsNotedAfterItsRecordHasBeenDeletedAndCollectedBlocksNothing() throws SQLException {
        attach(1);
        rig.database.write("UPDATE orders SET note = note WHERE id = 3");
        List<Feed.Entry> taken = feed.take(LAYOUT, 10);
        assertThat(taken.getFirst().failure()).isNotNull();
        rig.database.write("DELETE FROM orders WHERE id = 3");
        rig.database.alter(rig.datasetShard()
                .names()
                .template()
                .fill("DELETE FROM ${feed}.outbox; DELETE FROM ${state}.versions"));

        feed.noteMisfits(LAYOUT, taken);
        assertThat(facts().faults()).isEmpty();
    }

    @Test
    void aValueThatAFunctionFailsOnIsAMisfitWhateverTheCode() throws SQLException {
        rig.database.alter("""
                CREATE FUNCTION label_of(id bigint) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
                  CASE id WHEN 1 THEN RETURN 'one'; WHEN 2 THEN RAISE SQLSTATE 'QM001'; WHEN 3 THEN ASSERT false; END CASE;
                END $$""");
        Indexed.attach(feed, 1, "SELECT label_of(id) FROM record", LAYOUT);
        rig.database.write("UPDATE orders SET note = note WHERE id <= 4");

        assertThat(feed.take(LAYOUT, 10))
                .extracting(entry -> entry.failure() != null)
                .containsExactly(false, true, true, true);
    }

    @Test
    void theStableAliasesFilterIsKeptUntilItIsTakenOff() {
        attach(1);
        checkpoints().keepAliasFilter(null);
        assertThat(checkpoints().aliasFilter()).isEmpty();
        for (String filter : Arrays.asList("{}", "{\"term\":{}}", null)) {
            checkpoints().keepAliasFilter(filter);
            assertThat(checkpoints().aliasFilter()).isEqualTo(Optional.ofNullable(filter));
        }
    }

    @Test
    void aValueThatLooksLikeAnErrorInTheQueryIsAMisfitAndABrokenQueryIsNot() throws SQLException {
        rig.database.alter("CREATE TYPE mood AS ENUM ('glad')");
        Indexed.attach(feed, 1, "SELECT tsvector_to_array(note::tsvector), NULL::mood FROM record", LAYOUT);
        rig.database.write(
                "UPDATE orders SET note = CASE id WHEN 1 THEN chr(39) || 'tis' ELSE 'plain' END WHERE id <= 2");
        rig.database.alter("ALTER TYPE mood RENAME TO temper");
        assertThatThrownBy(() -> feed.take(LAYOUT, 10)).hasMessageContaining("mood");

        rig.database.alter("ALTER TYPE temper RENAME TO mood");
        assertThat(feed.take(LAYOUT, 10))
                .extracting(entry -> entry.failure() != null)
                .containsExactly(true, false);
    }

    @Test
    void aLaterShardKeepsTheLatestWitnessWithItsPlace() {
        attach(1);
        checkpoints().keep(checkpoints().place().orElseThrow(), 9);
        assertThat(checkpoints().trust()).isEmpty();

        DatasetShard first = rig.datasetShard();
        DatasetShard second = new DatasetShard(first.server(), first.names(), first.slicing(), 1);
        Checkpoints later =
                new PostgresFeed(second, new ChangePoller(first.server()), Indexed.NAME).checkpoints(LAYOUT);
        later.keep(later.place().orElseThrow(), 7);
        later.keep(later.place().orElseThrow(), 4);
        assertThat(later.place().orElseThrow().keptWitness()).isEqualTo(7);
    }

    @Test
    void aVerdictNeedsEveryRangeAndKeepsOnlyItsOwnDifferences() {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        rounds.beginRound(1);
        rounds.noteDifferences(Map.of("2", "changed"));
        rounds.finishRound(1);
        assertThat(facts().verifiedRound()).isZero();

        pass(Ranges.Pass.VERIFY);
        rounds.finishRound(1);
        rounds.beginRound(2);
        assertThat(facts().verifiedRound()).isOne();
        assertThat(facts().faults().getFirst().keys()).containsExactly("2");

        pass(Ranges.Pass.VERIFY);
        rounds.finishRound(2);
        assertThat(facts().faults()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "switchback_" + Fixtures.DATASET + ".versions"})
    void aTriggerThatWasOffBetweenTwoLooksVoidsTheVerdictUntilTheNextRound(String table) throws SQLException {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        verify(1);
        assertThat(facts().faults()).isEmpty();

        long round = 1;
        for (String enable : List.of("ENABLE ALWAYS", "ENABLE")) {
            for (String trigger : rig.database.texts(
                    "SELECT quote_ident(tgname) FROM pg_trigger WHERE NOT tgisinternal AND tgrelid = '%s'::regclass"
                            .formatted(table))) {
                rig.database.alter("ALTER TABLE %s DISABLE TRIGGER %s".formatted(table, trigger));
                rig.database.alter("ALTER TABLE %s %s TRIGGER %s".formatted(table, enable, trigger));
                assertThat(facts().faults()).extracting(Blocker::code).containsExactly("verdict_void");
                verify(++round);
                assertThat(facts().faults()).isEmpty();
            }
        }
        assertThat(round).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aSchemaOfAnEarlierFormatKeepsItsVerdictAndItsOutbox(int format) throws SQLException {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        verify(1);
        rig.patch("1", "{\"note\": \"waiting\"}");
        Indexed.goBackToFormat(rig, format);

        assertThat(Indexed.open(rig).fence().barred()).isEmpty();
        assertThat(facts().verifiedRound()).isOne();
        assertThat(facts().faults()).isEmpty();
        assertThat(keysOf(feed.take(LAYOUT, 10))).containsExactly("1");
        verify(2);
        assertThat(facts().verifiedRound()).isEqualTo(2);
        assertThat(checkpoints().trust()).isEmpty();
        assertThat(checkpoints().writesSuffice()).as("with no checkpoint").isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aRoundThatAnUpgradeInterruptsEndsWithAVerdict(int format) throws SQLException {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        feed.verification(LAYOUT).beginRound(1);
        if (format < 4) {
            Indexed.goBackToFormat(rig, format);
        }
        rig.database.alter(rig.datasetShard()
                .names()
                .template()
                .fill("COMMENT ON SCHEMA ${code} IS '{\"format\": " + format + "}'"));
        facts();

        rig.follow();
        verify(1);

        assertThat(facts().verifiedRound()).isOne();
        assertThat(facts().faults()).isEmpty();
    }

    @Test
    void aSchemaThatAReleasedIndexLeftAtAnEarlierFormatDoesNotStopASweep() throws SQLException {
        attach(1);
        SqlTemplate names = rig.datasetShard().names().template();
        rig.database.write("DELETE FROM orders WHERE id = 4");
        rig.database.alter(names.with("layout", LAYOUT).render("index/feed#detach"));
        rig.database.alter(names.fill("UPDATE ${state}.fences SET epoch = epoch + 1"));
        Indexed.goBackToFormat(rig, 1);

        new PostgresShard(rig.datasetShard()).collectTombstones(List.of());

        assertThat(rig.database.texts(names.fill("SELECT k1 FROM ${state}.versions")))
                .isEmpty();
    }

    @Test
    void aPlaceComesBeforeEachWriteThatIsWaitingOrHasYetToCommit() throws SQLException {
        attach(1);
        rig.database.write("UPDATE orders SET note = 'landed' WHERE id IN (1, 5)");
        feed.clear(LAYOUT, feed.take(LAYOUT, 10));
        // The last row always comes.
        keepPlaceUntil(() -> writtenSincePlace().equals(List.of("5")));

        try (Connection writer = rig.database.connectApplication()) {
            Database.execute(writer, "BEGIN; DELETE FROM orders WHERE id = 4");
            checkpoints().keep(checkpoints().place().orElseThrow(), 0);
            Database.execute(writer, "COMMIT");
        }
        assertThat(writtenSincePlace()).containsExactly("4", "5");

        rig.database.write("UPDATE orders SET note = 'waiting' WHERE id = 2");
        checkpoints().keep(checkpoints().place().orElseThrow(), 0);
        assertThat(writtenSincePlace()).containsExactly("2", "4", "5");
        assertThat(checkpoints().versionsAfter(List.of("5"), true)).isEmpty();
    }

    @Test
    void theLatestWritesDoNotMakeUpForACopyOrARepairThatNoCheckpointHasFollowed() {
        attach(1);
        feed.divide(LAYOUT);
        checkpoints().keep(checkpoints().place().orElseThrow(), 0);
        pass(Ranges.Pass.COPY);
        assertThat(checkpoints().writesSuffice())
                .as("while verification is to come")
                .isTrue();
        verify(1);
        assertThat(checkpoints().writesSuffice()).isFalse();

        checkpoints().keep(checkpoints().place().orElseThrow(), 0);
        assertThat(checkpoints().writesSuffice()).isTrue();
        checkpoints().noteRepair();
        assertThat(checkpoints().writesSuffice()).isFalse();
    }

    @Test
    void aShardPredatesALayoutOnlyUntilItHasHeardOfItAndWhileItHoldsTheDataset() {
        assertThat(feed.predates(LAYOUT)).isTrue();
        attach(1);
        assertThat(feed.predates(LAYOUT)).isFalse();
        Indexed.release(feed, 2);
        assertThat(feed.predates(LAYOUT)).isFalse();
        assertThat(feed.predates(new LayoutId(3))).isTrue();
        rig.release();
        assertThat(feed.predates(new LayoutId(3))).isFalse();
    }

    @Test
    void theNextRoundIsToldWhatWasWrittenSinceTheMarkByATransactionThatWasOpenThenToo() throws SQLException {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        rig.patch("1", "{\"note\": \"before\"}");
        assertThat(rounds.basis(1)).isEmpty();
        try (Connection writer = rig.database.connectApplication()) {
            Database.execute(writer, "BEGIN; UPDATE orders SET note = 'open' WHERE id = 2");
            assertThat(verify(1)).isEmpty();
            Database.execute(writer, "COMMIT");
        }
        Optional<String> basis = rounds.basis(1);
        rig.database.write("DELETE FROM orders WHERE id = 4; INSERT INTO orders (id, note) VALUES (9, 'new')");

        rounds.beginRound(2);
        assertThat(rounds.basis(2)).isPresent().isEqualTo(basis);
        assertThat(rounds.exchangeMark(2, mark(2))).contains(mark(1));
        assertThat(keysToVerify(false)).containsExactly("1", "2", "3", "5", "9");
        // Another database's transaction can hold the horizon back, and so bring in the first too.
        assertThat(keysToVerify(true)).endsWith("2", "4", "9").doesNotContain("3");
    }

    @Test
    void aResumedRoundKeepsItsMarkAndOneWithDifferencesLeavesNone() {
        attach(1);
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        rounds.beginRound(1);
        rounds.exchangeMark(1, mark(0));
        verify(1);

        rounds.beginRound(2);
        assertThat(rounds.exchangeMark(2, mark(2))).contains(mark(0));
        rounds.noteDifferences(Map.of("2", "changed"));
        verify(2);
        assertThat(verify(3)).isEmpty();
        assertThat(verify(4)).contains(mark(3));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders ALTER note TYPE text USING upper(note)",
                "ALTER TABLE orders DROP note, ADD note text",
                "ALTER TABLE orders DISABLE TRIGGER USER; ALTER TABLE orders ENABLE TRIGGER USER",
                "CREATE OR REPLACE FUNCTION shout(text) RETURNS text IMMUTABLE RETURN $1 || '?'",
                "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'"
            })
    void whatChangesDocumentsWithoutAWriteChangesTheBasis(String change) throws SQLException {
        rig.database.alter(
                "CREATE TYPE mood AS ENUM ('glad'); CREATE FUNCTION shout(text) RETURNS text IMMUTABLE RETURN $1");
        Indexed.attach(feed, 1, "SELECT shout(note), enum_first(NULL::mood) FROM record", LAYOUT);
        rounds.beginRound(1);
        Optional<String> basis = rounds.basis(1);
        rig.database.alter(change);
        assertThat(rounds.basis(1)).isPresent().isNotEqualTo(basis);
    }

    @Test
    void tellsAbsentKeysFromIdsThatAreNoKeys() {
        attach(1);
        assertThat(feed.absent(
                        Stream.of("1", "99", "x", "01", "2").map(List::of).toList()))
                .isEqualTo(Map.of(1, true, 2, false, 3, false));
    }

    @Test
    void leapsOverAnOutsidersVersionOnlyWithinItsOwnEpoch() {
        attach(1);
        assertThat(feed.leap(List.of("1"), Version.parse("9.0"))).isFalse();
        assertThat(feed.leap(List.of("1"), Version.parse("1.40"))).isTrue();
        assertThat(feed.take(LAYOUT, 10).getFirst().version()).hasToString("1.41");
    }

    @Test
    void aLateLeapLeavesARecordThatAWriteHasTakenPastTheVersion() {
        attach(1);
        rig.patch("1", "{\"note\": \"first\"}");
        Version held = feed.take(LAYOUT, 10).getFirst().version();
        rig.patch("1", "{\"note\": \"second\"}");
        Version written = feed.documents(LAYOUT, List.of(List.of("1")))
                .entries()
                .getFirst()
                .version();

        assertThat(feed.leap(List.of("1"), held)).isTrue();
        assertThat(feed.documents(LAYOUT, List.of(List.of("1")))
                        .entries()
                        .getFirst()
                        .version())
                .isEqualTo(written);

        assertThat(feed.leap(List.of("1"), written)).isTrue();
        assertThat(feed.documents(LAYOUT, List.of(List.of("1")))
                        .entries()
                        .getFirst()
                        .version())
                .isGreaterThan(written);
    }

    @Test
    void outlastsAMigrationThatReplacesTheRootTable() throws SQLException {
        attach(1);
        rig.patch("1", "{\"note\": \"before\"}");
        feed.clear(LAYOUT, feed.take(LAYOUT, 10));
        feed.divide(LAYOUT);
        pass(Ranges.Pass.COPY);
        verify(1);

        rig.migrate(Fixtures.plan(
                        Fixtures.yaml("cases/serial-to-bigint/plan.yaml").get("to")))
                .contract();
        assertThat(feed.take(LAYOUT, 10)).as("the copy is no write").isEmpty();
        assertThat(feed.look().outdated()).isTrue();
        attach(1);
        assertThat(facts().faults()).as("our own changes to triggers").isEmpty();

        rig.database.alter("UPDATE purchases SET note = 'after' WHERE id = 1");
        assertThat(feed.take(LAYOUT, 10).getFirst().source()).contains("after");
        assertThatThrownBy(() -> rig.database.alter("TRUNCATE purchases")).hasMessageContaining("search index");
    }

    @Test
    void theSearchFenceChangesOnlyFromTheTurnThatWasSeen() {
        attach(1);
        Feed.Fence first = feed.fence();
        long turn = feed.close(first, new Epoch(5)).orElseThrow();
        assertThat(feed.close(first, new Epoch(6))).isEmpty();
        assertThat(feed.close(feed.fence(), new Epoch(4))).isEmpty();
        long overtaking = feed.close(feed.fence(), new Epoch(6)).orElseThrow();

        feed.open(turn, new Route(new Epoch(5), new LayoutId(7)));
        assertThat(feed.fence().open()).isFalse();
        feed.open(overtaking, new Route(new Epoch(6), LAYOUT));
        assertThat(feed.fence())
                .isEqualTo(new Feed.Fence(new Epoch(6), new Epoch(6), overtaking + 1, true, LAYOUT, List.of()));
    }

    @Test
    void lateOrdersCannotUndoARelease() throws SQLException {
        attach(1);
        Indexed.release(feed, 2);
        attach(1);
        rig.patch("1", "{\"note\": \"after\"}");
        assertThat(feed.take(LAYOUT, 10)).isEmpty();
        assertThat(feed.look().epoch()).isEqualTo(Epoch.NONE);

        rig.release();
        assertThat(rig.database.schema()).isEqualTo(schemaAsFound);
    }

    @Test
    void aDocumentMayReadNoTable() {
        assertThat(Indexed.sample(rig, DOCUMENT).entries()).hasSize(5);
        assertThatThrownBy(() -> Indexed.sample(rig, "SELECT (SELECT count(*) FROM customers) FROM record"))
                .hasMessageContaining("reads public.customers");
        assertThatThrownBy(() -> Indexed.sample(rig, "SELECT nothing FROM record"))
                .hasMessageContaining("does not exist");
    }

    @Test
    void aPlansDocumentsAreMadeForThoseKeysThatHaveRecords() {
        List<Feed.Entry> made = new ArrayList<>();
        try (Session session = rig.datasetShard().server().background()) {
            List<List<String>> keys = List.of(List.of("no number"), List.of("2"), List.of("99"), List.of("4"));
            new FeedInstaller(rig.datasetShard()).forEachDocument(session, Indexed.plan(DOCUMENT), keys, made::add);
        }
        assertThat(keysOf(made)).containsExactly("2", "4");
    }

    private Checkpoints checkpoints() {
        return feed.checkpoints(LAYOUT);
    }

    private List<String> writtenSincePlace() {
        return checkpoints().versionsAfter(null, true).stream()
                .map(stamp -> stamp.key().getFirst())
                .toList();
    }

    /** Other tests' transactions on the same server hold a place back until they end. */
    private void keepPlaceUntil(BooleanSupplier passed) {
        assertTimeoutPreemptively(Duration.ofMinutes(3), () -> {
            do {
                Thread.sleep(10);
                checkpoints().keep(checkpoints().place().orElseThrow(), 0);
            } while (!passed.getAsBoolean());
        });
    }

    private static Mark mark(long number) {
        return new Mark("unbroken", List.of(number));
    }

    private List<String> keysToVerify(boolean recent) {
        return feed.unfinished(LAYOUT, Ranges.Pass.VERIFY).stream()
                .flatMap(range -> rounds.versions(range, 100, recent).stream())
                .map(stamp -> stamp.key().getFirst())
                .toList();
    }

    /** Gives the mark that the round could have set out from. */
    private Optional<Mark> verify(long round) {
        rounds.armTriggers(Rig.PATIENT);
        rounds.beginRound(round);
        Optional<Mark> last = rounds.exchangeMark(round, mark(round));
        pass(Ranges.Pass.VERIFY);
        rounds.finishRound(round);
        return last;
    }

    private void pass(Ranges.Pass pass) {
        feed.unfinished(LAYOUT, pass)
                .forEach(range -> assertThat(feed.advance(LAYOUT, pass, range, range.upto(), 1))
                        .isTrue());
    }

    private MirrorFacts facts() {
        return feed.look().layouts().getFirst().facts();
    }

    private void attach(long epoch) {
        Indexed.attach(feed, epoch, DOCUMENT, LAYOUT);
    }

    private static List<String> keysOf(List<Feed.Entry> entries) {
        return entries.stream().map(entry -> entry.key().getFirst()).toList();
    }
}
