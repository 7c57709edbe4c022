package dev.switchback.cli;

import dev.switchback.cli.Waiting.Sighting;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A verb that sends a command, and may then watch until the stores have followed. */
abstract class ChangingVerb extends Verb {

    @Option(names = "--dry-run", description = "Check the command against the gates, and change nothing.")
    boolean dryRun;

    @Option(names = "--wait", description = "Return once the work has ended or can get no further.")
    private boolean wait;

    @Option(names = "--no-wait", description = "Return once the command is committed.")
    private boolean noWait;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            description = "Stop waiting after this long, with exit code 5. The work goes on.")
    private @Nullable Duration timeout;

    /** The reply, as it is printed. */
    record Receipt(boolean changed, boolean dryRun, String message, Epoch epoch) {}

    abstract Command command();

    /** Watches the committed command to its end, and prints the result. By default the commit is all the work. */
    ExitCode follow(Receipt receipt) {
        return print(receipt);
    }

    /** True where a user expects the result rather than a receipt. */
    boolean waitsByDefault() {
        return false;
    }

    /** Commits the command. A verb may put a question first. */
    CommandReply commit(Command command) {
        return controllers().send(command, false);
    }

    CommandReply rehearse(Command command) {
        return controllers().send(command, true);
    }

    @Override
    ExitCode run() {
        if (noWait && (wait || timeout != null)) {
            throw misuse("--no-wait cannot go with --wait or --timeout");
        }
        Command command = command();
        CommandReply reply = dryRun ? rehearse(command) : commit(command);
        Receipt receipt = new Receipt(reply.changed(), dryRun, reply.message(), reply.epoch());
        if (dryRun || noWait || !(wait || timeout != null || waitsByDefault())) {
            return print(receipt);
        }
        try {
            return follow(receipt);
        } catch (ProblemException failure) {
            throw ExitCode.of(failure.problem()) == ExitCode.UNKNOWN
                    ? failure
                    : Waiting.stoppedWatching(
                            failure.problem().code(),
                            "it cannot be watched",
                            failure.problem().detail());
        }
    }

    /** A committed step that has stopped goes on by itself once its blocker has gone, so it must not pass for a refusal. */
    final ExitCode endedIf(boolean ended) {
        if (ended) {
            return ExitCode.DONE;
        }
        output().afterword("the command is committed, but its work has not ended; see 'switchback status'");
        return ExitCode.UNKNOWN;
    }

    ExitCode print(Receipt receipt) {
        output().outcome(dryRun, receipt.message(), receipt);
        return ExitCode.DONE;
    }

    final <T> T watch(Receipt receipt, Supplier<Sighting<T>> look) {
        output().note(receipt.message());
        return new Waiting(this, timeout).untilAtRest(look);
    }
}
