package dev.switchback.lab.bench;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Traffic;
import java.util.function.LongSupplier;

/** One run of a peer, under the same load as the main job. With a violation it has no time. */
record PeerRun(double seconds, Figures migrating, long violations) {
    /**
     * Times the migration, and checks the history.
     *
     * @param migration gives the number of records that its own compare found to differ
     * @param catchUp waits for what a peer that mirrors asynchronously still owes, once the load has stopped
     */
    static PeerRun of(Setup setup, Steps job, LongSupplier migration, Runnable catchUp) {
        Traffic load = job.load();
        setup.warmUp(job);
        load.mark("peer");
        long start = System.nanoTime();
        long differences = migration.getAsLong();
        double seconds = (System.nanoTime() - start) / 1e9;
        load.mark("end");
        load.stop();
        catchUp.run();
        long violations = differences + Setup.show(load.check(Layouts.BOTH), load);
        Figures migrating = load.figures("peer"::equals);
        Bench.progress("  compared after %.2f s; %s".formatted(seconds, migrating.summary()));
        return new PeerRun(violations == 0 ? seconds : Double.NaN, migrating, violations);
    }
}
