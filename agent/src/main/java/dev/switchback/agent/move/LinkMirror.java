package dev.switchback.agent.move;

import dev.switchback.agent.throttle.RangeClaims;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Room;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Takes a link's new store from empty to verified. */
final class LinkMirror implements Mirror {

    private static final Duration BUILD_POLL = Duration.ofMillis(20);

    private final Ends ends;
    private final Ranges old;
    private final Ranges next;
    private final RangeClaims copying;
    private final RangeClaims verifying;
    private volatile MigrationOrders.@Nullable RepairSource repair;
    private volatile long round;

    LinkMirror(Ends ends) {
        this.ends = ends;
        this.old = ends.old().ranges();
        this.next = ends.next().ranges();
        this.copying = new RangeClaims(() -> next.unfinished(Ranges.Pass.COPY));
        this.verifying = new RangeClaims(() -> next.unfinished(Ranges.Pass.VERIFY));
    }

    /** The last key is read after the mirror was seen attached, so every later one passes through the outbox. */
    @Override
    public void divide() {
        copying.forget();
        Standing ofNew = ends.next().fences().read().orElse(null);
        Standing ofOld = ends.old().fences().read().orElse(null);
        if (ofNew == null
                || ofOld == null
                || !ofNew.valid()
                || !ofOld.valid()
                || ofOld.alone()
                || ofOld.reconciling()
                // What the copy does not find counts as deleted before the first mark.
                || !new LinkMarks(ends).mark()) {
            throw StoreException.notReady("the mirror is not attached");
        }
        Ranges.Survey survey = old.survey();
        // An unsettled delete can hide the last key, and a restore would bring that record back outside every range.
        ends.settle();
        next.divide(ofNew.readmit(), survey);
    }

    @Override
    public int copy(int size) {
        return copying.run(range -> {
            Ranges.Chunk chunk = old.copyOut(range, size);
            int records = chunk.parcel().size();
            return next.copyIn(range, chunk)
                    ? new RangeClaims.Step(records, range.after(chunk.ends(), records))
                    : RangeClaims.Step.OVERTAKEN;
        });
    }

    /** The new store has had its triggers and constraints from the start. */
    @Override
    public void attach(DatasetOrders orders, LockAttempt attempt) {}

    @Override
    public void build() {
        if (!ends.next().side().build()) {
            LockSupport.parkNanos(BUILD_POLL.toNanos());
        }
    }

    @Override
    public void beginRound(DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        ends.next().side().armTriggers(orders, attempt);
        next.beginRound(migration.verifyRound(), ends.old().side().armTriggers(orders, attempt));
        repair = migration.repair();
        round = migration.verifyRound();
        verifying.forget();
    }

    @Override
    public int verify(int size) {
        return verifying.run(range -> {
            Ranges.Digest chunk = old.digest(range.from(), range.upto(), range.chunkSize(size));
            Map<List<String>, String> differences = new Digests(ends).agreeOn(range.from(), chunk)
                    ? Map.of()
                    : new Drill(ends, range.readmit(), range.round() == round ? repair : null)
                            .differences(range.from(), chunk.ends());
            return next.noteVerified(range, chunk, differences)
                    ? new RangeClaims.Step(chunk.size(), range.after(chunk.ends(), chunk.size()))
                    : RangeClaims.Step.OVERTAKEN;
        });
    }

    @Override
    public void finishRound() {
        next.finishRound();
    }

    /** The stores are read at different moments, so only a record at equal versions is compared. */
    @Override
    public Optional<ShadowRead> shadowRead(List<String> key) {
        long began = System.nanoTime();
        Parcel fromOld = old.pack(List.of(key));
        long between = System.nanoTime();
        // Only to be timed: comparing reads the record too, but does more than a client's read would.
        try (var _ = Room.besideTheLastRead()) {
            next.pack(List.of(key));
        }
        long ended = System.nanoTime();
        Ranges.Comparison found = next.compare(fromOld).getFirst();
        if (!found.theirs().equals(found.ours())) {
            return Optional.empty();
        }
        boolean differs = found.kind() != null;
        if (differs) {
            next.voidVerdict();
        }
        return Optional.of(
                new ShadowRead(differs, Duration.ofNanos(between - began), Duration.ofNanos(ended - between)));
    }
}
