package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Siblings;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends each store of a link the records that it lacks, while both are reconciling at one epoch. */
public final class Reconciler {
    /** A misfit takes long to reject, and in a catch-up the writers wait behind it. */
    private static final int MISFITS_AT_ONCE = 100;

    private final StorePair ends;
    private final Epoch epoch;
    private final Suspects suspects;
    private @Nullable StoreException notTakenBack;

    public Reconciler(StorePair ends, Epoch epoch) {
        this.ends = ends;
        this.epoch = epoch;
        ends.courier().landWholeDeposit();
        this.suspects = new Suspects(ends, epoch);
    }

    /** Decides on what plain SQL wrote in an old store whose disk is from before the move. Nothing lands there until then. */
    public void settleUnfenced(List<Route> routes) {
        Journal old = ends.old().side().journal();
        List<Boolean> isAuthority = routes.stream()
                .map(route -> route.authority().equals(ends.old().layout()))
                .toList();
        for (List<List<String>> keys = old.unfenced(); !keys.isEmpty(); keys = old.unfenced()) {
            Ranges.Packed rivals = ends.next().side().journal().packRivals(epoch, keys);
            old.settleUnfenced(epoch, rivals.keys(), rivals.parcel(), isAuthority);
        }
    }

    /** {@code detach} is the move's last one. */
    public void dropAbandoned(@Nullable Epoch detach) {
        if (detach != null) {
            new Arbiter(ends, epoch).dropAbandoned(detach, suspects.oldHolds(detach));
        }
    }

    /** Completes each transaction of which a restored old store is to get a part from another link. */
    public void takeBackRiders(@Nullable Epoch detach) {
        Siblings old = ends.old().side().siblings().orElse(null);
        if (old == null) {
            return;
        }
        if (old.awaitsRiders()) {
            ends.next().side().siblings().ifPresent(next -> next.forEachRiders(old::keepRiders));
            old.noteAllRidersKept(epoch);
        }
        old.landRiders(epoch, suspects.lastInStep().max(detach == null ? Epoch.NONE : detach))
                .ifPresent(reason -> notTakenBack = cannotTakeBack(reason));
    }

    /** A restored new shard has just got its parts of transactions back, and another shard may have yet to get the rest. */
    public void renewRiders() {
        ends.old()
                .side()
                .siblings()
                .ifPresent(old ->
                        ends.next().side().siblings().ifPresent(next -> old.forEachRidersAfresh(next::keepRiders)));
    }

    /** Fails while the store has saved something that it could not take back, until an operator has seen to that. */
    public void requireNoUnsettledRepairs(End end) {
        end.side().siblings().flatMap(Siblings::unsettledRepairs).ifPresent(reason -> {
            throw new StoreException(StoreException.Kind.FAILED, "old_disk", reason, null);
        });
    }

    /** Has the later disk's records win where the versions are equal, if the earlier disk is wanted. Says whether it compared any. */
    public boolean compareContent(Predicate<End> wanted) {
        Optional<End> earlier = suspects.earlier().filter(wanted);
        earlier.ifPresent(new Arbiter(ends, epoch)::compareContent);
        return earlier.isPresent();
    }

    /** For a rollback. A detach has given up the loads from before it. */
    public void carryLoads(@Nullable Epoch detach) {
        ends.next()
                .side()
                .loads()
                .filter(_ -> !suspects.isOldUnfilled())
                .ifPresent(loads -> loads.seenAfter(detach == null ? Epoch.NONE : detach)
                        .ifPresent(due -> new Arbiter(ends, epoch).carryLoads(loads, due)));
    }

    /** Gives each store back the tombstones that the other one's disk is too old to have taken. The outbox must be drained. */
    public void recallDeletes() {
        for (End end : ends.both()) {
            suspects.outlivingAt(ends.other(end))
                    .forEach(page -> end.side().tombstones().recall(epoch, page));
        }
    }

    /** Sends the records of which this end has the higher version. The outbox must be drained. */
    public void send(End from) {
        send(from, suspects.aheadAt(from), ends.other(from).versions()::behindOn);
        if (from.equals(ends.next()) && suspects.isOldUnfilled()) {
            fillOld();
        }
    }

    /**
     * Ends a pass to the new store. That takes a record for a misfit if it comes before its parent, or before the one that gives up a
     * unique value, so those are sent again. The old store must have been compared.
     *
     * @param earlierOnesToo also the misfits that the store had before it fell behind, which may be too many for writers to wait for
     */
    public void storeHeldBack(boolean earlierOnesToo) {
        Siblings next = ends.next().side().siblings().orElse(null);
        boolean othersAreBehind = next != null && next.noteAllSent(epoch);
        if (earlierOnesToo) {
            resendWhileItHelps(ends.next().contents()::misfitsAfter);
        }
        if (next != null) {
            do {
                resendWhileItHelps(next::heldBackAfter);
            } while (!next.heldBackAfter(null, 1).isEmpty() && next.endHoldingBack(epoch, othersAreBehind));
        }
    }

    private void resendWhileItHelps(BiFunction<@Nullable List<String>, Integer, List<List<String>>> keysAfter) {
        long before = Long.MAX_VALUE;
        for (long tried = resend(keysAfter); tried > 0 && tried < before; tried = resend(keysAfter)) {
            before = tried;
        }
    }

    private long resend(BiFunction<@Nullable List<String>, Integer, List<List<String>>> keysAfter) {
        long sent = 0;
        for (List<List<String>> keys = keysAfter.apply(null, MISFITS_AT_ONCE);
                !keys.isEmpty();
                keys = keysAfter.apply(keys.getLast(), MISFITS_AT_ONCE)) {
            ends.old()
                    .versions()
                    .packToReconcile(epoch, keys)
                    .forEach(ends.next().side().outbox()::land);
            sent += keys.size();
        }
        return sent;
    }

    /** Whether the old store's disk has been found to be the earlier one, and no journal tells what it lacks. */
    public boolean isOldEarlier() {
        return suspects.earlier().filter(ends.old()::equals).isPresent();
    }

    private void fillOld() {
        if (!ends.next().ranges().isCopied()) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "old_disk",
                    ends.old().name() + " came back empty, and the copy in "
                            + ends.next().name() + " is not whole",
                    null);
        }
        send(ends.next(), suspects.recordsAt(ends.next()), ends.old().versions()::unknownAmong);
    }

    /** Once the other end has all that this one has, it must also know what was forgotten, or a later restore would bring it back. */
    public void passOnHorizon(End from) {
        End to = ends.other(from);
        List<Version> forgotten = suspects.forgottenAt(from);
        if (Suspects.isPast(forgotten, suspects.forgottenAt(to))) {
            to.side().tombstones().takeHorizon(epoch, forgotten);
        }
    }

    private void send(End from, Iterable<Parcel> pages, BiFunction<Epoch, Parcel, List<List<String>>> lacking) {
        End to = ends.other(from);
        for (Parcel page : pages) {
            List<List<String>> lost = lacking.apply(epoch, page);
            if (lost.isEmpty()) {
                continue;
            }
            ends.next().ranges().voidVerdict();
            if (to.equals(ends.old())) {
                to.side().siblings().ifPresent(Siblings::noteUnaskedMoves);
                new Arbiter(ends, epoch).keepUntoldRows(lost);
            }
            for (Parcel parcel : from.versions().packToReconcile(epoch, lost)) {
                land(to, parcel);
            }
        }
    }

    /** A record that a restored old store rejects may need one that comes later, so the pass goes on and fails at its end. */
    private void land(End to, Parcel parcel) {
        try {
            to.side().outbox().land(parcel);
        } catch (StoreException e) {
            if (!e.code().equals(StoreException.CANNOT_TAKE_BACK)) {
                throw e;
            }
            notTakenBack = e;
        }
    }

    /** Gives an earlier old disk the rows of new tables that the amendment had yet to carry. It must have been sent all else. */
    public void takeBackUncarried(@Nullable Amendment amendment) {
        Siblings old = ends.old().side().siblings().orElse(null);
        if (amendment != null
                && old != null
                && !ends.next().side().journal().disputes().holdsAmendedValues()
                && old.holdBackUncarried(epoch, amendment)) {
            // The next pass sends them on.
            throw old.storeHeldBack(epoch)
                    .map(Reconciler::cannotTakeBack)
                    .orElseGet(() -> StoreException.notReady("the old store has just taken back its new tables' rows"));
        }
    }

    /** What was rejected may fit as a whole. The next pass then finds nothing lacking. */
    public void requireAllTakenBack() {
        StoreException rejection = notTakenBack;
        if (rejection != null) {
            throw ends.old()
                    .side()
                    .siblings()
                    .flatMap(old -> old.storeHeldBack(epoch))
                    .map(Reconciler::cannotTakeBack)
                    .orElse(rejection);
        }
    }

    private static StoreException cannotTakeBack(String reason) {
        return new StoreException(StoreException.Kind.FAILED, StoreException.CANNOT_TAKE_BACK, reason, null);
    }
}
