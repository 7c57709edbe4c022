package dev.switchback.core.state;

import java.util.List;

/**
 * What the webhook's receiver has acknowledged. It is in the log so that a new leader goes on from there.
 *
 * @param entry the number of the last audit entry
 * @param serial how many notices of blockers there have been
 * @param blockers those that it was told of, and has not been told are gone
 */
public record Announced(long entry, long serial, List<Raised> blockers) {
    /** {@code subject} is a migration, an index or a dataset, or empty for a trouble of the cluster. */
    public record Raised(String subject, String code) {}
}
