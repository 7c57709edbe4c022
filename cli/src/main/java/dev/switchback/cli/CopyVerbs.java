package dev.switchback.cli;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.IndexPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.DatasetSpec;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs that take a migration as far as verified. */
final class CopyVerbs {
    private CopyVerbs() {}

    @CommandLine.Command(name = "start", description = "Expand, backfill and verify a plan, or attach its store again.")
    static final class Start extends MigrationVerb {
        @Parameters(paramLabel = "FILE", arity = "0..1", description = "The plan file.")
        private @Nullable Path file;

        @Mixin
        private AlterOptions alter;

        private AlterOptions.@Nullable Drafted drafted;

        @Mixin
        private ThrottleOptions throttle;

        @Option(names = "--paused", description = "Expand, and copy nothing until 'resume'.")
        private boolean paused;

        private String migration = "";

        @Override
        Command command() {
            Throttle limits = throttle.overDefault();
            if (alter.areGiven(this) == (file != null)) {
                throw misuse("give either a plan FILE, or --alter");
            }
            if (file == null) {
                drafted = alter.draft(this, null);
                migration = drafted.plan().migration();
                return new Command.Start(drafted.plan(), limits, paused, null);
            }
            AnyPlanFile read = AnyPlanFile.read(file);
            migration = read.migration();
            return switch (read) {
                case PlanFile tables -> new Command.Start(tables.plan(), limits, paused, toSend(tables.store()));
                case IndexPlanFile index -> new Command.StartIndex(index.plan(), limits, paused, toSend(index.store()));
            };
        }

        @Override
        CommandReply commit(Command command) {
            return drafted == null ? commitAfresh(command) : drafted.start(this, () -> super.commit(command));
        }

        /** A detached move that cannot be attached again, since too early a release began it, is removed first. */
        private CommandReply commitAfresh(Command command) {
            try {
                return super.commit(command);
            } catch (ProblemException refusal) {
                if (!refusal.problem().code().equals(Blocker.EARLIER_RELEASE)) {
                    throw refusal;
                }
                output().note(super.commit(new Command.Rollback(migration, true, false, false, false, false))
                        .message());
                new Waiting(this, null).untilAtRest(this::look);
                return super.commit(command);
            }
        }

        /** No gate of the start can be asked before the adoption. */
        @Override
        CommandReply rehearse(Command command) {
            DatasetSpec toAdopt = drafted == null ? null : drafted.toAdopt();
            return super.rehearse(toAdopt == null ? command : new Command.Adopt(toAdopt, null));
        }

        @Override
        String migration() {
            return migration;
        }

        @Override
        ExitCode judge(MigrationStatus status) {
            return verdict(status);
        }
    }

    @CommandLine.Command(name = "pause", description = "Stop copying and verifying. Writes are still mirrored.")
    static final class Pause extends MigrationVerb.Named {
        @Override
        Command command() {
            return new Command.Pause(name);
        }
    }

    @CommandLine.Command(name = "resume", description = "Go on after a pause.")
    static final class Resume extends MigrationVerb.Named {
        @Option(
                names = "--accept-disks",
                description =
                        "Instead, state for the record that a move is to go on with its restored stores as they are.")
        private boolean acceptDisks;

        @Override
        Command command() {
            return acceptDisks ? new Command.AcceptDisks(name) : new Command.Resume(name);
        }

        @Override
        ExitCode judge(MigrationStatus status) {
            return verdict(status);
        }
    }

    @CommandLine.Command(name = "throttle", description = "Change how hard the copy may work, or show its limits.")
    static final class SetThrottle extends MigrationVerb.Named {
        @Mixin
        private ThrottleOptions throttle;

        @Override
        ExitCode run() {
            if (throttle.anyGiven()) {
                return super.run();
            }
            Throttle limits = controllers().status(name).throttle();
            output().result(() -> StatusText.throttle(limits), Map.of("name", name, "throttle", limits));
            return ExitCode.DONE;
        }

        @Override
        Command command() {
            return new Command.SetThrottle(
                    name,
                    throttle.targetP99Millis().orElse(null),
                    throttle.maxRecordsPerSecond().orElse(null));
        }
    }

    /** A round of verification, whose result is what the user asks for. */
    abstract static class Round extends MigrationVerb.Named {
        @Override
        final boolean waitsByDefault() {
            return true;
        }

        @Override
        final ExitCode judge(MigrationStatus status) {
            return verdict(status);
        }
    }

    @CommandLine.Command(name = "verify", description = "Compare the two layouts afresh, and wait for the verdict.")
    static final class Verify extends Round {
        @Override
        Command command() {
            return new Command.Verify(name);
        }
    }

    @CommandLine.Command(name = "repair", description = "Mend differences, retry misfits, and wait for a new verdict.")
    static final class Repair extends Round {
        @Option(
                names = "--from",
                paramLabel = "authority|old|new",
                description = "The layout to take as right. The default is each slice's authority.")
        private MigrationOrders.RepairSource from = MigrationOrders.RepairSource.AUTHORITY;

        @Override
        Command command() {
            return new Command.Repair(name, from);
        }
    }

    @CommandLine.Command(
            name = "amend",
            description = "Carry an ALTER TABLE into both layouts, and wait for a new verdict.")
    static final class Amend extends Round {
        @Option(
                names = "--plan",
                paramLabel = "FILE",
                description = "The migration's plan, with a mapping for what was added.")
        private @Nullable Path file;

        @Option(
                names = "--alter",
                paramLabel = "SQL",
                description =
                        "Widen a varchar or a numeric in both tables, which the server refuses to anyone else meanwhile.")
        private @Nullable String alter;

        @Override
        Command command() {
            if (file == null) {
                return new Command.Amend(name, null, alter);
            }
            if (AnyPlanFile.read(file) instanceof PlanFile tables) {
                return new Command.Amend(name, tables.plan(), alter);
            }
            throw misuse("an index is not amended; start a rebuild with that plan");
        }
    }
}
