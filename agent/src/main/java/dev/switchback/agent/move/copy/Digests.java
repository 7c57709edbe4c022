package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.stores.api.Contents;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Narrows down where a link's stores may differ, without reading a record out of either. */
public record Digests(StorePair ends) {
    /** Whether the new store has the same as this chunk of the old one. */
    public boolean agreeOn(@Nullable List<String> from, Contents.Digest chunk) {
        Long mirrored = ends.next().contents().digest(from, chunk.ends(), 0).value();
        return mirrored != null && mirrored.equals(chunk.value());
    }

    /** The keys in ({@code from}, {@code upto}] that need a closer look. */
    public List<List<String>> unequal(@Nullable List<String> from, @Nullable List<String> upto) {
        Map<List<String>, Optional<Long>> inOld = ends.old().contents().hashes(from, upto);
        Map<List<String>, Optional<Long>> inNew = ends.next().contents().hashes(from, upto);
        return Stream.concat(inOld.keySet().stream(), inNew.keySet().stream())
                .distinct()
                .filter(key -> inOld.getOrDefault(key, Optional.empty()).isEmpty()
                        || !Objects.equals(inOld.get(key), inNew.get(key)))
                .toList();
    }
}
