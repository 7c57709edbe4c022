package dev.switchback.controller.decide;

import dev.switchback.protocol.orders.AgentReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Each agent's last report, so that its next need hold only what has changed. */
public final class Receipts {
    private final Map<String, Kept> byAgent = new HashMap<>();

    /** So that no receipt from before a restart fits. */
    private long last = ThreadLocalRandom.current().nextLong(1, 1L << 52);

    public record Kept(AgentReport whole, long receipt) {}

    /** Empty if the report follows on from another than the last. */
    public synchronized Optional<Kept> take(AgentReport report) {
        AgentReport whole = report;
        if (report.since() != 0) {
            Kept before = byAgent.get(report.agent());
            if (before == null || before.receipt() != report.since()) {
                return Optional.empty();
            }
            whole = report.after(before.whole());
        }
        Kept kept = new Kept(whole, ++last);
        byAgent.put(report.agent(), kept);
        return Optional.of(kept);
    }
}
