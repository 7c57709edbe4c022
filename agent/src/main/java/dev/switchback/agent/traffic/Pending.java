package dev.switchback.agent.traffic;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A request that waits for its turn.
 *
 * @param keys the records that it writes; none for a read
 * @param released completes when later writes to those records may be sent, which is at the reply if not sooner. A read
 *     is released once no group of writes need take it along.
 */
public record Pending(
        List<Operation> operations,
        List<List<String>> keys,
        int bytes,
        long arrivedNanos,
        CompletableFuture<DataReply> reply,
        CompletableFuture<Done> released) {
    /** Less than a router waits, so that its client hears "not applied" rather than "unknown". */
    public static final Duration PATIENCE = Duration.ofSeconds(4);

    public static Pending of(List<Operation> operations) {
        List<List<String>> keys = new ArrayList<>(operations.size());
        int bytes = 0;
        for (Operation operation : operations) {
            if (operation.kind() != Operation.Kind.GET) {
                keys.add(operation.key());
            }
            bytes += operation.bodyLength();
        }
        return new Pending(
                operations,
                keys.size() > 1 ? List.copyOf(new LinkedHashSet<>(keys)) : keys,
                bytes,
                System.nanoTime(),
                new CompletableFuture<>(),
                new CompletableFuture<>());
    }

    public boolean isWrite() {
        return !keys.isEmpty();
    }

    boolean isBatch() {
        return operations.size() > 1;
    }

    /** Empty unless it has had its reply, and that shows one record. */
    Optional<String> recordInReply() {
        return reply.getNow(null) instanceof DataReply.Served(var results) && results.size() == 1
                ? Optional.ofNullable(results.getFirst().record())
                : Optional.empty();
    }

    boolean expired() {
        return System.nanoTime() - arrivedNanos > PATIENCE.toNanos();
    }

    void answer(DataReply answer) {
        reply.complete(answer);
        release();
    }

    /** False if it had been released already. */
    boolean release() {
        return released.complete(new Done());
    }
}
