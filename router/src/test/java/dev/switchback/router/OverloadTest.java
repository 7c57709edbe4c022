package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.RecordResult.Outcome;
import io.vertx.core.http.HttpServerRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Too much work, stalled shards and slow clients, and who is still served beside them. */
class OverloadTest extends RouterFixture {
    private static final String KEY = PEOPLE + "/1";
    private static final String BYTES = "switchback_router_in_flight_bytes";
    private static final String SLOW_BYTES = "switchback_router_slow_client_bytes";
    private static final String LARGE = "{\"a\":\"" + "x".repeat(4_000_000) + "\"}";

    @Test
    void aStalledShardIsShedWhileOthersAreServed() throws IOException {
        start(limits(LONG, LONG, 64 << 10));
        List<CompletableFuture<HttpServerRequest>> held = new ArrayList<>();
        List<CompletableFuture<HttpResponse<String>>> writes = new ArrayList<>();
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
        start(limits(LONG, LONG, 1 << 20));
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
        start(limits(LONG, LONG, 2 << 20));
        String body = "{\"a\":\"" + "x".repeat(600_000) + "\"}";
        try (var _ = startUpload(600_000)) {
            await(() -> metric(BYTES) > 600_000);
            assertProblem(send("PUT", KEY, body), 503, "overloaded");
        }

        await(() -> metric(BYTES) == 0);
        assertThat(agent.requests).isEmpty();
        assertThat(send("PUT", KEY, body).statusCode()).isEqualTo(201);
    }

    @Test
    void aBodyThatNeverEndsIsGivenUp() throws IOException {
        start(limits(SHORT.dividedBy(2), SHORT, 1 << 20));
        try (Socket client = startUpload(10)) {
            assertThat(client.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("HTTP/1.1 408");
            await(() -> metric(BYTES) == 0);
        }
    }

    @Test
    void slowUploadsLeaveRoomForALargeWriteAndAreServedWhenTheyEnd() throws IOException {
        start(limits(SHORT, LONG, 32 << 20));
        try (Socket first = startUpload(4_000_000);
                var _ = startUpload(4_000_000);
                var _ = startUpload(4_000_000)) {
            await(() -> metric(SLOW_BYTES) > 12_000_000);

            assertThat(send("PUT", KEY, LARGE).statusCode()).isEqualTo(201);
            await(() -> metric(BYTES) == metric(SLOW_BYTES));
            first.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
            assertThat(statusLine(first)).isEqualTo("HTTP/1.1 201");
        }
        await(() -> metric(BYTES) + metric(SLOW_BYTES) == 0);
    }

    @Test
    void aSlowUploadPastHalfOfTheBudgetIsRefused() throws IOException {
        start(limits(SHORT, LONG, 32 << 20));
        List<Socket> stalled = new ArrayList<>();
        for (int count = 1; count <= 4; count++) {
            stalled.add(startUpload(4_000_000));
            int arrived = count * 4_000_000;
            await(() -> metric(SLOW_BYTES) > arrived);
        }
        try (Socket fifth = startUpload(4_000_000)) {
            assertThat(statusLine(fifth)).isEqualTo("HTTP/1.1 503");
        }

        await(() -> metric(BYTES) == metric(SLOW_BYTES));
        assertThat(send("PUT", KEY, LARGE).statusCode()).isEqualTo(201);
        for (Socket socket : stalled) {
            socket.close();
        }
    }

    @Test
    void aClientThatDoesNotTakeItsReplyLeavesRoomForALargeWrite() throws IOException {
        start(limits(SHORT, LONG, 32 << 20));
        agent.willAnswer(new DataReply.Served(
                List.of(new RecordResult(Outcome.FOUND, null, FakeAgent.VERSION, '"' + "x".repeat(9_000_000) + '"'))));
        try (var _ = open("GET", 0, "")) {
            await(() -> metric(SLOW_BYTES) > 9_000_000);

            assertThat(send("PUT", KEY, LARGE).statusCode()).isEqualTo(201);
        }
        await(() -> metric(BYTES) + metric(SLOW_BYTES) == 0);
    }

    @Test
    void aBodyThatCannotFitIsRefusedBeforeItIsSent() throws IOException {
        start(limits(LONG, LONG, 1 << 20));
        try (Socket client = open("PUT", 500_000, "")) {
            assertThat(statusLine(client)).isEqualTo("HTTP/1.1 503");
        }
    }

    @Test
    void aWriteIsNotTriedAgainOnceItsClientHasGone() throws IOException {
        start(limits(LONG.multipliedBy(10), LONG.dividedBy(2), LONG, LONG));
        agent.usual = _ -> DataReply.failed(503, "busy", "a handoff is under way");
        spareAgent.usual = agent.usual;
        try (var _ = open("PUT", 2, "{}")) {
            await(() -> !agent.requests.isEmpty());
        }

        await(() -> metric(BYTES) == 0);
        assertThat(get("/metrics").body()).contains("status=\"499\"");
    }

    @Test
    void pastTheBoundOnConnectionsTheOldestGoesOnceItIsAnswered() throws IOException {
        start(limits(LONG, LONG.multipliedBy(2), 64 << 10));
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        List<Socket> clients = new ArrayList<>(List.of(open("PUT", 2, "{}")));
        held.join();
        while (clients.size() < 100) {
            clients.add(open("GET", 0, ""));
            assertThat(statusLine(clients.getLast())).isEqualTo("HTTP/1.1 200");
        }
        FakeServer.reply(held.join(), FakeAgent.echo(agent.requests.getFirst()));

        assertThat(new String(clients.getFirst().getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .startsWith("HTTP/1.1 201");
        for (Socket client : clients) {
            client.close();
        }
    }

    @Test
    void aConnectionThatIsPausedAfterItsRefusalsIsReadAgain() throws IOException {
        start(limits(LONG, LONG, 64 << 10));
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        try (var _ = open("PUT", 16_000, "{}" + " ".repeat(15_998));
                Socket eager = connect()) {
            held.join();
            BufferedReader replies =
                    new BufferedReader(new InputStreamReader(eager.getInputStream(), StandardCharsets.UTF_8));
            for (int round = 0; round < 2 || metric("switchback_router_connection_pauses_total") == 0; round++) {
                eager.getOutputStream().write(head("GET", 0).repeat(300).getBytes(StandardCharsets.UTF_8));
                assertThat(replies.lines()
                                .filter(line -> line.contains("HTTP/1.1 "))
                                .limit(300)
                                .toList())
                        .hasSize(300)
                        .allMatch(line -> line.contains("HTTP/1.1 503"));
            }
            FakeServer.reply(held.join(), FakeAgent.echo(agent.requests.getFirst()));
        }
    }

    private static Limits limits(Duration slowAfter, Duration clientTimeout, long budgetBytes) {
        return new Limits(LONG, LONG.dividedBy(2), LONG, LONG, slowAfter, clientTimeout, budgetBytes, 2 * budgetBytes);
    }

    private static String statusLine(Socket client) throws IOException {
        return new String(client.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    }

    /** All but the last two bytes. */
    private Socket startUpload(int bytes) throws IOException {
        return open("PUT", bytes + 2, " ".repeat(bytes));
    }

    private Socket open(String method, int declaredBytes, String sent) throws IOException {
        Socket socket = connect();
        socket.getOutputStream().write((head(method, declaredBytes) + sent).getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket();
        // Or the kernel might take a whole reply on the client's behalf.
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
        return socket;
    }

    private static String head(String method, int declaredBytes) {
        return "%s %s HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(method, KEY, FakeServer.TOKEN, declaredBytes);
    }
}
