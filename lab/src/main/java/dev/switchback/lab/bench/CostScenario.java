package dev.switchback.lab.bench;

import dev.switchback.lab.bench.CostFleet.Migration;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.job.Rig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The CPU time of the live path. Each part has a fleet of its own, and a wrong answer ends the run with no figures. */
@CommandLine.Command(name = "cost", description = "Measures the CPU time of live requests, beside a plain UPDATE.")
final class CostScenario implements Callable<Integer> {
    enum Part {
        ADOPTED,
        SPLIT,
        MOVE,
        INDEX,
        BULK,
        BULK_SPLIT,
        NODES,
        IDLE;

        /** A flush can cost as much as a lone UPDATE, and on both sides it would pull every ratio toward 1. */
        boolean hasLoneRequests() {
            return compareTo(INDEX) <= 0;
        }
    }

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "PART",
            converter = PartName.class,
            description = "Some of adopted, split, move, index, bulk, bulk-split, nodes and idle. Default: all.")
    private List<Part> parts = List.of(Part.values());

    @Option(
            names = "--checkout",
            paramLabel = "DIR",
            description = "Measure the programs of this checkout or release. Default: those of the benchmark's own.")
    private @Nullable Path checkout;

    @Option(names = "--records", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int records = 20_000;

    @Option(
            names = "--calls",
            converter = Setup.Positive.class,
            description = "Lone requests behind each ratio. Default: ${DEFAULT-VALUE}.")
    private int calls = 1000;

    @Option(names = "--bulk-rows", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int bulkRows = 200_000;

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "Runs of each part. Default: ${DEFAULT-VALUE}.")
    private int runs = 1;

    @Option(names = "--seed", description = "The first run's seed; each later run adds one. Default: a fresh one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--flush", description = "Leave fsync on for lone requests too, on both sides.")
    private boolean flush;

    @Option(names = "--keep", description = "Keep each stopped fleet's folder, with its logs.")
    private boolean keep;

    private final Map<String, List<Double>> figures = new LinkedHashMap<>();
    private long walSegmentMegabytes;

    static final class PartName implements CommandLine.ITypeConverter<Part> {
        @Override
        public Part convert(String text) {
            try {
                return Part.valueOf(text.strip().replace('-', '_').toUpperCase(Locale.ROOT));
            } catch (IllegalArgumentException unknown) {
                throw new CommandLine.TypeConversionException("'" + text + "' is not a part; --help lists them");
            }
        }
    }

    @Override
    public Integer call() throws Exception {
        for (int run = 0; run < runs; run++) {
            for (Part part : parts) {
                Bench.progress("run %d: %s".formatted(run + 1, part.name().toLowerCase(Locale.ROOT)));
                try (Rig rig = Rig.withoutFleet(new Employees(records, seed + run), keep)) {
                    measure(part, new CostFleet(rig, checkout, flush || !part.hasLoneRequests()));
                    walSegmentMegabytes =
                            rig.shards().sum("SELECT pg_size_bytes(current_setting('wal_segment_size')) >> 20");
                }
            }
        }
        BenchReport report = new BenchReport()
                .put("scenario", "cost")
                .put("seed", seed)
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("lone_requests_flush", flush)
                .put("wal_segment_mb", walSegmentMegabytes)
                .put("records", records)
                .put("calls", calls)
                .put("bulk_rows", bulkRows);
        figures.forEach((name, values) -> {
            if (runs == 1) {
                report.put(name, values.getFirst());
            } else if (name.endsWith("_per_second")) {
                report.gain(name, values, Double::doubleValue);
            } else {
                report.cost(name, values, Double::doubleValue);
            }
        });
        System.out.println(report.json());
        return 0;
    }

    private void measure(Part part, CostFleet fleet) throws Exception {
        LoneCallCosts lone = new LoneCallCosts(fleet, calls, this::note);
        switch (part) {
            case ADOPTED -> {
                fleet.upWithTwin(Migration.NONE);
                lone.routedWrites("routed_write");
                lone.sqlWrites("sql_write");
                lone.routedReads("routed_read");
            }
            case SPLIT -> {
                fleet.upWithTwin(Migration.SPLIT);
                lone.routedWrites("mirrored_write");
                lone.sqlWrites("sql_mirrored_write");
                fleet.cutOver();
                lone.routedWrites("cut_over_write");
                lone.routedReads("cut_over_read");
            }
            case MOVE -> {
                fleet.upWithTwin(Migration.MOVE);
                lone.routedWrites("moved_write");
                fleet.cutOver();
                lone.routedWrites("cut_over_moved_write");
            }
            case INDEX -> {
                fleet.upWithTwin(Migration.INDEX);
                lone.routedWrites("indexed_write");
            }
            case BULK -> {
                fleet.upWithTwin(Migration.NONE);
                new BulkStatements(fleet, bulkRows, this::note).measure("bulk");
            }
            case BULK_SPLIT -> {
                fleet.upWithTwin(Migration.SPLIT);
                new BulkStatements(fleet, bulkRows, this::note).measure("bulk_mirrored");
            }
            case NODES -> NodeCosts.underLoad(fleet, this::note);
            case IDLE -> NodeCosts.idle(fleet, this::note);
        }
    }

    private void note(String name, double figure) {
        Bench.progress("  %-40s %,10.2f".formatted(name, figure));
        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(figure);
    }
}
