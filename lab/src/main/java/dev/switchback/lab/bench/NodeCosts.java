package dev.switchback.lab.bench;

import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** What each kind of process costs with no migration: under the usual load, and with none. */
final class NodeCosts {
    private static final int WRITES_PER_SECOND = 2000;
    private static final double LEAST_SHARE_SERVED = 0.95;
    private static final int IDLE_DATASETS = 40;
    private static final int ADOPTIONS_AT_ONCE = 8;
    private static final Duration WARM_UP = Duration.ofSeconds(30);
    private static final Duration SETTLING = Duration.ofSeconds(15);
    private static final Duration WATCH = Duration.ofSeconds(10);
    private static final List<String> ROLES = List.of("router", "agent", "controller", "postgres");

    private NodeCosts() {}

    static void underLoad(CostFleet fleet, ObjDoubleConsumer<String> figures) {
        Rig rig = fleet.rig();
        fleet.up();
        fleet.adoptEmployees();
        try (Load load = Load.start(rig.fleet(), rig.employees(), 0)) {
            load.warmUp(WRITES_PER_SECOND, WARM_UP);
            Usage usage = new Usage(rig.fleet().processes());
            long from = System.nanoTime();
            Waiting.sleep(WATCH);
            long until = System.nanoTime();
            Map<String, Double> seconds = usage.seconds();
            CostFleet.require(Setup.show(load.check(Layouts.OLD), load) == 0, "the history breaks a promise");
            // Not those that were due: a fleet that falls behind or refuses would look cheap.
            long served = load.exchanges().stream()
                    .filter(call -> call.done() - from >= 0 && call.done() - until < 0)
                    .filter(call -> !Exchange.isFailure(call.status()))
                    .count();
            double perSecond = served * 1e9 / (until - from);
            figures.accept("served_per_second", perSecond);
            if (perSecond < LEAST_SHARE_SERVED * 2 * WRITES_PER_SECOND) {
                Bench.progress("  these cores do not carry the load, so a request has no figure");
                seconds.clear();
            }
            figures.accept("node_us_per_request", sum(seconds, List.of("router", "agent")) * 1e6 / served);
            for (String role : ROLES) {
                figures.accept(role + "_us_per_request", sum(seconds, List.of(role)) * 1e6 / served);
            }
        }
    }

    static void idle(CostFleet fleet, ObjDoubleConsumer<String> figures) {
        Rig rig = fleet.rig();
        fleet.up();
        List<String> datasets = IntStream.range(0, IDLE_DATASETS)
                .boxed()
                .gather(Gatherers.mapConcurrent(ADOPTIONS_AT_ONCE, number -> adopt(fleet, "idle_" + number)))
                .toList();
        requireServed(fleet.router(), datasets);
        Waiting.sleep(SETTLING);
        Usage usage = new Usage(rig.fleet().processes());
        long from = System.nanoTime();
        Waiting.sleep(WATCH);
        double elapsed = (System.nanoTime() - from) / 1e9;
        Map<String, Double> seconds = usage.seconds();
        requireServed(fleet.router(), datasets);
        figures.accept("idle_cores", sum(seconds, ROLES) / elapsed);
        for (String role : ROLES) {
            figures.accept("idle_" + role + "_cores", sum(seconds, List.of(role)) / elapsed);
        }
    }

    private static String adopt(CostFleet fleet, String dataset) {
        fleet.rig().shards().execute("""
                CREATE TABLE %1$s (id bigint PRIMARY KEY, name text NOT NULL);
                INSERT INTO %1$s VALUES (1, '%1$s')
                """.formatted(dataset));
        String file = fleet.rig().file(dataset + ".yaml", """
                dataset: %1$s
                store: main
                tables: {%1$s: {record_key: [id]}}
                placement: {column: id, rule: modulo}
                """.formatted(dataset));
        fleet.command("adopt", file, "--wait");
        return dataset;
    }

    private static void requireServed(Web router, List<String> datasets) {
        for (String dataset : datasets) {
            String name = router.call("GET", "/v1/datasets/" + dataset + "/records/1", "")
                    .path("name")
                    .asString("");
            CostFleet.require(name.equals(dataset), "the reply is not the record of " + dataset);
        }
    }

    private static double sum(Map<String, Double> seconds, List<String> roles) {
        return roles.stream()
                .mapToDouble(role -> seconds.getOrDefault(role, Double.NaN))
                .sum();
    }
}
