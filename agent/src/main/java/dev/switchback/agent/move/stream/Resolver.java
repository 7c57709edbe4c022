package dev.switchback.agent.move.stream;

import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the sealed transactions that their holders have left, as the old store has decided them. It needs no controller, what it
 * remembers is only for status, and any number may run. Its times only spare healthy holders: to take one for dead is safe.
 */
public final class Resolver {
    private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);

    private static final Duration BETWEEN_PASSES = Duration.ofMillis(200);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);
    private static final Duration ORPHANED_AFTER = Duration.ofSeconds(1);

    /** Longer than a write is tried, so that one which a lost commit holds up sees that resolved. */
    private static final Duration WANTED_FOR = Duration.ofSeconds(5);

    private static final Duration LONGEST_DRAIN_POLL = Duration.ofMillis(20);

    private final String oldName;
    private final Decisions decisions;
    private final Seals seals;
    private volatile @Nullable String unresolved;
    private volatile long rolledForward;
    private volatile OptionalInt heldUpBy = OptionalInt.empty();
    private long wantedUntilNanos;
    private boolean running;
    private boolean retired;

    public Resolver(String oldName, Decisions decisions, Seals seals) {
        this.oldName = oldName;
        this.decisions = decisions;
        this.seals = seals;
    }

    /** Has passes go on for some seconds, on a thread of their own, so that a store which hangs holds up nothing else. */
    public synchronized void keepRunning() {
        wantedUntilNanos = System.nanoTime() + WANTED_FOR.toNanos();
        if (!running && !retired) {
            running = true;
            Thread.startVirtualThread(this::run);
        }
    }

    synchronized void retire() {
        retired = true;
    }

    /**
     * Returns once each transaction that is sealed now has ended, and is in the new store if it is in the old one. Empty if that
     * takes longer than this. It fails if the new store has restarted, since that forgets which commits were lost.
     */
    Optional<Seals.InFlight> drain(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Seals.InFlight first = look();
        List<Long> awaited = first.transactions().stream()
                .map(each -> each.seal().transaction())
                .toList();
        long pauseMillis = 1;
        for (Seals.InFlight now = first; ; now = look()) {
            if (now.epochs().isEmpty() || !now.admittedAt().equals(first.admittedAt())) {
                throw StoreException.notReady("the new store has restarted");
            }
            if (now.transactions().stream()
                    .noneMatch(each -> awaited.contains(each.seal().transaction()))) {
                return Optional.of(now);
            }
            if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
                return Optional.empty();
            }
            resolveOrphans(now);
            LockSupport.parkNanos(Duration.ofMillis(pauseMillis).toNanos());
            pauseMillis = Math.min(2 * pauseMillis, LONGEST_DRAIN_POLL.toMillis());
        }
    }

    /** Why a transaction that has lost its holder is still in the way, if one is. */
    public Optional<String> trouble() {
        return Optional.ofNullable(unresolved);
    }

    /** The link whose commit in doubt keeps some of this one's writers from committing, if one does. */
    public OptionalInt heldUpBy() {
        return heldUpBy;
    }

    /** How many commits the new server has lost and been given back since it was admitted, as far as has been seen. */
    public long rolledForward() {
        return rolledForward;
    }

    private void run() {
        while (isWanted()) {
            Duration pause = BETWEEN_PASSES;
            try {
                resolveOrphans(look());
            } catch (StoreException e) {
                pause = e.kind() == StoreException.Kind.CONTENDED ? BETWEEN_PASSES : AFTER_A_FAILURE;
            } catch (RuntimeException e) {
                LOG.error("a pass over the sealed transactions failed", e);
                pause = AFTER_A_FAILURE;
            }
            LockSupport.parkNanos(pause.toNanos());
        }
    }

    private synchronized boolean isWanted() {
        running = !retired && System.nanoTime() - wantedUntilNanos < 0;
        unresolved = running ? unresolved : null;
        heldUpBy = running ? heldUpBy : OptionalInt.empty();
        return running;
    }

    private Seals.InFlight look() {
        Seals.InFlight seen = seals.look();
        rolledForward = seen.rolledForward();
        heldUpBy = seen.heldUpBy();
        return seen;
    }

    /** One that fails keeps none of the others waiting, since it may need rows that they hold. */
    private void resolveOrphans(Seals.InFlight seen) {
        StoreException failure = null;
        for (Seals.Unfinished each : seen.transactions()) {
            try {
                if (each.state() == Seals.State.LOST) {
                    resolveLost(each);
                } else if (each.state() == Seals.State.PREPARED && each.age().compareTo(ORPHANED_AFTER) >= 0) {
                    seals.finish(each, hasLanded(each));
                }
            } catch (StoreException e) {
                failure = e;
            }
        }
        unresolved = failure == null ? null : failure.getMessage();
        if (failure != null) {
            throw failure;
        }
    }

    private void resolveLost(Seals.Unfinished lost) {
        boolean landed = hasLanded(lost);
        if (landed) {
            try {
                seals.rollForward(lost, decisions.recordsOf(lost.seal()));
            } catch (StoreException e) {
                if (e.kind() == StoreException.Kind.REJECTED) {
                    seals.askForReadmit(lost);
                }
                throw e;
            }
            LOG.warn(
                    "transaction {} was lost after {} had taken it, and its records have been copied from there",
                    lost.seal().transaction(),
                    oldName);
        }
        seals.release(lost, landed);
    }

    private boolean hasLanded(Seals.Unfinished orphan) {
        try {
            return switch (decisions.decide(orphan.seal())) {
                case Verdict.Yes _ -> true;
                case Verdict.No _, Verdict.NotLanded _ -> false;
                case Verdict.Unknown(String why) -> throw StoreException.notReady(why);
            };
        } catch (StoreException e) {
            throw e.about(oldName);
        }
    }
}
