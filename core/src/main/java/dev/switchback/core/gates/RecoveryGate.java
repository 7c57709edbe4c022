package dev.switchback.core.gates;

import dev.switchback.core.query.Next;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders.Stage;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.search.IndexReport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** After a recovery, a dataset gets no epoch until the state explains what each of its stores holds. */
public final class RecoveryGate {
    private RecoveryGate() {}

    /** Refuses while the state may be wrong about the dataset of this migration, which may have ended. */
    public static void refuseIfInDoubt(State state, String migration) {
        Optional<String> ofEnded = Optional.ofNullable(state.ended().get(migration))
                .map(ended -> ended.plan().dataset())
                .or(() -> Optional.ofNullable(state.search().ended().get(migration))
                        .map(ended -> ended.plan().dataset()));
        state.datasetOf(migration)
                .or(() -> ofEnded.map(state.datasets()::get))
                .ifPresent(dataset -> refuseIfInDoubt(state, dataset));
    }

    public static void refuseIfInDoubt(State state, Dataset dataset) {
        Gates.require(blockers(state, dataset));
        Gates.require(Gates.logBehind(dataset));
    }

    /** Why this dataset has not been reconciled, if it is waiting to be. */
    public static List<Blocker> blockers(State state, Dataset dataset) {
        if (!Recoveries.awaits(state, dataset.name())) {
            return List.of();
        }
        List<Index> indexes = state.search().indexesOf(dataset.name());
        return ShardBlockers.of(dataset, _ -> true, shard -> {
            ShardFacts facts = shard.seen().facts();
            if ((facts != null && stageOf(dataset, shard, facts).isEmpty())
                    || !indexes.stream().allMatch(index -> explains(index, dataset.feederOf(shard)))) {
                return List.of(Blocker.of(
                        Blocker.LOG_BEHIND,
                        "the store has been through a step of " + dataset.name()
                                + " that the recovered controllers know nothing of, and is left as it is",
                        "restore a backup that is as new as the store"
                                + (indexes.isEmpty() ? "" : ", or give an index up: switchback release --detach INDEX")
                                + "; see docs/controller-recovery.md"));
            }
            if (awaitsDetachedStore(dataset, shard)) {
                return List.of(silentDetachedStore(dataset));
            }
            boolean seen = (facts != null || (shard.released() && !dataset.moving()) || isNotYetAdopted(dataset))
                    && indexes.stream().allMatch(index -> hasSeen(index, dataset.feederOf(shard)));
            return seen
                    ? List.of()
                    : List.of(Blocker.of(
                            "recovering",
                            dataset.name() + " gets no epoch until the recovered controllers have seen this store",
                            "bring its servers and an agent up"));
        });
    }

    /** Whether a detached link's old server may have been restored with the controllers, and its new store is silent. */
    public static boolean awaitsDetachedStore(Dataset dataset, ShardRecord link) {
        return dataset.moving()
                && dataset.isIn(Stage.DETACHED)
                && link.servers().oldEpoch() != null;
    }

    public static Blocker silentDetachedStore(Dataset dataset) {
        String store = "store " + dataset.running().plan().store();
        return Blocker.of(
                "recovering",
                "the old server has restarted too, and " + store
                        + " does not answer, which alone could tell whether it was attached again since",
                "bring " + store + " back; or, if store " + dataset.store().name() + " lost nothing, run: "
                        + Next.detachWithStatement(dataset.running().name()));
    }

    /** A shard with nothing of ours reports nothing during an adoption, and no step but the adoption can follow. */
    private static boolean isNotYetAdopted(Dataset dataset) {
        return dataset.stage() == DatasetOrders.Stage.ADOPTING
                && dataset.shards().stream().allMatch(shard -> shard.seen().facts() == null);
    }

    public static boolean explainsTables(Dataset dataset) {
        return dataset.shards().stream()
                .allMatch(shard -> Stream.ofNullable(shard.seen().facts())
                        .allMatch(facts -> stageOf(dataset, shard, facts).isPresent()));
    }

    /** Whether a new store has become the dataset's own, which it does only once every link has contracted. */
    public static boolean findsMoveEnded(Dataset dataset) {
        return dataset.moving()
                && dataset.shards().stream()
                        .filter(ShardRecord::aheadOfLog)
                        .flatMap(link -> Stream.ofNullable(link.seen().facts()))
                        .anyMatch(
                                facts -> facts.layout().equals(dataset.running().layoutId()));
    }

    /** What a store shows has become of the dataset's migration. */
    public enum Found {
        AS_KNOWN,
        CONTRACTED,
        DISCARDED
    }

    /** Empty if no command that the state has the plan for leads to these facts. */
    public static Optional<Found> stageOf(Dataset dataset, ShardRecord shard, ShardFacts facts) {
        Migration migration = dataset.migration();
        if (facts.move() != null && !dataset.moving() && (dataset.ending() == null || shard.aheadOfLog())) {
            return Optional.empty();
        }
        if (!shard.aheadOfLog()) {
            return Optional.of(Found.AS_KNOWN);
        }
        boolean old = facts.layout().equals(dataset.layout().id());
        MirrorFacts mirror = facts.mirror();
        if (migration == null) {
            return Optional.of(Found.AS_KNOWN).filter(_ -> old && mirror == null);
        }
        // Only orders that have attached a detached store again lead to a look at it, whatever disk the old server is
        // on.
        if (mirror != null && (!mirror.layout().equals(migration.layoutId()) || dataset.isIn(Stage.DETACHED))) {
            return Optional.empty();
        }
        boolean alone = facts.move() == null ? mirror == null : facts.move().alone();
        if (!alone || !dataset.isIn(Stage.MIRRORING)) {
            return Optional.of(Found.AS_KNOWN)
                    .filter(_ -> (old || facts.layout().equals(migration.layoutId()))
                            && (alone || !dataset.isIn(Stage.DETACHED)));
        }
        if (ShardRecord.count(facts.routes(), migration.layoutId())
                == facts.routes().size()) {
            return Optional.of(Found.CONTRACTED);
        }
        return Optional.of(Found.DISCARDED).filter(_ -> old && !dataset.moving());
    }

    static boolean hasSeen(Index index, int shard) {
        return index.releasing() || index.seen().get(shard).ordersEpoch().equals(index.epoch());
    }

    /** Whether the shard holds just the layouts that the state knows of, if it has been under lost orders. */
    static boolean explains(Index index, int shard) {
        IndexReport.Facts facts = index.seen().get(shard).facts();
        Set<LayoutId> held = facts.layouts().stream().map(MirrorFacts::layout).collect(Collectors.toSet());
        return index.releasing()
                || !facts.epoch().isAfter(index.epoch())
                || held.equals(
                        index.staying().stream().map(work -> work.layout().id()).collect(Collectors.toSet()));
    }
}
