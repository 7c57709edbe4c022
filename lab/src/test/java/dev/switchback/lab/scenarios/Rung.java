package dev.switchback.lab.scenarios;

import static dev.switchback.lab.scenarios.QuillmarkScenario.ANN;
import static dev.switchback.lab.scenarios.QuillmarkScenario.BOB;
import static dev.switchback.lab.scenarios.QuillmarkScenario.history;
import static dev.switchback.lab.scenarios.QuillmarkScenario.insert;

import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.Optional;

/** Each place from which a migration can be taken back. */
enum Rung {
    HALF_EXPANDED,
    EXPANDED,
    COPYING,
    VERIFYING,
    VERIFIED,
    CANARY,
    HALF_CUT_OVER,
    CUT_OVER,
    APPROVED;

    /** Gives the open transaction that holds the step halfway, if the rung has one. */
    Optional<SqlSession> climb(QuillmarkScenario scenario) {
        switch (this) {
            case HALF_EXPANDED -> {
                return holdUp(scenario, scenario.openTransaction(insert(ANN, history(1))), scenario::start);
            }
            case EXPANDED -> {
                scenario.start("--paused");
                scenario.awaitRestAt(Phase.BACKFILL);
            }
            case COPYING -> {
                scenario.start("--max-rate", "4");
                scenario.awaitStatus(
                        "it copies", status -> status.phase() == Phase.BACKFILL && status.copiedRecords() > 0);
            }
            case VERIFYING -> {
                scenario.start("--wait");
                scenario.run("throttle", "--max-rate", "4");
                scenario.run("verify", "--no-wait");
                scenario.awaitStatus(
                        "it verifies", status -> status.phase() == Phase.VERIFY && status.verifiedRecords() > 0);
            }
            case VERIFIED -> scenario.start("--wait");
            case CANARY -> {
                scenario.start("--wait");
                scenario.run("cutover", "--percent", "30");
            }
            case HALF_CUT_OVER -> {
                scenario.start("--wait");
                // A move's gate refuses plain SQL that has written, so that begins once the cutover is under way.
                SqlSession first = scenario.openTransactionThatCutoverAllows(insert(BOB + Cluster.SHARDS, history(1)));
                holdUp(scenario, first, () -> scenario.run("cutover", "--no-wait"));
                return holdUp(scenario, scenario.openTransaction(insert(ANN, history(1))), () -> first.run("COMMIT"));
            }
            case CUT_OVER -> scenario.startAndCutOver();
            case APPROVED -> {
                scenario.startAndCutOver();
                scenario.verifyAndApprove();
            }
        }
        return Optional.empty();
    }

    private static Optional<SqlSession> holdUp(QuillmarkScenario scenario, SqlSession obstacle, Runnable step) {
        step.run();
        scenario.awaitHeldUpBy(obstacle);
        return Optional.of(obstacle);
    }
}
