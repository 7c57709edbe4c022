package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Next;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Ending;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.Set;

/** Defining stores. */
public final class Stores {
    private Stores() {}

    /** A store that is in use keeps its shards, unless nothing will ever be read from them again. */
    public static Outcome define(Draft draft, StoreSpec store) {
        Checks.store(store);
        if (draft.state().search().stores().containsKey(store.name())) {
            throw otherKind(store.name(), "an OpenSearch cluster");
        }
        if (store.equals(draft.state().stores().get(store.name()))) {
            return Outcome.alreadySo("store " + store.name() + " is already defined", Epoch.NONE);
        }
        for (Dataset dataset : draft.state().datasets().values()) {
            Ending ending = dataset.ending();
            if (dataset.store().name().equals(store.name())) {
                throw inUse(
                        store,
                        "dataset " + dataset.name() + " uses it",
                        "release that dataset first, or give this store another name");
            } else if (dataset.moving() && dataset.running().plan().store().equals(store.name())) {
                replaceDetached(draft, dataset, store);
            } else if (ending != null
                    && ending.leftovers() != null
                    && ending.dropped().store().equals(store.name())) {
                throw inUse(
                        store,
                        ending.migration() + " is clearing it",
                        "wait for that, or run: " + Next.commandToStopClearing(ending));
            }
        }
        draft.emit(new Event.StoreDefined(store));
        return Outcome.changed(
                "store " + store.name() + " has " + store.shards().size() + " shards", Epoch.NONE);
    }

    public static Outcome define(Draft draft, SearchStoreSpec store) {
        Checks.store(store);
        if (draft.state().stores().containsKey(store.name())) {
            throw otherKind(store.name(), "a PostgreSQL store");
        }
        if (store.equals(draft.state().search().stores().get(store.name()))) {
            return Outcome.alreadySo("store " + store.name() + " is already defined", Epoch.NONE);
        }
        draft.emit(new Event.SearchStoreDefined(store));
        return Outcome.changed(
                "store " + store.name() + " is the OpenSearch cluster at " + String.join(", ", store.urls()),
                Epoch.NONE);
    }

    public static void refuseSharedShards(StoreSpec old, StoreSpec target) {
        Set<String> taken = Set.copyOf(old.shards());
        for (int shard = 0; shard < target.shards().size(); shard++) {
            String url = target.shards().get(shard);
            if (taken.contains(url)) {
                throw ProblemException.refused(
                        "shard_shared",
                        target.shardName(shard) + " has the same URL as "
                                + old.shardName(old.shards().indexOf(url)),
                        "give the new store databases of its own");
            }
        }
    }

    private static void replaceDetached(Draft draft, Dataset dataset, StoreSpec store) {
        Migration migration = dataset.running();
        String use = migration.name() + " is moving " + dataset.name() + " to it";
        int shards = migration.move().store().shards().size();
        if (migration.detach() == null) {
            throw inUse(
                    store, use, "to replace its servers, first run: switchback rollback --detach " + migration.name());
        }
        if (store.shards().size() != shards) {
            throw inUse(
                    store,
                    use,
                    "list " + shards + " shards, or first run: switchback rollback --all " + migration.name());
        }
        refuseSharedShards(dataset.store(), store);
        draft.emit(new Event.MigrationSet(migration.withStore(store)));
    }

    private static ProblemException otherKind(String name, String kind) {
        return ProblemException.refused(
                "store_differs", "store " + name + " is " + kind, "give this store another name");
    }

    private static ProblemException inUse(StoreSpec store, String use, String next) {
        return ProblemException.refused(
                "store_in_use", "store " + store.name() + " has other shards, and " + use, next);
    }
}
