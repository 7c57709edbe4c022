package dev.switchback.protocol.data;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sealed transaction on its way to the old store. It is sent once: after silence, ask for the decision on its {@link Seal}.
 *
 * @param parts its records and steps, in the store's own notation, which nothing above the store reads
 */
public record Sealed(Seal seal, List<@Nullable String> parts) {
    public int chars() {
        return parts.stream().filter(Objects::nonNull).mapToInt(String::length).sum();
    }
}
