package dev.switchback.cli;

import dev.switchback.controller.raft.Backups;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.Members;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The controllers themselves: who they are, and the ways back from losing some or all of them. */
@CommandLine.Command(
        name = "controllers",
        description = "List the controllers, replace one, or back up and recover their state.",
        subcommands = {
            ControllerVerbs.Replace.class,
            ControllerVerbs.Recover.class,
            ControllerVerbs.Backup.class,
            ControllerVerbs.Restore.class
        })
final class ControllerVerbs extends Verb {
    private static final String ACTOR = System.getProperty("user.name");

    @Override
    ExitCode run() {
        Members members = controllers().get(Members.PATH, Members.class);
        TextTable table = new TextTable("CONTROLLER", "RAFT ADDRESS", "ROLE");
        members.controllers()
                .forEach(member -> table.row(member.name(), member.address(), StatusText.word(member.role())));
        output().result(
                        () -> table.toString().stripTrailing() + "\n"
                                + StatusText.blockers("trouble", members.troubles()),
                        members);
        return ExitCode.DONE;
    }

    /** A change to the group, which does not go through the state machine. */
    abstract static class Change extends Verb {
        @Option(names = "--dry-run", description = "Check the command, and change nothing.")
        boolean dryRun;

        final ExitCode send(String path, Object request) {
            CommandReply reply = controllers().post(path, request, !dryRun);
            output().outcome(
                            dryRun,
                            reply.message(),
                            new ChangingVerb.Receipt(reply.changed(), dryRun, reply.message(), reply.epoch()));
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(
            name = "replace",
            description = "Give a stopped member's vote to its namesake at another address.")
    static final class Replace extends Change {
        @Parameters(index = "0", paramLabel = "NAME", description = "The controller.")
        private String name;

        @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The Raft address at which it now runs.")
        private String address;

        @Override
        ExitCode run() {
            return send(
                    Members.Replace.PATH,
                    new Members.Replace(
                            ACTOR, dryRun, name, root().nodeUrl(address).getAuthority()));
        }
    }

    @CommandLine.Command(name = "recover", description = "Go on without controllers or disks that are lost for good.")
    static final class Recover extends Change {
        @Option(names = "--yes", description = "State that the controllers which do not answer have stopped.")
        private boolean yes;

        @Override
        ExitCode run() {
            if (!yes && !dryRun) {
                throw misuse("this may lose confirmed commands, and the controllers that do not answer must have"
                        + " stopped; see it with --dry-run, and confirm it with --yes");
            }
            return send(Members.Recover.PATH, new Members.Recover(ACTOR, dryRun));
        }
    }

    @CommandLine.Command(name = "backup", description = "Save the control state to a file.")
    static final class Backup extends Verb {
        @Parameters(paramLabel = "FILE", description = "It is replaced only once the backup is whole.")
        private Path file;

        @Override
        ExitCode run() {
            byte[] state = Json.bytes(controllers().get(Members.BACKUP, JsonNode.class));
            try {
                Path partial = Files.createTempFile(file.toAbsolutePath().getParent(), ".backup", "");
                try {
                    Files.write(partial, state, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
                    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
                } finally {
                    Files.deleteIfExists(partial);
                }
            } catch (IOException failure) {
                throw new ProblemException(500, "backup_failed", "cannot write " + file + ": " + failure);
            }
            output().result(() -> "saved the control state to " + file, Map.of("file", file.toString()));
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(name = "restore", description = "Put a backup into a stopped controller's empty folder.")
    static final class Restore extends Verb {
        @Parameters(paramLabel = "FILE", description = "The backup.")
        private Path file;

        @Option(names = "--data", required = true, paramLabel = "DIR", description = "The controller's folder.")
        private Path data;

        @Override
        ExitCode run() {
            Instant asOf;
            try {
                asOf = Backups.restore(file, data, ACTOR);
            } catch (IOException failure) {
                throw new ProblemException(500, "restore_failed", "cannot restore " + file + ": " + failure);
            }
            output().result(
                            () -> data + " holds the state as of " + asOf
                                    + "; restore it for every controller, then start them",
                            Map.of("data", data.toString(), "as_of", asOf));
            return ExitCode.DONE;
        }
    }
}
