package dev.switchback.agent;

import dev.switchback.agent.worker.PatientStep;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One try at emptying some shards of the store that a move has left. Where many have moved into one, that one's agent has all of
 * them to clear, so it takes several at a time, and one that fails keeps none of the others waiting.
 */
final class Clearing {
    private static final int AT_ONCE = 8;

    private final StoreSpec store;
    private final IntFunction<MoveLeftovers> remnants;
    private final Consumer<Optional<Blocker>> waiting;
    private final BooleanSupplier wanted;
    private final BooleanSupplier mayCancel;
    private final Queue<Integer> left = new ConcurrentLinkedQueue<>();
    private final Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    Clearing(
            StoreSpec store,
            IntFunction<MoveLeftovers> remnants,
            Consumer<Optional<Blocker>> waiting,
            BooleanSupplier wanted,
            BooleanSupplier mayCancel) {
        this.store = store;
        this.remnants = remnants;
        this.waiting = waiting;
        this.wanted = () -> !stopped && wanted.getAsBoolean();
        this.mayCancel = mayCancel;
    }

    /** Returns once all are empty, or that is no longer wanted. It fails with the first failure. */
    void run(List<Integer> shards) throws InterruptedException {
        left.addAll(shards);
        List<Thread> others = IntStream.range(1, Math.min(shards.size(), AT_ONCE))
                .mapToObj(_ -> Thread.startVirtualThread(this::clearApart))
                .toList();
        try {
            clearWhatIsLeft();
            for (Thread other : others) {
                other.join();
            }
        } finally {
            stopped = true;
        }
        if (!failures.isEmpty()) {
            throw failures.element();
        }
    }

    private void clearApart() {
        try {
            clearWhatIsLeft();
        } catch (InterruptedException e) {
            failures.add(StoreException.notReady("the agent is stopping"));
        }
    }

    private void clearWhatIsLeft() throws InterruptedException {
        for (Integer shard = left.poll(); shard != null && wanted.getAsBoolean(); shard = left.poll()) {
            try {
                MoveLeftovers remnant = remnants.apply(shard);
                new PatientStep(remnant, waiting, wanted, mayCancel).run(remnant::remove);
            } catch (RuntimeException e) {
                failures.add(e instanceof StoreException refusal ? refusal.about(store.shardName(shard)) : e);
            }
        }
    }
}
