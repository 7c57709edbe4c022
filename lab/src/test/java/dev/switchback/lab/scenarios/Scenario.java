package dev.switchback.lab.scenarios;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** A story told on a real cluster, about one migration. The methods are the operator's moves. */
@ExtendWith(ClusterPool.class)
abstract class Scenario {
    static final Duration PATIENCE = Duration.ofMinutes(2);
    static final int DIFFERENCES = 4;
    static final String[] CONTROLLERS = {"controller-0", "controller-1", "controller-2"};

    private static final Duration SLOWEST_POLL = Duration.ofMillis(200);
    private static final AtomicInteger MIGRATIONS = new AtomicInteger();

    /** A cluster remembers its ended migrations, so each scenario has a name of its own. */
    final String migration = "migration-" + MIGRATIONS.incrementAndGet();

    Cluster cluster;
    Operator operator;

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    @BeforeEach
    final void takeTheConsole() {
        operator = new Operator(
                cluster.folder(), beginsAsEarlierRelease() ? firstRelease()::run : Operator.Program.THIS_BUILD);
    }

    @AfterEach
    final void closeWhatWasOpened() throws Exception {
        if (!opened.isEmpty()) {
            try (var _ = opened.removeLast()) {
                closeWhatWasOpened();
            }
        }
    }

    FleetSpec fleetSpec() {
        return Cluster.USUAL;
    }

    /** Whether the cluster and the operator's command begin as {@link #firstRelease}. */
    boolean beginsAsEarlierRelease() {
        return false;
    }

    Release firstRelease() {
        return Release.LAST;
    }

    static void await(String what, BooleanSupplier condition) {
        Waiting.until(what, PATIENCE, SLOWEST_POLL, condition);
    }

    static CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    final <T extends AutoCloseable> T closedAtTheEnd(T resource) {
        opened.push(resource);
        return resource;
    }

    final SqlSession session(int shard) {
        return closedAtTheEnd(new SqlSession(cluster.shards(), shard));
    }

    final SqlSession session(Side side) {
        return closedAtTheEnd(new SqlSession(cluster.shards(side.store), 0));
    }

    /** An example's plan, under this scenario's name and with a window of one second. */
    final String examplePlan(String path) {
        return Resources.example(path)
                .replaceFirst("migration: .*", "migration: " + migration)
                .replaceFirst("reversible_for: .*", "reversible_for: 1s");
    }

    /** Runs {@code VERB MIGRATION FLAGS}, which must succeed. */
    final void run(String verb, String... flags) {
        operator.run(words(verb, migration, flags));
    }

    /** Expects a gate to refuse {@code VERB MIGRATION FLAGS}. */
    final Blockers refused(String verb, String... flags) {
        return blockersOf(Operator.REFUSED, words(verb, migration, flags));
    }

    final Blockers blockersOf(int exitCode, String... command) {
        String[] asJson =
                Stream.concat(Stream.of(command), Stream.of("--output", "json")).toArray(String[]::new);
        String output = operator.expect(exitCode, asJson).output();
        return Json.read(output.substring(output.indexOf('{')), Blockers.class);
    }

    /** Returns once {@code status} lists a trouble with this code that names the subject. */
    final Blocker awaitTrouble(String code, String subject) {
        AtomicReference<Blocker> found = new AtomicReference<>();
        await("status says " + code + " of " + subject, () -> {
            troubles().stream()
                    .filter(trouble ->
                            trouble.code().equals(code) && trouble.message().contains(subject))
                    .forEach(found::set);
            return found.get() != null;
        });
        return found.get();
    }

    final void awaitNoTrouble(String code) {
        await(
                "status no longer says " + code,
                () -> troubles().stream().noneMatch(trouble -> trouble.code().equals(code)));
    }

    /** With no leader, the reason for that. */
    private List<Blocker> troubles() {
        try {
            return cluster.status().troubles();
        } catch (ProblemException noLeader) {
            return noLeader.problem().blockers();
        }
    }

    final MigrationStatus status() {
        return operator.status(migration);
    }

    /** Waits through any loss of the controllers. */
    final MigrationStatus awaitStatus(String what, Predicate<MigrationStatus> wanted) {
        AtomicReference<Object> last = new AtomicReference<>();
        try {
            await(what, () -> {
                try {
                    MigrationStatus status = status();
                    last.set(status);
                    return wanted.test(status);
                } catch (ProblemException failure) {
                    if (failure.problem().status() < 503) {
                        throw failure;
                    }
                    last.set(failure);
                    return false;
                }
            });
        } catch (IllegalStateException inVain) {
            throw new AssertionError("the last status was " + last.get(), inVain);
        }
        return (MigrationStatus) last.get();
    }

    final MigrationStatus awaitRestAt(Phase phase) {
        return awaitStatus("it rests at " + phase, status -> status.phase() == phase && !status.busy());
    }

    final Blocker awaitBlocker(String code) {
        return new Blockers(awaitStatus(
                                code + " blocks it",
                                status ->
                                        new Blockers(status.blockers()).codes().contains(code))
                        .blockers())
                .get(code);
    }

    /** Returns once {@code status} names the session as what the step waits for. */
    final MigrationStatus awaitHeldUpBy(SqlSession session) {
        Pattern named = Pattern.compile("transactions of .*\\b" + session.pid() + "\\b");
        return awaitStatus(
                "status names session " + session.pid(),
                status -> status.waiting().stream().anyMatch(named.asPredicate()));
    }

    /** They lose their disks, and all come back from that backup. */
    final void restoreControllers(String backup) {
        cluster.kill(CONTROLLERS);
        for (String controller : CONTROLLERS) {
            String data = cluster.disk(controller);
            operator.expect(Operator.REFUSED, "controllers", "restore", backup, "--data", data);
            Cluster.output(List.of("rm", "-r", data));
            operator.run("controllers", "restore", backup, "--data", data);
        }
        cluster.restartWhatIsDown();
    }

    final void verifyAndApprove() {
        run("verify");
        run("approve");
    }

    final void awaitContractAllowed() {
        awaitStatus("no gate refuses contract", status -> status.blockers().isEmpty());
    }

    /** From a whole cutover to the end. */
    final void finish() {
        verifyAndApprove();
        awaitContractAllowed();
        run("contract", "--yes");
    }

    static String[] words(String verb, String subject, String... flags) {
        return Stream.concat(Stream.of(verb, subject), Stream.of(flags)).toArray(String[]::new);
    }
}
