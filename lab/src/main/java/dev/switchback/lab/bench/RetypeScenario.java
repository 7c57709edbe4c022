package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.job.Rig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** What an application keeps of its rate while its key is widened. Each run is set against one on an untouched twin. */
@CommandLine.Command(
        name = "retype",
        description = "The rate of pgbench -N, adopted and while its key becomes bigint, beside an untouched table.")
final class RetypeScenario implements Callable<Integer> {
    private static final String DATASET =
            "{dataset: accounts, store: main, tables: {pgbench_accounts: {record_key: [aid]}}}";
    private static final String ALTER = "ALTER TABLE pgbench_accounts ALTER aid TYPE bigint";

    @Option(
            names = "--checkout",
            paramLabel = "DIR",
            description = "Measure the programs of this checkout or release. Default: those of the benchmark's own.")
    private @Nullable Path checkout;

    @Option(names = "--scale", converter = Setup.Positive.class, description = "pgbench's. Default: ${DEFAULT-VALUE}.")
    private int scale = 2;

    @Option(names = "--clients", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int clients = 8;

    @Option(names = "--protocol", description = "pgbench's. Default: ${DEFAULT-VALUE}.")
    private String protocol = "simple";

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "Of each side. Default: ${DEFAULT-VALUE}.")
    private int runs = 3;

    @Option(names = "--seconds", converter = Setup.Positive.class, description = "Of a run. Default: ${DEFAULT-VALUE}.")
    private int seconds = 3;

    @Option(names = "--no-flush", description = "Turn fsync off on both sides, so that only CPU time counts.")
    private boolean noFlush;

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    private record Run(double perSecond, double cpuMicros) {}

    private record Round(Run plain, Run ours) {}

    @Override
    public Integer call() {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            CostFleet fleet = new CostFleet(rig, checkout, !noFlush);
            fleet.up("--store", CostFleet.TWIN + "=1");
            Session session = new Session(fleet);
            fleet.command("adopt", rig.file("dataset.yaml", DATASET), "--wait");
            session.measure("adopted");
            String plan = fleet.command("plan", "--dataset", "accounts", "--alter", ALTER)
                    .replaceFirst("(?m)^migration:.*", "migration: retype");
            fleet.start(rig.file("plan.yaml", plan));
            session.measure("verified");
            fleet.command("cutover", "retype", "--wait");
            session.measure("window");
            long paid = rig.shards().sum("SELECT sum(aid::bigint * delta) FROM pgbench_history");
            for (String schema : List.of("public", "switchbacknew_accounts")) {
                long held = rig.shards().sum("SELECT sum(aid::bigint * abalance) FROM " + schema + ".pgbench_accounts");
                CostFleet.require(held == paid, "the balances in " + schema + " differ from their history");
            }
            System.out.println(session.report.json());
            return 0;
        }
    }

    private final class Session {
        private final CostFleet fleet;
        private final String program;
        private final BenchReport report = new BenchReport()
                .put("scenario", "retype")
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("scale", scale)
                .put("clients", clients)
                .put("protocol", protocol)
                .put("flush", !noFlush);

        Session(CostFleet fleet) {
            this.fleet = fleet;
            program = Pgbench.program(new DirectShards(Objects.requireNonNull(
                    Fleet.superuserUrls(fleet.rig().fleetFolder()).get(DirectShards.MAIN))));
            for (DirectShards store : List.of(fleet.twin(), fleet.rig().shards())) {
                Pgbench.start(program, store, "--initialize", "--scale=" + scale)
                        .report();
            }
        }

        void measure(String stage) {
            fleet.vacuum();
            List<Round> rounds = Stream.generate(() -> new Round(
                            run(fleet.twin(), CostFleet.TWIN), run(fleet.rig().shards(), CostFleet.SERVERS)))
                    .limit(runs)
                    .toList();
            Bench.progress(stage + ": " + rounds);
            report.gain(
                            stage + "_share",
                            rounds,
                            round -> round.ours().perSecond() / round.plain().perSecond())
                    .cost(
                            stage + "_cpu_ratio",
                            rounds,
                            round -> round.ours().cpuMicros() / round.plain().cpuMicros())
                    .gain(
                            stage + "_plain_per_second",
                            rounds,
                            round -> round.plain().perSecond());
        }

        private Run run(DirectShards store, String processes) {
            Usage usage = fleet.usage();
            double count = Pgbench.start(
                            program,
                            store,
                            "--skip-some-updates",
                            "--no-vacuum",
                            "--protocol=" + protocol,
                            "--client=" + clients,
                            "--jobs=" + clients,
                            "--time=" + seconds)
                    .transactions();
            return new Run(count / seconds, usage.seconds().getOrDefault(processes, Double.NaN) * 1e6 / count);
        }
    }
}
