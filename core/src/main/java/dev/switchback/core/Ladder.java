package dev.switchback.core;

import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.MirrorFacts;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Which rung a migration of either kind stands on while it keeps both layouts, and which command leads on. */
final class Ladder {
    private final Subject subject;
    private final Reversible migration;

    Ladder(Subject subject) {
        this.subject = subject;
        this.migration = subject.migration();
    }

    MigrationStatus.Phase phase() {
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

    boolean isCutOver() {
        return subject.slicesCutOver() == subject.slices();
    }

    /** Whether some store has work left that needs no operator. */
    boolean storesAtWork() {
        return !Gates.unreported(subject, _ -> true).isEmpty() || (!migration.paused() && hasRoundToFinish());
    }

    /** The verb that takes up stopped work or clears a fault, if either is needed. */
    Optional<String> remedy() {
        List<Blocker> faults = Gates.faults(subject, _ -> true);
        if (faults.stream().anyMatch(fault -> fault.code().equals("schema_changed"))) {
            return Optional.of("amend");
        }
        return migration.paused() && hasRoundToFinish() ? Optional.of("resume") : remedy(faults);
    }

    static Optional<String> remedy(List<Blocker> faults) {
        boolean mendable = faults.stream().map(Blocker::code).anyMatch(Set.of("misfits", "differences")::contains);
        // No command clears it: the function must be put back first.
        boolean hidden = faults.stream().map(Blocker::code).anyMatch("hidden_dependency"::equals);
        return faults.isEmpty() || hidden ? Optional.empty() : Optional.of(mendable ? "repair" : "verify");
    }

    /** The verb that leads towards contract. */
    String stepUp() {
        if (!isCutOver()) {
            return "cutover";
        }
        if (!migration.roundFollowsCutover()) {
            return "verify";
        }
        return migration.approved() ? "contract" : "approve";
    }

    boolean verifying(MirrorFacts mirror) {
        return mirror.verifiedRound() < migration.verifyRound();
    }

    private boolean hasRoundToFinish() {
        return subject.mirrors().anyMatch(mirror -> !mirror.built() || verifying(mirror));
    }
}
