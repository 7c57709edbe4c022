package dev.switchback.lab.bench;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Pgbench;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A fleet in which all of the main store's database moves to another server. */
record WholeMove(Rig rig, Operator operator) {
    static final String NEW_STORE = "other";
    private static final String NAME = "whole";
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    static WholeMove up(Rig rig) {
        Fleet.up(rig.fleetFolder(), new FleetSpec(1, 1, 2, Map.of(NEW_STORE, 1)));
        return new WholeMove(rig, new Operator(rig.fleetFolder()));
    }

    DirectShards oldStore() {
        return rig.shards();
    }

    DirectShards newStore() {
        return DirectShards.of(rig.fleet(), NEW_STORE);
    }

    DirectShards port() {
        return DirectShards.onPort(rig.fleet(), NAME, 1);
    }

    Pgbench pgbench(DirectShards database, String... options) {
        DirectShards asSuperuser = new DirectShards(
                Objects.requireNonNull(Fleet.superuserUrls(rig.fleetFolder()).get(DirectShards.MAIN)));
        return Pgbench.start(Pgbench.program(asSuperuser), database, options);
    }

    void adopt() {
        operator.run("adopt", rig.file("dataset.yaml", "{dataset: whole, store: main, group: all}"), "--wait");
    }

    /** Returns once the new store is verified, and has its indexes. */
    void start() {
        operator.run(
                "start", rig.file("plan.yaml", "{migration: whole, dataset: whole, to: {store: other}}"), "--wait");
        Waiting.until(
                "cutover is allowed",
                PATIENCE,
                () -> operator.attempt("cutover", NAME, "--dry-run").exitCode() == 0);
    }

    void cutOver() {
        operator.run("cutover", NAME, "--wait");
    }

    /** Reads every row of every table in both. */
    boolean storesAgree() {
        String digest = Resources.sql("whole-digest");
        return Stream.of(oldStore(), newStore())
                        .parallel()
                        .map(store -> store.sum(digest))
                        .distinct()
                        .count()
                == 1;
    }
}
