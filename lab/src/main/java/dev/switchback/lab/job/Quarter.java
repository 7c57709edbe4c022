package dev.switchback.lab.job;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Quillmark's three migrations on one fleet. Each step is given to all at once, and lasts until the slowest has ended it. */
public record Quarter(Job split, Reindex rebuild, Extraction extraction) implements AutoCloseable {
    private static final int REQUESTS_AN_EMPLOYEE = 4;

    /** Adopts both datasets and builds the first index. The searches begin, and the rest waits for {@link #warmUp}. */
    public static Quarter adopt(Rig rig, int leaveRequests, int searchesPerSecond) {
        Extraction extraction = Extraction.adopt(rig, Math.ceilDiv(leaveRequests, REQUESTS_AN_EMPLOYEE), leaveRequests);
        Job split = Job.adopt(rig);
        Reindex.buildFirstIndex(rig, "--off");
        Reindex rebuild = Reindex.beside(rig, split, searchesPerSecond);
        split.load().balance();
        rebuild.searches().balance();
        extraction.load().balance();
        return new Quarter(split, rebuild, extraction);
    }

    public void warmUp(int writesPerSecond, int leaveWritesPerSecond, Duration time) {
        together(List.of(split, extraction), job -> {
            job.warmUp(job.equals(split) ? writesPerSecond : leaveWritesPerSecond, time);
            return job;
        });
    }

    public void mark(String step) {
        split.load().mark(step);
        extraction.load().mark(step);
    }

    /** Gives the split's start, the rebuild's and the extraction's. Each has a watcher of its own. */
    public List<Steps.Verified> start(Supplier<Consumer<MigrationStatus>> watchers) {
        mark("start");
        List<Steps.Verified> starts = together(all(), job -> job.startUnmarked(List.of(), watchers.get()));
        mark("verified");
        return starts;
    }

    /** Runs {@code VERB MIGRATION --wait} for each, and then leaves the load to go on in that step for a while. */
    public List<OperatorCall> step(String verb, Duration rest) {
        List<OperatorCall> calls = together(all(), job -> job.step(verb));
        Waiting.sleep(rest);
        return calls;
    }

    /** Reads both layouts of each, under load. */
    public void checkpoint() {
        all().forEach(job -> job.checkpoint(Layouts.BOTH));
    }

    public void contract() {
        mark("contract");
        together(all(), job -> {
            job.operator().run("approve", job.migration());
            job.contract();
            return job;
        });
    }

    /** Stops all the load, and holds all that happened against the promises. */
    public List<Violation> check() {
        mark("end");
        extraction.load().stop();
        return Stream.of(rebuild, split, extraction)
                .flatMap(job -> job.check(Layouts.NEW).stream())
                .toList();
    }

    public List<Steps> all() {
        return List.of(split, rebuild, extraction);
    }

    @Override
    public void close() {
        try (extraction;
                split) {
            rebuild.close();
        }
    }

    private static <T> List<T> together(List<Steps> jobs, Function<Steps, T> work) {
        List<CompletableFuture<T>> running = jobs.stream()
                .map(job -> CompletableFuture.supplyAsync(
                        () -> work.apply(job),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
        return running.stream().map(CompletableFuture::join).toList();
    }
}
