package dev.switchback.agent.worker;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Retries a step that needs a lock, so that the step waits and the application does not. Between tries it waits,
 * outside any lock queue, for the transactions that were in its way.
 */
public record PatientStep(
        Sessions shard, Consumer<Optional<Blocker>> waiting, BooleanSupplier wanted, BooleanSupplier mayCancel) {
    private static final Duration FIRST_PATIENCE = Duration.ofMillis(25);

    /** The application queues behind a try. The store shortens any wait that could make it a deadlock's victim. */
    private static final Duration LONGEST_PATIENCE = Duration.ofMillis(800);

    /** For a machine so slow that some transaction always outlasts the other limit. It is less than a routed write waits. */
    private static final Duration LAST_RESORT = Duration.ofMillis(2_400);

    /** Where our own statements take this long, the application's transactions are slow too, and each try is dear. */
    private static final Duration SLOW_TRY = Duration.ofSeconds(2);

    /** For a step that ends an outage. It is less than a session waits for a reply. */
    private static final Duration LONGEST_INSISTENCE = Duration.ofSeconds(15);

    private static final Duration WORTH_TELLING = Duration.ofMillis(500);
    private static final Duration POLL = Duration.ofMillis(10);

    /** One try. */
    public interface Step {
        void accept(LockAttempt attempt) throws InterruptedException;
    }

    /** Returns when the step is done or no longer wanted. */
    public void run(Step step) throws InterruptedException {
        Duration patience = FIRST_PATIENCE;
        Duration lastOutlasted = Duration.ZERO;
        Duration needed = Duration.ZERO;
        long began = System.nanoTime();
        for (int number = 0; wanted.getAsBoolean(); number++) {
            long tryBegan = System.nanoTime();
            try {
                step.accept(new LockAttempt(number, patience).needing(needed));
                return;
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED) {
                    throw e;
                }
                Duration took = Duration.ofNanos(System.nanoTime() - tryBegan);
                if (e.holders().isEmpty() && System.nanoTime() - began > LONGEST_INSISTENCE.toNanos()) {
                    waiting.accept(Optional.of(Trouble.gettingNoFurther(e)));
                }
                Duration outlasted = outlast(e.holders(), began);
                // One slow transaction says nothing of the next, but two in a row do.
                patience = next(patience, number, took, outlasted, Collections.min(List.of(outlasted, lastOutlasted)));
                lastOutlasted = outlasted;
                needed = toOutlast(took.plus(outlasted));
                Thread.sleep(patience);
            }
        }
    }

    /** After a try that {@code took} so long, and whose holders went on for {@code outlasted}. */
    static Duration next(Duration patience, int number, Duration took, Duration outlasted, Duration usual) {
        boolean slowMachine = took.compareTo(SLOW_TRY) > 0;
        // Holders that end as soon as we let go were waiting for us, and more patience would only hurt them.
        if (!slowMachine && outlasted.compareTo(patience.dividedBy(2)) <= 0 && number % 8 != 7) {
            return patience;
        }
        Duration needed = Collections.max(List.of(patience, usual, slowMachine ? took.dividedBy(16) : Duration.ZERO));
        boolean onlyMoreWillDo =
                slowMachine && patience.compareTo(LONGEST_PATIENCE) >= 0 && outlasted.compareTo(LAST_RESORT) < 0;
        return Collections.min(List.of(needed.multipliedBy(2), onlyMoreWillDo ? LAST_RESORT : LONGEST_PATIENCE));
    }

    /** Behind transactions that no wait of ours could outlast, a longer wait would only stall the writers. */
    static Duration toOutlast(Duration lasted) {
        return lasted.compareTo(LONGEST_INSISTENCE) > 0
                ? Duration.ZERO
                : Collections.min(List.of(lasted.multipliedBy(2), LONGEST_INSISTENCE));
    }

    private Duration outlast(List<LockHolder> holders, long stepBegan) throws InterruptedException {
        long began = System.nanoTime();
        List<LockHolder> left = holders;
        while (!left.isEmpty() && wanted.getAsBoolean()) {
            boolean slow = System.nanoTime() - began > WORTH_TELLING.toNanos();
            if (System.nanoTime() - stepBegan > WORTH_TELLING.toNanos()) {
                waiting.accept(Optional.of(Blocker.of(
                        "held_up",
                        "waiting for the transactions of "
                                + left.stream()
                                        .map(LockHolder::description)
                                        .sorted()
                                        .collect(Collectors.joining(", ")),
                        "let them end, or end them with rollback --cancel-blockers")));
            }
            if (slow && mayCancel.getAsBoolean()) {
                left.forEach(shard::cancel);
            }
            Thread.sleep(slow ? POLL.multipliedBy(10) : POLL);
            left = shard.stillRunning(left);
        }
        return Duration.ofNanos(System.nanoTime() - began);
    }
}
