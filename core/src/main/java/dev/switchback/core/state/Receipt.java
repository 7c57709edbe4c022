package dev.switchback.core.state;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.CommandReply;
import org.jspecify.annotations.Nullable;

/**
 * The answer that a command got, a reply or a problem, kept so that a retry gets it again and changes nothing.
 *
 * @param decidedOn the revision of the state that it was decided on, or 0 from an earlier release
 */
public record Receipt(
        String id, @Nullable CommandReply reply, @Nullable Problem problem, long decidedOn) {}
