package dev.switchback.protocol.operator;

import org.jspecify.annotations.Nullable;

/**
 * A command on its way to a controller. The reply is a {@link CommandReply}, or a problem: 409 from a gate, 404 for an
 * unknown name, 503 if it was not committed, 504 if it may have been.
 *
 * @param id the same on every retry, so that the command takes effect once
 * @param actor who asks, for the audit log; a named token's own name replaces it
 * @param notBefore the {@link Revision} from before the first try. Without it, a try that is held up until the
 *     controllers have forgotten the id takes effect again.
 * @param shown from the {@link MigrationDetail} that the operator acted on. The command is refused if that is out of date.
 */
public record CommandRequest(
        String id,
        String actor,
        boolean dryRun,
        Command command,
        @Nullable Long notBefore,
        @Nullable Basis shown) {
    public CommandRequest(String id, String actor, boolean dryRun, Command command, @Nullable Long notBefore) {
        this(id, actor, dryRun, command, notBefore, null);
    }

    public CommandRequest(String id, String actor, boolean dryRun, Command command) {
        this(id, actor, dryRun, command, null);
    }

    /** How far the controllers' log has come, by {@code GET}. */
    public record Revision(long revision) {
        public static final String PATH = "/v1/revision";
    }

    public static final String PATH = "/v1/commands";

    /** The query parameter by which a controller tells an agent the id of the command that an inspection is for. */
    public static final String INSPECTED_FOR = "command";
}
