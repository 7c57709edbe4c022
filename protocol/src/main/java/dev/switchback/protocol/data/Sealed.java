package dev.switchback.protocol.data;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sealed transaction on its way to the old store. It is sent once: after silence, ask for the decision on its {@link Seal}.
 *
 * @param parts its records and steps, in the store's own notation, which nothing above the store reads
 */
public record Sealed(Seal seal, List<@Nullable String> parts) {
    /** Whether it is only a part of a large transaction, which the old store keeps until the last has come. Its yes commits nothing. */
    public boolean precedesOthers() {
        return seal.transaction() < 0;
    }

    /** The same, as the last part after so many. Its landing takes time for them all. */
    public Sealed following(int earlierParts) {
        return new Sealed(seal, Arrays.asList(parts.get(0), Integer.toString(earlierParts)));
    }

    public int earlierParts() {
        return parts.size() < 2 ? 0 : Integer.parseInt(Objects.requireNonNull(parts.get(1)));
    }

    public int chars() {
        return parts.stream().filter(Objects::nonNull).mapToInt(String::length).sum();
    }
}
