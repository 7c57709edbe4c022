package dev.switchback.stores.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records with their versions and the stamps that they were read with, as one store hands them to the other.
 *
 * @param size how many
 * @param parts in the store's own notation, which nothing above it reads
 */
public record Parcel(int size, List<@Nullable String> parts) {

    public long chars() {
        return parts.stream()
                .mapToLong(part -> part == null ? 0 : part.length())
                .sum();
    }
}
