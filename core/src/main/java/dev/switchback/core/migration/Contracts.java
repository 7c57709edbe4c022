package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.List;
import java.util.function.Predicate;

/** The ways on for a committed contract that a restored or lost shard cannot follow. There is no way back by then. */
public final class Contracts {
    private Contracts() {}

    /** A shard that is restored after the end, to the middle of the migration, needs its orders again to copy and verify. */
    static void resumeForRestored(Draft draft, Dataset dataset) {
        LayoutId layout = dataset.layout().id();
        List<String> names = dataset.namesOf(shard -> {
            ShardFacts facts = shard.seen().facts();
            return facts != null
                    && facts.mirror() != null
                    && facts.mirror().layout().equals(layout);
        });
        if (names.isEmpty() || dataset.migration() != null || dataset.stage() != DatasetOrders.Stage.ACTIVE) {
            return;
        }
        for (EndedMigration ended : draft.state().ended().values()) {
            EndedMigration.Contract contract = ended.contract();
            if (contract != null
                    && ended.plan().dataset().equals(dataset.name())
                    && contract.migration().layoutId().equals(layout)) {
                // An end is the one event that sets a dataset's layout, and the next takes the end back.
                draft.emit(new Event.MigrationEnded(ended, contract.dropped()));
                draft.emit(new Event.MigrationSet(contract.migration()));
                draft.audit(
                        Draft.CONTROLLER,
                        "contract_resumed",
                        ended.plan().migration(),
                        dataset.epoch(),
                        ShardBlockers.names(names) + " went back to before it");
            }
        }
    }

    /** A shard that was restored to before its verdict declines the new authority. With a verdict it is asked again. */
    static void repeatDeclined(Draft draft, Dataset dataset) {
        if (!dataset.isIn(MigrationOrders.Stage.CONTRACTING) || dataset.moving()) {
            return;
        }
        LayoutId next = dataset.running().layoutId();
        Predicate<ShardRecord> fitAgain = shard -> {
            ShardFacts facts = shard.seen().facts();
            MirrorFacts mirror = shard.mirror(next);
            return facts != null
                    && facts.routes()
                            .contains(new Route(
                                    shard.intent().epoch(), dataset.layout().id()))
                    && mirror.built()
                    && mirror.verifiedRound() >= dataset.running().verifyRound()
                    && mirror.faults().isEmpty();
        };
        List<String> names = dataset.namesOf(fitAgain);
        if (!names.isEmpty()) {
            Epoch epoch = draft.raise(
                    dataset.name(), fitAgain, (shard, raised) -> shard.intent().raised(raised));
            draft.audit(
                    Draft.CONTROLLER,
                    "contract_repeated",
                    dataset.running().name(),
                    epoch,
                    ShardBlockers.names(names) + " had declined it, and is verified again");
        }
    }

    /** What {@code status} says of the shards that can never finish. */
    static List<Blocker> stranded(Dataset dataset) {
        return ShardBlockers.where(
                dataset,
                shard -> dataset.isIn(MigrationOrders.Stage.CONTRACTING) && isStranded(dataset, shard),
                Blocker.of(
                        "contract_stranded",
                        "the store has lost the new layout, and contract cannot be undone",
                        "restore a later disk, or give it up: switchback "
                                + (dataset.moving()
                                        ? "contract --leave-old-store "
                                                + dataset.running().name()
                                        : "release " + dataset.name())));
    }

    /**
     * Ends a contract that only stranded shards keep from ending, and leaves their tables as they are.
     *
     * @param gone the links whose old server does not answer, and on an operator's word never will
     */
    static boolean giveUpStranded(Draft draft, Dataset dataset, List<Integer> gone) {
        if (!dataset.isIn(MigrationOrders.Stage.CONTRACTING)) {
            return false;
        }
        Predicate<ShardRecord> lost = shard -> isStranded(dataset, shard) || gone.contains(shard.number());
        List<String> names = dataset.namesOf(lost);
        if (names.isEmpty()
                || !dataset.shards().stream()
                        .allMatch(lost.or(shard -> isDone(dataset, shard) || awaitsOthers(dataset, shard)))) {
            return false;
        }
        draft.audit(
                Draft.CONTROLLER,
                "contract_abandoned",
                dataset.running().name(),
                dataset.epoch(),
                "on " + ShardBlockers.names(names));
        if (dataset.moving()) {
            Moves.end(draft, dataset, true);
            Moves.stopClearing(draft, draft.state().dataset(dataset.name()));
        } else {
            Milestones.end(draft, dataset, true);
        }
        return true;
    }

    /** Whether the shard has carried out the contract. */
    public static boolean isDone(Dataset dataset, ShardRecord shard) {
        return dataset.moving()
                ? shard.alone()
                : shard.holdsOnly(dataset.running().layoutId());
    }

    /** A restarted new server opens its links together. This one has all of its records, and may be waiting for one that is lost. */
    private static boolean awaitsOthers(Dataset dataset, ShardRecord link) {
        ShardFacts facts = link.seen().facts();
        MirrorFacts mirror = link.mirror(dataset.running().layoutId());
        return link.intent().readmits()
                && facts != null
                && facts.admitted()
                && facts.epoch().equals(link.intent().epoch())
                && facts.move() != null
                && facts.move().newIsReconciled()
                && mirror.copied()
                && mirror.faults().stream().noneMatch(fault -> fault.code().equals("misfits"));
    }

    private static boolean isStranded(Dataset dataset, ShardRecord shard) {
        ShardFacts facts = shard.seen().facts();
        return dataset.lostSchema(shard)
                || (facts != null
                        && !dataset.moving()
                        && facts.mirror() == null
                        && !facts.layout().equals(dataset.running().layoutId()));
    }
}
