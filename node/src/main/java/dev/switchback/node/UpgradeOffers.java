package dev.switchback.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;

/**
 * Declines {@code Upgrade: h2c} on a request that has a body, which is then served in HTTP/1.1. Vert.x would switch
 * before it has the body, whereupon some clients stop sending, and it takes a body that breaks off for a whole one.
 *
 * <p>It has no option for this, and shows a connection only after the switch. So we meet each one in the transport.
 */
final class UpgradeOffers extends NioTransport {
    /** Vert.x's name for the handler that switches. */
    private static final String SWITCH = "h2c";

    private static final int PREFACE_BYTES =
            Http2CodecUtil.connectionPrefaceBuf().readableBytes();

    private UpgradeOffers() {}

    /** For a server without TLS. With it, the handshake chooses the protocol. */
    static Transport transport() {
        return new TransportInternal("nio", true, null, new UpgradeOffers());
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addFirst(new FirstBytes());
                context.fireChannelRead(accepted);
            }
        });
    }

    /** Vert.x adds its handlers at the first byte that is not of HTTP/2's preface, and ours must join them right then. */
    private static final class FirstBytes extends ChannelInboundHandlerAdapter {
        private int passed;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            while (bytes.isReadable() && !context.isRemoved()) {
                context.fireChannelRead(bytes.readBytes(1));
                boolean isHttp1 = context.pipeline().get(SWITCH) != null;
                if (isHttp1) {
                    context.pipeline().addBefore(SWITCH, null, new FirstRequest());
                }
                if (isHttp1 || ++passed == PREFACE_BYTES) {
                    context.pipeline().remove(this);
                }
            }
            context.fireChannelRead(bytes);
        }
    }

    /** Vert.x switches only at a connection's first request. */
    private static final class FirstRequest extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest request
                    && request.headers()
                            .contains(HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, true)
                    && (request.decoderResult().isFailure()
                            || request.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                            || HttpUtil.getContentLength(request, 0L) > 0)) {
                request.headers().remove(HttpHeaderNames.UPGRADE);
            }
            context.pipeline().remove(this);
            context.fireChannelRead(message);
        }
    }
}
