package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.pass.Pass;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a link's new store from empty to verified. */
public final class LinkMirror implements Mirror {

    private static final Duration FIRST_POLL = Duration.ofMillis(20);
    private static final int POLLS = 10;

    private final StorePair ends;
    private final Contents old;
    private final Contents next;
    private final Ranges ranges;
    private final PlainChunks plain;
    private final Pass copying;
    private final Pass verifying;
    private volatile MigrationOrders.@Nullable RepairSource repair;
    private volatile long round;
    private volatile boolean goesPlain;

    public LinkMirror(StorePair ends, PlainChunks plain) {
        this.plain = plain;
        this.ends = ends;
        this.old = ends.old().contents();
        this.next = ends.next().contents();
        this.ranges = ends.next().ranges();
        this.copying = new Pass(Ranges.Pass.COPY, this::due, this::copyChunk);
        this.verifying = new Pass(Ranges.Pass.VERIFY, this::due, this::compareChunk);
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
        if (!ranges.unfinished(Ranges.Pass.COPY).isEmpty()) {
            awaitOthers(() -> isInOthersHands(Ranges.Pass.COPY));
            return;
        }
        Ranges.Survey survey = ends.old().side().copies().survey();
        // An unsettled delete can hide the last key, and a restore would bring that record back outside every range.
        ends.settle();
        ranges.divide(ofNew.readmit(), survey);
    }

    @Override
    public int copy(int size) {
        return copying.run(size);
    }

    private List<Ranges.Range> due(Ranges.Pass pass) {
        return goesPlain ? plain.due(pass) : ranges.unfinished(pass);
    }

    private Optional<Pass.Reach> copyChunk(Ranges.Range range, int size) {
        return goesPlain ? plain.copy(range, size, this::copyRecords) : copyRecords(range, size);
    }

    private Optional<Pass.Reach> copyRecords(Ranges.Range range, int size) {
        Ranges.Chunk chunk = ends.old().side().copies().copyOut(range, size);
        return new Pass.Reach(chunk.ends(), chunk.parcel().size())
                .onlyIf(ends.next().side().copies().copyIn(range, chunk));
    }

    /** The new store has had its triggers and constraints from the start. */
    @Override
    public void attach(DatasetOrders orders, LockAttempt attempt) {}

    @Override
    public void build() {
        awaitOthers(() -> !ends.next().side().build());
    }

    private boolean isInOthersHands(Ranges.Pass pass) {
        return goesPlain && plain.isInOthersHands(pass);
    }

    /** For about a second. The worker follows each call with a look, which costs far more than these questions. */
    private static void awaitOthers(BooleanSupplier areAtWork) {
        for (int poll = 1; poll <= POLLS && areAtWork.getAsBoolean(); poll++) {
            LockSupport.parkNanos(FIRST_POLL.toNanos() * poll);
        }
    }

    @Override
    public void beginRound(DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        Amendment amendment = migration.amendment();
        if (amendment != null) {
            // No round begins while either store has values to carry.
            ends.both().forEach(end -> end.side().journal().disputes().noteAmendedValuesHeld(amendment.number()));
        }
        ends.next().side().armTriggers(orders, attempt);
        ranges.beginRound(migration.verifyRound(), ends.old().side().armTriggers(orders, attempt));
        repair = migration.repair();
        round = migration.verifyRound();
        goesPlain = plain.areAllowed();
        verifying.forget();
    }

    @Override
    public int verify(int size) {
        return verifying.run(size);
    }

    private Optional<Pass.Reach> compareChunk(Ranges.Range range, int size) {
        if (goesPlain) {
            return plain.compare(range, size, this::note);
        }
        Contents.Digest chunk = old.digest(range.from(), range.upto(), size);
        return new Pass.Reach(chunk.ends(), chunk.size())
                .onlyIf(note(range, chunk, new Digests(ends).agreeOn(range.from(), chunk)));
    }

    private boolean note(Ranges.Range range, Contents.Digest chunk, boolean agree) {
        Map<List<String>, String> differences = agree
                ? Map.of()
                : new ChunkDiff(ends, range.readmit(), range.round() == round ? repair : null)
                        .differences(range.from(), chunk.ends());
        return ranges.noteVerified(range, chunk, differences);
    }

    @Override
    public void finishRound() {
        awaitOthers(() -> isInOthersHands(Ranges.Pass.VERIFY));
        ranges.finishRound();
    }

    /** The stores are read at different moments, so only a record at equal versions is compared. */
    @Override
    public Optional<ShadowRead> shadowRead(List<String> key) {
        long began = System.nanoTime();
        Parcel fromOld = old.pack(List.of(key));
        long between = System.nanoTime();
        // Only to be timed: comparing reads the record too, but does more than a client's read would.
        try (var _ = ByteBudget.besideTheLastRead()) {
            next.pack(List.of(key));
        }
        long ended = System.nanoTime();
        Contents.Comparison found = next.compare(fromOld).getFirst();
        if (!found.theirs().equals(found.ours())) {
            return Optional.empty();
        }
        boolean differs = found.kind() != null;
        if (differs) {
            ranges.voidVerdict();
        }
        return Optional.of(
                new ShadowRead(differs, Duration.ofNanos(between - began), Duration.ofNanos(ended - between)));
    }
}
