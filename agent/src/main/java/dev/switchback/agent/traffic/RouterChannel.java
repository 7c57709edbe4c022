package dev.switchback.agent.traffic;

import dev.switchback.agent.throttle.Hops;
import dev.switchback.node.Channel;
import dev.switchback.node.Channel.Frame;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.ChannelFormat;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Packed;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.net.NetSocket;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the calls that one router sends on its {@link Channel}. */
public final class RouterChannel {
    private static final int OK = 200;
    private static final int BAD_REQUEST = 400;
    private static final byte[] NOTHING = {};

    private final ChannelFormat format;
    private final Context context;
    private final Channel channel;
    private final Service service;

    /** What all of an agent's channels lead to. */
    public record Service(Function<Record, CompletableFuture<DataReply>> serve, Payloads payloads, Hops hops)
            implements Handler<RoutingContext> {

        @Override
        public void handle(RoutingContext call) {
            ChannelFormat format = ChannelFormat.ofUpgrade(call.request().getHeader(HttpHeaders.UPGRADE))
                    .orElseThrow(() -> new ProblemException(
                            400, "bad_request", "this path takes only an upgrade, as to " + Packed.FORMAT));
            Context context = call.vertx().getOrCreateContext();
            call.response()
                    .putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
                    .putHeader(HttpHeaders.UPGRADE, format.upgrade());
            call.request()
                    .toNetSocket()
                    .onComplete(
                            socket -> new RouterChannel(socket, format, context, this), _ -> call.fail(BAD_REQUEST));
        }
    }

    private RouterChannel(NetSocket socket, ChannelFormat format, Context context, Service service) {
        this.format = format;
        this.context = context;
        this.service = service;
        this.channel = Channel.answering(socket, this::receive);
    }

    private void receive(Frame frame) {
        long beganNanos = System.nanoTime();
        if (frame.payload().length == 0) {
            channel.send(answer(frame, beganNanos, OK, NOTHING));
            return;
        }
        service.hops().note(frame.micros());
        try {
            Record request = format.request(frame.payload());
            boolean writes = request instanceof DataRequest data && data.writes();
            var _ = service.serve().apply(request).whenComplete((reply, failure) -> {
                if (failure == null) {
                    reply(frame, beganNanos, service.payloads().keptIfRoom(reply, writes));
                } else {
                    fail(frame, beganNanos, failure);
                }
            });
        } catch (RuntimeException failure) {
            fail(frame, beganNanos, failure);
        }
    }

    /** A small reply is packed on the store's thread. Large ones take their turn on the loop, to bound their copies. */
    private void reply(Frame asked, long beganNanos, DataReply reply) {
        long bytes = Payloads.bytesOf(reply);
        if (bytes <= Payloads.SMALL_BYTES) {
            channel.send(answer(asked, beganNanos, OK, format.pack(reply)));
        } else {
            context.runOnContext(_ -> service.payloads()
                    .holdUntil(
                            channel.sendInPieces(answer(asked, beganNanos, OK, format.pack(reply))),
                            bytes,
                            context.owner(),
                            channel::close));
        }
    }

    private void fail(Frame asked, long beganNanos, Throwable failure) {
        channel.send(answer(asked, beganNanos, NodeServer.problemOf(failure).status(), NOTHING));
    }

    private static Frame answer(Frame asked, long beganNanos, int status, byte[] payload) {
        return new Frame(
                asked.call(),
                status,
                Math.clamp((System.nanoTime() - beganNanos) / 1000, 0, Integer.MAX_VALUE),
                payload);
    }
}
