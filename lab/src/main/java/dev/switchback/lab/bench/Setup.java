package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.RecordKeys;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The flags that every scenario has, and the start that every side of one gets. */
final class Setup {
    static final String BEFORE = "before";

    private static final int SHOWN_VIOLATIONS = 20;

    /** More than any side's copy writes for a record, and than two minutes of load write for each write a second. */
    private static final long WAL_BYTES_PER_RECORD = 2300;

    private static final long WAL_BYTES_PER_RATE = 150_000;

    @Option(names = "--records", converter = Positive.class, description = "Employees. Default: ${DEFAULT-VALUE}.")
    int records = 700_000;

    @Option(
            names = "--rate",
            converter = Positive.class,
            description = "Writes a second, with as many reads. Default: ${DEFAULT-VALUE}.")
    int rate = 4000;

    @Option(names = "--shards", converter = Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    int shards = 4;

    @Option(names = "--routers", converter = Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    int routers = 2;

    @Option(names = "--agents", converter = Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    int agents = 2;

    @Option(names = "--runs", converter = Positive.class, description = "Runs of each side. Default: ${DEFAULT-VALUE}.")
    int runs = 3;

    @Option(
            names = "--warm-up",
            converter = Positive.class,
            description = "Seconds of load before anything is measured. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 20;

    @Option(names = "--seed", description = "The first run's seed; each later run adds one. Default: a fresh one.")
    long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--keep", description = "Keep each stopped fleet's folder, with its logs.")
    boolean keep;

    @Option(names = "--young", description = "Give the servers no WAL files to recycle.")
    boolean young;

    @Option(
            names = "--programs",
            paramLabel = "CHECKOUT",
            converter = OtherBuild.OfCheckout.class,
            description = "Time the nodes and the command of another checkout, which must be built.")
    private @Nullable OtherBuild programs;

    static final class Positive implements CommandLine.ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("[1-9][0-9]{0,8}")) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not a whole number from 1 to 999999999");
            }
            return Integer.valueOf(text);
        }
    }

    Setup() {}

    /** With other defaults than those of {@code split}. */
    Setup(int records, int rate, int shards) {
        this.records = records;
        this.rate = rate;
        this.shards = shards;
    }

    /** Quillmark's 64 shards, with a tenth of its employees. */
    static Setup quillmark(int rate, int routers) {
        Setup setup = new Setup(4_500_000, rate, 64);
        setup.routers = routers;
        setup.agents = 4;
        return setup;
    }

    Rig rig(int run) {
        return rig(run, Employees.Shape.PAY_HISTORY, Map.of());
    }

    Rig rig(int run, Employees.Shape shape, Map<String, Integer> extraStores) {
        RecordKeys keys = shape == Employees.Shape.WIDE ? new RecordKeys.Emails(shards) : RecordKeys.NUMBERS;
        return up(new FleetSpec(shards, routers, agents, extraStores), new Employees(records, seed + run, shape, keys));
    }

    Rig rigWithSearch(int run, Map<String, Integer> extraStores, int searchNodes) {
        return up(
                new FleetSpec(shards, routers, agents, extraStores).withSearchNodes(searchNodes),
                new Employees(records, seed + run));
    }

    private Rig up(FleetSpec spec, Employees employees) {
        if (programs != null) {
            programs.useForNodes();
        }
        Rig rig = Rig.up(spec, employees, keep);
        rig.use(programs == null ? Operator.Program.THIS_BUILD : programs);
        if (!young) {
            WalFiles.lay(rig, records * WAL_BYTES_PER_RECORD + rate * WAL_BYTES_PER_RATE);
        }
        return rig;
    }

    /** Runs the load until the JVMs have compiled its path, then for half as long as the step {@link #BEFORE}. */
    void warmUp(Steps job) {
        warmUp(job, rate);
    }

    void warmUp(Steps job, int writesPerSecond) {
        Duration warmUp = Duration.ofSeconds(warmUpSeconds);
        job.warmUp(writesPerSecond, warmUp);
        job.load().mark(BEFORE);
        Waiting.sleep(warmUp.dividedBy(2));
    }

    BenchReport report(String scenario) {
        return new BenchReport()
                .put("scenario", scenario)
                .put("seed", seed)
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("shards", shards)
                .put("routers", routers)
                .put("records", records)
                .put("young", young);
    }

    /** Shows what went wrong in a run, and gives the number of violations. */
    static int show(List<Violation> violations, Traffic load) {
        violations.stream().limit(SHOWN_VIOLATIONS).forEach(violation -> Bench.progress("  VIOLATION " + violation));
        load.failures()
                .forEach((reason, count) -> Bench.progress("  %,d requests failed in %s".formatted(count, reason)));
        return violations.size();
    }
}
