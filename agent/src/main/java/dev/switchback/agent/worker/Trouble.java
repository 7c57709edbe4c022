package dev.switchback.agent.worker;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one activity on a shard is waiting for or has failed with. It counts only for the orders that it arose under. */
public final class Trouble {
    private static final Logger LOG = LoggerFactory.getLogger(Trouble.class);

    /** A step can fail once because another one replaced the functions under it. */
    private static final int FAILURES_THAT_COUNT = 3;

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    /** Chunks give way to writers all the time. Only a run of them with no progress between is worth telling. */
    private static final int YIELDS_THAT_COUNT = 20;

    /** It says the least, and any other trouble may be its cause. */
    static final String NO_PROGRESS = "no_progress";

    /** About ten seconds. Most waits end sooner, and by themselves. */
    private static final int WAITS_THAT_COUNT = 15;

    private static final Blocker CHUNK_HELD_UP =
            Blocker.of("held_up", "waiting for records that another transaction has locked", "let it end");

    /** For the waits that are worth telling, by their codes. */
    private static final Map<String, String> WAYS_ON = Map.of(
            StoreException.OTHER_LINKS,
            "bring those shards back",
            StoreException.INDEX_FOLLOWING,
            "wait, or see that index's status");

    private final String subject;
    private @Nullable Blocker blocker;
    private @Nullable Object orders;
    private int failures;
    private boolean wasOutage;
    private int yields;

    Trouble(String subject) {
        this.subject = subject;
    }

    /** Runs the task, and remembers how it failed if it does. */
    void watch(Object currentOrders, Loops.Task task) throws InterruptedException {
        try (var _ = ByteBudget.FOR_BACKGROUND.enter()) {
            begin(currentOrders);
            task.run();
            succeed();
        } catch (StoreException | ProblemException e) {
            Thread.sleep(PAUSE_AFTER_FAILURE.multipliedBy(Math.min(fail(e), 10)));
        } catch (RuntimeException bug) {
            // Its message may quote a record.
            fail(new IllegalStateException(
                    "the agent has failed with " + bug.getClass().getSimpleName() + "; its log has more"));
            throw bug;
        }
    }

    /** For a task that may run for hours: each chunk that gets somewhere shows that the trouble is over. */
    public IntUnaryOperator following(IntUnaryOperator chunk) {
        return size -> {
            try {
                int records = chunk.applyAsInt(size);
                if (records > 0) {
                    succeed();
                }
                return records;
            } catch (StoreException e) {
                if (e.kind() == StoreException.Kind.CONTENDED) {
                    noteYield();
                }
                throw e;
            }
        };
    }

    private synchronized void noteYield() {
        if (++yields >= YIELDS_THAT_COUNT) {
            blocker = CHUNK_HELD_UP;
        }
    }

    public synchronized void waitFor(Optional<Blocker> next) {
        blocker = next.orElse(null);
    }

    synchronized Optional<Blocker> under(Object currentOrders) {
        return isUnder(currentOrders) ? Optional.ofNullable(blocker) : Optional.empty();
    }

    synchronized boolean isUnder(Object currentOrders) {
        return currentOrders.equals(orders);
    }

    private synchronized void begin(Object currentOrders) {
        if (!currentOrders.equals(orders)) {
            orders = currentOrders;
            succeed();
        }
    }

    private synchronized void succeed() {
        blocker = null;
        failures = 0;
        yields = 0;
    }

    private synchronized int fail(RuntimeException failure) {
        StoreException.Kind kind = failure instanceof StoreException store ? store.kind() : StoreException.Kind.FAILED;
        String message = String.valueOf(failure.getMessage());
        // An outage is no strike against the step that is tried after it.
        boolean outage = kind == StoreException.Kind.UNREACHABLE || kind == StoreException.Kind.LOST;
        failures = outage == wasOutage ? failures + 1 : 1;
        wasOutage = outage;
        Blocker next = switch (kind) {
            case UNREACHABLE, LOST ->
                Blocker.of(
                        "store_unreachable",
                        message,
                        failure instanceof StoreException store && store.code().equals(StoreException.WRONG_SHARD)
                                ? "run: switchback readdress SHARD URL, or mend the name or pooler that the URL names"
                                : "bring the server back; the work resumes by itself");
            case CONTENDED, NOT_READY -> failure instanceof StoreException store ? waitingFor(store) : blocker;
            case REJECTED, FAILED -> failures < FAILURES_THAT_COUNT ? blocker : halt(failure, message);
        };
        if (next != null && !next.equals(blocker)) {
            LOG.warn("{}: {}", subject, next.message());
        }
        blocker = next;
        return failures;
    }

    private @Nullable Blocker waitingFor(StoreException wait) {
        String wayOn = WAYS_ON.get(wait.code());
        if (wayOn != null && failures >= FAILURES_THAT_COUNT) {
            return Blocker.of(wait.code(), String.valueOf(wait.getMessage()), wayOn);
        }
        return failures >= WAITS_THAT_COUNT ? gettingNoFurther(wait) : blocker;
    }

    static Blocker gettingNoFurther(StoreException wait) {
        return Blocker.of(
                NO_PROGRESS,
                "a step gets no further: " + wait.getMessage(),
                "it is tried again; see that every store, agent and controller is up, and end any long transaction there");
    }

    private static Blocker halt(RuntimeException failure, String message) {
        if (failure instanceof StoreException store && store.code().equals(StoreException.CANNOT_TAKE_BACK)) {
            // No rollback is possible until it has.
            return Blocker.of(
                    "step_failed", message, "mend what rejects it in the old store; see docs/move-recovery.md");
        }
        return failure instanceof ProblemException refused
                        && AliasCodes.ALL.contains(refused.problem().code())
                ? refused.problem().blockers().getFirst()
                : Blocker.of(
                        "step_failed", message, "remove the cause, and the step is tried again; or run rollback --all");
    }
}
