package dev.switchback.protocol.data;

import dev.switchback.protocol.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read or write by key.
 *
 * @param epoch the epoch of the route that the router used; the store's fence must be at exactly this one
 * @param body a JSON object as the client sent it, so that no number passes through Java
 * @param ifMatch versions without quotes, or the one element {@code *}
 */
public record Operation(
        Kind kind,
        List<String> key,
        Epoch epoch,
        @Nullable String body,
        @Nullable List<String> ifMatch,
        @Nullable List<String> ifNoneMatch) {
    /** {@code PATCH} is an RFC 7396 merge patch. */
    public enum Kind {
        GET,
        PUT,
        PATCH,
        DELETE
    }

    /** In characters. */
    public int bodyLength() {
        return body == null ? 0 : body.length();
    }
}
