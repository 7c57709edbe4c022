package dev.switchback.protocol.operator;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShardProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a migration or an index waits for, read through the log by {@code GET} on {@code /v1/status/NAME/detail}.
 *
 * @param attention the blockers that are more than a step which has yet to come
 * @param gates empty unless a migration is running
 * @param basis absent once a migration has ended
 */
public record MigrationDetail(
        MigrationStatus status,
        List<Blocker> attention,
        List<Gate> gates,
        List<ShardDetail> shards,
        List<LaggingRouter> laggingRouters,
        @Nullable Basis basis) {
    public static final String SUFFIX = "/detail";

    /**
     * What a command would meet now, as a dry run of it says. No step forward is open while a shard cannot be seen.
     *
     * @param message what it would do, unless it is blocked
     */
    public record Gate(String command, Verdict verdict, String message, List<Blocker> blockers) {}

    /** Whether a command would be accepted. */
    public enum Verdict {
        OPEN,
        BLOCKED,
        /** It would change nothing. */
        ALREADY_SO
    }

    /**
     * One shard, or one link of a move.
     *
     * @param phase how far its copy has come
     * @param slices empty for an index itself, which has no old layout and new one
     * @param figures absent while no agent reports on it
     * @param waiting why its work is slow or held up
     * @param faults its misfits and differences, and all else that stands against its verdict
     */
    public record ShardDetail(
            String name,
            @Nullable String agent,
            MigrationStatus.Phase phase,
            List<Authority> slices,
            @Nullable ShardProgress figures,
            List<Blocker> waiting,
            List<Blocker> faults) {}

    /** The layout that serves a slice. */
    public enum Authority {
        OLD,
        NEW,
        /** A cutover is committed, and the store has yet to report it. */
        TO_NEW,
        TO_OLD
    }

    /** A router that has not confirmed the dataset's present epoch. */
    public record LaggingRouter(String name, Epoch confirmed) {}
}
