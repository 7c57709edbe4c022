package dev.switchback.simulator;

import dev.switchback.simulator.stores.MemoryStores;
import dev.switchback.simulator.stores.PostgresStores;
import dev.switchback.simulator.stores.Stores;
import dev.switchback.simulator.stores.Twins;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What bin/simulate runs. */
@Command(name = "bin/simulate", description = "Runs the production agent and rules under seeded schedules and faults.")
public final class Simulate implements Callable<Integer> {
    enum Kind {
        MEMORY,
        SERIAL,
        POSTGRES,
        TWINS;

        Stores open() {
            return switch (this) {
                case MEMORY -> new MemoryStores();
                case SERIAL -> MemoryStores.serial();
                case POSTGRES -> new PostgresStores();
                case TWINS -> new Twins();
            };
        }
    }

    @Option(names = "--seed", description = "The first seed (default: 1).")
    long first = 1;

    @Option(names = "--seeds", description = "How many to run (default: 1).")
    long seeds = 1;

    @Option(
            names = "--stores",
            description =
                    "memory (the default), postgres, serial (in memory, with the schedule that postgres would have),"
                            + " or twins (those two, with every answer compared).")
    Kind stores = Kind.MEMORY;

    @Option(
            names = "--sequences",
            description = "Run sequences of restores, sweeps, copies and amendments, with no storm.")
    boolean sequences;

    @Option(
            names = "--overlapping-restores",
            description = "In a storm, restore a store again before it has been mended.")
    boolean overlappingRestores;

    @Option(names = "--keep-going", description = "Go on after a failure, and print only its last line.")
    boolean keepGoing;

    @Option(names = "--timeline", description = "Print all that happens.")
    boolean timeline;

    @Option(names = "--branches", description = "Print how many runs took each branch.")
    boolean showBranches;

    @Option(names = "--help", usageHelp = true, description = "Print this.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Simulate())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() {
        Map<String, Integer> branches = new TreeMap<>();
        long runs = 0;
        long operations = 0;
        long turns = 0;
        int failures = 0;
        for (; runs < seeds && (keepGoing || failures == 0); runs++) {
            Simulation simulation = sequences
                    ? Simulation.ofSequence(first + runs, stores.open())
                    : overlappingRestores
                            ? Simulation.ofOverlappingRestores(first + runs, stores.open())
                            : Simulation.of(first + runs, stores.open());
            operations += simulation.operations();
            turns += simulation.turns();
            simulation.reached().forEach(branch -> branches.merge(branch, 1, Integer::sum));
            if (timeline) {
                simulation.timeline().forEach(System.out::println);
            }
            Optional<AssertionError> failure = simulation.failure();
            failure.ifPresent(this::print);
            failures += failure.isPresent() ? 1 : 0;
        }
        if (showBranches) {
            branches.forEach((branch, count) -> System.out.printf("%7d %s%n", count, branch));
        }
        System.out.printf(
                "{\"seeds\": %s, \"operations\": %s, \"thread_switches\": %s, \"failures\": %s}%n",
                runs, operations, turns, failures);
        return failures == 0 ? 0 : 1;
    }

    private void print(AssertionError failure) {
        String story = failure.getMessage();
        if (failure.getCause() != null && !keepGoing) {
            failure.getCause().printStackTrace(System.out);
        }
        System.out.println(keepGoing || timeline ? story.substring(story.lastIndexOf("\nseed ") + 1) : story);
    }
}
