package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While {@code people} moves from three shards to five, it is routed as fifteen links. */
class MoveTest extends RouterFixture {
    private static final String KEY = PEOPLE + "/7";
    private static final int SHARD = 1;
    private static final int LINK = 7;
    private static final String SETTLE = "/v1/datasets/people/settle";
    private static final String TICKET = Json.text(
            new SettleRequest("people", ORIGINAL, new SqlTicket.Part(LINK, List.of(new Epoch(4))), 77, false));

    @Test
    void aRequestThatMeetsTheStartOfAMoveIsPlacedAgainAndLearnsNothingUnderTheOldNumbering() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        held.join();
        startMove();
        FakeServer.reply(held.join(), new DataReply.Stale(routes(9, SPLIT)));

        assertThat(write.join().statusCode()).isEqualTo(201);
        put(PEOPLE + "/6");
        assertThat(agent.requests).extracting(DataRequest::shard).containsExactly(SHARD, LINK, SHARD);
        assertThat(agent.epochsSeen()).containsExactly(3L, 4L, 4L);
    }

    @Test
    void aRequestThatMeetsTheEndOfAMoveIsPlacedAgain() throws IOException {
        start(patient());
        startMove();
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        held.join();
        announce(6, people(6, slicing(5), 6, SPLIT));
        FakeServer.reply(held.join(), DataReply.failed(503, "busy", "not now"));

        assertThat(write.join().statusCode()).isEqualTo(201);
        // Which agent is asked again depends on how long the first has taken.
        List<DataRequest> requests = Stream.concat(agent.requests.stream(), spareAgent.requests.stream())
                .toList();
        assertThat(requests).extracting(DataRequest::shard).containsExactly(LINK, 2);
        assertThat(requests).extracting(DataRequest::authority).containsExactly(ORIGINAL, SPLIT);
    }

    @Test
    void afterCutoverAnUnknownOutcomeIsToldOnlyOnceAReadWouldShowIt() throws IOException {
        start(patient());
        announce(5, people(5, slicing(3).towards(slicing(5)), 4, SPLIT));
        agent.willAnswer(DataReply.failed(504, "outcome_unknown", "the connection broke"));
        CompletableFuture<HttpServerRequest> outlasting = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);

        CompletableFuture.anyOf(outlasting, write).join();
        assertThat(write).isNotDone();
        assertThat(outlasting.join().path()).isEqualTo(PortRequest.PATH);
        FakeServer.reply(outlasting.join(), new DataReply.Served(List.of()));

        assertProblem(write.join(), 504, "outcome_unknown");
    }

    @Test
    void aCursorOutlivesACutoverButNotItsNumbering() throws IOException {
        start(patient());
        agent.lists = request -> new DataReply.Served(
                request.after() != null
                        ? List.of()
                        : List.of(new RecordResult(
                                RecordResult.Outcome.FOUND,
                                List.of(request.shapedAt() + "/" + request.shard()),
                                FakeAgent.VERSION,
                                "{}")));
        announce(2, people(3, slicing(3), ORIGINAL.value(), ORIGINAL));
        String released = Base64.getUrlEncoder()
                .encodeToString("{\"format\":1,\"dataset\":\"people\",\"shard\":2,\"after\":null}"
                        .getBytes(StandardCharsets.UTF_8));
        assertThat(get(PEOPLE + "?after=" + released).body()).contains("1/2").doesNotContain("1/1");
        String before = firstCursor();

        startMove();
        assertProblem(get(PEOPLE + "?after=" + released), 410, "cursor_expired");
        assertProblem(get(PEOPLE + "?after=" + before), 410, "cursor_expired");
        String during = firstCursor();
        announce(6, people(5, slicing(3).towards(slicing(5)), 4, SPLIT));
        assertThat(get(PEOPLE + "?after=" + during).body())
                .contains("4/1\"", "4/14")
                .doesNotContain("4/0");
        assertProblem(
                get(PEOPLE + "?after=" + new Cursor(2, "people", new Epoch(6), 0, null).text()), 503, "not_ready");
    }

    @Test
    void aFirstPageThatMeetsTheStartOfAMoveStartsAgain() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> page = sendAsync("GET", PEOPLE, new byte[0]);
        held.join();
        startMove();
        FakeServer.reply(held.join(), new DataReply.Served(List.of()));

        assertThat(header(page.join(), "Switchback-Epoch")).isEqualTo("4");
    }

    @Test
    void aMirrorThatIsDownIsWaitedForAndThenNamed() throws IOException {
        start(limits(SHORT.multipliedBy(5), LONG.dividedBy(2), LONG, LONG));
        agent.usual = _ -> DataReply.failed(503, "mirror_unavailable", "leave-0 refuses connections");
        spareAgent.close();

        assertThat(assertProblem(put(KEY), 503, "mirror_unavailable").detail()).contains("leave-0 refuses");
    }

    @Test
    void aBacklogIsNamedSoThatTheWrapperAsksAgain() throws IOException {
        start(limits(SHORT.multipliedBy(5), LONG.dividedBy(2), LONG, LONG));
        agent.willAnswer(Stream.generate(() -> DataReply.failed(503, SettleRequest.BACKLOG, "still at work"))
                .limit(1000)
                .toArray());
        spareAgent.close();

        assertProblem(send("POST", SETTLE, TICKET), 503, SettleRequest.BACKLOG);
    }

    @Test
    void theRoutesThatAClientGetsIncludeWhatTheStoresHaveShown() throws IOException {
        start(patient());
        startMove();
        agent.willAnswer(new DataReply.Stale(routes(5, SPLIT)));
        put(KEY);

        DatasetRoutes routes = Json.read(get("/v1/datasets/people/routes").body(), DatasetRoutes.class);
        assertThat(routes.shapedAt()).isEqualTo(new Epoch(4));
        assertThat(routes.routeOf(routes.slicing().sliceOfPlacement("7")).authority())
                .isEqualTo(SPLIT);
    }

    @Test
    void settlingIsRepeatedUntilAnAgentHasAnAnswer() throws IOException {
        start(patient());
        agent.willAnswer(DataReply.failed(503, "busy", "not now"));
        agent.script.add(request -> request.response().reset());
        spareAgent.willAnswer(new DataReply.Served(List.of()));
        assertThat(send("POST", SETTLE, TICKET).statusCode()).isEqualTo(200);

        agent.willAnswer(DataReply.failed(504, "outcome_unknown", "detached"), DataReply.failed(422, "misfit", "no"));
        assertProblem(send("POST", SETTLE, TICKET), 504, "outcome_unknown");
        assertProblem(send("POST", SETTLE, TICKET), 422, "misfit");
        for (String bad : List.of("", "null", "{}", TICKET.replace("people", "files"))) {
            assertProblem(send("POST", SETTLE, bad), 400, "bad_body");
        }
    }

    @Test
    void aTicketWithMillionsOfEpochsIsRefusedUnread() throws IOException {
        start(patient());
        agent.willAnswer(new DataReply.Served(List.of()));
        String huge = TICKET.replace("[4]", "[" + "4,".repeat(1_000_000) + "4]");

        assertProblem(send("POST", SETTLE, huge), 400, "bad_body");
    }

    private String firstCursor() {
        return Json.MAPPER.readTree(get(PEOPLE + "?limit=1").body()).get("next").asString();
    }

    private void startMove() {
        announce(5, people(4, slicing(3).towards(slicing(5)), 4, ORIGINAL));
    }

    private void announce(long revision, DatasetRoutes people) {
        controller.table = new RoutingTable(revision, Map.of("people", people), Map.of(), Map.of());
        otherController.table = controller.table;
        await(() -> metric("switchback_router_revision") == revision);
    }

    private DatasetRoutes people(long epoch, Slicing slicing, long shapedAt, LayoutId authority) {
        ShardRoutes shard = new ShardRoutes(List.of(agent.url(), spareAgent.url()), routes(epoch, authority));
        return new DatasetRoutes(
                new Epoch(epoch),
                slicing,
                List.of(new LayoutName(ORIGINAL, "original", "main"), new LayoutName(SPLIT, "reshard", "wide")),
                Collections.nCopies(slicing.routedShards(), shard),
                new Epoch(shapedAt));
    }

    private static Slicing slicing(int shards) {
        return new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, null);
    }
}
