package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Reindex;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.search.Acknowledge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The rebuild of an index. A run's sides take turns on one fleet, because each needs the first index, which is as much work again. */
@CommandLine.Command(
        name = "reindex",
        description = "The rebuild of a search index, beside sliced _reindex and a plain bulk load.")
final class ReindexScenario implements Callable<Integer> {
    private static final int DOCUMENTS_PER_WRITE = 6;

    /** The step in which both layouts are written, and nothing is copied or compared. */
    private static final String PAUSED = "paused";

    private record Searches(Figures before, Figures migrating, Figures handovers, SwitchWaits switches, long failed) {}

    @CommandLine.Mixin
    private Setup setup = new Setup(5_000_000, 5000, 4);

    @CommandLine.Mixin
    private Race race = new Race(DOCUMENTS_PER_WRITE);

    @Option(
            names = "--searches",
            converter = Setup.Positive.class,
            description = "Searches a second. Default: ${DEFAULT-VALUE}.")
    private int searchesPerSecond = 50;

    @Option(
            names = "--search-nodes",
            converter = Setup.Positive.class,
            description = "With more than one, every index has a replica. Default: ${DEFAULT-VALUE}.")
    private int searchNodes = 1;

    @Option(names = "--acknowledge", paramLabel = "indexed|queued", description = "The plan's. Default: indexed.")
    private Acknowledge acknowledge = Acknowledge.INDEXED;

    private final List<JobRun> ours = new ArrayList<>();
    private final List<Figures> paused = new ArrayList<>();
    private final List<Searches> searches = new ArrayList<>();
    private final List<Double> comparedPerSecond = new ArrayList<>();
    private final List<Double> rechecks = new ArrayList<>();
    private final List<Double> bytes = new ArrayList<>();
    private final List<ReindexPeer.Copy> unthrottled = new ArrayList<>();
    private final List<ReindexPeer.Copy> throttled = new ArrayList<>();
    private final List<Double> limits = new ArrayList<>();
    private long violations;

    @Override
    public Integer call() {
        for (int run = 0; run < setup.runs; run++) {
            Bench.progress("run %d of %d, seed %d".formatted(run + 1, setup.runs, setup.seed + run));
            try (Rig rig = setup.rigWithSearch(run, Map.of(), searchNodes)) {
                if (race.runs(Race.Side.SWITCHBACK) || race.runs(Race.Side.PEER)) {
                    runUnderLoad(rig);
                }
                if (race.runs(Race.Side.LIMIT)) {
                    limits.add(BulkLimit.seconds(rig.fleet(), rig.employees()));
                }
            }
        }
        return Race.finish(report(), violations);
    }

    private void runUnderLoad(Rig rig) {
        SearchServer server = SearchServer.of(rig.fleet());
        try (Job tables = Job.adopt(rig)) {
            Bench.progress("  the first index serves after %.2f s"
                    .formatted(Reindex.buildFirstIndex(rig, "--off").seconds()));
            bytes.add(server.web()
                    .call("GET", "/" + ExpectedDocuments.INDEX + "/_stats/store", "")
                    .at("/_all/primaries/store/size_in_bytes")
                    .asDouble());
            try (Reindex job = acknowledge == Acknowledge.QUEUED
                    ? Reindex.queuedBeside(rig, tables, searchesPerSecond)
                    : Reindex.beside(rig, tables, searchesPerSecond)) {
                takeTurns(rig.fleet(), tables, job);
            }
        }
    }

    private void takeTurns(FleetInfo fleet, Job tables, Reindex job) {
        Load load = tables.load();
        Optional<Steps.Verified> verified = Optional.empty();
        if (race.runs(Race.Side.SWITCHBACK)) {
            verified = Optional.of(rebuild(job));
        } else {
            setup.warmUp(job);
        }
        if (race.runs(Race.Side.PEER)) {
            ReindexPeer peer = new ReindexPeer(fleet, load, setup.records);
            unthrottled.add(peer.unthrottled());
            double p99 = verified.isPresent() ? load.figures("start"::equals).writeP99() : Figures.TARGET_P99_MILLIS;
            peer.throttledTo(p99, unthrottled.getLast()).ifPresent(throttled::add);
        }
        int broken = Setup.show(
                Stream.concat(job.check(Layouts.NEW).stream(), tables.check(Layouts.OLD).stream())
                        .toList(),
                load);
        violations += broken;
        verified.ifPresent(start -> {
            Predicate<String> notThePeer = step -> !step.contains("peer");
            ours.add(JobRun.of(load, start, notThePeer, broken));
            paused.add(load.figures(PAUSED::equals));
            Bench.progress("  %-8s %s".formatted(PAUSED, paused.getLast().summary()));
            SearchLoad sent = job.searches();
            searches.add(new Searches(
                    sent.figures(Setup.BEFORE::equals),
                    sent.figures("start"::equals),
                    sent.figures(Steps.HANDOVERS::contains),
                    SwitchWaits.of(sent.dueIn(_ -> true), sent.dueIn(Steps.HANDOVERS::contains)),
                    sent.figures(notThePeer).failed()));
            if (race.endsAtVerified()) {
                return;
            }
            // Unlike verify, it always reads everything.
            double seconds = job.operator()
                    .run("repair", ExpectedDocuments.INDEX, "--wait")
                    .seconds();
            Bench.progress("  compared again after %.2f s, with no load".formatted(seconds));
            comparedPerSecond.add(setup.records / seconds);
        });
    }

    private Steps.Verified rebuild(Reindex job) {
        setup.warmUp(job);
        Steps.Verified verified = race.start(setup, job, new Commentary());
        job.load().mark(PAUSED);
        Waiting.sleep(Duration.ofSeconds(setup.warmUpSeconds).dividedBy(2));
        job.load().mark("verified");
        if (race.endsAtVerified()) {
            Race.show(verified);
            return verified;
        }
        Race.thereAndBack(job, verified);
        long began = System.nanoTime();
        job.step("verify");
        rechecks.add((System.nanoTime() - began) / 1e9);
        job.operator().run("approve", job.migration());
        job.contract();
        Waiting.sleep(Race.BETWEEN_STEPS);
        return verified;
    }

    private BenchReport report() {
        BenchReport report = race.report(setup, "reindex")
                .put("searches_per_second", searchesPerSecond)
                .put("search_nodes", searchNodes)
                .put("acknowledge", acknowledge.name().toLowerCase(Locale.ROOT))
                .race(ours, "", List.of(), limits);
        if (!ours.isEmpty()) {
            report.cost("paused_write_p99_ms", paused, Figures::writeP99)
                    .cost("before_search_p99_ms", searches, run -> run.before().readP99())
                    .cost("search_p99_ms", searches, run -> run.migrating().readP99());
        }
        if (!ours.isEmpty() && !race.endsAtVerified()) {
            report.put("rows", setup.records)
                    .put("bytes", Math.round(BenchReport.median(bytes, Double::doubleValue)))
                    .gain("compared_documents_per_second", comparedPerSecond, Double::doubleValue)
                    .cost("seconds_to_recheck", rechecks, Double::doubleValue)
                    .cost(
                            "both_layouts_write_p50_ms",
                            ours,
                            run -> run.handovers().writeP50())
                    .cost(
                            "both_layouts_write_p99_ms",
                            ours,
                            run -> run.handovers().writeP99())
                    .put("max_search_hold_ms", longest(run -> run.handovers().longestWait()))
                    .put("max_switch_pause_ms", longest(run -> run.switches().pause()))
                    .put(
                            "max_search_across_switch_ms",
                            longest(run -> run.switches().across()))
                    .put(
                            "max_search_beside_switch_ms",
                            longest(run -> run.switches().beside()))
                    .put(
                            "failed_searches_at_switches",
                            searches.stream()
                                    .mapToLong(run -> run.handovers().failed())
                                    .sum())
                    .put(
                            "failed_searches",
                            searches.stream().mapToLong(Searches::failed).sum());
        }
        if (!unthrottled.isEmpty()) {
            reportPeer(report);
        }
        return report;
    }

    private double longest(ToDoubleFunction<Searches> figure) {
        return searches.stream().mapToDouble(figure).max().orElseThrow();
    }

    private void reportPeer(BenchReport report) {
        boolean matched = throttled.size() == unthrottled.size();
        List<ReindexPeer.Copy> peers = matched ? throttled : unthrottled;
        report.put(
                        "peer",
                        matched
                                ? "sliced _reindex at our write p99, extrapolated from its best trial"
                                : "sliced _reindex, unthrottled")
                .put("peer_p99_matched", matched)
                .cost("peer_seconds", peers, this::secondsForAll)
                .cost("peer_write_p99_ms", peers, copy -> copy.live().writeP99())
                .cost("peer_unthrottled_seconds", unthrottled, ReindexPeer.Copy::seconds)
                .cost(
                        "peer_unthrottled_write_p99_ms",
                        unthrottled,
                        copy -> copy.live().writeP99());
        if (!ours.isEmpty()) {
            double seconds = BenchReport.median(ours, JobRun::seconds);
            report.put("speedup_over_peer", BenchReport.median(peers, this::secondsForAll) / seconds)
                    .put(
                            "speedup_over_unthrottled_peer",
                            BenchReport.median(unthrottled, this::secondsForAll) / seconds);
        }
    }

    private double secondsForAll(ReindexPeer.Copy copy) {
        return setup.records / copy.rate();
    }
}
