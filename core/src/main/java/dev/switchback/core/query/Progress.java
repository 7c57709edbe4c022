package dev.switchback.core.query;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Duration;
import java.util.Optional;

/** The figures that agents last sent, which a controller holds in memory only. */
public interface Progress {
    public Optional<Heard> of(String dataset, int shard);

    public Optional<Heard> ofIndex(String index, int shard);

    /**
     * The latest word about one shard.
     *
     * @param ordersEpoch the epoch of the orders that the agent held
     * @param recent false once the shard's reports have stopped
     * @param lasted how long unbroken reports have had this reach, and have waited for the same kind of thing
     */
    public record Heard(Epoch ordersEpoch, ShardProgress figures, boolean recent, Reach reach, Duration lasted) {}

    /** Which servers answered the agent. */
    public enum Reach {
        ALL,
        OLD_ONLY,
        NONE;

        public static Reach of(ShardReport report) {
            if (report.facts() != null || report.released()) {
                return ALL;
            }
            return report.oldBoot() == null ? NONE : OLD_ONLY;
        }
    }
}
