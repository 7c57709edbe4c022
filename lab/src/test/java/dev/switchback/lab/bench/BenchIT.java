package dev.switchback.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The scenarios that are short enough, at a tiny size. Each exits with 0 only if its check found nothing. */
class BenchIT {
    @Test
    void controlRuns() {
        assertThat(run(new ControlScenario(), "--shards 8 --routers 20 --agents 2 --runs 1 --pause 1"))
                .isZero();
    }

    @Test
    void failoverRuns() {
        String flags =
                "--shards 2 --routers 2 --agents 2 --records 200 --rate 50 --runs 1 --warm-up 1 --watch 1 --insist";
        assertThat(run(new FailoverScenario(), flags)).isZero();
    }

    @Test
    void linksRuns() {
        String flags = "--shards 2 --routers 1 --agents 2 --records 200 --rate 20 --runs 1 --warm-up 1";
        assertThat(run(new LinksScenario(), flags)).isZero();
    }

    @Test
    void quarterRuns() {
        String flags =
                "--shards 2 --routers 1 --agents 2 --records 400 --rate 20 --leave-rate 5 --searches 2 --warm-up 1 --young";
        assertThat(run(new QuarterScenario(), flags)).isZero();
    }

    @Test
    void hotRuns() {
        String flags = "--routers 1 --agents 1 --records 200 --rate 110 --hot 100 --runs 1 --warm-up 1 --rest 1";
        assertThat(run(new HotScenario(), flags)).isZero();
    }

    @Test
    void costRuns() {
        String flags = "--only split,bulk --records 200 --calls 20 --bulk-rows 200";
        assertThat(run(new CostScenario(), flags)).isZero();
    }

    @Test
    void splitRunsUnderPlainSql() {
        String flags =
                "--load sql --only switchback --shards 1 --routers 1 --records 200 --rate 50 --runs 1 --warm-up 1 --throttle off";
        assertThat(run(new SplitScenario(), flags)).isZero();
    }

    @Test
    void splitRunsOnTheWideSchema() {
        String flags =
                "--schema wide --until verified --shards 2 --routers 1 --agents 1 --records 200 --rate 50 --runs 1 --warm-up 1 --throttle off";
        assertThat(run(new SplitScenario(), flags)).isZero();
    }

    private static int run(Object scenario, String flags) {
        return new CommandLine(scenario)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(flags.split(" "));
    }
}
