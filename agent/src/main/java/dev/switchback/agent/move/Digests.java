package dev.switchback.agent.move;

import dev.switchback.stores.api.Ranges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Narrows down where a link's stores may differ, without reading a record out of either. */
record Digests(Ends ends) {
    /** Whether the new store has the same as this chunk of the old one. */
    boolean agreeOn(@Nullable List<String> from, Ranges.Digest chunk) {
        Long mirrored = ends.next().ranges().digest(from, chunk.ends(), 0).value();
        return mirrored != null && mirrored.equals(chunk.value());
    }

    /** The keys in ({@code from}, {@code upto}] that need a closer look. */
    List<List<String>> unequal(@Nullable List<String> from, @Nullable List<String> upto) {
        Map<List<String>, Optional<Long>> inOld = ends.old().ranges().hashes(from, upto);
        Map<List<String>, Optional<Long>> inNew = ends.next().ranges().hashes(from, upto);
        return Stream.concat(inOld.keySet().stream(), inNew.keySet().stream())
                .distinct()
                .filter(key -> inOld.getOrDefault(key, Optional.empty()).isEmpty()
                        || !Objects.equals(inOld.get(key), inNew.get(key)))
                .toList();
    }
}
