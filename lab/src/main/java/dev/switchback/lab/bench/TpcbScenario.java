package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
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

    @Option(names = "--peer", description = "Then time a synchronous subscription too, on servers of its own.")
    private boolean peer;

    private final BenchReport report = new BenchReport();
    private long acknowledged;

    @Override
    public Integer call() {
        report.put("scenario", "tpcb")
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("scale", scale)
                .put("clients", clients);
        int violations = (bySwitchback() ? 0 : 1) + (!peer || bySubscription() ? 0 : 1);
        System.out.println(report.put("violations", violations).json());
        return violations == 0 ? 0 : 1;
    }

    private boolean bySwitchback() {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            WholeMove move = WholeMove.up(rig);
            fill(move, move.oldStore());
            double direct = medianRate("direct", move, move.oldStore());
            move.adopt();
            report.put("adopted_share", medianRate("adopted", move, move.port()) / direct);
            long began = System.nanoTime();
            move.start();
            report.put("seconds_to_verified", (System.nanoTime() - began) / 1e9)
                    .put("before_cutover_share", medianRate("before_cutover", move, move.port()) / direct);
            move.cutOver();
            report.put("after_cutover_share", medianRate("after_cutover", move, move.port()) / direct);
            return endedRight(move);
        }
    }

    /** Each commit waits until the subscriber has applied and flushed it. Its direct rate is of the same servers, before they publish. */
    private boolean bySubscription() {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            WholeMove move = WholeMove.up(rig);
            fill(move, move.oldStore());
            double direct = medianRate("peers_direct", move, move.oldStore());
            ReplicationPeer.Servers servers = ReplicationPeer.Servers.prepare(rig, WholeMove.NEW_STORE);
            fill(move, move.oldStore());
            fill(move, move.newStore());
            servers.source().execute("CREATE PUBLICATION whole FOR ALL TABLES");
            servers.target().execute(servers.subscription("whole", ", copy_data = false"));
            servers.target().execute("ALTER SUBSCRIPTION whole SET (synchronous_commit = local)");
            servers.source().execute("ALTER SYSTEM SET synchronous_standby_names = whole");
            servers.source().execute("SELECT pg_reload_conf()");
            Waiting.until(
                    "the subscription is synchronous",
                    Duration.ofMinutes(1),
                    () -> servers.source().sum("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
                            == 1);
            report.put("subscription_share", medianRate("subscription", move, move.oldStore()) / direct);
            return endedRight(move);
        }
    }

    private void fill(WholeMove move, DirectShards store) {
        move.pgbench(store, "--initialize", "--scale=" + scale).report();
        acknowledged = 0;
    }

    private boolean endedRight(WholeMove move) {
        return move.storesAgree()
                && move.newStore().sum(Resources.sql("tpcb-totals")) == 1
                && move.newStore().sum("SELECT count(*) FROM pgbench_history") == acknowledged;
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
