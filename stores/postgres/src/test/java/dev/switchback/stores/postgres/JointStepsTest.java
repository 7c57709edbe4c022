package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.move.ServerCalls;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three old shards move into one server, and the test takes the steps of their links. */
class JointStepsTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final Duration FOR_GOOD = Duration.ofMinutes(10);

    private MoveRig rig;
    private Database next;
    private Epoch epoch;

    @BeforeEach
    void fill() throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, n integer); INSERT INTO people VALUES (%d, 0)";
        rig = new MoveRig(
                Stream.of(3, 1, 2).map(schema::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill();
        next = rig.next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theLinksThatAreReadyCloseInOneTransactionAndOneThatGivesUpStaysOpen() throws SQLException {
        List<Fences> links = cutOver(FOR_GOOD);
        List<Fences.Notice> notices = links.stream().map(Fences::announce).toList();

        var first = apart(() -> close(links.get(0)));
        var last = apart(() -> close(links.get(2)));
        notices.get(1).close();

        assertThat(List.of(first.join(), last.join()))
                .allMatch(standing -> standing.highestEpoch().equals(epoch));
        assertThat(linksWhere("authority")).containsExactly("1");
        assertThat(transactionsThatWrote("link <> 1")).isEqualTo("1");
    }

    @Test
    void aLinkThatNeverComesHoldsUpNoOther() throws SQLException {
        List<Fences> links = cutOver(Duration.ofMillis(50));

        try (Fences.Notice _ = links.get(0).announce()) {
            close(links.get(1));
        }

        assertThat(linksWhere("authority")).containsExactly("0", "2");
    }

    @Test
    void oneLinksRefusalIsItsOwn() throws SQLException {
        List<Fences> links = cutOver(FOR_GOOD);
        next.alter(NAMES.fill("ALTER TABLE ${move}.fences ADD CHECK (link <> 1 OR authority)"));
        List<Fences.Notice> notices = links.stream().map(Fences::announce).toList();

        var closes = links.stream().map(link -> apart(() -> close(link))).toList();

        assertThatThrownBy(closes.get(1)::join).hasCauseInstanceOf(StoreException.class);
        CompletableFuture.allOf(closes.get(0), closes.get(2)).join();
        assertThat(linksWhere("authority")).containsExactly("1");
        notices.forEach(Fences.Notice::close);
    }

    @Test
    void anOpeningDeclinesOnlyTheLinksThatAreNotFit() throws SQLException {
        rig.stopAgent();
        next.alter(NAMES.fill("UPDATE ${move}.links SET verdict_fingerprint = '' WHERE link = 0;"
                + "UPDATE ${move}.ranges SET copied = false WHERE link = 2"));

        next.texts(NAMES.fill("SELECT ${code}.open_links(1000, array_fill(1000::bigint, '{48}'), 'HANDOFF')"));

        assertThat(linksWhere("authority AND stamp = 1000 AND declined = 0")).containsExactly("1");
        assertThat(linksWhere("NOT authority AND stamp < 1000 AND declined = 1000"))
                .containsExactly("0", "2");
    }

    @Test
    void aSharedHoldLastsUntilEachLinkHasContractedOrLetGo() throws SQLException {
        List<Fences.Hold> holds = holdAll(cutOver(FOR_GOOD));

        var first = apart(() -> holds.get(0).fences().contract(epoch, Rig.PATIENT));
        holds.get(1).close();
        assertThatThrownBy(() -> next.write("SET lock_timeout = 1; UPDATE people SET n = 1 WHERE id = 1"))
                .hasFieldOrPropertyWithValue("SQLState", "55P03");
        Standing last = holds.get(2).fences().contract(epoch, Rig.PATIENT);

        assertThat(List.of(first.join(), last)).allMatch(Standing::alone);
        assertThat(linksWhere("alone")).containsExactly("0", "2");
        assertThat(transactionsThatWrote("alone")).isEqualTo("1");
    }

    @Test
    void aLinkThatComesAfterTheHoldHasEndedDoesNotContract() throws SQLException {
        List<Fences> links = cutOver(FOR_GOOD);
        List<Fences.Hold> holds = holdAll(links);
        holds.get(0).close();
        holds.get(1).close();
        holds.get(2).fences().contract(epoch, Rig.PATIENT);

        assertThatThrownBy(() -> holds.get(1).fences().contract(epoch, Rig.PATIENT))
                .hasFieldOrPropertyWithValue("kind", StoreException.Kind.CONTENDED);
        assertThat(linksWhere("alone")).containsExactly("2");
    }

    @Test
    void anotherAgentFinishesWhatOneHadDoneForSomeLinks() throws SQLException {
        List<Fences> links = cutOver(FOR_GOOD);
        rig.beginHandoff(true);
        close(links.get(1));
        rig.startAgent().awaitRoutes();
        assertThat(linksWhere("authority")).isEmpty();

        rig.cutOver().stopAgent();
        rig.beginContract();
        rig.side(1, true).outlastReaders(Rig.PATIENT);
        rig.side(1, true).withdrawTables(Rig.PATIENT);
        rig.startAgent()
                .awaitUntil(() -> IntStream.range(0, 3)
                        .allMatch(link -> rig.side(link, false)
                                .fences()
                                .read()
                                .orElseThrow()
                                .alone()));
    }

    private List<Fences> cutOver(Duration patience) {
        rig.cutOver().stopAgent();
        epoch = rig.side(0, false).fences().read().orElseThrow().highestEpoch().next();
        ServerCalls joint = new ServerCalls(3, patience);
        return IntStream.range(0, 3)
                .mapToObj(link -> (PostgresSide) rig.side(link, false))
                .map(side -> new PostgresSide(
                                side.datasetShard(),
                                side.move(),
                                side.link(),
                                side.ending(),
                                side.peer(),
                                joint,
                                side.jointInstall(),
                                side.newShardCheck(),
                                side.orderCheck())
                        .fences())
                .toList();
    }

    private static List<Fences.Hold> holdAll(List<Fences> links) {
        List<Fences.Notice> notices = links.stream().map(Fences::announce).toList();
        var holding = links.stream()
                .map(link -> apart(() -> link.holdForContract(Rig.PATIENT)))
                .toList();
        List<Fences.Hold> holds = holding.stream().map(CompletableFuture::join).toList();
        notices.forEach(Fences.Notice::close);
        return holds;
    }

    private Standing close(Fences link) {
        return link.close(Collections.nCopies(Slicing.BUCKETS, epoch), Rig.PATIENT);
    }

    private static <T> CompletableFuture<T> apart(Supplier<T> step) {
        return CompletableFuture.supplyAsync(step, Thread::startVirtualThread);
    }

    private List<String> linksWhere(String condition) throws SQLException {
        return next.texts(NAMES.fill("SELECT DISTINCT link FROM ${move}.fences WHERE " + condition + " ORDER BY 1"));
    }

    private String transactionsThatWrote(String fences) throws SQLException {
        return next.texts(NAMES.fill("SELECT count(DISTINCT xmin::text) FROM ${move}.fences WHERE " + fences))
                .getFirst();
    }
}
