package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SearchTest extends RouterFixture {
    private static final String SEARCH = "/v1/indexes/staff/_search";
    private static final SearchReply HITS =
            new SearchReply(200, "{\"pay\": 1.10, \"é\": 9007199254740993}", "v2", new Epoch(7), 3);

    @Test
    void aSearchAndItsAnswerPassAsTheyWereWritten() throws IOException {
        start(patient());
        agent.willAnswer(HITS, new SearchReply(400, "{\"error\": {}}", "v2", new Epoch(7), 0));
        String query = "{\"query\": {\"term\": {\"é\": 1.10}}}";

        HttpResponse<String> found = send("POST", SEARCH + "?size=3&q=a;b+%C3%A9&pretty", "\uFEFF" + query);
        HttpResponse<String> refused = get(SEARCH + "?consistency=eventual&layout=v2");

        assertThat(agent.searches)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("sent")
                .containsExactly(
                        new SearchRequest("staff", Map.of("size", "3", "q", "a;b é", "pretty", ""), query, false, null),
                        new SearchRequest("staff", Map.of(), "", true, "v2"));
        assertThat(found.body()).isEqualTo(HITS.body());
        assertThat(header(found, "Switchback-Layout")).isEqualTo("v2");
        assertThat(header(found, "Switchback-Incomplete-Records")).isEqualTo("3");
        assertThat(header(found, "Switchback-Epoch")).isEqualTo("7");
        assertThat(refused.statusCode()).isEqualTo(400);
        assertThat(refused.body()).isEqualTo("{\"error\": {}}");
        await(() -> metric("switchback_router_in_flight_bytes") == 0);
    }

    @Test
    void aSearchIsSentAgainUntilAnAgentAnswers() throws IOException {
        start(patient());
        agent.willAnswer(Problem.of(503, "switching", "not now"));
        agent.script.add(request -> request.response().reset());
        spareAgent.willAnswer(Problem.of(504, "timeout", "no answer"));
        agent.searched = HITS;
        spareAgent.searched = HITS;
        assertThat(get(SEARCH).body()).isEqualTo(HITS.body());

        agent.close();
        assertThat(get(SEARCH).body()).isEqualTo(HITS.body());
    }

    @Test
    void aSearchMayTakeLongerThanAWriteWhileItsAgentAnswersProbes() throws IOException {
        start(limits(LONG, SHORT, SHORT.multipliedBy(2), SHORT.multipliedBy(2)));
        answerEverySearchLate(agent);
        answerEverySearchLate(spareAgent);
        assertThat(get(SEARCH).body()).isEqualTo(HITS.body());
    }

    private static void answerEverySearchLate(FakeAgent slow) {
        slow.script.add(request -> {
            answerEverySearchLate(slow);
            CompletableFuture.delayedExecutor(SHORT.multipliedBy(5).toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> request.response().end(Json.text(HITS)));
        });
    }

    @Test
    void oneThatIsLostAfterALongWaitIsSentOnceMore() throws Exception {
        start(limits(SHORT, LONG.dividedBy(2), LONG, LONG));
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        agent.searched = HITS;
        spareAgent.searched = HITS;
        CompletableFuture<HttpResponse<String>> reply = sendAsync("GET", SEARCH, new byte[0]);
        held.join();
        Thread.sleep(SHORT);
        held.join().response().reset();
        assertThat(reply.join().body()).isEqualTo(HITS.body());
    }

    @Test
    void anAgentsReasonReachesTheClient() throws IOException {
        start(limits(SHORT, LONG.dividedBy(2), LONG, LONG));
        agent.willAnswer(Problem.of(404, "no_such_layout", "not attached"));
        assertProblem(get(SEARCH + "?layout=v9"), 404, "no_such_layout");
        assertThat(agent.searches).hasSize(1);

        agent.searched = Problem.of(503, "not_serving", "it is still being built");
        spareAgent.searched = agent.searched;
        assertThat(assertProblem(get(SEARCH), 503, "unavailable").detail()).contains("staff", "still being built");
    }

    @Test
    void aSuspensionIsToldAtOnceAndByItsOwnCode() throws IOException {
        start(patient());
        agent.willAnswer(Problem.of(503, "suspended", "it has yet to catch up"));
        agent.searched = HITS;

        assertProblem(get(SEARCH), 503, "suspended");
    }

    @Test
    void whatIsNoSearchReachesNoAgent() throws IOException {
        start(patient());

        assertProblem(get("/v1/indexes/nobody/_search"), 404, "no_such_index");
        assertProblem(send("DELETE", SEARCH, ""), 405, "method_not_allowed");
        assertProblem(get(SEARCH + "?consistency=some"), 400, "bad_parameter");
        assertProblem(sendAsync("POST", SEARCH, new byte[] {'{', -1, '}'}).join(), 400, "bad_body");
        assertThat(send("POST", SEARCH, " ".repeat(Limits.BODY_BYTES + 1)).statusCode())
                .isEqualTo(413);
        HttpRequest noToken = HttpRequest.newBuilder(URI.create(url + SEARCH)).build();
        assertProblem(
                http.sendAsync(noToken, HttpResponse.BodyHandlers.ofString()).join(), 401, "unauthorized");
        assertThat(agent.searches).isEmpty();
    }

    @Test
    void anIndexOutlastsARouteThatWasLearnedFromAStore() throws IOException {
        start(patient());
        agent.willAnswer(new DataReply.Stale(routes(5, SPLIT)));
        agent.searched = HITS;
        put(PEOPLE + "/1");

        assertThat(get(SEARCH).statusCode()).isEqualTo(200);
    }
}
