package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.copy.Digests;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Disputes;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the records whose versions cannot say which store is right, while both are reconciling at one epoch. The store that
 * loses saves its rows, and the other one raises its version, so that the record then travels as any lost write does.
 */
public record Arbiter(StorePair ends, Epoch epoch) {
    private static final int CHUNK_RECORDS = 5_000;
    private static final int RECORDS_AT_ONCE = 500;

    /** An earlier disk stays closed until it has the amended definitions. It may have a partition that is gone, or lack a rule. */
    public void requireOneAmendment() {
        if (ends.old().amendment() != ends.next().amendment()) {
            throw StoreException.notReady(StorePair.BETWEEN_AMENDMENTS);
        }
    }

    /** Two acknowledged writes claim one record, and only an operator can say whether the link may serve with one of them. */
    public void requireDisplacedAccepted(@Nullable Epoch acceptedThrough) {
        if (ends.old()
                .side()
                .journal()
                .disputes()
                .hasDisplacedAfter(Objects.requireNonNullElse(acceptedThrough, Epoch.NONE))) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "old_disk",
                    "direct SQL on the restored disk of " + ends.old().name()
                            + " wrote records that had later writes, so the link stays closed; read what gave way, as displaced_writes says,"
                            + " and to go on without it run: switchback resume --accept-disks NAME",
                    null);
        }
    }

    /**
     * Finds what the earlier disk lacks of changes that raised no version: a truncation, a rewrite, a dropped partition, a load
     * with the triggers off. Only where the copy has passed can the new store tell.
     */
    void compareContent(End earlier) {
        boolean isMendable = earlier.equals(ends.next()) || ends.next().ranges().isCopied();
        for (Disputes.Span span : ends.next().side().journal().disputes().copied()) {
            forEachDifference(span, keys -> {
                if (!isMendable) {
                    throw held("lacks a change to record " + String.join("/", keys.getFirst())
                            + " that raised no version, and the copy, which could show it all of those, is not whole");
                }
                decide(ends.other(earlier), keys);
            });
        }
    }

    /** For a rollback that finds the new store closed: what was loaded there while it served has its way. */
    void carryLoads(Loads loads, Loads.Uncarried due) {
        compareContent(ends.old());
        loads.noteCarried(due, null);
    }

    /**
     * A store that is cut off goes on committing, and no client is told of those writes or shown them. So they give way to the old
     * store's records, which are the last acknowledged ones if its disk holds the detach.
     */
    void dropAbandoned(Epoch detach, boolean oldHoldsTheDetach) {
        Disputes next = ends.next().side().journal().disputes();
        List<List<String>> abandoned = next.abandoned(detach);
        if (abandoned.isEmpty()) {
            return;
        }
        if (!oldHoldsTheDetach) {
            throw held("is from before the detach, and " + ends.next().name()
                    + " has writes of which it cannot tell whether they were acknowledged");
        }
        abandoned.stream().gather(Gatherers.windowFixed(RECORDS_AT_ONCE)).forEach(keys -> {
            next.giveWay(epoch, keys);
            sendOldsOwn(keys);
        });
        next.forgetAbandoned(epoch, detach);
    }

    /**
     * Of the records that the old store is about to be sent, it keeps those whose rows hold more than a record tells, if the new
     * store has only that same record as a misfit. Verification gave those a version, and landing them would drop the rest. It saves
     * the rows of the other such records.
     */
    void keepUntoldRows(List<List<String>> due) {
        Contents old = ends.old().contents();
        if (ends.next().contents().misfitsAfter(null, 1).isEmpty()) {
            return;
        }
        for (Parcel parcel : old.parcels(due)) {
            for (List<String> key : keysOf(old.compare(parcel), Contents.Comparison::isUnfit)) {
                List<List<String>> one = List.of(key);
                if (isKeptAsAMisfit(one)) {
                    sendOldsOwn(one);
                } else {
                    old.saveRows(one);
                }
            }
        }
    }

    private boolean isKeptAsAMisfit(List<List<String>> oneUnfit) {
        Contents next = ends.next().contents();
        Parcel own = ends.old().contents().pack(oneUnfit);
        // An agent has room for one read at a time.
        try (var _ = ByteBudget.besideTheLastRead()) {
            return !next.compare(own).getFirst().isUnfit()
                    && ends.old().side().journal().disputes().haveSameRecords(own, next.pack(oneUnfit));
        }
    }

    private void sendOldsOwn(List<List<String>> keys) {
        ends.old().side().journal().disputes().prevail(epoch, keys);
        ends.old()
                .versions()
                .packToReconcile(epoch, keys)
                .forEach(ends.next().side().outbox()::land);
    }

    private void decide(End winner, List<List<String>> keys) {
        ends.next().ranges().voidVerdict();
        Disputes later = winner.side().journal().disputes();
        Disputes earlier = ends.other(winner).side().journal().disputes();
        later.prevail(
                epoch,
                later.holdsAmendedValues() ? earlier.giveWayWithOwed(epoch, keys) : earlier.giveWay(epoch, keys));
    }

    private void forEachDifference(Disputes.Span span, Consumer<List<List<String>>> action) {
        Digests digests = new Digests(ends);
        List<String> from = span.from();
        do {
            Contents.Digest chunk = ends.old().contents().digest(from, span.upto(), CHUNK_RECORDS);
            if (!digests.agreeOn(from, chunk)) {
                digests.unequal(from, chunk.ends()).stream()
                        .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                        .forEach(keys -> forEachDifference(ends.old(), keys, action));
            }
            ends.next().contents().misfits(from, chunk.ends()).stream()
                    .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                    .forEach(keys -> forEachDifferentMisfit(keys, action));
            from = chunk.ends();
        } while (!Objects.equals(from, span.upto()));
    }

    /**
     * A misfit has no rows in the new store, so the old one judges the record that is kept there. Rows that hold more than a record
     * tells would differ from it though nothing had changed, so of those only the record counts.
     */
    private void forEachDifferentMisfit(List<List<String>> misfits, Consumer<List<List<String>>> action) {
        Contents old = ends.old().contents();
        for (Parcel parcel : old.parcels(misfits)) {
            List<Contents.Comparison> withItself = old.compare(parcel);
            List<List<String>> whole = keysOf(withItself, itself -> itself.kind() == null);
            if (!whole.isEmpty()) {
                forEachDifference(ends.next(), whole, action);
            }
            List<List<String>> retold = keysOf(withItself, itself -> itself.isUnfit() && isToldOtherwise(itself.key()));
            if (!retold.isEmpty()) {
                action.accept(retold);
            }
        }
    }

    private boolean isToldOtherwise(List<String> key) {
        Contents old = ends.old().contents();
        Parcel kept = ends.next().contents().pack(List.of(key));
        Contents.Comparison versions = old.compare(kept).getFirst();
        try (var _ = ByteBudget.besideTheLastRead()) {
            return versions.theirs().equals(versions.ours())
                    && !ends.old().side().journal().disputes().haveSameRecords(kept, old.pack(List.of(key)));
        }
    }

    private void forEachDifference(End sender, List<List<String>> suspects, Consumer<List<List<String>>> action) {
        for (Parcel parcel : sender.contents().parcels(suspects)) {
            List<List<String>> keys =
                    keysOf(ends.other(sender).contents().compare(parcel), Contents.Comparison::differsAtOneVersion);
            if (!keys.isEmpty()) {
                action.accept(keys);
            }
        }
    }

    private static List<List<String>> keysOf(List<Contents.Comparison> all, Predicate<Contents.Comparison> wanted) {
        return all.stream().filter(wanted).map(Contents.Comparison::key).toList();
    }

    private StoreException held(String why) {
        return new StoreException(
                StoreException.Kind.FAILED,
                "old_disk",
                "the disk of " + ends.old().name() + " " + why
                        + "; to serve it as it is, run: switchback rollback --detach --old-store-lost-nothing NAME",
                null);
    }
}
