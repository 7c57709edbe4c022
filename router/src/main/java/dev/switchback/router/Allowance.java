package dev.switchback.router;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each shard, index or service may have waiting: a part of the budget, so that a stalled one leaves room for the
 * others, and what its {@link Gate} lets in. One for each event loop.
 */
final class Allowance<K> {
    static final Problem SHED =
            Problem.of(503, Budget.OVERLOADED, "too many requests are waiting for the store; nothing was applied");

    private static final Logger LOG = LoggerFactory.getLogger(Allowance.class);

    private final Map<Line<K>, Gate> gates = new HashMap<>();
    private final Duration patience;

    /** Reads and writes wait in different queues, so that quick reads would hide a backlog of writes. */
    private record Line<K>(K owner, boolean write) {}

    Allowance() {
        this(Gate.USUAL_PATIENCE);
    }

    Allowance(Duration patience) {
        this.patience = patience;
    }

    /** For refusing a request before its body is read. It may still be refused by {@link #run}. */
    void requireRoom(K owner, boolean write, Budget.Share share) {
        Gate gate = gates.get(new Line<>(owner, write));
        if (gate == null) {
            return;
        }
        long now = System.nanoTime();
        if (gate.refuses(now) || !share.mayWaitFor(owner)) {
            gate.noteNoRoom(now);
            throw new ProblemException(SHED);
        }
    }

    /** {@code work} must not throw. */
    <T> Future<T> run(K owner, boolean write, Budget.Share share, Supplier<Future<T>> work) {
        long entered = System.nanoTime();
        Line<K> line = new Line<>(owner, write);
        Gate gate = gates.computeIfAbsent(line, _ -> new Gate(entered, patience));
        if (gate.refuses(entered)) {
            return Future.failedFuture(new ProblemException(SHED));
        }
        Optional<Runnable> ended = share.waitFor(owner);
        if (ended.isEmpty()) {
            gate.noteNoRoom(entered);
            return Future.failedFuture(Budget.overloaded());
        }
        gate.enter();
        return work.get().andThen(outcome -> {
            ended.get().run();
            boolean wasShedding = gate.isShedding();
            leave(gate, entered, outcome.cause());
            if (gate.isShedding() && !wasShedding) {
                LOG.warn(
                        "shedding {} for {}, which come faster than they are served",
                        write ? "writes" : "reads",
                        owner);
            }
            if (gate.isIdle()) {
                gates.remove(line);
            }
        });
    }

    private static void leave(Gate gate, long entered, @Nullable Throwable failure) {
        if (failure == null || failure instanceof Forwarder.Refused) {
            gate.leaveServed(entered, System.nanoTime());
            return;
        }
        gate.leaveUnserved();
        if (failure instanceof ProblemException known && known.problem().code().equals(Budget.OVERLOADED)) {
            gate.noteNoRoom(System.nanoTime());
        }
    }
}
