package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.pass.Pass;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Preloads;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/**
 * The copy's short way through what a {@link Preload} has stored: it sends only the records whose versions have changed. It goes
 * through the ranges once, and leaves one that it cannot finish to the next turn of the copy.
 */
final class PreloadCatchUp {
    private final StorePair ends;
    private final String basis;
    private final Set<Integer> ranges;
    private final Pass pass;

    private PreloadCatchUp(StorePair ends, String basis, List<Range> due) {
        this.ends = ends;
        this.basis = basis;
        ranges = due.stream().map(Range::id).collect(Collectors.toUnmodifiableSet());
        AtomicReference<List<Range>> unclaimed = new AtomicReference<>(due);
        pass = new Pass(Ranges.Pass.COPY, _ -> unclaimed.getAndSet(List.of()), this::catchUp);
    }

    static PreloadCatchUp none(StorePair ends) {
        return new PreloadCatchUp(ends, "", List.of());
    }

    /** For a link that is attached. */
    static PreloadCatchUp of(StorePair ends) {
        return Preload.basisOf(ends)
                .map(basis -> new PreloadCatchUp(ends, basis, next(ends).toCatchUp(basis)))
                .orElseGet(() -> none(ends));
    }

    boolean hasRanges() {
        return !ranges.isEmpty();
    }

    boolean covers(Range range) {
        return ranges.contains(range.id());
    }

    /** As {@link Mirror#copy}, but it counts versions. */
    int run(int size) {
        return pass.run(size);
    }

    private Optional<Pass.Reach> catchUp(Range range, int size) {
        Ranges.Chunk versions =
                ends.old().side().copies().preloads().orElseThrow().versions(range, size);
        ends.retryMisfits(next(ends).outdated(range, versions));
        return new Pass.Reach(versions.ends(), versions.parcel().size())
                .onlyIf(next(ends).noteCaughtUp(range, versions, basis));
    }

    private static Preloads next(StorePair ends) {
        return ends.next().side().copies().preloads().orElseThrow();
    }
}
