package dev.switchback.protocol;

import java.util.List;

/**
 * One reason why something cannot go on.
 *
 * @param keys the records at fault, if any; a composite key's parts are joined by {@code /}
 * @param next what the operator can do about it
 */
public record Blocker(String code, String message, List<String> keys, String next) {
    /** The other layout, which a write must reach too, is out of reach. */
    public static final String MIRROR_UNAVAILABLE = "mirror_unavailable";

    /** A store has been through a step that the controllers know nothing of. */
    public static final String LOG_BEHIND = "log_behind";

    /** The move was begun by a release whose moves are not carried on. */
    public static final String EARLIER_RELEASE = "earlier_release";

    /** Tables that share a name have yet to swap it. */
    public static final String RENAMING = "renaming";

    public static Blocker of(String code, String message, String next) {
        return new Blocker(code, message, List.of(), next);
    }

    @Override
    public String toString() {
        return message
                + (keys.isEmpty() ? "" : " (keys: " + String.join(", ", keys) + ")")
                + (next.isEmpty() ? "" : "; " + next);
    }
}
