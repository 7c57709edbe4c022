package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.PgBouncer;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** pgbench's latency through the SQL port, beside PgBouncer and a direct connection, and its waits at handoffs. */
@CommandLine.Command(
        name = "port",
        description = "The SQL port beside PgBouncer and a direct connection, in each mode.")
final class PortScenario implements Callable<Integer> {
    private static final String MOVE = "port";
    private static final String NEW_STORE = "other";
    private static final String DATASET =
            "{dataset: accounts, store: main, tables: {pgbench_accounts: {record_key: [aid]}}}";

    /** The direct side has written the table, and is not refused for that. */
    private static final String PLAN = "{migration: port, dataset: accounts, direct_sql: allow, to: {store: other}}";

    private static final String UPDATE = """
            \\set aid random(1, 100000 * :scale)
            UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid
            """;
    private static final String DIGEST = "SELECT sum(aid::bigint * abalance) FROM pgbench_accounts";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration BETWEEN_HANDOFFS = Duration.ofMillis(700);

    @Option(names = "--scale", converter = Setup.Positive.class, description = "pgbench's. Default: ${DEFAULT-VALUE}.")
    private int scale = 1;

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "Of each side. Default: ${DEFAULT-VALUE}.")
    private int runs = 3;

    @Option(names = "--seconds", converter = Setup.Positive.class, description = "Of a run. Default: ${DEFAULT-VALUE}.")
    private int seconds = 1;

    @Option(names = "--handoffs", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int handoffs = 10;

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    @Override
    public Integer call() throws IOException {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            Session session =
                    new Session(rig, Fleet.up(rig.fleetFolder(), new FleetSpec(1, 1, 2, Map.of(NEW_STORE, 1))));
            session.outsideAMove();
            session.inAMove();
            boolean agree = session.oldStore.sum(DIGEST) == session.newStore.sum(DIGEST);
            System.out.println(session.report.put("violations", agree ? 0 : 1).json());
            return agree ? 0 : 1;
        }
    }

    private final class Session {
        private final Rig rig;
        private final Operator operator;
        private final String program;
        private final DirectShards oldStore;
        private final DirectShards newStore;
        private final DirectShards port;
        private final Map<String, String> loads = new LinkedHashMap<>();
        private final BenchReport report = new BenchReport()
                .put("scenario", "port")
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("scale", scale);

        Session(Rig rig, FleetInfo fleet) {
            this.rig = rig;
            operator = new Operator(rig.fleetFolder());
            program = Pgbench.program(new DirectShards(Objects.requireNonNull(
                    Fleet.superuserUrls(rig.fleetFolder()).get(DirectShards.MAIN))));
            oldStore = DirectShards.of(fleet);
            newStore = DirectShards.of(fleet, NEW_STORE);
            port = DirectShards.onPort(fleet, "accounts", 1);
            loads.put("select", "--builtin=select-only");
            loads.put("update", "--file=" + rig.file("update.sql", UPDATE));
            loads.put("tpcb", "--builtin=tpcb-like");
            for (DirectShards store : List.of(oldStore, newStore)) {
                Pgbench.start(program, store, "--initialize", "--scale=" + scale)
                        .report();
            }
            // TPC-B's three other tables are in no dataset, so after cutover it writes the new store's own.
            newStore.execute("DROP TABLE pgbench_accounts");
            operator.run("adopt", rig.file("dataset.yaml", DATASET), "--wait");
        }

        /** With no flush at commit, which would hide most of what a proxy costs. */
        void outsideAMove() throws IOException {
            oldStore.execute("ALTER ROLE CURRENT_USER SET synchronous_commit = off");
            try (PgBouncer pooler = PgBouncer.start(oldStore.urls().getFirst(), "session", rig.folder())) {
                Map<String, DirectShards> ways = new LinkedHashMap<>();
                ways.put("direct", oldStore);
                ways.put("pgbouncer", pooler.database());
                ways.put("port", port);
                List<Map<String, Double>> rounds = time("no_move", ways);
                report.cost("latency_over_pgbouncer", rounds, round -> ratio(round, "tpcb_port", "tpcb_pgbouncer"))
                        .cost("latency_over_direct", rounds, round -> ratio(round, "tpcb_port", "tpcb_direct"));
            }
            oldStore.execute("ALTER ROLE CURRENT_USER RESET synchronous_commit");
            report.put("no_move_flushed_tpcb_direct_us", medianMicros(oldStore, "--builtin=tpcb-like"));
        }

        void inAMove() throws IOException {
            operator.run("start", rig.file("plan.yaml", PLAN), "--wait");
            time("before_cutover", Map.of("port", port));
            handOver("cutover");
            time("after_cutover", Map.of("port", port));

            Bench.progress(handoffs + " handoffs under 8 clients");
            Pgbench clients =
                    start(port, Objects.requireNonNull(loads.get("update")), "--client=8", "--rate=400", "--time=3600");
            List<Instant> ordered = new ArrayList<>();
            try (clients) {
                for (int handoff = 0; handoff < handoffs; handoff++) {
                    Waiting.sleep(BETWEEN_HANDOFFS);
                    ordered.add(Instant.now());
                    handOver(handoff % 2 == 0 ? "rollback" : "cutover");
                }
                Waiting.sleep(BETWEEN_HANDOFFS);
                clients.stop();
            }
            double[] micros = loggedMicros(clients);
            List<Long> stalls = longestMillis(clients, ordered);
            report.put("handoffs", handoffs)
                    .put("handoff_median_ms", micros[micros.length / 2] / 1000)
                    .put("clients_start_ms", stalls.getFirst())
                    .put("stalls_ms", stalls.subList(1, stalls.size()))
                    .put("max_stall_ms", Collections.max(stalls.subList(1, stalls.size())));
        }

        /**
         * The longest wait that ended before the first handoff was ordered, and then after each. The first is pgbench's own start: its
         * one thread prepares each client's statement in turn, while transactions fall due.
         */
        private List<Long> longestMillis(Pgbench run, List<Instant> ordered) throws IOException {
            List<Long> longest = new ArrayList<>(Collections.nCopies(ordered.size() + 1, 0L));
            for (String[] fields : logged(run)) {
                Instant ended = Instant.ofEpochSecond(Long.parseLong(fields[4]), Long.parseLong(fields[5]) * 1000);
                int period = (int) ordered.stream().filter(ended::isAfter).count();
                longest.set(period, Math.max(longest.get(period), Math.ceilDiv(Long.parseLong(fields[2]), 1000)));
            }
            return longest;
        }

        /** The ways take turns. Gives each round's medians. */
        private List<Map<String, Double>> time(String mode, Map<String, DirectShards> ways) throws IOException {
            Bench.progress(mode + ": warming up");
            String[] mixed = Stream.concat(
                            loads.values().stream(),
                            Stream.of("--no-vacuum", "--protocol=prepared", "--client=4", "--time=6"))
                    .toArray(String[]::new);
            Pgbench.start(program, port, mixed).report();
            List<Map<String, Double>> rounds = new ArrayList<>();
            for (int run = 0; run < runs; run++) {
                Map<String, Double> round = new LinkedHashMap<>();
                for (var load : loads.entrySet()) {
                    for (var way : ways.entrySet()) {
                        round.put(load.getKey() + "_" + way.getKey(), medianMicros(way.getValue(), load.getValue()));
                    }
                }
                Bench.progress(mode + ", microseconds: " + round);
                rounds.add(round);
            }
            for (String name : rounds.getFirst().keySet()) {
                report.cost(mode + "_" + name + "_us", rounds, round -> Objects.requireNonNull(round.get(name)));
            }
            return rounds;
        }

        private double medianMicros(DirectShards database, String load) throws IOException {
            Pgbench run = start(database, load, "--time=" + seconds);
            run.report();
            double[] micros = loggedMicros(run);
            return micros[micros.length / 2];
        }

        private Pgbench start(DirectShards database, String load, String... more) {
            Stream<String> usual = Stream.of(
                    load, "--no-vacuum", "--protocol=prepared", "--scale=" + scale, "--log", "--log-prefix=" + log(""));
            return Pgbench.start(
                    program, database, Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
        }

        /** Ascending. Under a fixed rate, each counts from when its transaction was due. */
        private double[] loggedMicros(Pgbench run) throws IOException {
            return logged(run).stream()
                    .mapToDouble(fields -> Double.parseDouble(fields[2]))
                    .sorted()
                    .toArray();
        }

        private List<String[]> logged(Pgbench run) throws IOException {
            try (Stream<String> lines = Files.lines(log("." + run.process().pid()))) {
                return lines.map(line -> line.split(" ", -1)).toList();
            }
        }

        private Path log(String ending) {
            return rig.folder().resolve("pgbench" + ending);
        }

        private void handOver(String verb) {
            Waiting.until(
                    verb + " is allowed",
                    PATIENCE,
                    () -> operator.attempt(verb, MOVE, "--dry-run").exitCode() == 0);
            operator.run(verb, MOVE);
        }

        private static double ratio(Map<String, Double> round, String ours, String other) {
            return Objects.requireNonNull(round.get(ours)) / Objects.requireNonNull(round.get(other));
        }
    }
}
