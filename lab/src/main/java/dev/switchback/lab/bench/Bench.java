package dev.switchback.lab.bench;

import dev.switchback.lab.load.Authorities;
import dev.switchback.lab.machines.TimeTable;
import picocli.CommandLine;

/** {@code bin/bench}. Progress goes to stderr, and one line of JSON to stdout. */
@CommandLine.Command(
        name = "bin/bench",
        description = "Runs a benchmark from nothing, with the history checked. docs/benchmarks.md has the method.",
        subcommands = {
            SplitScenario.class,
            MoveScenario.class,
            LinksScenario.class,
            CopyScenario.class,
            DatabaseScenario.class,
            PortScenario.class,
            TpcbScenario.class,
            ReindexScenario.class,
            CostScenario.class,
            RetypeScenario.class,
            OverloadScenario.class,
            WindowScenario.class,
            HotScenario.class,
            PeakScenario.class,
            WideScenario.class,
            FailoverScenario.class,
            QuarterScenario.class,
            SoakScenario.class,
            ControlScenario.class,
            WaitsScenario.class,
            Fill.class,
            Drive.class,
            TimeTable.class
        })
public final class Bench {
    private static final long BEGAN_NANOS = System.nanoTime();

    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable")
    private boolean help;

    private Bench() {}

    public static void main(String[] arguments) {
        Authorities.trustEverywhere();
        System.exit(new CommandLine(new Bench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    static void progress(String line) {
        System.err.printf("%4d s  %s%n", (System.nanoTime() - BEGAN_NANOS) / 1_000_000_000, line);
    }
}
