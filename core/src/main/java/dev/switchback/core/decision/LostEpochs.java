package dev.switchback.core.decision;

import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gets past the epochs that commands lost in a recovery may have given out. */
public final class LostEpochs {
    /** Past any epoch or verify round that was given out and has reached no store, such as one that a paused agent holds. */
    public static final long STRIDE = 10_000;

    private LostEpochs() {}

    /** The lost commands may have adopted it, and clients may hold its versions. */
    public static Epoch lastEpochOfUnknownDataset(State state) {
        return Recoveries.latest(state).isPresent() ? new Epoch(STRIDE) : Epoch.NONE;
    }

    /** Ends a halt without following the stores, by raising every intent past all lost epochs. */
    public static Epoch leap(Draft draft, Dataset dataset, String why) {
        Epoch highest = dataset.shards().stream()
                .flatMap(shard -> Stream.concat(
                        Stream.ofNullable(shard.seen().facts()).map(ShardFacts::epoch),
                        Stream.ofNullable(dataset.moving() ? shard.servers().oldEpoch() : null)))
                .reduce(dataset.epoch(), Epoch::max);
        Epoch epoch = new Epoch(highest.value() + STRIDE);
        Map<Integer, Intent> intents = new TreeMap<>();
        dataset.shards()
                .forEach(shard -> intents.put(shard.number(), shard.intent().raised(epoch)));
        draft.emit(new Event.Reconciled(dataset.name()));
        draft.emit(new Event.IntentsSet(dataset.name(), epoch, intents));
        draft.audit(Draft.CONTROLLER, "reconciled", dataset.name(), epoch, why);
        return epoch;
    }
}
