package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node's server must do itself for HTTP/2, though Vert.x does it for HTTP/1.1. */
class Http2Test extends RouterFixture {
    @Test
    void aReplyToHeadHasNoBody() throws IOException {
        start(patient());
        HttpClient client = client();

        assertThat(ask(client, HttpMethod.HEAD, PEOPLE + "/7", FakeServer.TOKEN).await())
                .isEqualTo("200 ");
        assertThat(ask(client, HttpMethod.HEAD, PEOPLE + "/x", FakeServer.TOKEN).await())
                .isEqualTo("400 ");
        assertThat(ask(client, HttpMethod.HEAD, PEOPLE + "/7", "wrong").await()).isEqualTo("401 ");
    }

    @ParameterizedTest
    @CsvSource({
        "/metrics, true, 80, 500", PEOPLE + "/7, true, 80, 500", PEOPLE + "/7, false, 80, 500",
        "/metrics, true, 5, 9900", PEOPLE + "/7, true, 5, 9900", PEOPLE + "/7, false, 5, 9900"
    })
    void clientsThatLeaveTheirStreamsOpenAreCutOff(String path, boolean requestsEnd, int clients, int streams)
            throws IOException {
        start(patient());
        List<Socket> sockets = new ArrayList<>();
        CompletableFuture<Void> cutOff = new CompletableFuture<>();
        try {
            while (sockets.size() < clients) {
                Socket socket = new Socket(url.getHost(), url.getPort());
                sockets.add(socket);
                Thread.startVirtualThread(() -> {
                    askUntilCutOff(socket, RawHttp2.requests(path, requestsEnd, streams));
                    cutOff.complete(null);
                });
            }
            assertThat(cutOff).succeedsWithin(Duration.ofSeconds(30));
            assertThat(get(PEOPLE + "/7").statusCode()).isEqualTo(200);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void aClientThatTakesItsRepliesIsNot() throws IOException {
        start(patient());
        HttpClient client = client();

        for (int round = 0; round < 40; round++) {
            List<Future<String>> replies = IntStream.range(0, 1000)
                    .mapToObj(_ -> ask(client, HttpMethod.GET, "/livez", ""))
                    .toList();
            assertThat(Future.all(replies).await().<String>list()).containsOnly("200 ok\n");
        }
    }

    private HttpClient client() {
        return agent.vertx.createHttpClient(
                new HttpClientOptions().setProtocolVersion(HttpVersion.HTTP_2).setHttp2ClearTextUpgrade(false));
    }

    private Future<String> ask(HttpClient client, HttpMethod method, String path, String token) {
        return client.request(method, url.getPort(), url.getHost(), path)
                .compose(request -> request.putHeader("Authorization", "Bearer " + token)
                        .send()
                        .compose(reply -> reply.body().map(body -> reply.statusCode() + " " + body)));
    }

    private static void askUntilCutOff(Socket socket, byte[] requests) {
        try {
            socket.getOutputStream().write(requests);
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException reset) {
            // A node that closes with requests unread resets the connection.
        }
    }
}
