package dev.switchback.core.state;

import dev.switchback.protocol.search.SearchStoreSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The part of the state that is about search indexes.
 *
 * @param ended the migrations of indexes that have been contracted or removed
 */
public record SearchState(
        Map<String, SearchStoreSpec> stores, Map<String, Index> indexes, Map<String, EndedIndexMigration> ended) {
    static final SearchState EMPTY = new SearchState(Map.of(), Map.of(), Map.of());

    /** The index of this name, which must exist. */
    public Index index(String name) {
        return Objects.requireNonNull(indexes.get(name), name);
    }

    public SearchStoreSpec storeOf(Index index) {
        return Objects.requireNonNull(stores.get(index.store()), index.store());
    }

    public List<Index> indexesOf(String dataset) {
        return indexes.values().stream()
                .filter(index -> index.dataset().equals(dataset))
                .toList();
    }

    /** The index on which this migration is running. */
    public Optional<Index> migrating(String migration) {
        return indexes.values().stream()
                .filter(index ->
                        index.migration() != null && index.migration().name().equals(migration))
                .findFirst();
    }

    /** The index from which this migration has yet to remove a layout. */
    public Optional<Index> clearing(String migration) {
        return indexes.values().stream()
                .filter(index -> !index.leavingFor(migration).isEmpty())
                .findFirst();
    }

    /** The index that a command means by this name: its migration's, or its own. */
    public Optional<Index> named(String name) {
        return migrating(name).or(() -> Optional.ofNullable(indexes.get(name)));
    }

    SearchState withStores(Map<String, SearchStoreSpec> next) {
        return new SearchState(next, indexes, ended);
    }

    SearchState withIndexes(Map<String, Index> next) {
        return new SearchState(stores, next, ended);
    }

    SearchState withEnded(Map<String, EndedIndexMigration> next) {
        return new SearchState(stores, indexes, next);
    }
}
