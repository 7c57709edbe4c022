package dev.switchback.cli;

import dev.switchback.core.state.Receipt;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.MigrationStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The verbs that move the authority between the layouts, and at last remove the old one. */
final class HandoffVerbs {
    private HandoffVerbs() {}

    @CommandLine.Command(name = "cutover", description = "Make the new layout the authority, and wait until it is.")
    static final class Cutover extends MigrationVerb.Named {
        private static final Pattern PERCENT = Pattern.compile("([0-9]{1,3}(?:\\.[0-9]+)?) ?%?");

        @Option(names = "--percent", paramLabel = "P", description = "A canary: at least this share of the slices.")
        private String percent = "100";

        @Override
        Command command() {
            Matcher typed = PERCENT.matcher(percent.strip());
            double share = typed.matches() ? Double.parseDouble(typed.group(1)) : 0;
            if (share <= 0 || share > 100) {
                throw misuse("--percent takes a number above 0 and up to 100, not '" + percent + "'");
            }
            return new Command.Cutover(name, share);
        }

        @Override
        boolean waitsByDefault() {
            return true;
        }

        /** With no slice cut over or on its way, every store has declined it, or someone has rolled back in the meantime. */
        @Override
        ExitCode judge(MigrationStatus status) {
            if (status.slicesCutOver() == 0
                    && status.phase() != MigrationStatus.Phase.CUTOVER
                    && isBlockedBy(status, "cutover_declined")) {
                return ExitCode.REFUSED;
            }
            return endedIf(status.slicesCutOver() > 0 && !isBlockedBy(status, "cutover_declined") && !isHalted(status));
        }
    }

    @CommandLine.Command(name = "rollback", description = "Make the old layout the authority, and wait until it is.")
    static final class Rollback extends MigrationVerb.Named {
        @Option(names = "--all", description = "Also remove all that the migration added.")
        private boolean all;

        @Option(names = "--close", description = "Refuse plain SQL writes to the new tables again.")
        private boolean close;

        // It spares a rollback the wait for long transactions; that gain was not measured. It is off because their work
        // is lost. Use it when the wait costs more. See journal/locks-for-steps.md.
        @Option(names = "--cancel-blockers", description = "End the sessions whose transactions hold it up.")
        private boolean cancelBlockers;

        @Option(names = "--detach", description = "Go on without a move's new store, or an index's new layout.")
        private boolean detach;

        @Option(
                names = "--old-store-lost-nothing",
                description = "State, for the record, that a restarted old store still has every acknowledged write.")
        private boolean oldStoreLostNothing;

        @Override
        Command command() {
            if (oldStoreLostNothing && !detach && !all) {
                throw misuse("--old-store-lost-nothing goes with --detach or --all");
            }
            return new Command.Rollback(name, all, close, cancelBlockers, detach, oldStoreLostNothing);
        }

        @Override
        boolean waitsByDefault() {
            return true;
        }

        @Override
        ExitCode judge(MigrationStatus status) {
            boolean back = all ? status.phase() == MigrationStatus.Phase.ROLLED_BACK : status.slicesCutOver() == 0;
            boolean stalled = status.phase() == MigrationStatus.Phase.ROLLBACK
                    && isBlockedBy(status, Blocker.MIRROR_UNAVAILABLE, "old_store_restarted", "suspended");
            return endedIf(back && !stalled && !isBlockedBy(status, "step_failed"));
        }
    }

    @CommandLine.Command(name = "approve", description = "Approve contract for this plan, epoch and verdict.")
    static final class Approve extends MigrationVerb.Named {
        @Override
        Command command() {
            return new Command.Approve(name);
        }
    }

    @CommandLine.Command(name = "contract", description = "Drop the old layout for good, and wait until it is gone.")
    static final class Contract extends MigrationVerb.Named {
        private static final Set<String> ENDED_BY_APPROVING =
                Set.of("not_verified_since_cutover", "verdict_void", "not_approved", "not_seen", "router_unconfirmed");

        @Option(
                names = {"-y", "--yes"},
                description = "Skip the question. No flag skips a gate.")
        private boolean yes;

        @Option(
                names = "--leave-old-store",
                description =
                        "Once contract waits only for the old store or index: give up on that, because the store is gone.")
        private boolean leaveOldStore;

        @Option(names = "--approve", description = "Run verify and approve first, as yourself.")
        private boolean approve;

        @Override
        Command command() {
            if (approve && (leaveOldStore || dryRun)) {
                throw misuse("--approve cannot go with --leave-old-store or --dry-run");
            }
            return leaveOldStore ? new Command.LeaveOldStore(name) : new Command.Contract(name);
        }

        @Override
        boolean waitsByDefault() {
            return true;
        }

        /** The dry run puts a refusal before the question, and spares it where nothing is left to drop. */
        @Override
        CommandReply commit(Command command) {
            if (approve && lacksOnlyApproval(command)) {
                verifyAndApprove();
            }
            if (!yes && !leaveOldStore) {
                CommandReply rehearsal = controllers().send(command, true);
                if (!rehearsal.changed()) {
                    return rehearsal;
                }
                askForTheName();
            }
            return super.commit(command);
        }

        /** Any other refusal is passed on at once, since a verification may take hours. */
        private boolean lacksOnlyApproval(Command contract) {
            try {
                rehearse(contract);
                return false;
            } catch (ProblemException refusal) {
                List<Blocker> all = refusal.problem().blockers();
                List<Blocker> others = all.stream()
                        .filter(each -> !ENDED_BY_APPROVING.contains(each.code()))
                        .toList();
                if (all.isEmpty() || !others.isEmpty()) {
                    throw all.isEmpty() ? refusal : new ProblemException(Problem.refused(others));
                }
                return true;
            }
        }

        private void verifyAndApprove() {
            CommandReply begun = controllers().send(new Command.Verify(name), false);
            watch(new Receipt(begun.changed(), false, begun.message(), begun.epoch()), this::look);
            output().note(controllers().send(new Command.Approve(name), false).message());
        }

        private void askForTheName() {
            output().prompt("Contract drops the old layout, and cannot be rolled back.\n"
                    + "Type the migration's name to go on: ");
            String answer = answer();
            if (answer == null || !root().surroundings.terminal()) {
                output().note("");
            }
            if (answer == null) {
                throw misuse("no answer, so nothing changed; --yes skips the question");
            }
            if (!answer.strip().equals(name)) {
                throw misuse("the answer is not '" + name + "', so nothing changed");
            }
        }

        @Override
        ExitCode judge(MigrationStatus status) {
            return endedIf(status.phase() == MigrationStatus.Phase.CONTRACTED);
        }

        private @Nullable String answer() {
            try {
                return root().surroundings.in().readLine();
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
        }
    }
}
