package dev.switchback.core.state;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A running migration of an index.
 *
 * @param work the layout that it adds, and what the agents are to do with it
 * @param detached that layout has been given up, and {@code start} attaches another
 */
public record IndexMigration(
        IndexOrders.Attached work,
        boolean detached,
        Migration.@Nullable Handoff handoff,
        Migration.@Nullable Approval approval)
        implements Reversible {

    public IndexPlan plan() {
        return work.layout().plan();
    }

    @Override
    public String name() {
        return plan().migration();
    }

    @Override
    public LayoutId layoutId() {
        return work.layout().id();
    }

    @Override
    public Duration reversibleFor() {
        return plan().reversibleFor();
    }

    @Override
    public long verifyRound() {
        return work.verifyRound();
    }

    @Override
    public boolean paused() {
        return work.paused();
    }

    @Override
    public Throttle throttle() {
        return work.throttle();
    }

    public IndexMigration withWork(IndexOrders.Attached next) {
        return new IndexMigration(next, detached, handoff, approval);
    }

    public IndexMigration withHandoff(Migration.Handoff next) {
        return new IndexMigration(work, detached, next, approval);
    }

    public IndexMigration withApproval() {
        return new IndexMigration(work, detached, handoff, approvalNeeded());
    }
}
