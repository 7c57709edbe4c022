package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Tombstones;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Once a day, advances both horizons of a link and collects the tombstones behind them, a chunk at a turn. */
public final class LinkSweep {
    public static final Duration FIRST = Duration.ofHours(1);
    private static final Duration BETWEEN = Duration.ofDays(1);
    private static final Duration RETRY = Duration.ofSeconds(30);

    /** A key that is written more often than this between two sweeps keeps its tombstone for longer. */
    private static final long FLOOR_STEP = 100;

    private final StorePair ends;
    private final InstantSource clock;
    private final Deque<End> unswept = new ArrayDeque<>();
    private final TombstoneBound bound;
    private List<String> after = List.of();
    private Instant due;

    public LinkSweep(StorePair ends, InstantSource clock) {
        this.ends = ends;
        this.clock = clock;
        this.bound = new TombstoneBound(clock);
        this.due = clock.instant().plus(FIRST);
    }

    /** Says whether a pass is under way. */
    public synchronized boolean turn() {
        return turn(ends.both(), this::advanceHorizons);
    }

    /** The same for the old store alone, while the new one is suspended and away, and sooner if too much is kept for it. */
    public synchronized boolean turnAlone(ShardOrders orders) {
        if (!orders.suspension()
                || !ShardFacts.newBootOf(Objects.requireNonNull(orders.boot())).isEmpty()) {
            return false;
        }
        if (ends.next().equals(unswept.peek())) {
            after = List.of();
        }
        unswept.remove(ends.next());
        if (unswept.isEmpty()
                && bound.isPassed(orders.epoch(), ends.old().side().tombstones())) {
            due = clock.instant();
        }
        return turn(List.of(ends.old()), () -> advanceOldHorizon(orders.epoch()));
    }

    private boolean turn(List<End> swept, BooleanSupplier advance) {
        End end = unswept.peek();
        if (end != null) {
            after = end.side().tombstones().collect(after).orElse(List.of());
            if (after.isEmpty()) {
                unswept.remove();
            }
        } else if (!clock.instant().isBefore(due)) {
            due = clock.instant().plus(RETRY);
            if (advance.getAsBoolean()) {
                due = clock.instant().plus(BETWEEN);
                unswept.addAll(swept);
            }
        }
        return !unswept.isEmpty();
    }

    /** At a readmit: gives a restored store its floor back, so that no later write has a counter that a horizon has passed. */
    public static void levelFloors(StorePair ends) {
        for (End end : ends.both()) {
            Tombstones own = end.side().tombstones();
            long floor = ends.other(end).side().tombstones().horizon().floor();
            if (own.horizon().floor() < floor && !own.raiseFloor(floor)) {
                throw StoreException.notReady(end.name() + " has writers in the way of its floor");
            }
        }
    }

    /** Whether the new store has been told that deletes were forgotten, and the old store's disk may lack some of them. */
    public static boolean isPastTheOldDisk(StorePair ends) {
        Epoch reached = ends.old().side().journal().past().last();
        return Suspects.isPast(Suspects.horizonAt(ends.next(), Epoch.NONE), Suspects.horizonAt(ends.old(), reached));
    }

    /** Puts every later write above the horizon, and settles every earlier one. */
    private boolean advanceHorizons() {
        Standing ofOld = mirrored(ends.old()).orElse(null);
        Standing ofNew = mirrored(ends.next()).orElse(null);
        if (ofOld == null || ofNew == null) {
            return false;
        }
        Tombstones old = ends.old().side().tombstones();
        Tombstones next = ends.next().side().tombstones();
        long floor = Math.max(old.horizon().floor(), next.horizon().floor()) + FLOOR_STEP;
        if (!old.raiseFloor(floor) || !next.raiseFloor(floor)) {
            return false;
        }
        ends.settle();
        List<Version> slices = IntStream.range(0, ofOld.fences().size())
                .mapToObj(bucket -> new Version(
                        Collections.min(List.of(
                                ofOld.fences().get(bucket).epoch(),
                                ofNew.fences().get(bucket).epoch())),
                        floor))
                .toList();
        // An empty outbox says nothing if its store was restored, or detached, meanwhile.
        return isStill(ends.old(), ofOld)
                && next.advanceHorizon(ofNew.readmit(), slices)
                && old.advanceHorizon(ofOld.readmit(), slices);
    }

    /** The old store has every write. A catch-up has a later epoch, and gives the new store the deletes behind this horizon. */
    private boolean advanceOldHorizon(Epoch suspension) {
        Tombstones old = ends.old().side().tombstones();
        Standing standing = ends.old()
                .fences()
                .read()
                .filter(held -> held.suspended() && held.highestEpoch().equals(suspension))
                .orElse(null);
        long floor = old.horizon().floor() + FLOOR_STEP;
        if (standing == null || !old.raiseFloor(floor)) {
            return false;
        }
        old.takeHorizon(suspension, Collections.nCopies(standing.fences().size(), new Version(suspension, floor)));
        return true;
    }

    private static boolean isStill(End end, Standing before) {
        return mirrored(end)
                .filter(now -> now.readmit().equals(before.readmit()))
                .isPresent();
    }

    private static Optional<Standing> mirrored(End end) {
        return end.fences().read().filter(held -> held.valid() && !held.reconciling() && !held.alone());
    }
}
