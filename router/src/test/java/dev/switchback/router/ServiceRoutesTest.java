package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.Slicing;
import io.netty.buffer.Unpooled;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServiceRoutesTest extends RouterFixture {
    private static final String PATH = "/people/7/leave";

    private final FakeBackend monolith = new FakeBackend("monolith", true);
    private final FakeBackend service = new FakeBackend("service", false);

    @BeforeEach
    void publishService() {
        announce(2, routes(3, ORIGINAL));
    }

    @AfterEach
    void stopBackends() {
        monolith.close();
        service.close();
    }

    @Test
    void aRequestAndItsReplyPassWithoutTheTokenOrTheHeadersOfOneHop() throws IOException {
        start(patient());
        monolith.script.add(request -> request.response()
                .setStatusCode(201)
                .setChunked(true)
                .putHeader("Set-Cookie", List.<String>of("a=1", "b=2"))
                .putHeader("Keep-Alive", "timeout=9")
                .putHeader("Switchback-Layout", "forged")
                .end("made"));

        String reply = raw("REPORT /people/7/leave/a%2Fb?note=é&x=..", """
                Switchback-Authorization: Basic b3du
                Switchback-Epoch: 99
                Connection: X-Hop
                X-Hop: 1
                X-Kept: 2
                Transfer-Encoding: chunked

                3
                abc
                0
                """.replace("\n", "\r\n"));

        assertThat(reply)
                .startsWith("HTTP/1.1 201")
                .contains("a=1", "b=2", "Switchback-Epoch: 3", "Switchback-Layout: original")
                .doesNotContain("forged", "timeout=9", "chunked")
                .endsWith("\r\n\r\nmade");
        FakeBackend.Seen seen = monolith.seen.getFirst();
        assertThat(List.of(seen.method(), seen.uri(), seen.body()))
                .containsExactly("REPORT", "/people/7/leave/a%2Fb?note=%C3%A9&x=..", "abc");
        MultiMap headers = seen.headers();
        assertThat(headers.getAll("Authorization")).containsExactly("Basic b3du");
        assertThat(headers.getAll("Switchback-Epoch")).containsExactly("3");
        assertThat(headers.get("X-Forwarded-Host")).isEqualTo("router");
        assertThat(headers.toString()).contains("X-Kept").doesNotContain("X-Hop", FakeServer.TOKEN);

        get(PATH);
        assertThat(monolith.seen.getLast().headers().contains("Authorization")).isFalse();
        assertThat(header(send("HEAD", PATH, ""), "Switchback-Epoch")).isEqualTo("3");
    }

    @Test
    void aCanarySendsEachKeyToItsOwnSlicesBackend() throws IOException {
        List<Route> canary = new ArrayList<>(routes(3, ORIGINAL));
        canary.set(7, new Route(new Epoch(4), SPLIT));
        announce(3, canary);
        service.authority = true;
        start(patient());

        assertThat(get("/people/8/leave").body()).isEqualTo("monolith");
        for (String spelling : List.of("/people/7/leave", "/people/%37/le%61ve/", "/people/023/leave/x")) {
            assertThat(get(spelling).body()).isEqualTo("service");
            assertThat(service.seen.getLast().uri()).isEqualTo("/api" + spelling);
        }
    }

    @Test
    void aPathThatABackendCouldReadAnotherWayIsRefused() throws IOException {
        start(patient());
        for (String tail : List.of("/../../8/leave", "/%2e%2E/x", "/..%2F..%2F8", "/..;/x", "/..%5Cx", "/./x")) {
            assertProblem(get(PATH + tail), 400, "bad_path");
        }
        for (String key : List.of("", "..", "8%2Fleave%2F7", "7;x")) {
            assertProblem(get("/people/" + key + "/leave"), 400, "bad_path");
        }
        assertProblem(get("/people/seven/leave"), 400, "bad_key");
        for (String other : List.of("/people/7", "/people/7/leaves", "//people/7/leave", "/people/8/../7/leave")) {
            assertProblem(get(other), 404, "no_such_path");
        }
        assertThat(monolith.seen).isEmpty();
        assertThat(get(PATH + "/v1..2/.hidden").statusCode()).isEqualTo(200);
    }

    @Test
    void aStaleRouterWaitsOutAHandoffAndFindsTheOtherBackend() throws IOException {
        start(patient());
        monolith.authority = false;
        CompletableFuture<HttpResponse<String>> write = sendAsync("POST", PATH, "abc".getBytes(StandardCharsets.UTF_8));
        await(() -> monolith.seen.size() > 2 && service.seen.size() > 2);
        service.authority = true;

        assertThat(write.join().body()).isEqualTo("service");
        assertThat(header(write.join(), "Switchback-Layout")).isEqualTo("extract");
        assertThat(service.seen.getLast().body()).isEqualTo("abc");
    }

    @Test
    void aWriteThatNoBackendTakesIsSafeToRetry() throws IOException {
        start(limits(SHORT, LONG.dividedBy(2), LONG, LONG));
        monolith.close();

        assertThat(assertProblem(send("POST", PATH, ""), 503, "unavailable").detail())
                .contains("main cannot be reached", "leave is not the authority");
    }

    @Test
    void aWriteThatMayHaveBeenAppliedIsNeverSentAgainButAReadIs() throws IOException {
        start(patient());
        for (String method : List.of("POST", "PUT", "PATCH", "DELETE")) {
            monolith.script.add(request -> request.connection().close());
            assertProblem(send(method, PATH, ""), 504, "outcome_unknown");
        }
        assertThat(monolith.seen).hasSize(4);
        assertThat(service.seen).isEmpty();

        monolith.script.add(request -> request.connection().close());
        assertThat(get(PATH).body()).isEqualTo("monolith");
    }

    @Test
    void aReadLeavesAHungBackendOnceItsStoreIsDetached() throws IOException {
        announce(3, routes(4, SPLIT));
        service.hung = true;
        start(limits(LONG, SHORT, LONG, LONG));
        monolith.authority = false;
        CompletableFuture<HttpResponse<String>> read = sendAsync("GET", PATH, new byte[0]);
        await(() -> service.ignored.get() == 1);
        monolith.authority = true;
        announce(4, routes(5, ORIGINAL));

        assertThat(read.join().body()).isEqualTo("monolith");
    }

    @Test
    void aWriteThatIsNeverAnsweredIsUnknown() throws IOException {
        start(new Limits(LONG, LONG.dividedBy(2), LONG, LONG, LONG, SHORT.multipliedBy(10), 1 << 20, 2 << 20));
        monolith.hung = true;

        assertProblem(send("POST", PATH, ""), 504, "outcome_unknown");
        assertThat(service.seen).isEmpty();
    }

    @Test
    void bodiesAndRepliesAreBounded() throws IOException {
        start(patient());
        assertProblem(send("POST", PATH, "x".repeat(Limits.BODY_BYTES + 1)), 413, "too_large");
        assertThat(monolith.seen).isEmpty();

        String huge = "x".repeat(Limits.REPLY_BYTES + 1);
        monolith.script.add(request -> request.response().end(huge));
        assertProblem(get(PATH), 502, "reply_too_large");
        monolith.script.add(request -> request.response().end(huge));
        assertProblem(send("POST", PATH, ""), 504, "outcome_unknown");
        await(() -> metric("switchback_router_in_flight_bytes") == 0);
    }

    @Test
    void anInterimReplyIsNotTakenForTheAnswer() throws IOException {
        start(patient());
        for (String method : List.of("GET", "HEAD", "POST")) {
            for (int interim : List.of(100, 102, 103, 199)) {
                monolith.script.add(request -> {
                    writeBeforeReply(request, "HTTP/1.1 " + interim + " Wait\r\n\r\n");
                    request.response()
                            .setStatusCode(409)
                            .putHeader("Content-Length", "2")
                            .end("no");
                });
                HttpResponse<String> reply = sendAsync(method, PATH, new byte[0])
                        .orTimeout(30, TimeUnit.SECONDS)
                        .join();
                assertThat(reply.statusCode()).isEqualTo(409);
                assertThat(reply.body()).isEqualTo(method.equals("HEAD") ? "" : "no");
            }
        }
        assertThat(monolith.seen).hasSize(12);
    }

    @Test
    void aSwitchOfProtocolsThatNobodyAskedForIsNoAnswer() throws IOException {
        start(patient());
        monolith.script.add(request -> writeBeforeReply(request, "HTTP/1.1 101 Switching Protocols\r\n\r\n"));

        assertThat(raw("POST " + PATH, "")).startsWith("HTTP/1.1 504");
    }

    @Test
    void aBackendsHintDoesNotKeepAnIdleConnectionForLonger() throws IOException {
        start(patient());
        CompletableFuture<Void> closed = new CompletableFuture<>();
        monolith.script.add(request -> {
            request.connection().closeHandler(closed::complete);
            request.response().putHeader("Keep-Alive", "timeout=3600").end();
        });
        get(PATH);

        assertThat(closed).succeedsWithin(LONG.dividedBy(2));
    }

    @Test
    void largeReplyHeadersPassAndLargerOnesAreNamedAtOnce() throws IOException {
        start(patient());
        String large = "x".repeat(20_000);
        monolith.script.add(
                request -> request.response().putHeader("Set-Cookie", large).end());
        assertThat(header(get(PATH), "Set-Cookie")).isEqualTo(large);

        Consumer<HttpServerRequest> tooLarge = request ->
                request.response().putHeader("Set-Cookie", large.repeat(2)).end();
        monolith.script.addAll(List.of(tooLarge, tooLarge));
        assertThat(assertProblem(get(PATH), 502, "reply_too_large").detail()).contains("headers");
        assertThat(assertProblem(send("POST", PATH, ""), 504, "outcome_unknown").detail())
                .contains("headers");
        assertThat(monolith.seen).hasSize(3);
    }

    @Test
    void anOfferOfHttp2DoesNotMakeABrokenBodyPassForAWholeOne() throws IOException {
        start(patient());
        String offer = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n";
        String begun = offer + "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n";

        assertThat(statusLine(begun + "no size\r\n")).doesNotContain("101", "200");
        assertThat(statusLine(begun + "3\r\ndef\r\n0\r\n\r\n")).isEqualTo("HTTP/1.1 200 OK");
        assertThat(monolith.seen).extracting(FakeBackend.Seen::body).containsExactly("abcdef");
        assertThat(statusLine(offer + "\r\n")).startsWith("HTTP/1.1 101");
    }

    @Test
    void aRouterThatStopsWaitsAsLongAsItsBackendMayTake() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> taken = new CompletableFuture<>();
        monolith.script.add(taken::complete);
        CompletableFuture<HttpResponse<String>> write = sendAsync("POST", PATH, new byte[0]);
        HttpServerRequest slow = taken.join();

        CompletableFuture<Void> stopped = CompletableFuture.runAsync(router::close);
        monolith.vertx.setTimer(12_000, _ -> slow.response().end("booked"));

        assertThat(write.join().body()).isEqualTo("booked");
        stopped.join();
    }

    private static void writeBeforeReply(HttpServerRequest request, String text) {
        var _ = ((ConnectionBase) request.connection())
                .channel()
                .pipeline()
                .firstContext()
                .writeAndFlush(Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
    }

    /** Empty if the router hangs up. */
    private String statusLine(String rest) throws IOException {
        try (Socket socket = sent("POST " + PATH, rest)) {
            return Objects.toString(
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                            .readLine(),
                    "");
        }
    }

    private String raw(String requestLine, String rest) throws IOException {
        try (Socket socket = sent(requestLine, "Connection: close\r\n" + rest + "\r\n")) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private Socket sent(String requestLine, String rest) throws IOException {
        Socket socket = new Socket(url.getHost(), url.getPort());
        socket.getOutputStream()
                .write((requestLine + " HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer " + FakeServer.TOKEN + "\r\n"
                                + rest)
                        .getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private void announce(long revision, List<Route> routes) {
        DatasetRoutes people = new DatasetRoutes(
                routes.getFirst().epoch(),
                new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 1, null),
                List.of(new LayoutName(ORIGINAL, "original", "main"), new LayoutName(SPLIT, "extract", "leave")),
                List.of(new ShardRoutes(List.of(agent.url()), routes)),
                new Epoch(2));
        ServiceSpec leave = new ServiceSpec(
                "leave",
                "people",
                "/people/{key}/leave",
                Map.of("main", monolith.url(), "leave", service.url() + "/api/"));
        controller.table = new RoutingTable(revision, Map.of("people", people), Map.of("leave", leave), Map.of());
        otherController.table = controller.table;
    }
}
