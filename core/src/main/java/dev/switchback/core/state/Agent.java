package dev.switchback.core.state;

import java.util.List;
import java.util.Objects;

/**
 * An enrolled agent. Being live or cut off only decides who is asked first; no safety rule rests on it.
 *
 * @param cutOff the names of the shards and links that it cannot reach, though another agent can
 * @param release 0 for one before the third, or not yet known to be of that
 */
public record Agent(String name, String url, List<String> near, boolean live, List<String> cutOff, int release) {
    /** Format 3 has no {@code cutOff}. */
    public Agent {
        cutOff = Objects.requireNonNullElse(cutOff, List.of());
    }
}
