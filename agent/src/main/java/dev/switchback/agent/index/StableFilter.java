package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps the stable alias's filter on shard 0, with each attached layout, since any of them may have to take the alias. */
record StableFilter(ServedIndex index, IndexLayout serving) implements SearchStore.KeptFilter {
    @Override
    public Optional<String> read() {
        return index.feed(0).checkpoints(serving.id()).aliasFilter();
    }

    /** A shard that refuses it must not hold up a rollback. */
    @Override
    public void keep(@Nullable String filter) {
        try {
            index.layouts()
                    .forEach(layout -> index.feed(0).checkpoints(layout.id()).keepAliasFilter(filter));
        } catch (StoreException e) {
            LoggerFactory.getLogger(StableFilter.class)
                    .warn(
                            "the filter of the alias {} is not on record: {}",
                            serving.plan().alias(),
                            e.getMessage());
        }
    }
}
