package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the controllers agree on.
 *
 * @param at the time of the latest change
 * @param releasedEpochs where the counter of each released dataset stopped
 * @param receipts the answers to the latest commands, oldest first
 * @param recovering the datasets whose stores may have been through steps that this state lacks
 * @param announced absent until a controller has had a webhook
 */
public record State(
        Revisions revisions,
        Instant at,
        Map<String, StoreSpec> stores,
        Map<String, Dataset> datasets,
        Map<String, Epoch> releasedEpochs,
        Map<String, EndedMigration> ended,
        Map<String, RollEntry> routers,
        Map<String, Agent> agents,
        AuditLog audit,
        List<Receipt> receipts,
        Map<String, ServiceSpec> services,
        SearchState search,
        List<String> recovering,
        Policy policy,
        @Nullable Announced announced) {

    /** Format 1 has no services, format 2 no search, and format 3 no recovery or policy. */
    public State {
        services = Objects.requireNonNullElse(services, Map.of());
        search = Objects.requireNonNullElse(search, SearchState.EMPTY);
        recovering = Objects.requireNonNullElse(recovering, List.of());
        policy = Objects.requireNonNullElse(policy, Policy.EMPTY);
    }

    public static final State EMPTY = new State(
            new Revisions(0, 0, 0),
            Instant.EPOCH,
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            AuditLog.EMPTY,
            List.of(),
            Map.of(),
            SearchState.EMPTY,
            List.of(),
            Policy.EMPTY,
            null);

    /**
     * Counts of changes.
     *
     * @param state one more for each decision that changed anything
     * @param orders the state's revision when the orders last changed
     * @param routing the state's revision when the routing table last changed
     */
    public record Revisions(long state, long orders, long routing) {}

    public long revision() {
        return revisions.state();
    }

    /** Whether every command that was decided on this revision, or a later one, still has its receipt. */
    public boolean hasReceiptsSince(long revision) {
        return receipts.size() < Replay.RECEIPTS_KEPT || receipts.getFirst().decidedOn() <= revision;
    }

    /** The dataset of this name, which must exist. */
    public Dataset dataset(String name) {
        return Objects.requireNonNull(datasets.get(name), name);
    }

    /** The dataset on which this migration is running. */
    public Optional<Dataset> migrating(String migration) {
        return datasets.values().stream()
                .filter(dataset -> dataset.migration() != null
                        && dataset.migration().name().equals(migration))
                .findFirst();
    }

    /** The dataset of this running migration of either kind, or of this index. */
    public Optional<Dataset> datasetOf(String name) {
        return migrating(name).or(() -> search.named(name).map(index -> dataset(index.dataset())));
    }

    /** The dataset on which this move has ended, for as long as its shards have yet to finish that. */
    public Optional<Dataset> ending(String migration) {
        return datasets.values().stream()
                .filter(dataset ->
                        dataset.ending() != null && dataset.ending().migration().equals(migration))
                .findFirst();
    }

    /** The state after the event. It judges nothing, so a release with other rules replays a log to the same state. */
    public State apply(Event event) {
        return new Replay(this).apply(event);
    }

    public State apply(List<Event> events) {
        State state = this;
        for (Event event : events) {
            state = state.apply(event);
        }
        return state;
    }
}
