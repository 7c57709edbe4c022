package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The fences of one end of a link.
 *
 * @param valid they were recorded in this run of the server; otherwise they count for nothing
 * @param readmit the epoch of the last readmit
 * @param reconciling that readmit has not yet ended here
 * @param fences one for each slice
 * @param sequences how far its sequences have come, in the store's own notation
 * @param peerSequences how far it knows the other store's to have come
 */
public record Standing(
        boolean valid, Epoch readmit, boolean reconciling, List<Fence> fences, String sequences, String peerSequences) {

    /**
     * One slice's fence.
     *
     * @param authority else it is the mirror
     * @param alone an authority with no mirror
     * @param declined an epoch at which it will never open
     */
    public record Fence(Epoch epoch, boolean authority, boolean alone, Epoch declined) {}

    public boolean hasSequences() {
        return !sequences.equals("{}");
    }

    /** An old store that serves while the new one has yet to catch up. It stays so through a restart. */
    public boolean suspended() {
        return reconciling && fences.stream().allMatch(Fence::authority);
    }

    /** Whether it serves a slice at an earlier epoch than the one given for that slice. */
    public boolean isOpenBelow(List<Epoch> epochs) {
        return valid
                && IntStream.range(0, fences.size())
                        .anyMatch(bucket -> fences.get(bucket).authority()
                                && epochs.get(bucket).isAfter(fences.get(bucket).epoch()));
    }

    public Epoch highestEpoch() {
        return fences.stream().map(Fence::epoch).reduce(Epoch.NONE, Epoch::max);
    }

    public boolean alone() {
        return fences.stream().allMatch(Fence::alone);
    }
}
