package dev.switchback.lab.job;

import dev.switchback.lab.check.ContractGates;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A migration under load, a step at a time. Each step marks the load's timeline with its command's verb. */
public abstract class Steps implements AutoCloseable {

    /** Stands in for the example's 14 days. */
    public static final Duration WINDOW = Duration.ofSeconds(3);

    /** The steps across which the stall is measured. */
    public static final Set<String> HANDOVERS = Set.of("cutover", "rollback");

    /** The steps in which the new store is dead and not yet detached, so that requests wait or fail. */
    public static final Set<String> OUTAGE = Set.of("outage", "detach");

    private static final Duration UNNOTICED = Duration.ofSeconds(1);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);
    private static final Duration CONTRACT_PATIENCE = Duration.ofMinutes(1);

    /**
     * How {@code start} went. The first chunk and the copy's end are seen in the status, and so a little late.
     *
     * @param sent when the command was given
     * @param writesDuringCopy those acknowledged between the command and the copy's end
     */
    public record Verified(
            long sent,
            double seconds,
            double firstChunkSeconds,
            double copySeconds,
            long copiedRecords,
            long writesDuringCopy) {
        public double secondsTo(long moment) {
            return (moment - sent) / 1e9;
        }

        public double writesPerCopiedRecord() {
            return (double) writesDuringCopy / copiedRecords;
        }
    }

    private final Operator operator;
    private final Traffic load;
    private final String migration;
    private final String planFile;

    Steps(Rig rig, Operator operator, Traffic load, String plan) {
        this.operator = operator;
        this.load = load;
        migration = plan.lines()
                .filter(line -> line.startsWith("migration: "))
                .findFirst()
                .orElseThrow()
                .substring("migration: ".length());
        planFile = rig.file(
                migration + ".yaml",
                plan.replaceFirst("reversible_for: .*", "reversible_for: " + WINDOW.toSeconds() + "s"));
    }

    public void warmUp(int writesPerSecond, Duration time) {
        load.warmUp(writesPerSecond, time);
    }

    public Operator operator() {
        return operator;
    }

    public Traffic load() {
        return load;
    }

    public String migration() {
        return migration;
    }

    public MigrationStatus status() {
        return operator.status(migration);
    }

    public String planFile() {
        return planFile;
    }

    /**
     * Runs {@code start --wait} with the flags.
     *
     * @param watcher gets each status meanwhile, on the caller's thread
     */
    public Verified start(List<String> flags, Consumer<MigrationStatus> watcher) {
        return start("start", flags, watcher);
    }

    /** Starts a detached move again, in a step that the figures of the first start leave out. */
    public Verified reattach() {
        return start("re-attach", List.of(), status -> {});
    }

    private Verified start(String step, List<String> flags, Consumer<MigrationStatus> watcher) {
        load.mark(step);
        Verified verified = startUnmarked(flags, watcher);
        load.mark("verified");
        return verified;
    }

    /** For a migration that shares its load's timeline with another. */
    Verified startUnmarked(List<String> flags, Consumer<MigrationStatus> watcher) {
        long writesBefore = load.acknowledgedWrites();
        CompletableFuture<OperatorCall> command = CompletableFuture.supplyAsync(
                () -> operator.run(waiting("start", planFile, flags)),
                task -> Thread.ofPlatform().daemon().start(task));
        long copyEnd = System.nanoTime();
        long writesAtCopyEnd = writesBefore;
        boolean copying = true;
        long firstChunk = copyEnd;
        boolean expanding = true;
        while (!command.isDone()) {
            Waiting.sleep(expanding ? STATUS_INTERVAL.dividedBy(4) : STATUS_INTERVAL);
            Optional<MigrationStatus> status = statusOnceKnown();
            if (expanding) {
                firstChunk = System.nanoTime();
                expanding = status.map(now -> now.copiedRecords() == 0).orElse(true);
            }
            if (copying) {
                copyEnd = System.nanoTime();
                writesAtCopyEnd = load.acknowledgedWrites();
                copying = status.map(now -> now.phase().compareTo(Phase.BACKFILL) <= 0)
                        .orElse(true);
            }
            status.ifPresent(watcher);
        }
        OperatorCall call = command.join();
        return new Verified(
                call.sent(),
                call.seconds(),
                (Math.min(firstChunk, call.done()) - call.sent()) / 1e9,
                (Math.min(copyEnd, call.done()) - call.sent()) / 1e9,
                status().copiedRecords(),
                writesAtCopyEnd - writesBefore);
    }

    /** Like {@link #start}, with a cap on the copy alone: it is lifted once verification begins. */
    public Verified startPaced(long recordsPerSecond, List<String> flags, Consumer<MigrationStatus> watcher) {
        List<String> capped = Stream.concat(flags.stream(), Stream.of("--max-rate", Long.toString(recordsPerSecond)))
                .toList();
        return start(capped, status -> {
            if (status.phase().compareTo(Phase.BACKFILL) > 0
                    && status.throttle().maxRecordsPerSecond() != 0) {
                operator.run("throttle", migration, "--max-rate", "unlimited");
            }
            watcher.accept(status);
        });
    }

    /** Runs {@code VERB MIGRATION FLAGS --wait}. */
    public OperatorCall step(String verb, String... flags) {
        load.mark(verb);
        return operator.run(waiting(verb, migration, List.of(flags)));
    }

    /** Kills the server with requests in flight, and leaves the load to run into it for a while. */
    public void killNewStore(Rig rig, String server) {
        load.mark("outage");
        // Requests count for the step in which they were due, so those of the last one must end first.
        load.awaitWrites(load.rate() / 2);
        rig.kill(server);
        Waiting.sleep(UNNOTICED);
    }

    /** Runs {@code rollback --detach --wait}. The outage ends when that returns. */
    public OperatorCall detach() {
        load.mark("detach");
        OperatorCall call = operator.run(waiting("rollback", migration, List.of("--detach")));
        load.mark("detached");
        return call;
    }

    /** Reads the tables under load. It is a step of its own, since it is the lab's work and not the product's. */
    public void checkpoint(Layouts layouts) {
        load.mark("checkpoint");
        load.checkpoint(layouts);
    }

    /** Contracts as soon as the gates allow, since the window may still be running. */
    public void contract() {
        load.mark("contract");
        String[] dryRun = {"contract", migration, "--yes", "--dry-run"};
        long start = System.nanoTime();
        while (operator.attempt(dryRun).exitCode() == Operator.REFUSED
                && System.nanoTime() - start < CONTRACT_PATIENCE.toNanos()) {
            Waiting.sleep(STATUS_INTERVAL);
        }
        step("contract", "--yes");
    }

    /** Stops the load, and holds all that happened against the promises. */
    public List<Violation> check(Layouts layouts) {
        return Stream.concat(load.check(layouts).stream(), skippedGates().stream())
                .toList();
    }

    @Override
    public void close() {
        load.close();
    }

    List<Violation> skippedGates() {
        return ContractGates.check(operator.calls(), WINDOW);
    }

    private Optional<MigrationStatus> statusOnceKnown() {
        try {
            // A detached migration has yet to hear that it is started again.
            return Optional.of(status()).filter(status -> status.phase() != Phase.DETACHED);
        } catch (ProblemException e) {
            if (e.problem().status() != 404) {
                throw e;
            }
            return Optional.empty();
        }
    }

    static String[] waiting(String verb, String subject, List<String> flags) {
        return Stream.of(List.of(verb, subject), flags, List.of("--wait"))
                .flatMap(List::stream)
                .toArray(String[]::new);
    }
}
