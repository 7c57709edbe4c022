package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each way in which an agent can fail, and what the client is then told. */
class ForwardingTest extends RouterFixture {
    private static final String KEY = PEOPLE + "/1";
    private static final DataReply NOT_NOW = DataReply.failed(503, "busy", "a handoff is under way");

    @Test
    void aCutoverIsFollowedInOneRetryWithEveryControllerDown() throws IOException {
        start(patient());
        controller.close();
        otherController.close();
        agent.willAnswer(new DataReply.Stale(routes(5, SPLIT)));

        HttpResponse<String> response = put(KEY);
        put(KEY);
        put(PEOPLE + "/2");

        assertThat(response.statusCode()).isEqualTo(201);
        assertThat(header(response, "Switchback-Epoch")).isEqualTo("5");
        assertThat(header(response, "Switchback-Layout")).isEqualTo("split");
        assertThat(agent.epochsSeen()).containsExactly(3L, 5L, 5L, 3L);
        assertThat(metric("switchback_router_stale_rejections_total")).isEqualTo(1);
    }

    @Test
    void aBriefTableRoutesAsTheWholeOne() throws IOException {
        RoutingTable even = table(1, 3, ORIGINAL);
        DatasetRoutes people = even.datasets().get("people");
        List<Route> canary = new ArrayList<>(routes(3, ORIGINAL));
        canary.set(1, new Route(new Epoch(4), SPLIT));
        ShardRoutes usual = people.shards().getFirst();
        DatasetRoutes whole = people.with(List.of(usual, new ShardRoutes(usual.agents(), canary), usual));
        controller.table = even.with(Map.of("people", whole)).brief();
        otherController.table = controller.table;
        start(patient());

        assertThat(controller.table.datasets().get("people").shards())
                .extracting(shard -> shard.routes().size())
                .containsExactly(1, canary.size(), 1);
        assertThat(Json.read(get("/v1/datasets/people/routes").body(), DatasetRoutes.class))
                .isEqualTo(whole);
    }

    @Test
    void aStoreThatIsBehindIsWaitedForAndNotFollowed() throws IOException {
        start(patient());
        agent.willAnswer(new DataReply.Stale(routes(2, ORIGINAL)), NOT_NOW, new DataReply.Stale(List.of()));

        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(agent.epochsSeen()).containsExactly(3L, 3L, 3L, 3L);
    }

    @Test
    void anAgentThatKeepsRefusingIsPassedOver() throws IOException {
        start(patient());
        agent.usual = _ -> NOT_NOW;

        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(1);
    }

    @Test
    void butOneThatIsOnlyBusyKeepsItsWrites() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        HttpServerRequest waiting = held.join();
        agent.vertx.setTimer(
                2 * SHORT.toMillis(),
                _ -> FakeServer.reply(waiting, DataReply.failed(503, DataReply.SHARD_BUSY, "waited too long")));

        assertThat(write.join().statusCode()).isEqualTo(201);
        assertThat(agent.requests).hasSize(2);
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void unlessItMayBeCutOffFromTheShard() throws IOException {
        start(patient());
        agent.usual = _ -> DataReply.failed(503, DataReply.SHARD_BUSY, "waited too long" + DataReply.NOTHING_SERVED);

        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(1);
    }

    @Test
    void aWriteThatNobodyTakesIsSafeToRetry() throws IOException {
        start(limits(SHORT, LONG.dividedBy(2), LONG, LONG));
        agent.usual = _ -> NOT_NOW;
        spareAgent.usual = _ -> NOT_NOW;
        assertThat(assertProblem(put(KEY), 503, "unavailable").detail()).contains("handoff");

        agent.close();
        spareAgent.close();
        assertProblem(get(KEY), 503, "unavailable");
    }

    @Test
    void whatAnAgentShedsIsNotSentAgain() throws IOException {
        start(patient());
        agent.willAnswer(DataReply.failed(503, "overloaded", "no room"));

        HttpResponse<String> shed = put(KEY);

        assertProblem(shed, 503, "overloaded");
        assertThat(header(shed, "Retry-After")).isNotEmpty();
        assertThat(agent.requests).hasSize(1);
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void norIsAWriteToARecordThatHasTooManyWaiting() throws IOException {
        start(patient());
        agent.willAnswer(DataReply.failed(503, "record_overloaded", "too many"));

        assertProblem(put(KEY), 503, "record_overloaded");
        assertThat(agent.requests).hasSize(1);
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void aRefusalIsPassedOnWithItsRoute() throws IOException {
        start(patient());
        agent.willAnswer(DataReply.failed(404, "not_found", "no such record"), DataReply.failed(422, "misfit", "no"));

        HttpResponse<String> absent = get(KEY);

        assertProblem(absent, 404, "not_found");
        assertThat(header(absent, "Switchback-Layout")).isEqualTo("original");
        assertProblem(put(KEY), 422, "misfit");
        assertThat(agent.requests).hasSize(2);
    }

    @Test
    void aWriteGoesToTheNextAgentWhenTheFirstIsDead() throws IOException {
        start(patient());
        agent.close();

        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(2);
        assertThat(metric("switchback_router_retries_total")).isEqualTo(1);
    }

    @Test
    void aWriteThatMayHaveBeenAppliedIsNeverSentAgainButAReadIs() throws IOException {
        start(patient());
        List<Consumer<HttpServerRequest>> failures = List.of(
                request -> request.response().reset(),
                request -> request.response().end("{\"reply\":\"served\",\"resul"),
                request -> FakeServer.reply(request, DataReply.failed(504, "outcome_unknown", "commit lost")),
                request -> FakeServer.reply(request, Problem.of(500, "internal_error", "a bug")));

        for (Consumer<HttpServerRequest> failure : failures) {
            agent.script.add(failure);
            assertProblem(put(KEY), 504, "outcome_unknown");
            agent.script.add(failure);
            assertThat(get(KEY).statusCode()).isEqualTo(200);
        }

        assertThat(agent.requests).hasSize(2 * failures.size());
        assertThat(spareAgent.operations())
                .hasSize(failures.size())
                .allMatch(sent -> sent.kind() == Operation.Kind.GET);
    }

    @Test
    void anAgentThatDiesHoldingAWriteLeavesItUnknown() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);

        held.join().connection().close();

        assertProblem(write.join(), 504, "outcome_unknown");
        assertThat(agent.requests).hasSize(1);
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void aWriteThatIsNeverAnsweredIsUnknown() throws IOException {
        start(limits(LONG, SHORT, LONG, SHORT.multipliedBy(2)));
        agent.hung = true;
        spareAgent.hung = true;

        assertProblem(put(KEY), 504, "outcome_unknown");
        await(() -> agent.ignored.get() + spareAgent.ignored.get() == 1);
    }

    @Test
    void aConnectionThatHasFallenSilentIsClosedByReadsToo() throws IOException {
        start(limits(LONG, SHORT, SHORT.multipliedBy(5), LONG));
        spareAgent.close();
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> first = sendAsync("GET", KEY, new byte[0]);
        CompletableFuture<Void> closed = new CompletableFuture<>();
        held.join().connection().closeHandler(closed::complete);
        agent.hung = true;

        assertThat(closed).succeedsWithin(LONG.dividedBy(2));
        agent.hung = false;
        assertThat(first.join().statusCode()).isEqualTo(200);
    }

    @Test
    void butNotWhileAWriteOnItMayYetBeAnswered() throws IOException {
        start(limits(LONG, SHORT, SHORT.multipliedBy(5), LONG));
        // First, or a connection that is slow to open would send the write there, and nothing would be held.
        spareAgent.close();
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        held.join();
        agent.hung = true;
        var _ = sendAsync("GET", KEY, new byte[0]);
        await(() -> metric("switchback_router_retries_total") >= 3);

        agent.hung = false;
        FakeServer.reply(held.join(), FakeAgent.echo(agent.requests.getFirst()));
        assertThat(write.join().statusCode()).isEqualTo(201);
    }

    @Test
    void aReadLeavesAHungAgentWhichThenGetsNoWritesUntilItAnswersAProbe() throws IOException {
        start(limits(LONG, SHORT, LONG.multipliedBy(5), LONG));
        agent.hung = true;

        assertThat(get(KEY).statusCode()).isEqualTo(200);
        int ignored = agent.ignored.get();
        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(agent.ignored).hasValue(ignored);

        agent.hung = false;
        await(() -> put(KEY).statusCode() == 201 && !agent.requests.isEmpty());
    }

    @Test
    void aReadIsServedWhenEveryAgentIsSlow() throws IOException {
        start(limits(LONG.dividedBy(3), SHORT, LONG, LONG));
        agent.lateMillis = 10 * SHORT.toMillis();
        spareAgent.lateMillis = agent.lateMillis;

        assertThat(get(KEY).statusCode()).isEqualTo(200);
    }

    @Test
    void aReadLeavesALiveAgentThatSitsOnIt() throws IOException {
        start(limits(LONG, SHORT, SHORT.multipliedBy(2), LONG));
        var _ = agent.willHold();

        assertThat(get(KEY).statusCode()).isEqualTo(200);
        assertThat(spareAgent.requests).isNotEmpty();
    }
}
