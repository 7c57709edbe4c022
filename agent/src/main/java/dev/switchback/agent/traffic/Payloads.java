package dev.switchback.agent.traffic;

import dev.switchback.node.Channel;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.search.SearchReply;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/**
 * Bounds the large bodies and replies that this agent holds, from their first byte to their last. Each router bounds
 * only its own, and there may be hundreds. On its way to a server and back a body is copied about eight times, which is
 * why the ceilings are so far below the heap.
 */
public final class Payloads {
    /** Smaller ones are left to {@link Admission}, so that a flood of large records does not shed them. */
    static final int SMALL_BYTES = Channel.REQUEST_BYTES;

    static final long BODY_CEILING_BYTES = 20 << 20;
    private static final long READ_REPLY_CEILING_BYTES = 32 << 20;

    /** The highest, because dropping a write's reply leaves its outcome unknown. */
    private static final long WRITE_REPLY_CEILING_BYTES = 56 << 20;

    /** The most that a store reads at once: four replies of 9 MiB. */
    private static final long LARGE_REPLIES_BYTES = 36 << 20;

    /** Longer than a router waits for any call, so a connection that is this slow has nothing left to lose. */
    private static final Duration TRANSFER_LIMIT = Duration.ofSeconds(10);

    private static final Problem OVERLOADED =
            Problem.of(503, "overloaded", "the agent has too many large records in flight; nothing was applied");

    private final AtomicLong heldBytes = new AtomicLong();

    public Payloads(MeterRegistry metrics) {
        Gauge.builder("switchback.agent.in.flight.bytes", heldBytes::get).register(metrics);
    }

    /** Goes before the handler that reads the body. A router always declares its length. */
    public Handler<RoutingContext> admitting(BiConsumer<RoutingContext, Problem> refuse) {
        return context -> {
            String declared = context.request().getHeader(HttpHeaders.CONTENT_LENGTH);
            // The largest transaction, as text, takes all the room.
            long bytes = declared == null ? 0 : Math.min(Long.parseLong(declared), BODY_CEILING_BYTES);
            if (bytes <= SMALL_BYTES) {
                context.next();
            } else if (take(bytes, BODY_CEILING_BYTES)) {
                context.addEndHandler(_ -> heldBytes.addAndGet(-bytes));
                closeIfStuck(context.request().end(), context.vertx(), () -> close(context));
                context.next();
            } else {
                context.request().handler(_ -> {}).endHandler(_ -> refuse.accept(context, OVERLOADED));
            }
        };
    }

    /** Asked before a write is applied, since its reply cannot be shed afterwards. */
    public boolean hasRoomForLargeReplies() {
        return heldBytes.get() <= WRITE_REPLY_CEILING_BYTES - LARGE_REPLIES_BYTES;
    }

    /** A large reply counts from the moment that the store gives it until the router has taken it. */
    public void reply(RoutingContext context, boolean write, CompletableFuture<DataReply> result) {
        sendKept(context, result.thenApply(reply -> keptIfRoom(reply, write)), Payloads::bytesOf);
    }

    public void replyToSearch(RoutingContext context, CompletableFuture<SearchReply> result) {
        sendKept(
                context,
                result.thenApply(this::keptIfRoom),
                reply -> reply.body().length());
    }

    private <T> void sendKept(RoutingContext context, CompletableFuture<T> result, ToLongFunction<T> size) {
        Future.fromCompletionStage(result, context.vertx().getOrCreateContext())
                .onFailure(context::fail)
                .onSuccess(reply -> {
                    Future<Void> sent = Future.succeededFuture(reply).compose(kept -> send(context, kept));
                    holdUntil(sent, size.applyAsLong(reply), context.vertx(), () -> close(context));
                });
    }

    /** Gives back the room of a reply that was kept, once it has been sent or its connection has been closed. */
    void holdUntil(Future<Void> sent, long bytes, Vertx vertx, Runnable close) {
        if (bytes > SMALL_BYTES) {
            closeIfStuck(sent, vertx, close);
            sent.onComplete(_ -> heldBytes.addAndGet(-bytes));
        }
    }

    public static Future<Void> send(RoutingContext context, Object reply) {
        return context.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .end(Buffer.buffer(Json.bytes(reply)));
    }

    DataReply keptIfRoom(DataReply reply, boolean write) {
        long bytes = bytesOf(reply);
        if (bytes <= SMALL_BYTES || take(bytes, write ? WRITE_REPLY_CEILING_BYTES : READ_REPLY_CEILING_BYTES)) {
            return reply;
        }
        return write
                ? DataReply.failed(504, "outcome_unknown", "the agent had no room for the reply")
                : new DataReply.Failed(OVERLOADED);
    }

    private SearchReply keptIfRoom(SearchReply reply) {
        int bytes = reply.body().length();
        if (bytes > SMALL_BYTES && !take(bytes, READ_REPLY_CEILING_BYTES)) {
            throw new ProblemException(OVERLOADED);
        }
        return reply;
    }

    private boolean take(long bytes, long ceiling) {
        if (heldBytes.addAndGet(bytes) > ceiling) {
            heldBytes.addAndGet(-bytes);
            return false;
        }
        return true;
    }

    /** Otherwise a router that is paused in the middle of a transfer would keep the room for good. */
    private static void closeIfStuck(Future<Void> transfer, Vertx vertx, Runnable close) {
        long timer = vertx.setTimer(TRANSFER_LIMIT.toMillis(), _ -> close.run());
        transfer.onComplete(_ -> vertx.cancelTimer(timer));
    }

    private static void close(RoutingContext context) {
        var _ = context.request().connection().close();
    }

    static long bytesOf(DataReply reply) {
        long bytes = 0;
        if (reply instanceof DataReply.Served(List<RecordResult> results)) {
            for (RecordResult result : results) {
                String record = result.record();
                bytes += record == null ? 0 : record.length();
            }
        }
        return bytes;
    }
}
