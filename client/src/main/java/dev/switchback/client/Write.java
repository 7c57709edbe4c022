package dev.switchback.client;

import org.jspecify.annotations.Nullable;

/** One write of a batch. */
public record Write(Kind kind, Key key, @Nullable String json, Condition condition) {
    /** {@code PATCH} is an RFC 7396 merge patch. */
    public enum Kind {
        PUT,
        PATCH,
        DELETE
    }

    public static Write put(Key key, String json) {
        return new Write(Kind.PUT, key, json, Condition.NONE);
    }

    public static Write patch(Key key, String json) {
        return new Write(Kind.PATCH, key, json, Condition.NONE);
    }

    public static Write delete(Key key) {
        return new Write(Kind.DELETE, key, null, Condition.NONE);
    }

    public Write when(Condition required) {
        return new Write(kind, key, json, required);
    }
}
