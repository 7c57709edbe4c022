package dev.switchback.lab;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Shards;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Tokens;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code switchback demo}: the main job from start to finish, told as it goes. */
@CommandLine.Command(
        name = "switchback demo",
        description = "Splits Quillmark's pay history on a local fleet under load, and checks the history.")
public final class Demo implements Callable<Integer> {
    private static final int COPY_SECONDS = 15;
    private static final int SECONDS_BETWEEN_STEPS = 2;
    private static final int SHOWN_VIOLATIONS = 20;
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final int SQL_EMPLOYEE = QuillmarkTables.FIRST_FREE_ID;

    @Option(names = "--seed", description = "Chooses the data and the requests. Default: a fresh one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--keep", description = "Keep the stopped fleet's folder, with its logs.")
    private boolean keep;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable")
    private boolean help;

    private final long startedAt = System.nanoTime();
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final int writesPerSecond = Math.clamp(cores * 40L, 60, 1000);
    /** Well under the write rate, so that each record copied meets at least one applied write. */
    private final int copiesPerSecond = writesPerSecond * 2 / 3;

    private long progressShownAt = startedAt;
    private boolean cutoverTried;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Demo()).execute(arguments));
    }

    @Override
    public Integer call() {
        FleetSpec spec = new FleetSpec(cores < 8 ? 2 : 4, cores < 8 ? 2 : 3, 2, Map.of());
        Employees employees = new Employees(copiesPerSecond * COPY_SECONDS, seed);
        say("Starting 3 controllers, %d routers, %d agents and %d PostgreSQL shards, with %,d employees (seed %d)"
                .formatted(spec.routers(), spec.agents(), spec.shards(), employees.count(), seed));
        try (Rig rig = Rig.up(spec, employees, keep);
                Job job = Job.adopt(rig)) {
            say("adopt: done. From here on clients send %,d writes and as many reads a second"
                    .formatted(writesPerSecond));
            job.warmUp(writesPerSecond, WARM_UP);
            copy(job);
            switchBackAndForth(rig, job);
            contract(rig, job);
            return report(job);
        }
    }

    private void copy(Job job) {
        job.operator().run("plan", job.planFile());
        say("plan: accepted. This copy of the example is reversible for %d s instead of 14 days"
                .formatted(Job.WINDOW.toSeconds()));
        say("start: copying at most %,d records a second, so that writes race the copy".formatted(copiesPerSecond));
        Steps.Verified verified = job.startPaced(copiesPerSecond, List.of(), status -> watch(job, status));
        say("start: verified after %.1f s, with %.1f writes for each record copied"
                .formatted(verified.seconds(), verified.writesPerCopiedRecord()));
        job.checkpoint(Layouts.BOTH);
    }

    private void watch(Job job, MigrationStatus status) {
        if (status.phase() == Phase.BACKFILL && !cutoverTried) {
            cutoverTried = true;
            showRefusal(job, "cutover", Job.MIGRATION);
        } else if (status.phase() == Phase.BACKFILL
                && System.nanoTime() - progressShownAt > PROGRESS_INTERVAL.toNanos()) {
            progressShownAt = System.nanoTime();
            say("    %,d of about %,d copied".formatted(status.copiedRecords(), status.totalRecords()));
        }
    }

    private void switchBackAndForth(Rig rig, Job job) {
        handOver(job, "cutover", "--percent", "25");
        handOver(job, "cutover");
        writeSql(rig, "INSERT INTO employees (id, name) VALUES (%d, 'Sam Quill')".formatted(SQL_EMPLOYEE));
        writeSql(rig, "INSERT INTO pay_periods VALUES (%d, '2027-01', 4210.50)".formatted(SQL_EMPLOYEE));
        expectPeriods(rig, "2027-01");
        say("plain SQL: added a row to pay_periods, and a router reads it");
        job.checkpoint(Layouts.BOTH);

        handOver(job, "rollback");
        expectPeriods(rig, "2027-01");
        writeSql(
                rig,
                "UPDATE employees SET pay_history = pay_history || '{\"period\": \"2027-02\", \"gross\": 4300}' WHERE id = "
                        + SQL_EMPLOYEE);
        say("plain SQL: the old layout has that period too. Added another, to the JSON column");
        job.checkpoint(Layouts.BOTH);
        handOver(job, "cutover");
    }

    private void contract(Rig rig, Job job) {
        showRefusal(job, "contract", Job.MIGRATION, "--yes");
        job.step("verify");
        job.checkpoint(Layouts.BOTH);
        job.operator().run("approve", Job.MIGRATION);
        say("verify, approve: the layouts agree, and that verdict is approved");
        job.contract();
        letWritesRun(job);
        expectPeriods(rig, "2027-01", "2027-02");
        if (rig.shards()
                        .sum(
                                "SELECT count(*) FROM pg_attribute WHERE attrelid = 'employees'::regclass AND attname = 'pay_history'")
                != 0) {
            throw new IllegalStateException("contract left employees.pay_history in place");
        }
        say("contract: employees.pay_history is gone, and the writes go on");
    }

    private int report(Job job) {
        List<Violation> violations = job.check(Layouts.NEW);
        Figures all = job.load().figures(step -> true);
        Figures handovers = job.load().figures(Job.HANDOVERS::contains);
        say("Checked %,d writes and %,d reads, and both layouts by SQL. %,d requests failed"
                .formatted(all.writes(), all.reads(), all.failed()));
        say("Write p99 was %.1f ms, warm-up included. The longest wait across a cutover or rollback was %.0f ms"
                .formatted(all.writeP99(), handovers.longestWait()));
        job.load().failures().forEach((reason, count) -> say("    %,d requests failed in %s".formatted(count, reason)));
        violations.stream().limit(SHOWN_VIOLATIONS).forEach(violation -> say("    " + violation));
        say(
                violations.isEmpty()
                        ? "The promises held"
                        : "The promises were BROKEN, %,d times".formatted(violations.size()));
        return violations.isEmpty() ? 0 : 1;
    }

    private void handOver(Job job, String verb, String... flags) {
        OperatorCall call = job.step(verb, flags);
        MigrationStatus status = job.operator().status(Job.MIGRATION);
        say("%s: the new layout serves %d of %d slices at epoch %s, after %d ms"
                .formatted(
                        (verb + " " + String.join(" ", flags)).strip(),
                        status.slicesCutOver(),
                        status.slices(),
                        status.epoch(),
                        TimeUnit.NANOSECONDS.toMillis(call.done() - call.sent())));
        letWritesRun(job);
    }

    private void showRefusal(Job job, String... command) {
        String reasons = job.operator().expect(Operator.REFUSED, command).output();
        say(command[0] + ", too early: a gate refuses it");
        reasons.lines().forEach(reason -> say("    " + reason));
    }

    private void letWritesRun(Job job) {
        job.load().awaitWrites((long) writesPerSecond * SECONDS_BETWEEN_STEPS);
    }

    private static void writeSql(Rig rig, String sql) {
        Shards shards = rig.shards();
        try (Connection connection = shards.connect(SQL_EMPLOYEE % shards.count())) {
            Shards.execute(connection, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(sql + " failed", e);
        }
    }

    private static void expectPeriods(Rig rig, String... expected) {
        FleetInfo fleet = rig.fleet();
        JsonNode record = new ApiClient(List.of(URI.create(fleet.routers().getFirst())), Tokens.of(fleet))
                .get(Employees.RECORDS_PATH + SQL_EMPLOYEE, JsonNode.class, Duration.ofSeconds(30));
        if (!record.findValuesAsString("period").equals(List.of(expected))) {
            throw new IllegalStateException(
                    "plain SQL wrote the periods " + List.of(expected) + ", but a router reads " + record);
        }
    }

    private void say(String line) {
        System.out.printf("%5.1f s  %s%n", (System.nanoTime() - startedAt) / 1e9, line);
    }
}
