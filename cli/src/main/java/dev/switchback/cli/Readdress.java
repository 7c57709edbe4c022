package dev.switchback.cli;

import dev.switchback.cli.files.RedactedUrl;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** Gives a shard another URL. */
@CommandLine.Command(
        name = "readdress",
        description = "Change a shard's URL, as after a failover or to list its standbys.")
final class Readdress extends ChangingVerb {
    private static final Duration POLL = Duration.ofMillis(250);

    @Parameters(index = "0", paramLabel = "SHARD", description = "Such as main-0.")
    private String shard;

    @Parameters(index = "1", paramLabel = "URL", description = "A libpq URL, which may list several hosts.")
    private String url;

    @Override
    Command command() {
        RedactedUrl parsed;
        try {
            parsed = RedactedUrl.parse(url);
        } catch (IllegalArgumentException unreadable) {
            throw misuse(String.valueOf(unreadable.getMessage()));
        }
        if (parsed.hadPassword()) {
            output().note("note: the password is not sent; agents read theirs from their pgpass file");
        }
        return new Command.Readdress(shard, parsed.url());
    }

    /** The agents' word that the old server has gone takes a moment, and comes for each of its datasets apart. */
    @Override
    CommandReply commit(Command command) {
        Deadline giveUp = Deadline.after(root().surroundings.patience().election());
        while (true) {
            try {
                return super.commit(command);
            } catch (ProblemException refused) {
                if (!refused.problem().code().equals("old_server_answers") || giveUp.hasPassed()) {
                    throw refused;
                }
                output().progress("old server", "waiting for the agents to find the old server out of reach");
                Controllers.pause(POLL);
            }
        }
    }
}
