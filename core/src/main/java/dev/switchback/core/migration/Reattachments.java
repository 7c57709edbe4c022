package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.DiskDoubt;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.DirectSql;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Attaching a move's detached store again, with the records that it has. Each link becomes a suspended one, so its old server goes on
 * serving while the new store catches up, and one that has restarted on an earlier disk is readmitted.
 */
final class Reattachments {
    private static final String FROM_BEFORE_THE_DETACH =
            "the old server came back on a disk from before the detach; the writes since the detach had one copy,"
                    + " and are lost unless a later disk is restored";

    private Reattachments() {}

    /** Whether {@code start} would attach this migration's store again. */
    static boolean isAwaited(Dataset dataset) {
        return dataset.isIn(MigrationOrders.Stage.DETACHED)
                || dataset.running().detachAgain() != null
                || dataset.shards().stream().anyMatch(link -> DiskDoubt.BEFORE_THE_DETACH.holds(dataset, link));
    }

    static Outcome start(
            Draft draft, Dataset dataset, Command.Start start, DirectSql directSql, @Nullable Findings findings) {
        Migration migration = dataset.running().withPace(start.paused(), start.throttle());
        String message = "attaching store " + start.plan().store() + " again, to catch up and be verified"
                + (start.paused() ? ", paused" : "");
        if (migration.detach() == null) {
            draft.emit(new Event.MigrationSet(migration.stayingAttached()));
            giveUpDetachedWrites(draft, draft.state().dataset(dataset.name()));
            return Outcome.changed(
                    message, draft.state().dataset(dataset.name()).epoch());
        }
        List<Blocker> blockers = Gates.health(dataset);
        blockers.addAll(Gates.unreported(Subject.of(dataset), link -> !Links.hasGoneBack(dataset, link)));
        Gates.require(blockers);
        Outcome.Question question = new Outcome.InspectReattach(
                Inspection.OfReattach.of(dataset.name(), dataset.store(), migration.orders())
                        .under(directSql));
        return Outcome.onceAnswered(
                question,
                findings,
                _ -> Outcome.changed(
                        message, noteEarlierDisks(draft, dataset, attach(draft, dataset, migration, null))));
    }

    private static void giveUpDetachedWrites(Draft draft, Dataset dataset) {
        Predicate<ShardRecord> lacking = link -> DiskDoubt.BEFORE_THE_DETACH.holds(dataset, link);
        if (dataset.shards().stream().anyMatch(lacking)) {
            noteLoss(draft, dataset, dataset.epoch(), lacking, FROM_BEFORE_THE_DETACH);
            stopGuarding(draft, dataset, lacking);
            Reports.readmit(draft, draft.state().dataset(dataset.name()));
        }
    }

    private static void stopGuarding(Draft draft, Dataset dataset, Predicate<ShardRecord> links) {
        List<Integer> before = dataset.running().linksWithOneCopy();
        List<Integer> still = before.stream()
                .filter(link -> !links.test(dataset.shards().get(link)))
                .toList();
        if (!still.equals(before)) {
            draft.emit(new Event.MigrationSet(dataset.running().withLinksWithOneCopy(still)));
        }
    }

    /** Lifts a detach that some old server may not apply, and makes it again once each has been given what it lacks. */
    static void advance(Draft draft, Dataset dataset) {
        if (!dataset.moving() || dataset.logIsBehind()) {
            return;
        }
        Migration migration = dataset.running();
        Migration.Detach detach = migration.detach();
        Migration.Detach.Then again = migration.detachAgain();
        List<String> held = dataset.namesOf(link -> Links.isHeld(dataset, link));
        // One that has gone back behind the detach may lack writes that had one copy, so it waits for a later disk or
        // for start.
        if (detach != null
                && !held.isEmpty()
                && dataset.shards().stream().noneMatch(link -> Links.hasGoneBack(dataset, link))) {
            lift(draft, dataset, detach, held);
        } else if (again != null && held.isEmpty()) {
            Epoch epoch = Detaches.begin(draft, dataset, migration.withDrainFirst(true), again);
            draft.audit(
                    Draft.CONTROLLER,
                    "detach",
                    migration.name(),
                    epoch,
                    "every old server has what the new store had; " + Links.oneCopy(dataset));
        } else {
            stopGuarding(draft, dataset, link -> link.mirrored() && !Links.isSuspended(link));
        }
    }

    private static void lift(Draft draft, Dataset dataset, Migration.Detach detach, List<String> held) {
        Migration migration = dataset.running();
        Epoch epoch = attach(draft, dataset, migration, detach.then());
        draft.audit(
                Draft.CONTROLLER,
                "detach_lifted",
                migration.name(),
                epoch,
                ShardBlockers.names(held) + ": the old server may lack writes that store "
                        + migration.plan().store() + " has, and is readmitted first");
        if (MoveSuspensions.hasHadOneCopy(draft.state(), dataset)) {
            noteLoss(
                    draft,
                    dataset,
                    epoch,
                    link -> !Links.isDetached(dataset, link),
                    "the old server restarted as it was being detached; if it came back from a backup or a standby that"
                            + " lagged, the writes with one copy that its disk lacks are lost");
        }
    }

    private static void noteLoss(Draft draft, Dataset dataset, Epoch epoch, Predicate<ShardRecord> links, String loss) {
        List<String> names = dataset.namesOf(links.and(link -> Links.isHeld(dataset, link)));
        if (!names.isEmpty()) {
            draft.audit(
                    Draft.CONTROLLER,
                    MoveSuspensions.MAY_BE_LOST,
                    dataset.running().name(),
                    epoch,
                    ShardBlockers.names(names) + ": " + loss);
        }
    }

    private static Epoch attach(
            Draft draft, Dataset dataset, Migration migration, Migration.Detach.@Nullable Then detachAgain) {
        Epoch detachedAt = Objects.requireNonNull(migration.detach()).epoch();
        Epoch epoch = draft.raise(
                dataset.name(),
                _ -> true,
                (ShardRecord link, Epoch next) ->
                        link.intent().suspendingSince(detachedAt, MoveSuspensions.trustedRunAlone(link), next));
        List<Integer> withOneCopy = dataset.shards().stream()
                .filter(link -> Links.isDetached(dataset, link) && !Links.isHeld(dataset, link))
                .map(ShardRecord::number)
                .toList();
        draft.emit(
                new Event.MigrationSet(migration.reattached(new Migration.Reattach(epoch, detachAgain, withOneCopy))));
        Detaches.forgetFacts(draft, dataset, _ -> true);
        return epoch;
    }

    private static Epoch noteEarlierDisks(Draft draft, Dataset dataset, Epoch epoch) {
        noteLoss(draft, dataset, epoch, link -> Links.isDetached(dataset, link), FROM_BEFORE_THE_DETACH);
        return epoch;
    }
}
