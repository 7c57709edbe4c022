package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Asks a link's new server how far its disk has come, on a thread of its own, since the link's loops may hang on the old one. */
public final class NewDisk {
    private static final Duration BETWEEN = Duration.ofMillis(500);
    private static final Duration COUNTS_FOR = Duration.ofSeconds(3);

    private final End next;
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile @Nullable Answer last;

    private record Answer(@Nullable LinkMark mark, long atNanos) {
        boolean isWithin(Duration age) {
            return System.nanoTime() - atNanos < age.toNanos();
        }
    }

    public NewDisk(End next) {
        this.next = next;
    }

    /** Null unless the server has lately answered, and holds the move. It is asked for as long as this is called. */
    public @Nullable LinkMark lastMark() {
        Answer known = last;
        if ((known == null || !known.isWithin(BETWEEN)) && asking.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::ask);
        }
        return known != null && known.isWithin(COUNTS_FOR) ? known.mark() : null;
    }

    private void ask() {
        try {
            LinkMark mark = next.fences()
                    .read()
                    .map(standing -> LinkMarks.onDisk(next, standing))
                    .orElse(null);
            last = new Answer(mark, System.nanoTime());
        } catch (StoreException silent) {
            last = new Answer(null, System.nanoTime());
        } finally {
            asking.set(false);
        }
    }
}
