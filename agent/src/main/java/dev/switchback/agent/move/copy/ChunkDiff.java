package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records behind a chunk whose digests differ. The stores are read at different moments, so only records at
 * equal versions are compared. One that is in flight must arrive, and is read back as it lands. The chunk's misfits
 * are tried again first, since one may only have arrived before the record that made room for it.
 *
 * @param readmit the new store's last one when the chunk's range was read
 * @param repair present if it is to mend what it finds
 */
record ChunkDiff(StorePair ends, Epoch readmit, MigrationOrders.@Nullable RepairSource repair) {

    private static final int RECORDS_AT_ONCE = 500;

    /** Each one that fails again costs the link's writers about a millisecond. */
    private static final int MISFITS_AT_ONCE = 10;

    private static final String BEHIND = "one store lacks a write";

    Map<List<String>, String> differences(@Nullable List<String> from, @Nullable List<String> upto) {
        ends.next().contents().misfits(from, upto).stream()
                .gather(Gatherers.windowFixed(MISFITS_AT_ONCE))
                .forEach(ends::retryMisfits);
        Map<List<String>, String> differences = new LinkedHashMap<>();
        new Digests(ends)
                .unequal(from, upto).stream()
                        .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                        .forEach(keys -> differences.putAll(examine(keys)));
        return differences;
    }

    List<List<String>> differingAmong(List<List<String>> keys) {
        return List.copyOf(examine(keys).keySet());
    }

    private Map<List<String>, String> examine(List<List<String>> keys) {
        Map<List<String>, String> found = compare(keys);
        List<List<String>> unfit = found.entrySet().stream()
                .filter(each -> each.getValue().equals(Contents.Comparison.UNFIT))
                .map(Map.Entry::getKey)
                .toList();
        if (!unfit.isEmpty()) {
            // The copy does not read back what it stores. Sent again, these become misfits, which clear by themselves.
            // That comes before a repair, which would take the altered copy for the right one.
            ends.old().contents().resend(unfit);
            ends.settle();
            found = compare(found.keySet());
        }
        if (repair == null || found.isEmpty()) {
            return found;
        }
        mend(found.keySet());
        ends.settle();
        return compare(found.keySet());
    }

    private Map<List<String>, String> compare(Collection<List<String>> keys) {
        Map<List<String>, String> found = new LinkedHashMap<>();
        Map<List<String>, Version> inFlight = new LinkedHashMap<>();
        for (Contents.Comparison each : look(ends, keys)) {
            if (!each.theirs().equals(each.ours())) {
                inFlight.put(each.key(), Collections.max(List.of(each.theirs(), each.ours())));
            } else if (each.kind() != null) {
                found.put(each.key(), each.kind());
            }
        }
        if (!inFlight.isEmpty()) {
            ends.settle();
            requireNoSuspension();
            for (Contents.Comparison each : look(ends, inFlight.keySet())) {
                Version lower = Collections.min(List.of(each.theirs(), each.ours()));
                // Equal records, of which one has no version, are those of a tombstone that has been collected.
                boolean collected = lower.counter() == 0 && each.kind() == null;
                if (!collected && lower.compareTo(Objects.requireNonNull(inFlight.get(each.key()))) < 0) {
                    found.put(each.key(), BEHIND);
                } else if (each.theirs().equals(each.ours()) && each.kind() != null) {
                    found.put(each.key(), each.kind());
                }
            }
        }
        return found;
    }

    static List<Contents.Comparison> look(StorePair ends, Collection<List<String>> keys) {
        List<Contents.Comparison> compared = new ArrayList<>();
        for (Parcel parcel : ends.old().contents().parcels(keys)) {
            compared.addAll(ends.next().contents().compare(parcel));
        }
        return compared;
    }

    /** Only a slice's authority gives versions, so it acts whichever store is taken to be right. */
    private void mend(Collection<List<String>> keys) {
        ends.both().forEach(end -> end.contents().saveRows(keys));
        for (End end : ends.both()) {
            boolean isRight = repair == MigrationOrders.RepairSource.AUTHORITY
                    || (repair == MigrationOrders.RepairSource.OLD) == end.equals(ends.old());
            if (isRight) {
                end.contents().resend(keys);
            } else {
                for (Parcel theirs : ends.other(end).contents().parcels(keys)) {
                    requireNoReadmit();
                    end.contents().takeBack(theirs);
                }
            }
        }
    }

    /** A suspension empties the outbox, and its records have not arrived for that. */
    private void requireNoSuspension() {
        if (ends.old().fences().read().filter(Standing::suspended).isPresent()) {
            throw StoreException.notReady("the new store is suspended");
        }
    }

    /** A restored store may lack records that the copy has yet to bring again, and a repair would take them as deleted. */
    private void requireNoReadmit() {
        if (ends.next()
                .fences()
                .read()
                .filter(held -> held.valid() && held.readmit().equals(readmit))
                .isEmpty()) {
            throw StoreException.notReady("a store has restarted under the repair");
        }
    }
}
