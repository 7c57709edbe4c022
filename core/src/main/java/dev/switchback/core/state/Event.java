package dev.switchback.core.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One change to the {@link State}. It carries the result of a decision, and never its reasons. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** Opens the events of one decision. */
    record Began(Instant at) implements Event {}

    /** Closes a decision that changed what agents or routers watch. */
    record Published(boolean orders, boolean routing) implements Event {}

    record StoreDefined(StoreSpec store) implements Event {}

    record Adopted(Dataset dataset) implements Event {}

    record StageEntered(String dataset, DatasetOrders.Stage stage) implements Event {}

    /** Sets the dataset's counter, and the intents of the shards with these numbers. */
    record IntentsSet(String dataset, Epoch epoch, Map<Integer, Intent> intents) implements Event {}

    /** Release 0.6 knows no {@code attained}, and can replay this without it. */
    record ShardsSeen(String dataset, Map<Integer, Sighting> sightings, Map<Integer, Attained> attained)
            implements Event {
        public ShardsSeen {
            attained = Objects.requireNonNullElse(attained, Map.of());
        }

        public ShardsSeen(String dataset, Map<Integer, Sighting> sightings) {
            this(dataset, sightings, Map.of());
        }
    }

    /** Every shard has reported every intent up to this epoch. */
    record EpochReported(String dataset, Epoch epoch) implements Event {}

    record MigrationSet(Migration migration) implements Event {}

    record MigrationEnded(EndedMigration migration, Layout remaining) implements Event {}

    /** Numbers the shards anew, as of the dataset's next epoch, which the same decision gives to all of them. */
    record Reshaped(String dataset, StoreSpec store, Slicing slicing, List<ShardRecord> shards) implements Event {}

    record EndingSet(String dataset, @Nullable Ending ending) implements Event {}

    record Released(String dataset) implements Event {}

    record ServiceDefined(ServiceSpec service) implements Event {}

    record ServiceRemoved(String service) implements Event {}

    record SearchStoreDefined(SearchStoreSpec store) implements Event {}

    record IndexSet(Index index) implements Event {}

    record IndexSeen(String index, Map<Integer, IndexSighting> sightings) implements Event {}

    record IndexMigrationEnded(EndedIndexMigration migration) implements Event {}

    record IndexReleased(String index) implements Event {}

    record RoutersSet(Map<String, RollEntry> routers) implements Event {}

    record RouterRemoved(String router) implements Event {}

    record AgentSet(Agent agent) implements Event {}

    /** From here on the state may lack commands that were confirmed. Every dataset waits to be reconciled. */
    record Recovered(long revision, Map<String, Epoch> releasedEpochs) implements Event {}

    record Reconciled(String dataset) implements Event {}

    /** The same shards at other addresses, for everything that uses the store. */
    record Readdressed(StoreSpec store) implements Event {}

    record PolicySet(Policy policy) implements Event {}

    record AnnouncedSet(Announced announced) implements Event {}

    record Audited(History.Entry entry, boolean routine) implements Event {}

    record Answered(Receipt receipt) implements Event {}
}
