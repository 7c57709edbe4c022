package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Plan;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A running migration.
 *
 * @param orders what the agents are told about it
 * @param handoff the latest cutover or rollback
 * @param approval the latest approval, which may no longer stand
 */
public record Migration(
        MigrationOrders orders,
        @Nullable Handoff handoff,
        @Nullable Approval approval) {
    /**
     * A cutover or a rollback.
     *
     * @param reportedAt when every shard had reported it; the window runs from then
     * @param roundBefore the last verify round that was asked for before {@code reportedAt}
     * @param declinedBy the shards whose stores declined it
     */
    public record Handoff(
            Epoch epoch, boolean cutover, @Nullable Instant reportedAt, long roundBefore, List<String> declinedBy) {
        public static Handoff intended(Epoch epoch, boolean cutover) {
            return new Handoff(epoch, cutover, null, 0, List.of());
        }

        public Handoff reported(Instant at, long verifyRound) {
            return new Handoff(epoch, cutover, at, verifyRound, declinedBy);
        }

        public Handoff withDeclinedBy(List<String> shards) {
            return new Handoff(epoch, cutover, reportedAt, roundBefore, shards);
        }
    }

    /** Consent to contract. The layout's identity names the plan, which never changes under it. */
    public record Approval(LayoutId layout, Epoch cutover, long verifyRound) {}

    public String name() {
        return plan().migration();
    }

    public Plan plan() {
        return orders.plan();
    }

    public LayoutId layoutId() {
        return orders.layout().id();
    }

    /** The approval that contract needs now. */
    public Approval approvalNeeded() {
        return new Approval(layoutId(), handoff == null ? Epoch.NONE : handoff.epoch(), orders.verifyRound());
    }

    public boolean approved() {
        return approvalNeeded().equals(approval);
    }

    /** When the window ends, once a cutover has been reported. */
    public @Nullable Instant windowEnd() {
        return handoff != null && handoff.cutover() && handoff.reportedAt() != null
                ? handoff.reportedAt().plus(plan().reversibleFor())
                : null;
    }

    /** Whether the current verify round was asked for after the last cutover had been reported. */
    public boolean roundFollowsCutover() {
        return handoff != null && windowEnd() != null && orders.verifyRound() > handoff.roundBefore();
    }

    public Migration withHandoff(Handoff next) {
        return new Migration(orders, next, approval);
    }

    public Migration withApproval() {
        return new Migration(orders, handoff, approvalNeeded());
    }

    public Migration withStage(MigrationOrders.Stage stage) {
        return with(new MigrationOrders(
                plan(),
                orders.layout(),
                stage,
                orders.paused(),
                orders.throttle(),
                orders.verifyRound(),
                orders.repair(),
                orders.closeNewTables(),
                orders.cancelBlockers(),
                null));
    }

    public Migration withPace(boolean paused, Throttle throttle) {
        return with(new MigrationOrders(
                plan(),
                orders.layout(),
                orders.stage(),
                paused,
                throttle,
                orders.verifyRound(),
                orders.repair(),
                orders.closeNewTables(),
                orders.cancelBlockers(),
                null));
    }

    public Migration withNextRound(MigrationOrders.@Nullable RepairSource repair) {
        return with(new MigrationOrders(
                plan(),
                orders.layout(),
                orders.stage(),
                orders.paused(),
                orders.throttle(),
                orders.verifyRound() + 1,
                repair,
                orders.closeNewTables(),
                orders.cancelBlockers(),
                null));
    }

    public Migration withRollbackFlags(boolean closeNewTables, boolean cancelBlockers) {
        return with(new MigrationOrders(
                plan(),
                orders.layout(),
                orders.stage(),
                orders.paused(),
                orders.throttle(),
                orders.verifyRound(),
                orders.repair(),
                closeNewTables,
                cancelBlockers,
                null));
    }

    public Migration withoutCancelling() {
        return withRollbackFlags(orders.closeNewTables(), false);
    }

    private Migration with(MigrationOrders next) {
        return new Migration(next, handoff, approval);
    }
}
