package dev.switchback.lab.bench;

import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.List;

/**
 * How long a new epoch took until every shard had reported it and every router had confirmed it, through the log.
 *
 * @param millis from the command's acceptance
 * @param withGateMillis from its sending, so with the wait of a cutover's gate for fresh looks at the shards
 */
record Confirmation(double millis, double withGateMillis) {
    static Confirmation of(Operator operator, String verb, String migration, int routers) {
        OperatorCall call = operator.run(verb, migration, "--no-wait");
        Phase wanted = verb.equals("cutover") ? Phase.WINDOW : Phase.VERIFIED;
        Waiting.until("every router has confirmed the " + verb, Duration.ofMinutes(2), () -> {
            // The migration's own status would end with a wait for fresh looks at the shards.
            MigrationStatus status = operator.cluster().migrations().getFirst();
            return status.phase() == wanted && !status.busy() && status.routersConfirmed() == routers;
        });
        long now = System.nanoTime();
        Confirmation took = new Confirmation((now - call.done()) / 1e6, (now - call.sent()) / 1e6);
        Bench.progress(
                "  %s confirmed in %.0f ms, %.0f ms with its gate".formatted(verb, took.millis, took.withGateMillis));
        return took;
    }

    static BenchReport addTo(BenchReport report, List<Confirmation> all) {
        return report.cost("confirm_ms", all, Confirmation::millis)
                .cost("confirm_with_gate_ms", all, Confirmation::withGateMillis);
    }
}
