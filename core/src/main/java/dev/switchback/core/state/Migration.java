package dev.switchback.core.state;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A running migration.
 *
 * @param orders what the agents are told about it
 * @param handoff the latest cutover or rollback
 * @param approval the latest approval, which may no longer stand
 * @param detach present exactly in the stage {@code DETACHED}
 * @param reattach present once a move's detached store has been attached again, until its next detach
 */
public record Migration(
        MigrationOrders orders,
        @Nullable Handoff handoff,
        @Nullable Approval approval,
        @Nullable Detach detach,
        @Nullable Reattach reattach)
        implements Reversible {
    /**
     * A cutover or a rollback.
     *
     * @param reportedAt when every shard had reported it; the window runs from then
     * @param roundBefore the last verify round that was asked for before {@code reportedAt}
     * @param declinedBy the shards whose stores declined it
     * @param neverCutOver the links of a move that are known to have been left out of every cutover so far
     */
    public record Handoff(
            Epoch epoch,
            boolean cutover,
            @Nullable Instant reportedAt,
            long roundBefore,
            List<String> declinedBy,
            List<Integer> neverCutOver) {
        /** Log formats before 5 did not say which links those are. */
        public Handoff {
            neverCutOver = Objects.requireNonNullElse(neverCutOver, List.of());
        }

        public static Handoff intended(Epoch epoch, boolean cutover) {
            return new Handoff(epoch, cutover, null, 0, List.of(), List.of());
        }

        public Handoff reported(Instant at, long verifyRound) {
            return new Handoff(epoch, cutover, at, verifyRound, declinedBy, neverCutOver);
        }

        public Handoff withDeclinedBy(List<String> shards) {
            return new Handoff(epoch, cutover, reportedAt, roundBefore, shards, neverCutOver);
        }

        public Handoff withNeverCutOver(List<Integer> links) {
            return new Handoff(epoch, cutover, reportedAt, roundBefore, declinedBy, links);
        }
    }

    /** Consent to contract. The layout's identity names the plan, and an amendment begins a new round. */
    public record Approval(LayoutId layout, Epoch cutover, long verifyRound) {}

    /** The detach of a move's new store. */
    public record Detach(Epoch epoch, Then then) {
        /** What follows once every link has reported it. Each goes further than the one before. */
        public enum Then {
            STAY,
            /** The move ends, and the new store is cleared. */
            CLEAR,
            /** The move ends, and the new store is left as it is. */
            ABANDON
        }
    }

    /**
     * The end of a detach.
     *
     * @param detachAgain present if nobody asked for it, and it lasts only until every old server has been given what it lacks
     * @param withOneCopy the links whose writes since the detach the new store has yet to get, and nobody has given up
     */
    public record Reattach(
            Epoch epoch,
            Detach.@Nullable Then detachAgain,
            @Nullable List<Integer> withOneCopy) {}

    @Override
    public String name() {
        return plan().migration();
    }

    public Plan plan() {
        return orders.plan();
    }

    @Override
    public Duration reversibleFor() {
        return plan().reversibleFor();
    }

    @Override
    public long verifyRound() {
        return orders.verifyRound();
    }

    @Override
    public boolean paused() {
        return orders.paused();
    }

    @Override
    public Throttle throttle() {
        return orders.throttle();
    }

    @Override
    public LayoutId layoutId() {
        return orders.layout().id();
    }

    /** Its orders as a move, which it must be. */
    public MoveOrders move() {
        return Objects.requireNonNull(orders.move(), "not a move");
    }

    /** Whether {@code rollback --all} has been committed. */
    public boolean removing() {
        return orders.stage() == MigrationOrders.Stage.DISCARDING
                || (detach != null && detach.then() != Detach.Then.STAY);
    }

    /** Whether the new store of this link can never have served. */
    public boolean hasNeverCutOver(int link) {
        return handoff == null || handoff.neverCutOver().contains(link);
    }

    public Migration withHandoff(Handoff next) {
        return new Migration(orders, next, approval, detach, reattach);
    }

    public Migration withApproval() {
        return new Migration(orders, handoff, approvalNeeded(), detach, reattach);
    }

    public Migration withStage(MigrationOrders.Stage stage) {
        return with(next -> next.stage = stage);
    }

    /** No handoff or approval outlasts a detach. */
    public Migration detached(Detach next) {
        return new Migration(withStage(MigrationOrders.Stage.DETACHED).orders, null, null, next, null);
    }

    /** The old store has had every write meanwhile, so the next round mends from it whatever has changed with no version. */
    public Migration reattached(Reattach next) {
        Epoch detachedAt = Objects.requireNonNull(detach).epoch();
        Migration attached = withNextRound(MigrationOrders.RepairSource.OLD).with(open -> {
            open.stage = MigrationOrders.Stage.MIRRORING;
            open.move = new MoveOrders(move().store(), move().design(), false, detachedAt, move().acceptedThrough());
        });
        return new Migration(attached.orders, null, null, null, next);
    }

    /** What follows the detach that is to be made again, if one is. */
    public Detach.@Nullable Then detachAgain() {
        return reattach == null ? null : reattach.detachAgain();
    }

    public Migration stayingAttached() {
        return new Migration(
                orders,
                handoff,
                approval,
                null,
                new Reattach(Objects.requireNonNull(reattach).epoch(), null, reattach.withOneCopy()));
    }

    /** See {@link Reattach}. */
    public List<Integer> linksWithOneCopy() {
        return reattach == null || reattach.withOneCopy() == null ? List.of() : reattach.withOneCopy();
    }

    public Migration withLinksWithOneCopy(List<Integer> links) {
        return new Migration(
                orders,
                handoff,
                approval,
                null,
                new Reattach(Objects.requireNonNull(reattach).epoch(), reattach.detachAgain(), links));
    }

    public Migration withPace(boolean paused, Throttle throttle) {
        return with(next -> {
            next.paused = paused;
            next.throttle = throttle;
        });
    }

    public Migration withNextRound(MigrationOrders.@Nullable RepairSource repair) {
        return with(next -> {
            next.verifyRound++;
            next.repair = repair;
        });
    }

    public Migration withRound(long round) {
        return with(next -> {
            next.verifyRound = round;
            next.repair = null;
        });
    }

    public Migration withRollbackFlags(boolean closeNewTables, boolean cancelBlockers) {
        return with(next -> {
            next.closeNewTables = closeNewTables;
            next.cancelBlockers = cancelBlockers;
        });
    }

    public Migration withoutCancelling() {
        return with(next -> next.cancelBlockers = false);
    }

    public Migration withDrainFirst(boolean drainFirst) {
        return with(next -> next.move = new MoveOrders(
                move().store(), move().design(), drainFirst, move().detachedAt(), move().acceptedThrough()));
    }

    public Migration resurveyed(@Nullable Blocker doubt) {
        return with(next -> next.move = new MoveOrders(
                move().store(),
                move().design().resurveyed(doubt),
                move().drainFirst(),
                move().detachedAt(),
                move().acceptedThrough()));
    }

    public Migration withStore(StoreSpec store) {
        return with(next -> next.move =
                new MoveOrders(store, move().design(), false, move().detachedAt(), move().acceptedThrough()));
    }

    public Migration withDisksAccepted(Epoch through) {
        return with(next -> next.move = move().accepting(through));
    }

    /** A new round follows, which no earlier approval covers. */
    public Migration amended(Plan plan, Layout layout, Amendment amendment) {
        return withNextRound(null).with(next -> {
            next.plan = plan;
            next.layout = layout;
            next.amendment = amendment;
        });
    }

    private Migration with(Consumer<OpenOrders> change) {
        OpenOrders next = new OpenOrders();
        change.accept(next);
        return new Migration(next.close(), handoff, approval, detach, reattach);
    }

    /** The orders' fields, open for one change. */
    private final class OpenOrders {
        Plan plan = orders.plan();
        Layout layout = orders.layout();

        @Nullable
        Amendment amendment = orders.amendment();

        MigrationOrders.Stage stage = orders.stage();
        boolean paused = orders.paused();
        Throttle throttle = orders.throttle();
        long verifyRound = orders.verifyRound();
        MigrationOrders.@Nullable RepairSource repair = orders.repair();
        boolean closeNewTables = orders.closeNewTables();
        boolean cancelBlockers = orders.cancelBlockers();

        @Nullable
        MoveOrders move = orders.move();

        MigrationOrders close() {
            return new MigrationOrders(
                    plan,
                    layout,
                    stage,
                    paused,
                    throttle,
                    verifyRound,
                    repair,
                    closeNewTables,
                    cancelBlockers,
                    move,
                    amendment);
        }
    }
}
