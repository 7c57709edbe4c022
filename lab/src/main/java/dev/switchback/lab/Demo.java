package dev.switchback.lab;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.job.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code switchback demo}: Quillmark's two migrations on one fleet, each from start to finish. */
@CommandLine.Command(
        name = "switchback demo",
        description =
                "Splits Quillmark's pay history while its search index is rebuilt, then moves its leave requests to a service of their own, on a local fleet under load, and checks the history.")
public final class Demo implements Callable<Integer> {
    enum Part {
        SPLIT,
        EXTRACTION
    }

    @Option(names = "--seed", description = "Chooses the data and the requests. Default: a fresh one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(
            names = "--only",
            paramLabel = "split|extraction",
            description = "Run only this migration. The split includes the index.")
    private @Nullable Part only;

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable")
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Demo())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() {
        Narrator narrator = new Narrator();
        int cores = Runtime.getRuntime().availableProcessors();
        FleetSpec spec = new FleetSpec(
                cores < 8 ? 2 : 4, cores < 8 ? 2 : 3, 2, Map.of(LeaveTables.NEW_STORE, 1), only != Part.EXTRACTION);
        SplitStory split = new SplitStory(narrator, Math.clamp(cores * 20L, 40, 400));
        Employees employees = new Employees(split.employees(), seed);
        narrator.say(
                "Starting 3 controllers, %d routers, %d agents, %d PostgreSQL shards%s and one more server for the leave service (seed %d)"
                        .formatted(
                                spec.routers(),
                                spec.agents(),
                                spec.shards(),
                                spec.search() ? ", OpenSearch" : "",
                                seed));
        List<Violation> violations = new ArrayList<>();
        try (Rig rig = Rig.up(spec, employees, keep)) {
            if (only != Part.EXTRACTION) {
                violations.addAll(split.tell(rig));
            }
            if (only != Part.SPLIT) {
                violations.addAll(new ExtractionStory(narrator, Math.clamp(cores * 15L, 30, 300)).tell(rig));
            }
        }
        narrator.say(
                violations.isEmpty()
                        ? "The promises held"
                        : "The promises were BROKEN, %,d times".formatted(violations.size()));
        return violations.isEmpty() ? 0 : 1;
    }
}
