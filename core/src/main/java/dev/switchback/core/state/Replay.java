package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A state's fields, open for one event to change. */
final class Replay {
    static final int RECEIPTS_KEPT = 2048;

    private State.Revisions revisions;
    private Instant at;
    private Map<String, StoreSpec> stores;
    private Map<String, Dataset> datasets;
    private Map<String, Epoch> releasedEpochs;
    private Map<String, EndedMigration> ended;
    private Map<String, RollEntry> routers;
    private Map<String, Agent> agents;
    private AuditLog audit;
    private List<Receipt> receipts;
    private Map<String, ServiceSpec> services;
    private SearchState search;
    private List<String> recovering;
    private Policy policy;
    private @Nullable Announced announced;

    Replay(State state) {
        revisions = state.revisions();
        at = state.at();
        stores = state.stores();
        datasets = state.datasets();
        releasedEpochs = state.releasedEpochs();
        ended = state.ended();
        routers = state.routers();
        agents = state.agents();
        audit = state.audit();
        receipts = state.receipts();
        services = state.services();
        search = state.search();
        recovering = state.recovering();
        policy = state.policy();
        announced = state.announced();
    }

    State apply(Event event) {
        switch (event) {
            case Event.Began began -> {
                revisions = new State.Revisions(revisions.state() + 1, revisions.orders(), revisions.routing());
                at = began.at();
            }
            case Event.Published published ->
                revisions = new State.Revisions(
                        revisions.state(),
                        published.orders() ? revisions.state() : revisions.orders(),
                        published.routing() ? revisions.state() : revisions.routing());
            case Event.StoreDefined defined ->
                stores = with(stores, Map.of(defined.store().name(), defined.store()));
            case Event.Adopted adopted -> put(adopted.dataset());
            case Event.StageEntered entered -> put(dataset(entered.dataset()).withStage(entered.stage()));
            case Event.IntentsSet set -> put(dataset(set.dataset()).withIntents(set.epoch(), set.intents()));
            case Event.ShardsSeen seen -> put(dataset(seen.dataset()).with(seen));
            case Event.EpochReported reported ->
                put(dataset(reported.dataset()).withReported(new Dataset.Reported(reported.epoch(), at)));
            case Event.MigrationSet set -> {
                Dataset dataset = dataset(set.migration().plan().dataset());
                put(dataset.withLayouts(dataset.layout(), set.migration()));
                forgetEnded(set.migration().name());
            }
            case Event.MigrationEnded end -> {
                put(dataset(end.migration().plan().dataset()).withLayouts(end.remaining(), null));
                ended = with(ended, Map.of(end.migration().plan().migration(), end.migration()));
            }
            case Event.Released released -> {
                releasedEpochs = with(
                        releasedEpochs,
                        Map.of(released.dataset(), dataset(released.dataset()).epoch()));
                datasets = without(datasets, released.dataset());
            }
            case Event.Reshaped shape -> put(dataset(shape.dataset()).reshaped(shape));
            case Event.EndingSet set -> put(dataset(set.dataset()).withEnding(set.ending()));
            case Event.ServiceDefined defined ->
                services = with(services, Map.of(defined.service().name(), defined.service()));
            case Event.ServiceRemoved removed -> services = without(services, removed.service());
            case Event.SearchStoreDefined defined ->
                search = search.withStores(
                        with(search.stores(), Map.of(defined.store().name(), defined.store())));
            case Event.IndexSet set -> {
                put(set.index());
                if (set.index().migration() != null) {
                    forgetEnded(set.index().migration().name());
                }
            }
            case Event.IndexSeen seen -> put(search.index(seen.index()).withSightings(seen.sightings()));
            case Event.IndexMigrationEnded end ->
                search = search.withEnded(
                        with(search.ended(), Map.of(end.migration().plan().migration(), end.migration())));
            case Event.IndexReleased released -> {
                // A release frees the names of the index's migrations.
                Map<String, EndedIndexMigration> others = new TreeMap<>(search.ended());
                others.values()
                        .removeIf(end -> end.contracted() && end.plan().index().equals(released.index()));
                search = new SearchState(
                        search.stores(),
                        without(search.indexes(), released.index()),
                        Collections.unmodifiableMap(others));
            }
            case Event.RoutersSet set -> routers = with(routers, set.routers());
            case Event.RouterRemoved removed -> routers = without(routers, removed.router());
            case Event.AgentSet set -> agents = with(agents, Map.of(set.agent().name(), set.agent()));
            case Event.Recovered recovered -> {
                revisions = new State.Revisions(recovered.revision(), recovered.revision(), recovered.revision());
                releasedEpochs = with(releasedEpochs, recovered.releasedEpochs());
                recovering = List.copyOf(datasets.keySet());
            }
            case Event.Reconciled reconciled ->
                recovering = recovering.stream()
                        .filter(name -> !name.equals(reconciled.dataset()))
                        .toList();
            case Event.Readdressed moved -> {
                stores = with(stores, Map.of(moved.store().name(), moved.store()));
                datasets.values().forEach(dataset -> put(dataset.readdressed(moved.store())));
            }
            case Event.PolicySet set -> policy = set.policy();
            case Event.AnnouncedSet set -> announced = set.announced();
            case Event.Audited audited -> audit = audit.with(audited.entry(), audited.routine());
            case Event.Answered answered -> receipts = append(receipts, answered.receipt(), RECEIPTS_KEPT);
        }
        return new State(
                revisions,
                at,
                stores,
                datasets,
                releasedEpochs,
                ended,
                routers,
                agents,
                audit,
                receipts,
                services,
                search,
                recovering,
                policy,
                announced);
    }

    /** The list with one more item, less its oldest if it is full. */
    static <T> List<T> append(List<T> list, T item, int limit) {
        List<T> longer = new ArrayList<>(list.subList(list.size() < limit ? 0 : 1, list.size()));
        longer.add(item);
        return Collections.unmodifiableList(longer);
    }

    private Dataset dataset(String name) {
        return Objects.requireNonNull(datasets.get(name), name);
    }

    private void put(Dataset dataset) {
        datasets = with(datasets, Map.of(dataset.name(), dataset));
    }

    private void put(Index index) {
        search = search.withIndexes(with(search.indexes(), Map.of(index.name(), index)));
    }

    private void forgetEnded(String migration) {
        ended = without(ended, migration);
        search = search.withEnded(without(search.ended(), migration));
    }

    private static <T> Map<String, T> with(Map<String, T> map, Map<String, T> entries) {
        TreeMap<String, T> copy = new TreeMap<>(map);
        copy.putAll(entries);
        return Collections.unmodifiableSortedMap(copy);
    }

    private static <T> Map<String, T> without(Map<String, T> map, String key) {
        TreeMap<String, T> copy = new TreeMap<>(map);
        copy.remove(key);
        return Collections.unmodifiableSortedMap(copy);
    }
}
