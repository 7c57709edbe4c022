package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Tombstones;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records in which the stores of a link may differ at a readmit, as pages of versions. Where the disks have a mark in common
 * those are the ones that the journals name after it, and otherwise all.
 */
final class Suspects {
    private final StorePair ends;
    private final Epoch epoch;
    private final Journal.Past ofOld;
    private final Journal.Past ofNew;
    private final Journal.@Nullable Mark common;

    Suspects(StorePair ends, Epoch epoch) {
        this.ends = ends;
        this.epoch = epoch;
        ofOld = ends.old().side().journal().past();
        ofNew = ends.next().side().journal().past();
        common = ofOld.marks().reversed().stream()
                .flatMap(one -> ofNew.marks().stream().flatMap(other -> shared(one, other).stream()))
                .findFirst()
                .orElse(null);
    }

    /** The earlier of the two, since either disk may have gone its own way from its own. */
    private static Optional<Journal.Mark> shared(Journal.Mark ofOld, Journal.Mark ofNew) {
        long inOld = Math.min(ofOld.inOld(), ofNew.inOld());
        long inNew = Math.min(ofOld.inNew(), ofNew.inNew());
        return ofOld.readmit().equals(ofNew.readmit()) && ofOld.wholeAfter() <= inOld && ofNew.wholeAfter() <= inNew
                ? Optional.of(new Journal.Mark(ofOld.readmit(), inOld, inNew, 0))
                : Optional.empty();
    }

    /** This end's versions, wherever it may have the higher one. */
    Iterable<Parcel> aheadAt(End end) {
        boolean isOld = end.equals(ends.old());
        Journal.Mark mark = common;
        if (mark != null) {
            return () -> changedAt(end, mark).iterator();
        }
        // What the old store has not written since the move began is the copy's to bring, unless the copy was of
        // another disk.
        return writtenAt(
                end,
                isOld && !ofNew.first().isAfter(ofOld.last())
                        ? new Epoch(ends.next().layout().value())
                        : Epoch.NONE.next());
    }

    private Iterable<Parcel> writtenAt(End end, Epoch since) {
        return () ->
                pages(from -> end.versions().listVersions(epoch, since, from)).iterator();
    }

    /** The end whose disk is the earlier one, if no journal tells what it has missed. */
    Optional<End> earlier() {
        if (common != null || isOldUnfilled()) {
            return Optional.empty();
        }
        if (ofOld.isBefore(ofNew) || ofNew.isBefore(ofOld)) {
            return Optional.of(ofOld.isBefore(ofNew) ? ends.old() : ends.next());
        }
        // An amendment that sent nothing has moved no mark.
        List<End> unpaid = ends.both().stream()
                .filter(end -> !end.side().journal().disputes().holdsAmendedValues())
                .toList();
        return unpaid.size() == 1 ? Optional.of(unpaid.getFirst()) : Optional.empty();
    }

    /** The last readmit that either disk knows to have ended. */
    Epoch lastInStep() {
        return ofOld.last().max(ofNew.last());
    }

    /** Whether the old store's disk is from this detach or later. */
    boolean oldHolds(Epoch detach) {
        return ofOld.last().isAfter(detach) || (ofOld.isBrokenOff() && !ofOld.isBefore(ofNew));
    }

    /** Whether the old store may lack even the records that nobody has written. */
    boolean isOldUnfilled() {
        return ofOld.isUnfilled();
    }

    Iterable<Parcel> recordsAt(End end) {
        return () ->
                pages(from -> end.side().tombstones().listRecords(epoch, from)).iterator();
    }

    /** This end's records, wherever the other one may have forgotten that they were deleted. */
    Iterable<Parcel> outlivingAt(End end) {
        // It has every delete from before its last mark.
        Epoch reached = (end.equals(ends.old()) ? ofOld : ofNew).last();
        if (!isPast(forgottenAt(ends.other(end)), horizonAt(end, reached))) {
            return List.of();
        }
        Journal.Mark mark = common;
        if (mark == null) {
            return recordsAt(end);
        }
        return () -> Stream.concat(changedAt(ends.old(), mark), changedAt(ends.next(), mark))
                .map(page -> end.side().journal().recordsAmong(epoch, page))
                .iterator();
    }

    /** For each slice, a version up to which this end may have no tombstones. The new store has none from before its first mark. */
    List<Version> forgottenAt(End end) {
        return horizonAt(end, end.equals(ends.old()) ? Epoch.NONE : ofNew.first());
    }

    static boolean isPast(List<Version> horizon, List<Version> other) {
        return IntStream.range(0, horizon.size())
                .anyMatch(bucket -> horizon.get(bucket).compareTo(other.get(bucket)) > 0);
    }

    static List<Version> horizonAt(End end, Epoch reached) {
        Tombstones.Horizon horizon = end.side().tombstones().horizon();
        return IntStream.range(0, Slicing.BUCKETS)
                .mapToObj(bucket -> horizon.of(bucket, reached))
                .toList();
    }

    private Stream<Parcel> changedAt(End end, Journal.Mark mark) {
        long marked = end.equals(ends.old()) ? mark.inOld() : mark.inNew();
        return pages(from -> end.side()
                .journal()
                .listChanged(epoch, mark.readmit(), from == null ? marked : Long.parseLong(from.getFirst())));
    }

    private static Stream<Parcel> pages(Function<@Nullable List<String>, Ranges.Chunk> after) {
        return Stream.iterate(
                        Optional.of(after.apply(null)),
                        Optional::isPresent,
                        page -> page.map(Ranges.Chunk::ends).map(after))
                .map(page -> page.orElseThrow().parcel())
                .filter(page -> page.size() > 0);
    }
}
