package dev.switchback.node;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of HTTP/2 streams that have been answered, and that their clients keep open by not taking the reply
 * or not ending the request. That takes no token. Past the bound, the connection that holds most is cut off. HTTP/1.1
 * needs none of this, since its next request waits for the last reply.
 */
final class UnreadReplies {
    private static final long ROOM_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, 64 << 20);
    private static final int BYTES_PER_STREAM = 2 << 10;

    private final Door door;
    private final Map<Channel, Tally> tallies = new ConcurrentHashMap<>();
    private final AtomicLong allBytes = new AtomicLong();

    UnreadReplies(Door door) {
        this.door = door;
    }

    Handler<HttpServerRequest> counting(Handler<HttpServerRequest> next) {
        return request -> {
            if (request.version() == HttpVersion.HTTP_2) {
                Channel channel = ((ConnectionBase) request.connection()).channel();
                Tally tally = channel.isActive() ? tallyOf(request.connection(), channel) : null;
                if (tally == null || !tally.counts()) {
                    // It had been read before its connection was closed or cut off.
                    return;
                }
                request.response().headersEndHandler(_ -> tally.add(request));
            }
            next.handle(request);
        };
    }

    private Tally tallyOf(HttpConnection connection, Channel channel) {
        Tally tally = tallies.get(channel);
        if (tally == null) {
            Tally opened = new Tally(channel);
            tallies.put(channel, opened);
            opened.streams.addListener(opened);
            channel.closeFuture().addListener(_ -> forget(opened));
            connection.exceptionHandler(_ -> {
                if (!channel.isActive()) {
                    opened.closeStreams();
                }
            });
            return opened;
        }
        return tally;
    }

    private void forget(Tally tally) {
        tallies.remove(tally.channel);
        tally.stopCounting();
    }

    /** One at a time, or two event loops would each cut a connection off for the same excess. */
    private synchronized void makeRoom() {
        if (allBytes.get() > ROOM_BYTES) {
            tallies.values().stream()
                    .max(Comparator.comparingLong(Tally::bytes))
                    .ifPresent(Tally::cutOff);
        }
    }

    private final class Tally extends Http2ConnectionAdapter {
        private final Channel channel;
        private final Http2Connection streams;
        private final Http2Connection.PropertyKey weight;
        private long bytes;
        private boolean counts = true;

        Tally(Channel channel) {
            this.channel = channel;
            this.streams = channel.pipeline().get(Http2ConnectionHandler.class).connection();
            this.weight = streams.newKey();
        }

        void add(HttpServerRequest answered) {
            Http2Stream stream = streams.stream(Math.toIntExact(answered.streamId()));
            if (stream != null) {
                long held = BYTES_PER_STREAM + bodyBytes(answered);
                stream.setProperty(weight, held);
                change(held);
                if (allBytes.get() > ROOM_BYTES) {
                    makeRoom();
                }
            }
        }

        /** An agent's replies to routers have a budget of their own, which spares the writes that share a connection. */
        private long bodyBytes(HttpServerRequest answered) {
            String length = answered.response().headers().get(HttpHeaders.CONTENT_LENGTH);
            return length == null
                            || answered.method().equals(HttpMethod.HEAD)
                            || answered.response().getStatusCode() == 304
                            || door.isClusterToken(Door.secretOf(answered))
                    ? 0
                    : Long.parseLong(length);
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            Long held = stream.removeProperty(weight);
            if (held != null) {
                change(-held);
            }
        }

        void cutOff() {
            stopCounting();
            channel.config().setAutoRead(false);
            channel.eventLoop().execute(() -> {
                closeStreams();
                // Below HTTP/2 and TLS, whose farewells would wait for a client that does not read.
                ChannelHandlerContext first = channel.pipeline().firstContext();
                if (first != null) {
                    var _ = first.close();
                }
            });
        }

        /** Before the writes that are left fail: Vert.x tells every open stream of each, for minutes on end. */
        void closeStreams() {
            var _ = streams.close(channel.newPromise());
        }

        synchronized boolean counts() {
            return counts;
        }

        synchronized long bytes() {
            return bytes;
        }

        synchronized void stopCounting() {
            change(-bytes);
            counts = false;
        }

        private synchronized void change(long by) {
            if (counts) {
                bytes += by;
                allBytes.addAndGet(by);
            }
        }
    }
}
