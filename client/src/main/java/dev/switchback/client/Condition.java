package dev.switchback.client;

import dev.switchback.protocol.Version;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What must hold of a record for a write to apply. If it does not, the write is refused with {@code precondition_failed}. */
public record Condition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
    public static final Condition NONE = new Condition(null, null);
    public static final Condition EXISTS = new Condition("*", null);
    public static final Condition ABSENT = new Condition(null, "*");

    public static Condition at(Version version) {
        return new Condition("\"" + version + "\"", null);
    }

    Map<String, String> headers() {
        Map<String, String> headers = new HashMap<>();
        if (ifMatch != null) {
            headers.put("If-Match", ifMatch);
        }
        if (ifNoneMatch != null) {
            headers.put("If-None-Match", ifNoneMatch);
        }
        return headers;
    }
}
