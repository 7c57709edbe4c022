package dev.switchback.core.query;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
     * @param markOfNewAlone as in {@link ShardReport}
     * @param newAloneFor how long unbroken reports have had one
     */
    public record Heard(
            Epoch ordersEpoch,
            ShardProgress figures,
            boolean recent,
            Reach reach,
            Duration lasted,
            @Nullable LinkMark markOfNewAlone,
            Duration newAloneFor) {
        public Heard(Epoch ordersEpoch, ShardProgress figures, boolean recent, Reach reach, Duration lasted) {
            this(ordersEpoch, figures, recent, reach, lasted, null, Duration.ZERO);
        }

        /** Of a link, whose look asks the old server first. */
        public boolean isOldServerAway() {
            return recent && reach == Reach.NONE && figures.waitsFor("store_unreachable");
        }
    }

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
