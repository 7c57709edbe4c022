package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** What a move's copy, index build and verification cost, with no load and no throttle. */
@CommandLine.Command(
        name = "copy",
        description = "The CPU time that a move takes for each row, for rows of several shapes.")
final class CopyScenario implements Callable<Integer> {
    private static final String NEW_STORE = "target";
    private static final List<String> COUNTED = List.of("old", "new", "agent");

    enum Shape {
        FLAT(1, 1),
        WIDE(10, 1),
        LARGE(100, 1),
        FAMILY(5, 5),
        GROUP(1, 1);

        /** By which it has fewer records than {@code --records}, so that each shape takes about as long. */
        private final int divisor;

        private final int rowsPerRecord;

        Shape(int divisor, int rowsPerRecord) {
            this.divisor = divisor;
            this.rowsPerRecord = rowsPerRecord;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }

        String table() {
            return word() + "_rows";
        }

        List<String> tables() {
            return this == FAMILY ? List.of(table(), table() + "_lines") : List.of(table());
        }
    }

    @Option(
            names = "--records",
            converter = Setup.Positive.class,
            description = "Of the flat shape. Default: ${DEFAULT-VALUE}.")
    private int records = 2_000_000;

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "flat|wide|large|family|group",
            description = "Run only these shapes.")
    private List<Shape> shapes = List.of(Shape.values());

    @Option(
            names = "--shards",
            converter = Setup.Positive.class,
            description = "Old shards. Default: ${DEFAULT-VALUE}.")
    private int oldShards = 1;

    @Option(names = "--to", converter = Setup.Positive.class, description = "New shards. Default: ${DEFAULT-VALUE}.")
    private int newShards = 1;

    @Option(names = "--rule", paramLabel = "modulo|hash", description = "The new placement. Default: ${DEFAULT-VALUE}.")
    private String rule = "modulo";

    @Option(
            names = "--programs",
            paramLabel = "CHECKOUT",
            description = "Measure another checkout, which must be built.")
    private @Nullable Path checkout;

    @Override
    public Integer call() {
        BenchReport report = new BenchReport()
                .put("scenario", "copy")
                .put("records", records)
                .put("shards", oldShards)
                .put("new_shards", newShards);
        try (Rig rig = Rig.withoutFleet(new Employees(0, 0), false)) {
            CostFleet fleet = new CostFleet(rig, checkout, true);
            fleet.command("up", "--shards=" + oldShards, "--routers=1", "--store=" + NEW_STORE + "=" + newShards);
            // A group has one shard in each store.
            shapes.stream()
                    .filter(shape -> shape != Shape.GROUP || oldShards * newShards == 1)
                    .forEach(shape -> report.put(shape.word() + "_micros_per_row", microsPerRow(fleet, shape)));
        }
        return Race.finish(report, 0);
    }

    private double microsPerRow(CostFleet fleet, Shape shape) {
        Rig rig = fleet.rig();
        int count = Math.ceilDiv(records, shape.divisor);
        load(rig.shards(), shape, count);
        fleet.command("adopt", rig.file("dataset.yaml", dataset(shape)), "--wait");
        String plan = rig.file("plan.yaml", plan(shape));
        // The cap keeps the copy from running ahead while the move's steps, which are not counted, come to their end.
        fleet.command("start", plan, "--off", "--max-rate", "100");
        Operator operator = new Operator(rig.fleetFolder());
        Waiting.until(
                "the copy has begun",
                Duration.ofMinutes(5),
                () -> operator.status(shape.word()).copiedRecords() > 100);
        Usage usage = new Usage(rig.fleet().processes(), CopyScenario::groupOf);
        long began = System.nanoTime();
        fleet.command("throttle", shape.word(), "--max-rate", "unlimited");
        fleet.command("start", plan, "--wait");
        double elapsed = (System.nanoTime() - began) / 1e9;
        Map<String, Double> seconds = usage.seconds();

        for (String table : shape.tables()) {
            String digest = "SELECT sum(hashtext(r::text)) FROM " + table + " r";
            CostFleet.require(
                    rig.shards().sum(digest)
                            == DirectShards.of(rig.fleet(), NEW_STORE).sum(digest),
                    table + " differs");
        }
        fleet.command("rollback", shape.word(), "--all", "--wait");
        List<Double> micros = COUNTED.stream()
                .map(group -> seconds.getOrDefault(group, 0.0) * 1e6 / count / shape.rowsPerRecord)
                .toList();
        Bench.progress("%-6s %.2f s; for each row %.2f us in the old store, %.2f in the new one and %.2f in the agents"
                .formatted(shape.word(), elapsed, micros.get(0), micros.get(1), micros.get(2)));
        return micros.stream().mapToDouble(Double::doubleValue).sum();
    }

    private void load(DirectShards shards, Shape shape, int count) {
        String script = Resources.sql("copy-" + (shape == Shape.GROUP ? Shape.FLAT : shape).word())
                .replace("{table}", shape.table());
        shards.inParallel(
                1,
                (connection, shard, _) -> DirectShards.execute(
                        connection,
                        script.replace("{ids}", "generate_series(%d, %d, %d)".formatted(shard, count - 1, oldShards))));
        shards.execute("VACUUM (ANALYZE) " + String.join(", ", shape.tables()));
    }

    private String dataset(Shape shape) {
        List<String> keyed = shape.tables().stream()
                .map(table -> table + ": {record_key: [id]}")
                .toList();
        return "dataset: %s\nstore: main\n".formatted(shape.table())
                + (shape == Shape.GROUP ? "group: " + shape.tables() : "tables: {" + String.join(", ", keyed) + "}")
                + (oldShards == 1 ? "\n" : "\nplacement: {column: id, rule: modulo}\n");
    }

    private String plan(Shape shape) {
        String placement = newShards == 1 ? "" : ", placement: {column: id, rule: " + rule + "}";
        return "migration: %s\ndataset: %s\nto: {store: %s%s}\n"
                .formatted(shape.word(), shape.table(), NEW_STORE, placement);
    }

    private static String groupOf(FleetProcess process) {
        if (process.role().equals("postgres")) {
            return process.name().startsWith(NEW_STORE) ? "new" : "old";
        }
        return process.role();
    }
}
