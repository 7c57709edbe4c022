package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.LostEpochs;
import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import java.util.stream.Stream;

/** The part of a {@link Recovery} that is about a dataset's indexes. It follows a lost switch. After any other step the index can be given up. */
final class IndexRecovery {
    private IndexRecovery() {}

    static Epoch highestEpoch(State state, String dataset) {
        return state.search().indexesOf(dataset).stream()
                .flatMap(index -> Stream.concat(
                        index.seen().stream().flatMap(seen -> epochsOf(seen.facts())),
                        Stream.ofNullable(index.served()).map(Route::epoch)))
                .reduce(Epoch.NONE, Epoch::max);
    }

    static void follow(Draft draft, String dataset, Epoch epoch) {
        draft.state().search().indexesOf(dataset).forEach(index -> {
            Index next = IndexSuspensions.pastLostSteps(draft, index.withEpoch(epoch), epoch);
            IndexOrders.Attached own = index.own();
            if (own != null) {
                next = next.withOwn(pastLostRounds(index, own));
            }
            Route meant = index.serving();
            Route served = index.served();
            boolean switched = meant != null && served != null && served.epoch().isAfter(meant.epoch());
            if (meant != null) {
                next = next.withServing(new Route(epoch, (served != null && switched ? served : meant).authority()));
            }
            IndexMigration migration = index.migration();
            if (migration != null) {
                migration = migration.withWork(pastLostRounds(index, migration.work()));
                next = next.withMigration(
                        switched
                                ? migration.withHandoff(Migration.Handoff.intended(epoch, next.cutOver()))
                                : migration);
            }
            draft.emit(new Event.IndexSet(next));
        });
    }

    /** Whether the dataset has halted at something that no further look can explain. */
    static boolean isHalted(State state, Dataset dataset) {
        return RecoveryGate.blockers(state, dataset).stream()
                .anyMatch(blocker -> blocker.code().equals(Blocker.LOG_BEHIND) || RecoveryGate.findsMoveEnded(dataset));
    }

    /** The shards stop feeding whatever layouts they hold. Nobody knows which of those serves, so the store is left as it is. */
    static Epoch giveUp(Draft draft, Index index) {
        Stream<Leaving> left =
                index.layouts().map(layout -> new Leaving(layout, null, true, false, Leaving.Step.UNATTACHED));
        Index emptied = (index.migration() == null ? index : IndexSteps.end(draft, index, false))
                .withOwn(null)
                .withLeaving(left);
        draft.emit(new Event.IndexSet(emptied));
        Dataset dataset = draft.state().dataset(index.dataset());
        if (!Recovery.reconcile(draft, dataset.name())
                && dataset.migration() == null
                && !RecoveryGate.explainsTables(dataset)) {
            Recovery.endForRelease(draft, dataset);
            IndexSteps.unattach(draft, emptied);
        }
        return draft.state().dataset(dataset.name()).epoch();
    }

    private static Stream<Epoch> epochsOf(IndexReport.Facts facts) {
        return Stream.concat(
                Stream.of(facts.epoch()), facts.conditions().stream().map(IndexReport.Condition::epoch));
    }

    private static IndexOrders.Attached pastLostRounds(Index index, IndexOrders.Attached work) {
        long round = index.seen().stream()
                .flatMap(seen -> seen.facts().layouts().stream())
                .mapToLong(MirrorFacts::verifiedRound)
                .reduce(work.verifyRound(), Math::max);
        return work.withRound(round + LostEpochs.STRIDE, false);
    }
}
