package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    void aStalledShardIsShedWhileOthersAreServed() throws IOException {
        start(new Limits(LONG, LONG.dividedBy(2), LONG, LONG, LONG, 1 << 20, 1));
        List<CompletableFuture<HttpServerRequest>> held = new ArrayList<>();
        List<CompletableFuture<HttpResponse<String>>> writes = new ArrayList<>();
        // Each event loop has its own allowance, and a new connection may land on any of them.
        while (writes.isEmpty() || !writes.getLast().isDone()) {
            held.add(agent.willHold());
            writes.add(putAsync(KEY));
            CompletableFuture.anyOf(held.getLast(), writes.getLast()).join();
        }
        agent.script.clear();

        assertProblem(writes.removeLast().join(), 503, "overloaded");
        assertThat(put(PEOPLE + "/2").statusCode()).isEqualTo(201);
        for (int i = 0; i < writes.size(); i++) {
            FakeServer.reply(held.get(i).join(), FakeAgent.echo(agent.requests.getFirst()));
            assertThat(writes.get(i).join().statusCode()).isEqualTo(201);
        }
        assertThat(put(KEY).statusCode()).isEqualTo(201);
    }

    @Test
    void aStalledDatasetLeavesTheOthersRoomThoughNoShardOfItIsAtItsLimit() throws IOException {
        start(new Limits(LONG, LONG.dividedBy(2), LONG, LONG, LONG, 1 << 20, 1000));
        String body = "{\"a\":\"" + "x".repeat(10_000) + "\"}";
        CompletableFuture<HttpResponse<String>> last = new CompletableFuture<>();
        for (int key = 0; !last.isDone(); key++) {
            CompletableFuture<HttpServerRequest> held = agent.willHold();
            last = sendAsync("PUT", PEOPLE + "/" + key, body.getBytes(StandardCharsets.UTF_8));
            CompletableFuture.anyOf(held, last).join();
        }
        agent.script.clear();

        assertProblem(last.join(), 503, "overloaded");
        assertThat(send("PUT", FILES + "/a/b", body).statusCode()).isEqualTo(201);
    }

    @Test
    void bodiesPastTheBudgetAreShedUntilAClientThatHoldsItHangsUp() throws IOException {
        start(new Limits(LONG, LONG.dividedBy(2), LONG, LONG, LONG, 3 << 20, 10));
        String body = "{\"a\":\"" + "x".repeat(600_000) + "\"}";
        try (var _ = startUpload(600_000)) {
            await(() -> metric("switchback_router_in_flight_bytes") > 600_000);
            assertProblem(send("PUT", KEY, body), 503, "overloaded");
        }

        await(() -> metric("switchback_router_in_flight_bytes") == 0);
        assertThat(agent.requests).isEmpty();
        assertThat(send("PUT", KEY, body).statusCode()).isEqualTo(201);
    }

    @Test
    void aBodyThatNeverEndsIsGivenUp() throws IOException {
        start(new Limits(LONG, LONG.dividedBy(2), LONG, LONG, SHORT, 1 << 20, 10));
        try (Socket client = startUpload(10)) {
            assertThat(client.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("HTTP/1.1 408");
            await(() -> metric("switchback_router_in_flight_bytes") == 0);
        }
    }

    private Socket startUpload(int bytes) throws IOException {
        Socket socket = new Socket(url.getHost(), url.getPort());
        socket.getOutputStream()
                .write(("PUT " + KEY + " HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer " + FakeServer.TOKEN
                                + "\r\nContent-Length: " + (bytes + 1) + "\r\n\r\n" + " ".repeat(bytes))
                        .getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
