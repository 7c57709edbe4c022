package dev.switchback.agent.traffic;

import dev.switchback.protocol.FairShare;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.search.SearchReply;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Bounds the memory of all the requests that wait in this agent, and the part of it that a stalled shard or index can take. */
public final class Admission {
    private static final int BUDGET_BYTES = 128 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;
    private static final Problem OVERLOADED =
            Problem.of(503, "overloaded", "too many requests are waiting at the agent");

    private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private final FairShare bytes;

    /** {@link Payloads} counts these before it can know whose they are. */
    private final FairShare largeBodies;

    private final String owner;
    private volatile long answeredNanos = System.nanoTime() - SILENCE_NANOS;

    public Admission() {
        this(new FairShare(BUDGET_BYTES, 1), new FairShare(Payloads.BODY_CEILING_BYTES, 1), "");
    }

    private Admission(FairShare bytes, FairShare largeBodies, String owner) {
        this.bytes = bytes;
        this.largeBodies = largeBodies;
        this.owner = owner;
    }

    public Admission ofShard(String dataset, int shard) {
        return new Admission(bytes, largeBodies, "shard " + shard + " of " + dataset);
    }

    public Admission ofIndex(String index) {
        return new Admission(bytes, largeBodies, "index " + index);
    }

    static int costOf(int bodyBytes) {
        return Math.min(BUDGET_BYTES, REQUEST_OVERHEAD_BYTES + 2 * bodyBytes);
    }

    /** Runs the call if there is room for it, and sheds it otherwise. */
    public CompletableFuture<DataReply> admit(int bodyBytes, Supplier<CompletableFuture<DataReply>> call) {
        return admit(bodyBytes, call, problem -> CompletableFuture.completedFuture(new DataReply.Failed(problem)))
                .thenApply(this::tellBusyFromCutOff);
    }

    /** A router stays with a busy agent, so one whose shard has answered nothing lately must not pass for that. */
    private DataReply tellBusyFromCutOff(DataReply reply) {
        if (!(reply instanceof DataReply.Failed(var problem)) || problem.status() < 500) {
            answeredNanos = System.nanoTime();
        } else if (problem.code().equals(DataReply.SHARD_BUSY) && System.nanoTime() - answeredNanos >= SILENCE_NANOS) {
            return DataReply.failed(503, DataReply.SHARD_BUSY, problem.detail() + DataReply.NOTHING_SERVED);
        }
        return reply;
    }

    /** The same for a search, which blocks, on a thread of its own. */
    public CompletableFuture<SearchReply> admitSearch(int bodyBytes, Callable<SearchReply> search) {
        return admit(
                bodyBytes,
                () -> onOwnThread(search),
                problem -> CompletableFuture.failedFuture(new ProblemException(problem)));
    }

    public static <T> CompletableFuture<T> onOwnThread(Callable<T> call) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                reply.complete(call.call());
            } catch (Exception e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    private <T> CompletableFuture<T> admit(
            int bodyBytes, Supplier<CompletableFuture<T>> call, Function<Problem, CompletableFuture<T>> shed) {
        int cost = costOf(bodyBytes);
        boolean large = bodyBytes > Payloads.SMALL_BYTES;
        if (!bytes.tryTake(owner, cost)) {
            return shed.apply(OVERLOADED);
        }
        // The largest transaction, as text, takes all the room.
        long room = Math.min(bodyBytes, Payloads.BODY_CEILING_BYTES);
        if (large && !largeBodies.tryTake(owner, room)) {
            bytes.giveBack(owner, cost);
            return shed.apply(OVERLOADED);
        }
        CompletableFuture<T> reply = call.get();
        var _ = reply.whenComplete((_, _) -> {
            bytes.giveBack(owner, cost);
            if (large) {
                largeBodies.giveBack(owner, room);
            }
        });
        return reply;
    }
}
