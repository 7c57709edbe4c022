package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** TPC-B's rate through the SQL port at each stage of a move of its whole database, as a share of the direct rate. */
@CommandLine.Command(
        name = "tpcb",
        description = "pgbench's whole database through the SQL port, as a share of direct.")
final class TpcbScenario implements Callable<Integer> {
    private static final Pattern OUTCOME = Pattern.compile("(?s)actually processed: (\\d+).*tps = (\\d+)");

    @Option(names = "--scale", converter = Setup.Positive.class, description = "pgbench's. Default: ${DEFAULT-VALUE}.")
    private int scale = 50;

    @Option(names = "--clients", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int clients = 32;

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "At each stage. Default: ${DEFAULT-VALUE}.")
    private int runs = 3;

    @Option(names = "--seconds", converter = Setup.Positive.class, description = "Of a run. Default: ${DEFAULT-VALUE}.")
    private int seconds = 8;

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    private final BenchReport report = new BenchReport();
    private long acknowledged;

    @Override
    public Integer call() {
        report.put("scenario", "tpcb")
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("scale", scale)
                .put("clients", clients);
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            WholeMove move = WholeMove.up(rig);
            move.pgbench(move.oldStore(), "--initialize", "--scale=" + scale).report();
            double direct = medianRate("direct", move, move.oldStore());
            move.adopt();
            report.put("adopted_share", medianRate("adopted", move, move.port()) / direct);
            long began = System.nanoTime();
            move.start();
            report.put("seconds_to_verified", (System.nanoTime() - began) / 1e9)
                    .put("before_cutover_share", medianRate("before_cutover", move, move.port()) / direct);
            move.cutOver();
            report.put("after_cutover_share", medianRate("after_cutover", move, move.port()) / direct);

            boolean right = move.storesAgree()
                    && move.newStore().sum(Resources.sql("tpcb-totals")) == 1
                    && move.newStore().sum("SELECT count(*) FROM pgbench_history") == acknowledged;
            System.out.println(report.put("violations", right ? 0 : 1).json());
            return right ? 0 : 1;
        }
    }

    /** The first run only warms up. */
    private double medianRate(String stage, WholeMove move, DirectShards way) {
        rate(move, way);
        List<Long> rates = Stream.generate(() -> rate(move, way)).limit(runs).toList();
        Bench.progress(stage + ", transactions a second: " + rates);
        report.gain(stage + "_tps", rates, Long::doubleValue);
        return BenchReport.median(rates, Long::doubleValue);
    }

    private long rate(WholeMove move, DirectShards way) {
        String jobs = "--jobs=" + Math.min(clients, Runtime.getRuntime().availableProcessors());
        try (Pgbench run = move.pgbench(
                way, "--no-vacuum", "--protocol=prepared", "--client=" + clients, jobs, "--time=" + seconds)) {
            MatchResult outcome =
                    OUTCOME.matcher(run.report()).results().findFirst().orElseThrow();
            acknowledged += Long.parseLong(outcome.group(1));
            return Long.parseLong(outcome.group(2));
        }
    }
}
