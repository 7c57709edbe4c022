package dev.switchback.router.sql;

import dev.switchback.pgwire.ClientLogin;
import dev.switchback.router.sql.wire.Buffers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections that have given no password yet, in time and in number. Past the bound it is the oldest that goes,
 * so that connections which say nothing cannot keep everyone else out.
 */
final class LoginLimiter extends ChannelInitializer<Channel> {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int MOST_WAITING = 512;

    private final ClientSessions sessions;
    private final @Nullable SslContext tls;
    private final SequencedMap<Channel, Future<?>> waiting = new LinkedHashMap<>();

    LoginLimiter(ClientSessions sessions, @Nullable SslContext tls) {
        this.sessions = sessions;
        this.tls = tls;
    }

    @Override
    protected void initChannel(Channel client) {
        Buffers.bound(client);
        enter(client);
        client.pipeline().addLast(new ClientLogin(sessions, tls, () -> leave(client)));
    }

    private synchronized void enter(Channel client) {
        waiting.put(
                client,
                client.eventLoop().schedule(() -> turnAway(client), PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
        if (waiting.size() > MOST_WAITING) {
            Map.Entry<Channel, Future<?>> oldest = waiting.pollFirstEntry();
            oldest.getValue().cancel(false);
            turnAway(oldest.getKey());
        }
    }

    private static void turnAway(Channel client) {
        var _ = client.close();
    }

    private synchronized void leave(Channel client) {
        Future<?> timer = waiting.remove(client);
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
