package dev.switchback.pgwire;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/** Opens connections to servers, with TLS where that is agreed, and never blocks the event loop. */
public final class Dialer {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final EventLoop loop;
    private final Endpoint endpoint;
    private final Promise<Channel> opened;

    private Dialer(EventLoop loop, Endpoint endpoint) {
        this.loop = loop;
        this.endpoint = endpoint;
        this.opened = loop.newPromise();
    }

    /** Gives a channel that is ready for a connection's first message. */
    static Future<Channel> open(EventLoop loop, Endpoint endpoint) {
        Dialer dialer = new Dialer(loop, endpoint);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
        if (literal == null) {
            Thread.startVirtualThread(dialer::resolve);
        } else {
            dialer.connect(List.of(literal));
        }
        return dialer.opened;
    }

    /** Completes once the server has acted on it, or cannot be asked. It never fails. */
    public static Future<?> cancel(EventLoop loop, Endpoint endpoint, long key) {
        Promise<Boolean> over = loop.newPromise();
        Future<Channel> opening = open(loop, endpoint);
        var _ = opening.addListener(_ -> {
            Channel channel = opening.getNow();
            if (channel == null) {
                over.setSuccess(false);
                return;
            }
            closeUnless(over, channel, PATIENCE);
            var _ = channel.closeFuture().addListener(_ -> over.setSuccess(true));
            ByteBuf out = channel.alloc().buffer();
            Frontend.cancelRequest(out, key);
            var _ = channel.writeAndFlush(out);
        });
        return over;
    }

    /** Whether a password may cross it in clear. */
    static boolean isPrivate(Channel channel) {
        return channel.pipeline().get(SslHandler.class) != null
                || (channel.remoteAddress() instanceof InetSocketAddress peer
                        && peer.getAddress().isLoopbackAddress());
    }

    static void closeUnless(Future<?> done, Channel channel, Duration within) {
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        within.toMillis(),
                        TimeUnit.MILLISECONDS);
        var _ = done.addListener(_ -> timer.cancel(false));
    }

    private void resolve() {
        try {
            connect(List.of(InetAddress.getAllByName(endpoint.host())));
        } catch (UnknownHostException unknown) {
            opened.tryFailure(unknown);
        }
    }

    private void connect(List<InetAddress> addresses) {
        if (endpoint.onlyOnLoopback() && !addresses.stream().allMatch(InetAddress::isLoopbackAddress)) {
            opened.tryFailure(new WireException(
                    SqlState.INVALID_AUTHORIZATION,
                    "the store is not on loopback, and its URL names no sslmode, so nothing would check who is given the password;"
                            + " add one with `readdress`, or set PGSSLMODE for this router as for the agents"));
            return;
        }
        var _ = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) PATIENCE.toMillis())
                // If a server's reset is lost, a session that waits for a reply sends nothing that would bring another.
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), 10)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), 5)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), 6)
                .handler(new Negotiation())
                .connect(addresses.getFirst(), endpoint.port())
                .addListener((ChannelFutureListener) connecting -> {
                    if (connecting.isSuccess()) {
                        return;
                    }
                    if (addresses.size() > 1) {
                        connect(addresses.subList(1, addresses.size()));
                    } else {
                        opened.tryFailure(connecting.cause());
                    }
                });
    }

    /** It stays last in the pipeline until another handler takes its place. */
    final class Negotiation extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (endpoint.tls() == null) {
                opened.setSuccess(context.channel());
                return;
            }
            closeUnless(opened, context.channel(), PATIENCE);
            ByteBuf out = context.alloc().buffer();
            Frontend.tlsRequest(out);
            var _ = context.writeAndFlush(out, context.voidPromise());
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
            ByteBuf in = (ByteBuf) message;
            // Bytes that come behind the answer would count as encrypted.
            int answer = in.readableBytes() == 1 ? in.readByte() : 0;
            in.release();
            SslContext tls = endpoint.tls();
            if (opened.isDone() || tls == null) {
                return;
            }
            if (answer == 'S') {
                secure(context, tls);
            } else if (answer == 'N' && !endpoint.needsTls()) {
                opened.setSuccess(context.channel());
            } else {
                throw new IOException("it does not offer TLS");
            }
        }

        private void secure(ChannelHandlerContext context, SslContext tls) {
            SslHandler handler = tls.newHandler(context.alloc(), endpoint.host(), endpoint.port());
            var _ = handler.handshakeFuture().addListener(shaken -> {
                if (shaken.isSuccess()) {
                    opened.trySuccess(context.channel());
                } else {
                    exceptionCaught(context, shaken.cause());
                }
            });
            context.pipeline().addFirst(handler);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            opened.tryFailure(new IOException("it closed the connection, or did not answer"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            opened.tryFailure(cause);
            var _ = context.close();
        }
    }
}
