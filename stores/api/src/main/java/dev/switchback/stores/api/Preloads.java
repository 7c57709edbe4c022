package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.PlainRows.Outcome;
import dev.switchback.stores.api.PlainRows.Share;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Ranges.Range;
import java.util.List;
import java.util.Optional;

/**
 * {@link PlainRows} that reach the new store before it is attached, and the short way for the copy to pass them afterwards.
 * They do not count as copied, and {@link Copies#copyIn} replaces any that it meets.
 */
public interface Preloads {
    /**
     * In the old store. While it stays the same, a record changes only together with its version. Empty if this store's
     * functions know no preload.
     */
    Optional<String> basis();

    /** As {@link Ranges#divide}, in the first readmit. It leaves the last range, which has no end, uncopied. */
    void divide(Epoch readmit, Ranges.Survey survey);

    /** As {@link PlainRows#copyOut}, for links that are served alone. Each share has its digest. */
    List<Share> read(Range range, int size, List<Integer> links);

    /** Compares what it has stored with the share's digest, too. It declines if any of the chunk's records has landed. */
    Outcome store(Range range, Share share, String basis);

    /** Leaves the rest of the range to the copy. */
    void giveUp(Range range);

    /** What was preloaded on this basis and has yet to be passed. */
    List<Range> toCatchUp(String basis);

    /** In the old store, once it is attached: about so many versions from the start of the range. */
    Chunk versions(Range range, int size);

    /** The keys that were preloaded at other versions, and have not landed since. */
    List<List<String>> outdated(Range range, Chunk versions);

    /** Once those have landed. The stretch is then copied, and verified if its digests agreed. False if it has moved on. */
    boolean noteCaughtUp(Range range, Chunk versions, String basis);
}
