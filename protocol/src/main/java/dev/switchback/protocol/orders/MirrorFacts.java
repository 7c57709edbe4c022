package dev.switchback.protocol.orders;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import java.util.List;
import java.util.Objects;

/**
 * How far a new layout has come on one shard. A verdict covers all of the shard's slices.
 *
 * @param built its constraints are in place and validated
 * @param open plain SQL may write the new tables, and misfits are refused
 * @param verifiedRound the last {@link MigrationOrders#verifyRound} that covered every range, or 0
 * @param faults what stands against that verdict, with the codes {@code misfits}, {@code differences},
 *     {@code displaced_writes}, {@code keyless_rows}, {@code view_not_refreshed},
 *     {@code verdict_void}, {@code schema_changed} and {@code hidden_dependency}. Any of them blocks cutover and contract.
 * @param contractBlockers {@code dependents} and {@code old_layout_written}
 * @param cutoverBlockers what stands against a cutover, and nothing else
 * @param endingKeys once it is cut over, the foreign keys and unique rules that contract will end
 */
public record MirrorFacts(
        LayoutId layout,
        boolean copied,
        boolean built,
        boolean open,
        long verifiedRound,
        List<Blocker> faults,
        List<Blocker> contractBlockers,
        List<Blocker> cutoverBlockers,
        List<String> endingKeys) {
    /** Begins those of the {@link #endingKeys} that are no foreign keys. */
    public static final String UNIQUE_RULE = "unique rule ";

    /** Earlier releases stored neither of the last two. */
    public MirrorFacts {
        cutoverBlockers = Objects.requireNonNullElse(cutoverBlockers, List.of());
        endingKeys = Objects.requireNonNullElse(endingKeys, List.of());
    }

    public MirrorFacts(
            LayoutId layout,
            boolean copied,
            boolean built,
            boolean open,
            long verifiedRound,
            List<Blocker> faults,
            List<Blocker> contractBlockers) {
        this(layout, copied, built, open, verifiedRound, faults, contractBlockers, List.of(), List.of());
    }

    /** Of a layout that the shard has done nothing about. */
    public static MirrorFacts untouched(LayoutId layout) {
        return new MirrorFacts(layout, false, false, false, 0, List.of(), List.of());
    }
}
