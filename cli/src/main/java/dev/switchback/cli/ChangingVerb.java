package dev.switchback.cli;

import dev.switchback.cli.files.Durations;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A verb that sends a command, and may then watch until the stores have followed. */
abstract class ChangingVerb extends Verb {
    private static final Duration FIRST_POLL = Duration.ofMillis(10);
    private static final Duration SLOWEST_POLL = Duration.ofMillis(100);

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

    /** One look at the work. {@code line} is shown while it is {@code busy}. */
    record Sighting<T>(T status, boolean busy, String stage, String line) {}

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

    @Override
    ExitCode run() {
        if (noWait && (wait || timeout != null)) {
            throw misuse("--no-wait cannot go with --wait or --timeout");
        }
        Command command = command();
        CommandReply reply = dryRun ? controllers().send(command, true) : commit(command);
        Receipt receipt = new Receipt(reply.changed(), dryRun, reply.message(), reply.epoch());
        if (dryRun || noWait || !(wait || timeout != null || waitsByDefault())) {
            return print(receipt);
        }
        return follow(receipt);
    }

    ExitCode print(Receipt receipt) {
        output().outcome(dryRun, receipt.message(), receipt);
        return ExitCode.DONE;
    }

    /** Polls until the work is no longer busy, through any loss of the controllers that passes. */
    final <T> T watch(Receipt receipt, Supplier<Sighting<T>> look) {
        output().note(receipt.message());
        Duration outageLimit = root().surroundings.patience().watching();
        Deadline giveUp = Deadline.after(outageLimit);
        Optional<Deadline> stop = Optional.ofNullable(timeout).map(Deadline::after);
        Duration pause = FIRST_POLL;
        while (true) {
            String line;
            try {
                Sighting<T> seen = look.get();
                if (!seen.busy()) {
                    return seen.status();
                }
                line = seen.line();
                output().progress(seen.stage(), line);
                giveUp = Deadline.after(outageLimit);
            } catch (ProblemException failure) {
                if (failure.problem().status() != 503) {
                    throw failure;
                }
                line = failure.problem().detail();
                if (giveUp.hasPassed()) {
                    throw stoppedWatching(
                            "controllers_lost", "lost the controllers for " + Durations.brief(outageLimit), line);
                }
                output().progress("unreachable", "waiting for the controllers: " + line);
            }
            if (stop.filter(Deadline::hasPassed).isPresent()) {
                throw stoppedWatching("timed_out", "the work has not ended in time", line);
            }
            Controllers.pause(pause);
            pause = Collections.min(List.of(pause.multipliedBy(3).dividedBy(2), SLOWEST_POLL));
        }
    }

    private static ProblemException stoppedWatching(String code, String why, String lastSeen) {
        return new ProblemException(
                504, code, "the command is committed, but " + why + " (" + lastSeen + "); see 'switchback status'");
    }
}
