package dev.switchback.lab;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Reindex;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.lab.load.SearchLoad;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The part of the demo's first migration that runs beside the split: the employees' index gets a new tokenizer. */
final class IndexStory implements AutoCloseable {
    private static final String NEILL = "{\"size\": 0, \"query\": {\"match\": {\"name\": \"Neill\"}}}";
    private static final int WRITES_PER_SEARCH = 20;

    private final Narrator narrator;
    private final Rig rig;
    private final Reindex job;
    private final int searchesPerSecond;

    private IndexStory(Narrator narrator, Rig rig, Job split) {
        this.narrator = narrator;
        this.rig = rig;
        searchesPerSecond = Math.max(1, split.load().rate() / WRITES_PER_SEARCH);
        job = Reindex.beside(rig, split, searchesPerSecond);
    }

    static IndexStory buildFirstIndex(Narrator narrator, Rig rig, Job split) {
        split.load().mark("first index");
        OperatorCall start = Reindex.buildFirstIndex(rig, "--off");
        IndexStory story = new IndexStory(narrator, rig, split);
        narrator.say(
                "start index-employees: the first index serves after %.1f s. Clients also send %d searches a second"
                        .formatted(start.seconds(), story.searchesPerSecond));
        return story;
    }

    /** Copies into the new index at the same pace as the split's copy, and while that runs. The cap is its only throttle. */
    void rebuildDuring(Runnable split) {
        int pace = Narrator.copiesPerSecond(job.load().rate());
        narrator.say("start rebuild-index: a second index with a new tokenizer, built while the split is copied");
        CompletableFuture<Steps.Verified> rebuild = CompletableFuture.supplyAsync(
                () -> job.startPaced(pace, List.of("--off"), status -> {}),
                task -> Thread.ofPlatform().daemon().start(task));
        split.run();
        narrator.say("start rebuild-index: verified after %.1f s"
                .formatted(rebuild.join().seconds()));
        job.checkpoint(Layouts.BOTH);
    }

    void compare() {
        String queries = rig.file("queries.jsonl", Resources.example("quillmark/queries.jsonl"));
        narrator.say("compare rebuild-index queries.jsonl: how the two indexes answer");
        job.operator()
                .run("compare", job.migration(), queries)
                .output()
                .lines()
                .forEach(line -> narrator.say("    " + line));
    }

    /** Cuts over or rolls back, and shows by one query which tokenizer then answers. */
    void handOver(String verb) {
        OperatorCall call = job.step(verb);
        FleetInfo fleet = rig.fleet();
        var total = new Web(fleet.routers().getFirst(), FleetToken.of(fleet))
                .call("POST", SearchLoad.PATH, NEILL)
                .at("/hits/total");
        long found = total.path("value").asLong();
        if ((found > 0) != verb.equals("cutover")) {
            throw new IllegalStateException("after " + verb + " a search for Neill found " + found);
        }
        narrator.say("%s rebuild-index: switched after %d ms. A search for Neill finds %,d O'Neills"
                .formatted(verb, call.millis(), found));
        job.searches().awaitAnswers(searchesPerSecond);
    }

    void contract() {
        job.step("verify");
        job.checkpoint(Layouts.BOTH);
        job.operator().run("approve", job.migration());
        job.contract();
        List<String> indexes = SearchServer.of(rig.fleet()).indexes(ExpectedDocuments.INDEX + "-*");
        if (indexes.size() != 1) {
            throw new IllegalStateException("contract left the indexes " + indexes);
        }
        narrator.say("verify, approve, contract rebuild-index: the old index is gone, and the searches go on");
        job.searches().awaitAnswers(searchesPerSecond);
    }

    /** Stops the searches, and gives every broken promise. */
    List<Violation> report() {
        List<Violation> violations = job.check(Layouts.NEW);
        Figures all = job.searches().figures(step -> true);
        double longest = job.searches().figures(Steps.HANDOVERS::contains).longestWait();
        narrator.say(
                "Checked %,d searches, and every document of both indexes. %,d searches failed. The longest across a cutover or rollback %s"
                        .formatted(
                                all.reads(),
                                all.failed(),
                                Double.isFinite(longest) ? "took %.0f ms".formatted(longest) : "was one of them"));
        narrator.show(violations);
        return violations;
    }

    @Override
    public void close() {
        job.close();
    }
}
