package dev.switchback.core.gates;

import dev.switchback.core.query.Next;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.orders.MirrorFacts;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Which rung a migration of either kind stands on while it keeps both layouts, and which command leads on. */
public final class Ladder {
    private final Subject subject;
    private final Reversible migration;

    public Ladder(Subject subject) {
        this.subject = subject;
        this.migration = subject.migration();
    }

    public MigrationStatus.Phase phase() {
        Migration.Handoff handoff = migration.handoff();
        if (handoff != null && handoff.reportedAt() == null) {
            return handoff.cutover() ? MigrationStatus.Phase.CUTOVER : MigrationStatus.Phase.ROLLBACK;
        }
        if (subject.slicesCutOver() > 0) {
            return isCutOver() ? MigrationStatus.Phase.WINDOW : MigrationStatus.Phase.CANARY;
        }
        if (subject.dataset().shards().stream()
                .anyMatch(shard -> subject.held(shard).isEmpty())) {
            return MigrationStatus.Phase.EXPAND;
        }
        if (subject.mirrors().anyMatch(mirror -> !mirror.copied() || !mirror.built())) {
            return MigrationStatus.Phase.BACKFILL;
        }
        return subject.mirrors().noneMatch(this::verifying)
                        && Gates.verified(subject, _ -> true).isEmpty()
                ? MigrationStatus.Phase.VERIFIED
                : MigrationStatus.Phase.VERIFY;
    }

    public boolean isCutOver() {
        return subject.slicesCutOver() == subject.slices();
    }

    /** Whether some store has work left that needs no operator. */
    public boolean storesAtWork() {
        return !Gates.unreported(subject, _ -> true).isEmpty() || (!migration.paused() && hasRoundToFinish());
    }

    /** The command that takes up stopped work or clears a fault, if either is needed. */
    public Optional<Next> remedy() {
        List<Blocker> faults = Gates.faults(subject, _ -> true);
        if (faults.stream().anyMatch(fault -> fault.code().equals("schema_changed"))) {
            return Optional.of(Next.amend(migration.name()));
        }
        return migration.paused() && hasRoundToFinish()
                ? Optional.of(Next.resume(migration.name()))
                : remedy(migration.name(), faults);
    }

    public static Optional<Next> remedy(String name, List<Blocker> faults) {
        boolean mendable = faults.stream().map(Blocker::code).anyMatch(Set.of("misfits", "differences")::contains);
        // No command clears it: the function must be put back first.
        boolean hidden = faults.stream().map(Blocker::code).anyMatch("hidden_dependency"::equals);
        return faults.isEmpty() || hidden
                ? Optional.empty()
                : mendable ? repair(name, faults) : Optional.of(Next.verify(name));
    }

    /** The layout whose writes went past our triggers has the only copy of them, whichever is the authority. */
    private static Optional<Next> repair(String name, List<Blocker> faults) {
        List<String> advice = faults.stream().map(Blocker::next).toList();
        boolean fromOld = advice.contains(Remedies.REPAIR_FROM_OLD);
        boolean fromNew = advice.contains(Remedies.REPAIR_FROM_NEW);
        if ((fromOld && fromNew) || advice.contains(Remedies.REPAIR_FROM_EITHER)) {
            return Optional.empty();
        }
        return Optional.of(
                fromOld || fromNew
                        ? Next.repair(name, fromOld ? RepairSource.OLD : RepairSource.NEW)
                        : Next.repair(name));
    }

    /** The command that leads towards contract. */
    public Next stepUp() {
        String name = migration.name();
        if (!isCutOver()) {
            return Next.cutover(name);
        }
        if (!migration.roundFollowsCutover()) {
            return Next.verify(name);
        }
        return migration.approved() ? Next.contract(name) : Next.approve(name);
    }

    public boolean verifying(MirrorFacts mirror) {
        return mirror.verifiedRound() < migration.verifyRound();
    }

    private boolean hasRoundToFinish() {
        return subject.mirrors().anyMatch(mirror -> !mirror.built() || verifying(mirror));
    }
}
