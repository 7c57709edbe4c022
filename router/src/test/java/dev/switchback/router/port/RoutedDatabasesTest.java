package dev.switchback.router.port;

import static dev.switchback.router.port.FakeCluster.NEW;
import static dev.switchback.router.port.FakeCluster.OLD;
import static dev.switchback.router.port.FakeCluster.servedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.Neighbourhood;
import dev.switchback.router.sql.SqlRefusal;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where each database name leads, and what its sessions ask of the agents. */
class RoutedDatabasesTest {
    private String pass = "secret";
    private static final List<Epoch> EPOCHS = Collections.nCopies(16, new Epoch(5));

    private final FakeCluster cluster = new FakeCluster();
    private final RoutedDatabases databases = new RoutedDatabases(cluster, Map.of());

    @Test
    void aNameFollowsItsLinksForAsLongAsOneServerHasThem() {
        assertThat(databases.named("orders").destination().server())
                .isEqualTo(new Destination.Server(
                        List.of(new Destination.Host("one", 5432), new Destination.Host("::1", 6432)),
                        "my shop",
                        "verify-ca",
                        "/ca.pem"));

        cluster.links = List.of(servedBy(OLD), servedBy(NEW));

        assertThat(Stream.of(
                        "orders.0of2", "orders.1of2", "orders.3of4", "orders.-7", "orders.1of2.main", "orders.0.wide"))
                .map(name -> databases.named(name).destination().name())
                .containsExactly("main-0", "wide-1", "wide-1", "wide-1", "main-0", "wide-0");
        assertThat(Stream.of("orders", "orders.1of3", "orders.2of2", "payroll"))
                .map(name -> refusalOf(CompletableFuture.completedFuture(name)
                        .thenApply(each -> databases.named(each).destination())))
                .containsExactly("SB421", "SB421", "3D000", "3D000");
    }

    @Test
    void aShardBehindAPoolerIsReachedAtItsDirectAddress() {
        assertThat(databases.named("orders.1.wide").destination().server())
                .isEqualTo(new Destination.Server(List.of(new Destination.Host("b", 5433)), "shop", "", ""));
    }

    @Test
    void aClosedStoreIsWaitedForUnlessTheNamePinsItOrACanarySplitsTheLink() {
        assertThat(enter("orders.0of2", true, false)).isNull();
        assertThat(enter("orders.0of2.main", true, false).mode()).isEqualTo(Entry.Mode.OLD);
        assertThatThrownBy(() -> enter("orders.0of2.wide", false, false)).hasMessageContaining("not the authority");

        cluster.links = List.of(
                Stream.concat(
                                servedBy(NEW).stream().limit(1),
                                servedBy(OLD).stream().skip(1))
                        .toList(),
                servedBy(OLD));

        assertThatThrownBy(() -> enter("orders.0of2", true, false)).hasMessageContaining("canary");
    }

    @Test
    void aSessionSealsUntilTheLastOfItsServersLinksIsAlone() {
        cluster.links = List.of(servedBy(NEW), servedBy(NEW));
        assertThat(enter("orders.1of2", false, List.of(1), true, true)).isNull();
        cluster.answer(new DataReply.Pass(pass));

        assertThat(enter("orders.1of2", false, List.of(1), true, true).mode()).isEqualTo(Entry.Mode.NEW);
        assertThat(enter("orders.1of2", false, List.of(0, 1), true, true).mode())
                .isEqualTo(Entry.Mode.ALONE);
    }

    @Test
    void aSessionOfOneLinkAsksAboutTheUnsettledWritesOfAllThatServeBesideIt() {
        assertThat(enter("orders.0of2", true, true, true).unsettledSql()).contains("{0,1}");
        assertThat(enter("orders.0of2", true, true, false).unsettledSql()).contains("{0}");
    }

    @Test
    void inAMergesCanaryTheNewStoreIsOpenToItsOwnName() {
        cluster.slicing = FakeCluster.slicing(2).towards(FakeCluster.slicing(1));
        cluster.links = List.of(servedBy(OLD), servedBy(NEW));
        assertThat(enter("orders.wide", false, false, true)).isNull();
        cluster.answer(new DataReply.Pass(pass));

        CompletableFuture<Boolean> vouched =
                enter("orders.wide", false, false, true).vouch();

        assertThat(((PortRequest) cluster.serve()).link()).isOne();
        assertThat(vouched).isCompletedWithValue(true);
    }

    @Test
    void onlyADetachAbandonsAStore() {
        Database pinned = databases.named("orders.0.wide");
        assertThat(pinned.hasAbandoned(pinned.destination())).isFalse();

        cluster.abandoned = true;

        assertThat(pinned.hasAbandoned(pinned.destination())).isTrue();
        assertThat(pinned.hasAbandoned(databases.named("orders").destination())).isFalse();
    }

    @Test
    void aSessionAsksAboutOtherCopiesUntilItsStoreKnowsOfNone() {
        Neighbourhood neighbours = enter("orders.0of2", true, true).neighbours();
        assertThat(neighbours.readSql()).contains("copies_read('{}')");
        neighbours
                .vouch("{\"links\": {\"left\": []}}", Neighbourhood.Evidence.LOCKS)
                .join();
        assertThat(neighbours.readSql()).isNotNull();
        assertThat(neighbours.mayHaveCopy()).isTrue();
        neighbours.vouch("{\"links\": {}}", Neighbourhood.Evidence.LOCKS).join();
        assertThat(neighbours.readSql()).isNull();
        assertThat(neighbours.mayHaveCopy()).isFalse();
    }

    /** The routes show no move at its address, which may be another name of one that they do show. */
    @Test
    void itAsksWhileAnyMoveStartsAndAgainAtEachStepAndAtTheEnd() {
        cluster.epoch = new Epoch(1);
        Neighbourhood neighbours = neighboursAt("another-name");
        neighbours.vouch("{\"links\": {}}", Neighbourhood.Evidence.LOCKS).join();
        assertThat(neighbours.readSql()).isNotNull();

        for (Runnable step : List.<Runnable>of(
                () -> cluster.epoch = new Epoch(2),
                () -> cluster.epoch = new Epoch(3),
                () -> cluster.slicing = FakeCluster.slicing(2))) {
            step.run();
            cluster.watchers.forEach(Runnable::run);
            assertThat(neighbours.readSql()).isNotNull();
            neighbours.vouch("{\"links\": {}}", Neighbourhood.Evidence.LOCKS).join();
            assertThat(neighbours.readSql()).isNull();
        }
    }

    @Test
    void inAnotherDatasetsOldStoreWhatItHasReadMustSettle() {
        Neighbourhood neighbours = neighboursAt("one");
        String read = """
                {"links": {}, "mirrors": {"orders": {"layout": 1, "links": [{"link": 0, "epochs": [5]}], "lags": true, "unsettled": %s}}}""";
        assertThat(neighbours.readSql()).contains("copies_read('{\"orders\"}')");
        assertThat(neighbours.mayHaveCopy()).isFalse();
        assertThat(neighbours.vouch(read.formatted(false), Neighbourhood.Evidence.LOCKS))
                .isCompletedWithValue(true);

        CompletableFuture<Boolean> settled = neighbours.vouch(read.formatted(true), Neighbourhood.Evidence.LOCKS);
        assertThat(settled).isNotDone();
        assertThat(((SettleRequest) cluster.serve()).dataset()).isEqualTo("orders");
        assertThat(settled).isCompletedWithValue(true);

        assertThat(neighbours.vouch(read.formatted(false).replace("true", "false"), Neighbourhood.Evidence.NONE))
                .as("a procedure that commits, while the new store lacks nothing")
                .isCompletedWithValue(true);
        CompletableFuture<Boolean> refused = neighbours.vouch(read.formatted(false), Neighbourhood.Evidence.NONE);
        cluster.fail(409, SettleRequest.MIRROR_DOWN);
        assertThat(refusalOf(refused)).isEqualTo("40001");
    }

    private Neighbourhood neighboursAt(String host) {
        Destinations destinations = new Destinations(Map.of());
        return new RoutedNeighbourhood(
                "payroll",
                new Destination.Server(List.of(new Destination.Host(host, 5432)), "my shop", "", ""),
                false,
                new RoutedDatabases.Shared(
                        cluster,
                        destinations,
                        new Settlements(cluster),
                        new LinkQuestions(cluster),
                        new Neighbours(cluster, destinations)));
    }

    @Test
    void readersShareOnlyCallsThatBeginAfterTheyAsk() {
        Entry entry = enter("orders.0of2", true, true);
        List<CompletableFuture<?>> waits = IntStream.range(0, 10)
                .<CompletableFuture<?>>mapToObj(_ -> entry.settleReads(false))
                .toList();

        IntStream.range(0, 8).forEach(_ -> cluster.serve());
        assertThat(waits).filteredOn(CompletableFuture::isDone).hasSize(8);

        cluster.serve();
        assertThat(waits).allMatch(CompletableFuture::isDone);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aWriteWaitsOutABacklogAndAlsoForWhatItRead() {
        CompletableFuture<?> settled = enter("orders.0of2", true, true).settle(List.of(note("payroll")), false);

        cluster.fail(503, SettleRequest.BACKLOG);

        assertThat(List.of(cluster.serve(), cluster.serve()))
                .map(request -> ((SettleRequest) request).dataset())
                .containsExactly("orders", "payroll");
        assertThat(settled).isCompleted();
    }

    @Test
    void aWritePassesAnothersLargeTransactionButNotItself() {
        Entry entry = enter("orders.0of2", true, true);
        CompletableFuture<?> small = entry.settle(List.of(note("orders")), true);
        FakeCluster.Call call = cluster.calls.removeFirst();
        long own = ((SettleRequest) call.request()).transaction();
        call.reply().completeExceptionally(new ProblemException(409, SettleRequest.ALL_BUT, own + "0,1" + own));
        assertThat(small).isCompleted();

        CompletableFuture<?> large = entry.settle(List.of(note("orders")), true);
        cluster.calls
                .removeFirst()
                .reply()
                .completeExceptionally(new ProblemException(409, SettleRequest.ALL_BUT, "1," + own));

        assertThat(large).isNotDone();
        assertThat(cluster.serve()).hasFieldOrPropertyWithValue("mayPass", false);
        assertThat(large).isCompleted();
    }

    @Test
    void afterOneUnknownOutcomeTheNextWriteIsRefusedBeforeItCommits() {
        Entry entry = enter("orders.0of2", true, true);
        List<String> notes = List.of(note("orders"));
        assertThat(entry.mayCommit(notes)).isCompleted();

        CompletableFuture<?> first = entry.settle(notes, false);
        cluster.fail(503, "mirror_unavailable");
        CompletableFuture<?> second = entry.mayCommit(notes);
        cluster.fail(503, "mirror_unavailable");

        assertThat(List.of(refusalOf(first), refusalOf(second))).containsExactly("08007", "40001");
        assertThatThrownBy(() -> entry.mayCommit(notes).join()).hasMessageContaining("mirror_unavailable");

        cluster.serve();

        assertThat(entry.mayCommit(notes)).isCompleted();
    }

    @Test
    void aFailureRefusesNoWriteOfALaterEpoch() {
        Entry entry = enter("orders.0of2", true, true);
        List<String> notes = List.of(note("orders"));
        var _ = entry.settle(notes, false);
        cluster.fail(503, "mirror_unavailable");

        cluster.epoch = new Epoch(6);

        assertThat(entry.mayCommit(notes)).isCompleted();
    }

    @Test
    void aPassServesUntilTheNewStoreHasAnother() {
        cluster.links = List.of(servedBy(NEW), servedBy(NEW));
        assertThat(enter("orders.0of2", false, true)).isNull();
        cluster.answer(new DataReply.Pass(pass));
        assertThat(enter("orders.0of2", false, true).sealPass()).isEqualTo("secret");

        pass = "rebuilt";

        assertThat(enter("orders.0of2", false, true)).isNull();
        cluster.answer(new DataReply.Pass(pass));
        assertThat(enter("orders.0of2", false, true).sealPass()).isEqualTo("rebuilt");
    }

    @Test
    void aServersPassIsFetchedOnceBeforeItsCutover() {
        cluster.slicing = FakeCluster.slicing(2).towards(FakeCluster.slicing(1));

        Stream.of("orders.0of2", "orders.1of2").forEach(databases::expectCutover);
        cluster.answer(new DataReply.Pass(pass));

        cluster.links = List.of(servedBy(NEW), servedBy(NEW));
        assertThat(enter("orders.1of2", false, true, true).sealPass()).isEqualTo("secret");
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aLandingIsRefusedOnlyIfItCertainlyDidNotHappen() {
        cluster.links = List.of(servedBy(NEW), servedBy(NEW));
        assertThat(enter("orders.0of2", false, true)).isNull();
        cluster.answer(new DataReply.Pass("secret"));
        Entry.Sealed sealed = enter("orders.0of2", false, true)
                .sealed(Stream.of("0", "3", "77", "5,0", null, "parcel")
                        .map(text -> text == null ? null : text.getBytes(StandardCharsets.US_ASCII))
                        .toList());

        var unsent = sealed.land();
        cluster.fail(503, "unavailable");
        var lost = sealed.land();
        cluster.fail(504, "outcome_unknown");
        var silent = sealed.land();
        cluster.answer(new DataReply.Decided(new Verdict.NotLanded()));
        var decided = sealed.decide();
        cluster.answer(new DataReply.Decided(new Verdict.NotLanded()));

        assertThat(List.of(lost, silent)).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(List.of(unsent, decided))
                .map(answer -> answer.join().orElseThrow().sqlState())
                .containsOnly("40001");
    }

    @Test
    void aLargeOneWaitsForRoomAtItsAgent() {
        Landing landing = Landing.of(
                cluster,
                "orders",
                Stream.of("0", "3", "77", "5,0", null, "x".repeat(1 << 20))
                        .map(text -> text == null ? null : text.getBytes(StandardCharsets.US_ASCII))
                        .toList());

        var verdict = landing.land();
        cluster.fail(503, "overloaded");

        assertThat(verdict).isNotDone();
    }

    private Entry enter(String name, boolean old, boolean... open) {
        return enter(name, old, List.of(), open);
    }

    private Entry enter(String name, boolean old, List<Integer> alone, boolean... open) {
        Database database = databases.named(name);
        GateEntry admission = new GateEntry(
                "gate",
                null,
                false,
                0,
                old ? OLD : NEW,
                old,
                true,
                true,
                true,
                false,
                false,
                false,
                Map.of(),
                null,
                0,
                0,
                old ? null : Token.hashOf(pass),
                IntStream.range(0, open.length)
                        .mapToObj(link -> new GateEntry.LinkState(link, open[link], alone.contains(link), EPOCHS))
                        .toList());
        return database.entered(database.destination(), List.of(Json.text(admission), "{}"));
    }

    private static String note(String dataset) {
        return "{\"dataset\": \"%s\", \"transaction\": 77, \"ticket\": {\"layout\": 1, \"parts\": [{\"shard\": 0, \"epochs\": [5]}]}}"
                .formatted(dataset);
    }

    private static String refusalOf(CompletableFuture<?> failed) {
        return ((SqlRefusal) failed.exceptionNow()).sqlState();
    }
}
