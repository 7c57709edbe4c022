package dev.switchback.cli;

import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.Freeze;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Freeze windows. */
@CommandLine.Command(
        name = "freezes",
        description = "List the freeze windows, or add or lift one.",
        subcommands = {FreezeVerbs.Add.class, FreezeVerbs.Lift.class})
final class FreezeVerbs extends Verb {
    @Override
    ExitCode run() {
        Freeze.Listing listing = controllers().get(Freeze.PATH, Freeze.Listing.class);
        output().result(() -> listing.freezes().isEmpty() ? "no freeze windows" : table(listing), listing);
        return ExitCode.DONE;
    }

    private static String table(Freeze.Listing listing) {
        TextTable table = new TextTable("FREEZE", "EVERY", "FROM", "UNTIL", "ZONE", "STATE");
        for (Freeze.Occurrence next : listing.freezes()) {
            Freeze window = next.window();
            table.row(
                    window.name(),
                    window.every() == null ? "-" : StatusText.word(window.every()),
                    window.from(),
                    window.until(),
                    window.zone(),
                    next.inForce() ? "in force until " + next.ends() : "begins " + next.begins());
        }
        return table.toString();
    }

    @CommandLine.Command(
            name = "add",
            description = "Hold back copies, cutovers and contracts at these times. Rollback is never held back.",
            footer = {
                "%nExamples:",
                "  --from '2027-01-29 18:00' --until '2027-02-02 06:00' --zone Europe/Berlin",
                "  --every month --from 'last-1 18:00' --until '2 06:00' --zone America/New_York",
                "  --every week --from 'fri 16:00' --until 'mon 08:00' --zone UTC"
            })
    static final class Add extends ChangingVerb {
        @Parameters(paramLabel = "NAME", description = "A name for the window, such as month-end.")
        private String name;

        @Option(names = "--every", paramLabel = "PERIOD", description = "day, week, month or year. Default: once.")
        private Freeze.@Nullable Every every;

        @Option(names = "--from", required = true, paramLabel = "WHEN", description = "When it begins.")
        private String from;

        @Option(names = "--until", required = true, paramLabel = "WHEN", description = "When it ends.")
        private String until;

        @Option(names = "--zone", required = true, paramLabel = "ZONE", description = "Such as Europe/Berlin or UTC.")
        private String zone;

        @Override
        Command command() {
            return new Command.AddFreeze(new Freeze(name, every, from.strip(), until.strip(), zone.strip()));
        }
    }

    @CommandLine.Command(name = "lift", description = "Remove a window, with all of its recurrences.")
    static final class Lift extends ChangingVerb {
        @Parameters(paramLabel = "NAME", description = "The window.")
        private String name;

        @Override
        Command command() {
            return new Command.LiftFreeze(name);
        }
    }
}
