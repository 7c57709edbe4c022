package dev.switchback.lab.job;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import java.util.List;
import java.util.stream.Stream;

/** The rebuild of the employees' index, under a job's load and with searches beside it. The job may run its own migration meanwhile. */
public final class Reindex extends Steps {
    public static final String PLAN = Resources.example("quillmark/rebuild-index.yaml");

    private final SearchLoad searches;

    private Reindex(Rig rig, Load load, SearchLoad searches, String plan) {
        // An operator of its own, since the gates are checked on one migration's commands.
        super(rig, new Operator(rig.fleetFolder()), load, forFleet(rig.fleet(), plan));
        this.searches = searches;
    }

    /** Runs {@code start --wait} for the first index. It serves when that returns. */
    public static OperatorCall buildFirstIndex(Rig rig, String... flags) {
        String plan = rig.file(
                "index-employees.yaml", forFleet(rig.fleet(), Resources.example("quillmark/index-employees.yaml")));
        return new Operator(rig.fleetFolder()).run(waiting("start", plan, List.of(flags)));
    }

    /** The example's plans ask for no replica. On several search nodes they get one. */
    public static String forFleet(FleetInfo fleet, String plan) {
        return fleet.searchNodes().size() > 1 ? plan.replace("number_of_replicas: 0", "number_of_replicas: 1") : plan;
    }

    /** Starts the searches, which need the first index. */
    public static Reindex beside(Rig rig, Job job, int searchesPerSecond) {
        return new Reindex(rig, job.load(), SearchLoad.start(rig.fleet(), job.load(), searchesPerSecond), PLAN);
    }

    /** The same under {@code acknowledge: queued}. */
    public static Reindex queuedBeside(Rig rig, Job job, int searchesPerSecond) {
        SearchLoad searches = SearchLoad.start(rig.fleet(), job.load(), searchesPerSecond);
        searches.expectQueuedRebuild(List.of("index-employees", "rebuild-index"));
        return new Reindex(rig, job.load(), searches, PLAN + "acknowledge: queued\n");
    }

    public SearchLoad searches() {
        return searches;
    }

    /** Reads every attached index, whatever the layouts of the tables are. */
    @Override
    public void checkpoint(Layouts layouts) {
        load().mark("checkpoint");
        searches.checkpoint();
    }

    /** Checks the searches and the indexes. The job checks the tables. */
    @Override
    public List<Violation> check(Layouts layouts) {
        load().mark("end");
        return Stream.concat(searches.check().stream(), skippedGates().stream()).toList();
    }

    /** Leaves the load to the job. */
    @Override
    public void close() {
        searches.close();
    }
}
