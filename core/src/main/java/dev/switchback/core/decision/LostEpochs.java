package dev.switchback.core.decision;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.ShardFacts;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gets past the epochs that commands lost in a recovery may have given out. */
public final class LostEpochs {
    /** Past any epoch or verify round that was given out and has reached no store, such as one that a paused agent holds. */
    public static final long STRIDE = 10_000;

    private static final long REVISIONS_A_SECOND = 1_000_000;

    /** Late enough that an epoch fits a JSON number for decades. */
    private static final Instant ERAS_BEGAN = Instant.parse("2025-01-01T00:00:00Z");

    private LostEpochs() {}

    /** Agents and routers listen only to higher revisions, and the leader commits under a million a second. */
    public static long revisionOfRecovery(State saved, Instant now) {
        return Math.max(saved.revision() + REVISIONS_A_SECOND, now.toEpochMilli() * 1000);
    }

    /**
     * Where the counter of a dataset stands before its adoption. Lost commands may have adopted it, and clients may hold its versions.
     * So each recovery opens an era, which the revision tells: a count of recoveries would repeat when one backup is restored twice.
     */
    public static Epoch beforeAdoption(State state, String dataset) {
        long era = Math.max(0, state.revision() / REVISIONS_A_SECOND - ERAS_BEGAN.getEpochSecond());
        return state.releasedEpochs().getOrDefault(dataset, Epoch.NONE).max(new Epoch(era * Epoch.IN_AN_ERA));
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
