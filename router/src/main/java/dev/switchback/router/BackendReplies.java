package dev.switchback.router;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Hides from Vert.x what would make it reuse a backend's connection at the wrong time. It takes most interim replies for
 * final ones, so that the real answer would go to the next request. And it lets {@code Keep-Alive} lengthen our idle
 * time to the very moment at which the backend closes.
 */
final class BackendReplies extends ChannelInboundHandlerAdapter {
    private boolean inInterimReply;

    private BackendReplies() {}

    static void screen(HttpConnection connection) {
        ChannelPipeline pipeline = ((ConnectionBase) connection).channel().pipeline();
        ChannelHandlerContext codec = pipeline.context(HttpClientCodec.class);
        // A connection that has just been closed has no handlers.
        if (codec != null && pipeline.get(BackendReplies.class) == null) {
            pipeline.addAfter(codec.name(), null, new BackendReplies());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpResponse head && head.decoderResult().isSuccess()) {
            head.headers().remove("Keep-Alive");
            inInterimReply = head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
            if (head.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
                // No request of ours offers another protocol, and no answer can follow in this one.
                var _ = context.close();
            }
        }
        if (inInterimReply) {
            inInterimReply = !(message instanceof LastHttpContent);
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }
}
