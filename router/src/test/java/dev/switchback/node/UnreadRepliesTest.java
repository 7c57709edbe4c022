package dev.switchback.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.router.RawHttp2;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class UnreadRepliesTest {
    private static final int STREAMS = 2_000;

    /** Together these overflow the sockets' buffers. No flow control holds a header back. */
    private static final String PADDING = "~".repeat(7_000);

    private final Vertx vertx = Vertx.vertx();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void theStreamsOfAConnectionThatIsResetDoNotEachHearOfEveryWriteThatFails() throws Exception {
        CountDownLatch answered = new CountDownLatch(STREAMS);
        CountDownLatch closed = new CountDownLatch(STREAMS);
        AtomicLong told = new AtomicLong();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer server = vertx.createHttpServer(new HttpServerOptions()
                        .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(STREAMS)))
                .requestHandler(new UnreadReplies(null).counting(request -> {
                    var _ = request.response()
                            .exceptionHandler(_ -> told.incrementAndGet())
                            .closeHandler(_ -> closed.countDown())
                            .putHeader("padding", PADDING)
                            .setChunked(true)
                            .writeHead();
                    answered.countDown();
                }))
                .listen(0, loopback.getHostAddress())
                .await();

        try (Socket client = new Socket()) {
            client.setReceiveBufferSize(4096);
            client.setSoLinger(true, 0);
            client.connect(new InetSocketAddress(loopback, server.actualPort()));
            client.getOutputStream().write(RawHttp2.requests("/", true, STREAMS));
            answered.await();
        }

        closed.await();
        assertThat(told.get()).isLessThanOrEqualTo(4L * STREAMS);
    }
}
