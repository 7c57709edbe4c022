package dev.switchback.lab.bench;

import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Duration;
import java.util.function.Consumer;

/** Says now and then how a long copy stands and what slows it, so that a slow run can be told from one that hangs. */
final class Commentary implements Consumer<MigrationStatus> {
    private static final Duration INTERVAL = Duration.ofSeconds(15);

    private long saidNanos = System.nanoTime();

    @Override
    public void accept(MigrationStatus status) {
        if (System.nanoTime() - saidNanos > INTERVAL.toNanos()) {
            saidNanos = System.nanoTime();
            Bench.progress("  %s: %,d copied, %,d verified, %,d a second%s"
                    .formatted(
                            status.name(),
                            status.copiedRecords(),
                            status.verifiedRecords(),
                            status.recordsPerSecond(),
                            status.waiting().isEmpty()
                                    ? ""
                                    : "; " + status.waiting().getFirst()));
        }
    }
}
