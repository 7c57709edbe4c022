package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What the window, the approval and the gates need of a running migration, of tables or of an index. */
public sealed interface Reversible permits Migration, IndexMigration {
    String name();

    /** The layout that it adds. */
    LayoutId layoutId();

    Duration reversibleFor();

    long verifyRound();

    boolean paused();

    Throttle throttle();

    /** The latest cutover or rollback. */
    Migration.@Nullable Handoff handoff();

    /** The latest approval, which may no longer stand. */
    Migration.@Nullable Approval approval();

    /** The approval that contract needs now. */
    default Migration.Approval approvalNeeded() {
        Migration.Handoff handoff = handoff();
        return new Migration.Approval(layoutId(), handoff == null ? Epoch.NONE : handoff.epoch(), verifyRound());
    }

    default boolean approved() {
        return approvalNeeded().equals(approval());
    }

    /** When the window ends, once a cutover has been reported. */
    default @Nullable Instant windowEnd() {
        Migration.Handoff handoff = handoff();
        return handoff != null && handoff.cutover() && handoff.reportedAt() != null
                ? handoff.reportedAt().plus(reversibleFor())
                : null;
    }

    /** Whether the current verify round was asked for after the last cutover had been reported. */
    default boolean roundFollowsCutover() {
        Migration.Handoff handoff = handoff();
        return handoff != null && windowEnd() != null && verifyRound() > handoff.roundBefore();
    }
}
