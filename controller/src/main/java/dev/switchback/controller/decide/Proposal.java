package dev.switchback.controller.decide;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * An input on its way to the leader.
 *
 * @param lookAt a migration whose shards should each be looked at anew before the input is decided
 */
public record Proposal(Input input, @Nullable String lookAt) {
    public static final String PATH = "/v1/controllers/propose";

    /** The outcome, and the revision of a committed state that includes its effects. */
    record Result(Outcome outcome, long revision) {}
}
