package dev.switchback.agent.move.stream;

import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a link's sealed transactions that their holders have left, as the old store has decided them. It needs no controller, what it
 * remembers is only for status, and any number may run. Its times only spare healthy holders: to take one for dead is safe.
 */
public final class Resolver {
    private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);

    private static final Duration ORPHANED_AFTER = Duration.ofSeconds(1);
    private static final Duration LONGEST_DRAIN_POLL = Duration.ofMillis(20);

    private final int link;
    private final String oldName;
    private final Decisions decisions;
    private final Seals seals;
    private final SealWatch watch;
    private final AtomicBoolean resolving = new AtomicBoolean();
    private volatile @Nullable String unresolved;
    private volatile long rolledForward;
    private volatile OptionalInt heldUpBy = OptionalInt.empty();
    private volatile boolean retired;

    public Resolver(int link, String oldName, Decisions decisions, Seals seals, SealWatch watch) {
        this.link = link;
        this.oldName = oldName;
        this.decisions = decisions;
        this.seals = seals;
        this.watch = watch;
    }

    /** Has the server's passes cover this link for some seconds. */
    public void keepRunning() {
        if (!retired) {
            watch.want(this);
        }
    }

    void retire() {
        retired = true;
    }

    boolean isRetired() {
        return retired;
    }

    int link() {
        return link;
    }

    Seals seals() {
        return seals;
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

    /** Takes what a pass has found. It does not wait, since the old shard may hang, and the pass is the other links' too. */
    void take(Seals.InFlight seen) {
        note(seen);
        if (seen.transactions().stream().noneMatch(Resolver::isOrphan)) {
            unresolved = null;
        } else if (resolving.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    resolveOrphans(seen);
                } catch (RuntimeException e) {
                    // A later pass tries again, or finds that the trouble is over.
                    keepRunning();
                    LockSupport.parkNanos(SealWatch.pauseAfter(e).toNanos());
                } finally {
                    resolving.set(false);
                }
            });
        }
    }

    /** With no more passes, nothing would tell of their end. */
    void forgetTroubles() {
        unresolved = null;
        heldUpBy = OptionalInt.empty();
    }

    private Seals.InFlight look() {
        Seals.InFlight seen = seals.look();
        note(seen);
        return seen;
    }

    private void note(Seals.InFlight seen) {
        rolledForward = seen.rolledForward();
        heldUpBy = seen.heldUpBy();
    }

    private static boolean isOrphan(Seals.Unfinished sealed) {
        return sealed.state() == Seals.State.LOST
                || (sealed.state() == Seals.State.PREPARED && sealed.age().compareTo(ORPHANED_AFTER) >= 0);
    }

    /** One that fails keeps none of the others waiting, since it may need rows that they hold. */
    private void resolveOrphans(Seals.InFlight seen) {
        StoreException failure = null;
        for (Seals.Unfinished each : seen.transactions()) {
            try {
                if (each.state() == Seals.State.LOST) {
                    resolveLost(each);
                } else if (isOrphan(each)) {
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
