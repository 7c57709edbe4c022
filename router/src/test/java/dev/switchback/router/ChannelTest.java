package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.node.Channel;
import dev.switchback.node.Channel.Frame;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Packed;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.router.FakeChannels.Asked;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@link ForwardingTest} asks of a call by HTTP, of one on a channel. */
class ChannelTest extends RouterFixture {
    private static final String KEY = PEOPLE + "/1";

    private final FakeChannels channels = new FakeChannels();
    private final HttpClient http2 = spareAgent.vertx.createHttpClient(
            new HttpClientOptions().setProtocolVersion(HttpVersion.HTTP_2).setHttp2ClearTextUpgrade(false));

    @BeforeEach
    void offerChannels() {
        agent.upgrades = channels::accept;
    }

    /** The client keeps one connection while it sends one request at a time, and so stays with one event loop. */
    private void startWithAChannel(Limits limits) throws IOException {
        start(limits);
        awaitAChannel();
    }

    private void awaitAChannel() {
        channels.requests.clear();
        await(() -> get(KEY).statusCode() == 200 && !channels.requests.isEmpty());
        List.of(channels.requests, agent.requests, spareAgent.requests).forEach(List::clear);
    }

    /** All on one connection, also while they overlap. */
    private Future<Integer> putOnTheSameLoop() {
        return http2.request(HttpMethod.PUT, url.getPort(), url.getHost(), KEY)
                .compose(request -> request.putHeader("Authorization", "Bearer " + FakeServer.TOKEN)
                        .send("{}"))
                .map(HttpClientResponse::statusCode);
    }

    /** The agent claims all of each earlier call's time, so that a slow machine does not pass for a long way. */
    private void answerAWriteFromNearby() {
        channels.script.add(asked -> asked.channel()
                .send(new Frame(
                        asked.frame().call(), 200, Integer.MAX_VALUE, Packed.bytes(FakeAgent.echo(asked.request())))));
        await(() -> putOnTheSameLoop().await() == 201 && channels.script.isEmpty());
    }

    private void leaveAWriteUnanswered() throws InterruptedException {
        answerAWriteFromNearby();
        channels.script.add(_ -> {});
        var _ = putOnTheSameLoop();
        await(channels.script::isEmpty);
        Thread.sleep(SHORT);
    }

    @Test
    void aRouterOpensItsChannelsToTheFirstAgentsBeforeAnyRequest() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        spareAgent.upgrades = _ -> asked.incrementAndGet();
        start(patient());
        await(() -> channels.open() == Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 2));

        assertThat(agent.requests).isEmpty();
        assertThat(asked).hasValue(0);
    }

    @Test
    void aSmallRequestGoesOnTheChannelAndALargeOneByHttp() throws IOException {
        startWithAChannel(patient());
        String small = "{\"name\": \"Żółć \\\"😀\\\"\", \"pay\": 1.10}";
        String large = "{\"a\":\"" + "ж".repeat(Channel.REQUEST_BYTES / 2) + "\"}";

        assertThat(send("PUT", FILES + "/%C3%A9/", small, "If-Match", "\"3.1\"").body())
                .isEqualTo(small);
        assertThat(send("PUT", KEY, large).body()).isEqualTo(large);

        assertThat(channels.requests).hasSize(1);
        Operation sent = channels.requests.getFirst().operations().getFirst();
        assertThat(sent.key()).containsExactly("é", "");
        assertThat(sent.ifMatch()).containsExactly("3.1");
        assertThat(agent.operations()).extracting(Operation::body).containsExactly(large);
    }

    @Test
    void aCutoverIsFollowed() throws IOException {
        startWithAChannel(patient());
        channels.script.add(asked -> asked.reply(new DataReply.Stale(routes(5, SPLIT))));

        assertThat(header(put(KEY), "Switchback-Layout")).isEqualTo("split");
        assertThat(channels.requests)
                .extracting(request -> request.operations().getFirst().epoch().value())
                .containsExactly(3L, 5L);
    }

    @Test
    void aLongReplyComesInPiecesAndIsRefusedPastTheLimit() throws IOException {
        startWithAChannel(patient());
        String fits = "{\"a\":\"" + "ж".repeat(500_000) + "\"}";
        for (String record : List.of(fits, "x".repeat(Limits.REPLY_BYTES))) {
            channels.script.add(asked -> asked.reply(new DataReply.Served(
                    List.of(new RecordResult(RecordResult.Outcome.FOUND, null, FakeAgent.VERSION, record)))));
        }

        assertThat(get(KEY).body()).isEqualTo(fits);
        assertProblem(get(KEY), 502, "reply_too_large");
        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(channels.requests).hasSize(3);
        await(() -> metric("switchback_router_in_flight_bytes") == 0);
    }

    @Test
    void aWriteThatMayHaveBeenAppliedIsNeverSentAgainButAReadIs() throws IOException {
        start(patient());
        List<Consumer<Asked>> failures = List.of(
                asked -> asked.channel().close(),
                asked -> asked.answer(200, new byte[] {0, 0, 0}),
                asked -> asked.answer(500, new byte[0]),
                asked -> asked.reply(DataReply.failed(504, "outcome_unknown", "commit lost")));

        for (Consumer<Asked> failure : failures) {
            awaitAChannel();
            channels.script.add(failure);
            assertProblem(put(KEY), 504, "outcome_unknown");
            assertThat(channels.requests).hasSize(1);
            assertThat(agent.requests).isEmpty();
            assertThat(spareAgent.requests).isEmpty();

            awaitAChannel();
            channels.script.add(failure);
            assertThat(get(KEY).statusCode()).isEqualTo(200);
            assertThat(spareAgent.requests).hasSize(1);
        }
    }

    @Test
    void aWriteThatAStoppingAgentDidNotTakeGoesToTheNext() throws IOException {
        startWithAChannel(patient());
        channels.script.add(asked -> asked.answer(503, new byte[0]));

        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(1);
    }

    @Test
    void aChannelThatDiesAloneIsLeftAndReplaced() throws IOException {
        startWithAChannel(limits(LONG, SHORT, LONG, SHORT.multipliedBy(5)));
        channels.silenceThoseOpen();

        assertProblem(put(KEY), 504, "outcome_unknown");
        await(() -> channels.closed.get() == 1);
        assertThat(get(KEY).statusCode()).isEqualTo(200);
        awaitAChannel();
    }

    @Test
    void aReadLeavesAHungAgentWhichGetsNoWritesUntilItIsHeardFrom() throws IOException {
        startWithAChannel(limits(LONG, SHORT, LONG.multipliedBy(5), LONG));
        agent.hung = true;
        channels.silenceThoseOpen();

        assertThat(get(KEY).statusCode()).isEqualTo(200);
        assertThat(put(KEY).statusCode()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(2);

        agent.hung = false;
        awaitAChannel();
    }

    @Test
    void aLateChannelIsKeptWhileHttpDoesNoBetter() throws IOException {
        startWithAChannel(limits(LONG, SHORT, SHORT.multipliedBy(3), LONG));
        spareAgent.close();
        agent.hung = true;
        channels.silenceThoseOpen();

        var _ = sendAsync("GET", KEY, new byte[0]);

        await(() -> channels.ignored.get() >= 5 || agent.ignored.get() > 0);
        assertThat(agent.ignored).hasValue(0);
    }

    @Test
    void butNotForLongerThanAWriteWaits() throws IOException {
        startWithAChannel(limits(LONG, SHORT, LONG, SHORT.multipliedBy(5)));
        agent.hung = true;
        channels.silenceThoseOpen();

        assertProblem(put(KEY), 504, "outcome_unknown");
        await(() -> channels.closed.get() == 1);
    }

    @Test
    void aWriteIsNotSentAfterOneThatAHungAgentHasLeftUnanswered() throws Exception {
        start(patient());
        leaveAWriteUnanswered();
        channels.silenceThoseOpen();
        // Or it could answer a probe while it closes, and would rightly be sent the write.
        agent.hung = true;

        Future<Integer> next = putOnTheSameLoop();
        await(() -> channels.ignored.get() > 0);
        agent.close();

        assertThat(next.await()).isEqualTo(201);
        assertThat(spareAgent.requests).hasSize(1);
    }

    @Test
    void aWriteThatWaitedForAPingGoesOnFromItsOwnEventLoop() throws Exception {
        start(limits(LONG, SHORT, LONG, LONG));
        answerAWriteFromNearby();
        channels.silenceThoseOpen();
        // So that the ping's time limit is the last to run out, and what waited goes on from there.
        agent.resetsProbes = true;
        var _ = putOnTheSameLoop();
        await(() -> channels.ignored.get() > 0);
        Thread.sleep(SHORT.dividedBy(4));

        assertThat(putOnTheSameLoop().await()).isEqualTo(201);
        assertThat(spareAgent.requests).isNotEmpty();
    }

    @Test
    void aWriteGoesToAnAgentThatIsOnlySlowWithAnother() throws Exception {
        start(patient());
        leaveAWriteUnanswered();

        assertThat(putOnTheSameLoop().await()).isEqualTo(201);
        assertThat(channels.pings).hasPositiveValue();
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void aReadStaysWithAnAgentThatIsHeardOnItsChannelThoughNotByHttp() throws IOException {
        Duration suspectAfter = Duration.ofSeconds(2);
        startWithAChannel(limits(LONG, suspectAfter, LONG, LONG));
        agent.hung = true;
        CompletableFuture<Asked> held = new CompletableFuture<>();
        channels.script.add(held::complete);
        CompletableFuture<HttpResponse<String>> read = sendAsync("GET", KEY, new byte[0]);

        await(() -> channels.pings.get() > 0);
        Asked asked = held.join();
        agent.vertx.setTimer(2 * suspectAfter.toMillis(), _ -> asked.reply(FakeAgent.echo(asked.request())));

        assertThat(read.join().statusCode()).isEqualTo(200);
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void theHopIsWhatTheAgentDidNotSpend() throws IOException {
        startWithAChannel(patient());
        CompletableFuture<Integer> afterTheAgentSpentAll = new CompletableFuture<>();
        CompletableFuture<Integer> afterItSpentNone = new CompletableFuture<>();
        channels.script.add(asked -> asked.channel()
                .send(new Frame(
                        asked.frame().call(), 200, Integer.MAX_VALUE, Packed.bytes(FakeAgent.echo(asked.request())))));
        for (CompletableFuture<Integer> hop : List.of(afterTheAgentSpentAll, afterItSpentNone)) {
            channels.script.add(asked -> {
                hop.complete(asked.frame().micros());
                asked.reply(FakeAgent.echo(asked.request()));
            });
        }

        List.of(KEY, KEY, KEY).forEach(this::put);

        assertThat(afterTheAgentSpentAll.join()).isZero();
        assertThat(afterItSpentNone.join()).isPositive();
    }
}
