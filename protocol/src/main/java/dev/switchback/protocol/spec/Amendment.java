package dev.switchback.protocol.spec;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchback.protocol.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * All that {@code amend} has carried into a migration's layouts. Each takes in the ones before it, so a store needs only the last.
 *
 * @param number 1 for a migration's first
 * @param structures in the store driver's own format
 * @param leastEpoch with which both stores of a move show a version, once an amendment has changed how records read
 */
public record Amendment(
        int number,
        String structures,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Epoch leastEpoch) {

    /** Among the changes that an inspection has found, this one calls for a new {@link #leastEpoch}. */
    public static final String REREADS = "records read differently, and so get new ETags";

    public Amendment(int number, String structures) {
        this(number, structures, null);
    }
}
