package dev.switchback.protocol;

import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Comes with routes and orders, so that a node which keeps running can correct controllers that have been recovered.
 *
 * @param changedAt when each token was last changed, or each shard last readdressed. Controllers that were started on empty folders
 *     name none, so what they lack is taken for no change.
 * @param recovered when the controllers were last recovered, if ever
 */
public record Past(Map<String, Instant> changedAt, @Nullable Instant recovered) {
    /** Whether a node that holds the one may know what the controllers that offer the other have lost. */
    public static boolean isRecoveryBetween(@Nullable Past held, @Nullable Past offered) {
        return held != null && offered != null && !Objects.equals(held.recovered, offered.recovered);
    }

    public boolean changedAfter(String subject, Instant time) {
        return changedAt.getOrDefault(subject, Instant.MIN).isAfter(time);
    }
}
