package dev.switchback.lab;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Extraction;
import dev.switchback.lab.job.Rig;
import java.time.Duration;
import java.util.List;

/** The demo's second migration: leave requests go from the monolith to a service, whose store then dies. */
record ExtractionStory(Narrator narrator, int writesPerSecond) {
    private static final int EMPLOYEES = 512;
    private static final int COPY_SECONDS = 5;
    private static final Duration WARM_UP = Duration.ofSeconds(4);
    private static final String NEW_SERVER = LeaveTables.NEW_STORE + "-0";

    List<Violation> tell(Rig rig) {
        int requests = Narrator.copiesPerSecond(writesPerSecond) * COPY_SECONDS;
        narrator.say(
                "== Moving %,d leave requests from the monolith to the leave service. Routers send each call to one of the two"
                        .formatted(requests));
        try (Extraction job = Extraction.adopt(rig, EMPLOYEES, requests)) {
            narrator.warmUp(job, writesPerSecond, WARM_UP);
            narrator.copy(job);
            narrator.handOver(job, "cutover");
            job.checkpoint(Layouts.BOTH);
            narrator.handOver(job, "rollback");
            narrator.handOver(job, "cutover");
            loseTheNewStore(rig, job);
            narrator.handOver(job, "cutover");
            narrator.contract(job);
            if (rig.shards().sum("SELECT count(to_regclass('leave_requests'))") != 0) {
                throw new IllegalStateException("contract left leave_requests in the monolith's store");
            }
            narrator.say("contract: the monolith's leave_requests is gone, and the writes go on");
            return narrator.report(job);
        }
    }

    private void loseTheNewStore(Rig rig, Extraction job) {
        job.killNewStore(rig, NEW_SERVER);
        narrator.say("kill -9: the leave service's PostgreSQL is dead, and requests wait or fail");
        OperatorCall detach = job.detach();
        narrator.say(
                "rollback --detach: the monolith serves every slice, after %d ms. It must have every acknowledged write"
                        .formatted(detach.millis()));
        job.checkpoint(Layouts.OLD);
        narrator.letWritesRun(job);

        rig.restartWhatIsDown();
        narrator.say("start, again: the server is back, and catches up. Verified after %.1f s"
                .formatted(job.reattach().seconds()));
        job.checkpoint(Layouts.BOTH);
    }
}
