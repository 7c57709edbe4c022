package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A whole database of many related tables goes to another server under writes, beside logical replication. */
@CommandLine.Command(name = "database", description = "A whole database of many tables, beside logical replication.")
final class DatabaseScenario implements Callable<Integer> {
    @Option(names = "--tables", converter = Setup.Positive.class, description = "Default: ${DEFAULT-VALUE}.")
    private int tables = 100;

    @Option(names = "--rows", converter = Setup.Positive.class, description = "In all. Default: ${DEFAULT-VALUE}.")
    private int rows = 2_000_000;

    @Option(
            names = "--rate",
            converter = Setup.Positive.class,
            description = "Writes a second. Default: ${DEFAULT-VALUE}.")
    private int rate = 100;

    @Option(
            names = "--runs",
            converter = Setup.Positive.class,
            description = "Of each side. Default: ${DEFAULT-VALUE}.")
    private int runs = 3;

    @Option(names = "--keep", description = "Keep the stopped fleets' folders, with their logs.")
    private boolean keep;

    private record Run(double seconds, boolean agreed) {}

    @Override
    public Integer call() {
        List<Run> ours = new ArrayList<>();
        List<Run> peers = new ArrayList<>();
        for (int run = 0; run < runs; run++) {
            ours.add(onAFreshFleet("switchback", this::bySwitchback));
            peers.add(onAFreshFleet("logical replication", this::byReplication));
        }
        long violations = Stream.concat(ours.stream(), peers.stream())
                .filter(run -> !run.agreed())
                .count();
        System.out.println(new BenchReport()
                .put("scenario", "database")
                .put("runs", runs)
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("tables", tables)
                .put("rows", rows)
                .cost("seconds_to_verified", ours, Run::seconds)
                .cost("peer_seconds", peers, Run::seconds)
                .put(
                        "speedup_over_peer",
                        BenchReport.median(peers, Run::seconds) / BenchReport.median(ours, Run::seconds))
                .put("violations", violations)
                .json());
        return violations == 0 ? 0 : 1;
    }

    private Run onAFreshFleet(String side, Function<WholeMove, Run> migrate) {
        try (Rig rig = Rig.withoutFleet(new Employees(1, 0), keep)) {
            WholeMove move = WholeMove.up(rig);
            move.oldStore()
                    .execute(forEachTable("whole-table") + forEachTable("whole-rows") + forEachTable("whole-rules"));
            move.oldStore().execute("VACUUM ANALYZE");
            Run run = migrate.apply(move);
            Bench.progress("%s: %.1f s".formatted(side, run.seconds()));
            return run;
        }
    }

    private Run bySwitchback(WholeMove move) {
        move.adopt();
        return new Run(secondsUnderWrites(move, move.port(), move::start), move.storesAgree());
    }

    /** Its compare is timed, but has it easy: the writes have stopped. */
    private Run byReplication(WholeMove move) {
        ReplicationPeer.Servers servers = ReplicationPeer.Servers.prepare(move.rig(), WholeMove.NEW_STORE);
        servers.target()
                .execute("ALTER SYSTEM SET max_sync_workers_per_subscription = "
                        + servers.target().streamsForAllCores());
        servers.target().execute("SELECT pg_reload_conf()");
        double copying = secondsUnderWrites(move, move.oldStore(), () -> {
            move.newStore().execute(forEachTable("whole-table"));
            servers.source().execute("CREATE PUBLICATION whole FOR ALL TABLES");
            servers.target().execute(servers.subscription("whole", ""));
            servers.awaitTablesCopied();
            move.newStore().execute(forEachTable("whole-rules"));
            servers.awaitCaughtUp();
        });
        servers.awaitCaughtUp();
        long began = System.nanoTime();
        boolean agreed = move.storesAgree();
        return new Run(copying + (System.nanoTime() - began) / 1e9, agreed);
    }

    private double secondsUnderWrites(WholeMove move, DirectShards way, Runnable migration) {
        String script = move.rig().file("write.sql", Resources.sql("whole-write"));
        try (Pgbench writers = move.pgbench(
                way,
                "--no-vacuum",
                "--file=" + script,
                "--define=tables=" + tables,
                "--define=largest=" + rowsOf(1),
                "--client=8",
                "--rate=" + rate,
                "--time=86400")) {
            Waiting.until(
                    "the writes have begun",
                    Duration.ofMinutes(1),
                    () -> move.oldStore().sum("SELECT sum(edits) FROM t1") > 0);
            long began = System.nanoTime();
            migration.run();
            double seconds = (System.nanoTime() - began) / 1e9;
            writers.stop();
            return seconds;
        }
    }

    private String forEachTable(String resource) {
        String statements = Resources.sql(resource);
        return IntStream.rangeClosed(1, tables)
                .mapToObj(table ->
                        statements.formatted(table, rowsOf(table), Math.min(tables, 2 * table), rowsOf(tables)))
                .collect(Collectors.joining("\n", "", "\n"));
    }

    /** As in most databases, a few tables hold most of the rows: the nth has an nth of the first one's. */
    private long rowsOf(int table) {
        double shares =
                IntStream.rangeClosed(1, tables).mapToDouble(each -> 1.0 / each).sum();
        return (long) Math.ceil(rows / shares / table);
    }
}
