package dev.switchback.cli;

import dev.switchback.cli.Waiting.Sighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.search.AliasCodes;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Parameters;

/** A verb that changes a migration, and judges the status at which the work comes to rest. */
abstract class MigrationVerb extends ChangingVerb {
    private static final Set<Phase> SHORT_OF_A_VERDICT =
            Set.of(Phase.EXPAND, Phase.BACKFILL, Phase.VERIFY, Phase.DETACHED, Phase.ROLLED_BACK);

    /** One that takes the migration's name as its argument. */
    abstract static class Named extends MigrationVerb {
        @Parameters(paramLabel = "NAME", description = "The migration or, from pause to repair, a search index.")
        String name;

        @Override
        final String migration() {
            return name;
        }
    }

    abstract String migration();

    ExitCode judge(MigrationStatus status) {
        return endedIf(!isHalted(status));
    }

    @Override
    final ExitCode follow(Receipt receipt) {
        MigrationStatus status = watch(receipt, this::look);
        output().result(() -> StatusText.migration(status), receipt, status);
        return judge(status);
    }

    final Sighting<MigrationStatus> look() {
        MigrationStatus now = controllers().status(migration());
        return new Sighting<>(now, now.busy(), now.phase().name(), StatusText.line(now));
    }

    static boolean isBlockedBy(MigrationStatus status, String... codes) {
        return status.blockers().stream().map(Blocker::code).anyMatch(List.of(codes)::contains);
    }

    /** These end a wait at once, whether or not the work was done. */
    static boolean isHalted(MigrationStatus status) {
        return isBlockedBy(status, AliasCodes.ALL.toArray(String[]::new))
                || isBlockedBy(
                        status,
                        "step_failed",
                        "schema_lost",
                        "log_behind",
                        Blocker.MIRROR_UNAVAILABLE,
                        "old_store_restarted");
    }

    /** For work that ends in a verdict. Other blockers, such as contract's pending gates, are no failure of it. */
    static ExitCode verdict(MigrationStatus status) {
        if (isBlockedBy(status, "differences", "misfits")) {
            return ExitCode.DIFFERENCES;
        }
        boolean clean = !status.paused()
                && !SHORT_OF_A_VERDICT.contains(status.phase())
                && !isBlockedBy(
                        status,
                        "displaced_writes",
                        "keyless_rows",
                        "view_not_refreshed",
                        "suspended",
                        "verdict_void",
                        "schema_changed",
                        "hidden_dependency")
                && !isHalted(status);
        return clean ? ExitCode.DONE : ExitCode.BLOCKED;
    }
}
