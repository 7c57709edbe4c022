package dev.switchback.agent.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Standing;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps moving a link's marks up to the ends of its journals, so that a readmit has little to compare, and the controllers know how far it has come. */
public final class LinkMarks {
    private static final Duration BETWEEN_AT_REST = Duration.ofSeconds(15);
    private static final Duration DRAIN_PATIENCE = Duration.ofMillis(500);
    private static final long LEAST_KEPT = 100_000;

    private final StorePair ends;
    private volatile @Nullable LinkMark marked;
    private long dueNanos = System.nanoTime();
    private @Nullable Epoch restingAt;

    public LinkMarks(StorePair ends) {
        this.ends = ends;
    }

    /** A link is {@code quiet} while neither store takes writes. One mark then does for long, unless its epoch moves on. */
    public void markIfDue(boolean quiet, Epoch epoch, ChorePace pace) {
        restingAt = quiet && epoch.equals(restingAt) ? epoch : null;
        if (System.nanoTime() - dueNanos >= (restingAt == null ? 0 : BETWEEN_AT_REST.toNanos())) {
            dueNanos = System.nanoTime() + pace.betweenNotes().toNanos();
            // The glances miss a write that is carried at once.
            LinkMark before = marked;
            restingAt = mark() && quiet && Objects.equals(before, marked) ? epoch : null;
        }
    }

    /** The last one that this has set in both stores. */
    @Nullable
    public LinkMark last() {
        return marked;
    }

    /** The later of the last marks that the two disks have. The end of a readmit counts as its first. */
    public LinkMark onDisks(Standing ofOld, Standing ofNew) {
        return later(onDisk(ends.old(), ofOld), onDisk(ends.next(), ofNew));
    }

    public static LinkMark onDisk(End end, Standing standing) {
        return end.side().journal().past().marks().stream()
                .map(mark -> new LinkMark(mark.readmit(), mark.inOld(), mark.inNew()))
                .reduce(
                        standing.reconciling() ? LinkMark.NONE : new LinkMark(standing.readmit(), 0, 0),
                        LinkMarks::later);
    }

    private static LinkMark later(LinkMark one, LinkMark other) {
        return one.reaches(other) ? one : other;
    }

    /** False if the stores are not in step. */
    public boolean mark() {
        Epoch readmit = ends.next().fences().read().map(Standing::readmit).orElse(null);
        if (readmit == null) {
            return false;
        }
        Journal old = ends.old().side().journal();
        Journal next = ends.next().side().journal();
        Long inOld = old.end(readmit).orElse(null);
        Long inNew = next.end(readmit).orElse(null);
        if (inOld == null || inNew == null) {
            return false;
        }
        LinkMark mark = new LinkMark(readmit, inOld, inNew);
        // The old store's journal may name a write that the new one has yet to commit, and would lose in a restart.
        // The old store first, so that only a disk from before the new store's copy lacks a mark as late as its first.
        if (!mark.equals(marked)
                && ends.resolver().drain(DRAIN_PATIENCE).isPresent()
                && old.setMark(readmit, inOld, inNew, LEAST_KEPT)
                && next.setMark(readmit, inOld, inNew, LEAST_KEPT)) {
            marked = mark;
        }
        return mark.equals(marked);
    }
}
