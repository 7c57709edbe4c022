package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.PortGate;
import dev.switchback.core.gates.RollbackGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Links;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Ending;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.routing.PortSessions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Cutover and rollback: moving the authority of slices between a migration's two layouts. */
public final class Handoffs {
    private static final String CANCELLING = "; cancelling the transactions that hold it up";

    private Handoffs() {}

    public static Outcome cutover(Draft draft, Command.Cutover command, PortSessions sessions) {

        return Migrations.beforeContract(draft.state(), command.migration(), dataset -> {
            Migration migration = dataset.running();
            PortGate port = new PortGate(dataset, sessions);
            int asked = Math.max(1, (int) Math.ceil(dataset.slices() * command.percent() / 100));
            int done = dataset.slicesIntendedFor(migration.layoutId());
            Canary canary = new Canary(dataset, port.keepsLinksWhole());
            int wanted = done >= asked ? asked : canary.rounded(asked);
            if (done >= wanted) {
                return Outcome.alreadySo(
                        done + " of " + dataset.slices() + " slices are already cut over", dataset.epoch());
            }
            if (wanted < dataset.slices() && dataset.moving()) {
                Gates.require(
                        Stream.ofNullable(migration.move().design().noCanary()).toList());
            }
            Map<Integer, Set<Integer>> buckets = canary.pick(wanted);
            Predicate<ShardRecord> concerned = shard -> buckets.containsKey(shard.number());
            List<Blocker> blockers = Gates.cutover(draft.state(), dataset, concerned);
            blockers.addAll(port.againstCutover(wanted == dataset.slices()));
            Gates.require(blockers);
            Epoch epoch = draft.raise(
                    dataset.name(),
                    concerned,
                    (shard, next) -> shard.intent()
                            .handing(
                                    buckets.getOrDefault(shard.number(), Set.of())::contains,
                                    migration.layoutId(),
                                    next));
            draft.emit(new Event.MigrationSet(
                    migration.withRollbackFlags(false, false).withHandoff(intended(dataset, epoch, true, concerned))));
            int total = done + buckets.values().stream().mapToInt(Set::size).sum();
            return Outcome.changed("cutting over to " + total + " of " + dataset.slices() + " slices", epoch);
        });
    }

    public static Outcome rollback(Draft draft, Command.Rollback command, List<Integer> unreachable) {
        String name = command.migration();
        Checks.require(
                command.detach() || command.all() || !command.oldStoreLostNothing(),
                "bad_value",
                "only a detach, or a rollback of all, takes the statement that the old store lost nothing");
        EndedMigration ended = draft.state().ended().get(name);
        if (ended != null && !ended.contracted()) {
            Dataset dataset = draft.state().ending(name).orElse(null);
            if (dataset == null) {
                return Outcome.alreadySo(name + " is already rolled back and removed", ended.epoch());
            }
            return duringRemoval(draft, dataset, command);
        }
        Dataset dataset = Migrations.running(draft.state(), name);
        MigrationOrders orders = dataset.running().orders();
        if (orders.stage() == MigrationOrders.Stage.CONTRACTING) {
            throw Migrations.contracted(name);
        }
        if (!dataset.moving() && (command.detach() || command.oldStoreLostNothing())) {
            throw ProblemException.refused(
                    "not_a_move",
                    name + " keeps both layouts in one store, so there is none to detach",
                    "run: switchback rollback " + name);
        }
        if (RollbackGate.asks(dataset, command)) {
            Gates.require(RollbackGate.blockers(dataset));
        }
        // The tables in another store are never open to plain SQL before contract.
        boolean closing = command.closeNewTables() && !orders.closeNewTables() && !dataset.moving();
        Migration flagged = dataset.running()
                .withRollbackFlags(
                        orders.closeNewTables() || closing, orders.cancelBlockers() || command.cancelBlockers());
        if (dataset.moving() && (command.all() || command.detach())) {
            return Detaches.command(draft, dataset, flagged, command, unreachable);
        }
        if (orders.stage() == MigrationOrders.Stage.DISCARDING) {
            return withoutHandoff(draft, dataset, flagged, name + " is already being removed");
        }
        LayoutId old = dataset.layout().id();
        if (command.all()) {
            Epoch epoch = draft.raise(
                    dataset.name(), _ -> true, (shard, next) -> shard.intent().handing(_ -> true, old, next));
            draft.emit(new Event.MigrationSet(flagged.withStage(MigrationOrders.Stage.DISCARDING)
                    .withHandoff(Migration.Handoff.intended(epoch, false))));
            return Outcome.changed("rolling back " + name + ", and removing all that it added", epoch);
        }
        int cutOver = dataset.slicesIntendedFor(flagged.layoutId());
        if (cutOver == 0 && !closing) {
            boolean nothingToCancel = dataset.everyShardReported() && !dataset.isRenaming();
            return withoutHandoff(
                    draft,
                    dataset,
                    nothingToCancel ? flagged.withoutCancelling() : flagged,
                    "no slice of " + name + " is cut over");
        }
        // A store opens or closes the new tables only as a fence rises, so closing raises them all.
        Epoch epoch = draft.raise(
                dataset.name(),
                shard -> closing || ShardRecord.count(shard.intent().routes(), flagged.layoutId()) > 0,
                (shard, next) -> handingBack(dataset, shard, closing, next));
        draft.emit(new Event.MigrationSet(flagged.withHandoff(intended(dataset, epoch, false, _ -> false))));
        return Outcome.changed(
                "rolling back " + cutOver + " of " + dataset.slices() + " slices"
                        + (closing ? ", and closing the new tables" : ""),
                epoch);
    }

    /** The move has ended, and its stores have yet to drop what it added. */
    private static Outcome duringRemoval(Draft draft, Dataset dataset, Command.Rollback command) {
        Ending ending = Objects.requireNonNull(dataset.ending());
        String message = ending.migration() + " is already being removed";
        boolean cancels = command.cancelBlockers() && !ending.cancelBlockers();
        if (cancels) {
            draft.emit(new Event.EndingSet(dataset.name(), ending.cancellingBlockers()));
        }
        if (command.all() && command.detach() && (!cancels || ending.leftovers() != null)) {
            return Moves.stopClearing(draft, draft.state().dataset(dataset.name()));
        }
        return cancels
                ? Outcome.changed(message + CANCELLING, dataset.epoch())
                : Outcome.alreadySo(message, dataset.epoch());
    }

    private static Migration.Handoff intended(
            Dataset dataset, Epoch epoch, boolean cutover, Predicate<ShardRecord> cutOverNow) {
        return Migration.Handoff.intended(epoch, cutover)
                .withNeverCutOver(dataset.shards().stream()
                        .filter(shard -> dataset.moving() && !cutOverNow.test(shard))
                        .map(ShardRecord::number)
                        .filter(dataset.running()::hasNeverCutOver)
                        .toList());
    }

    /**
     * One database applies only higher epochs, so there a rollback may overtake an unreported intent. Two stores may be
     * anywhere in the middle of one, and only a readmit starts from any such point.
     */
    private static Intent handingBack(Dataset dataset, ShardRecord shard, boolean everySlice, Epoch next) {
        LayoutId old = dataset.layout().id();
        List<Route> routes = shard.intent().routes();
        Intent back = shard.intent()
                .handing(bucket -> everySlice || !routes.get(bucket).authority().equals(old), old, next);
        return dataset.moving() && !shard.reported() && !Links.isUnvouched(dataset, shard)
                ? back.admitting(Objects.requireNonNull(shard.seen().facts()).boot(), next)
                : back;
    }

    /** A rollback with nothing to hand back still sets its flags, and ends the report of a declined cutover. */
    private static Outcome withoutHandoff(Draft draft, Dataset dataset, Migration flagged, String message) {
        Migration.Handoff handoff = flagged.handoff();
        Migration next = handoff == null ? flagged : flagged.withHandoff(handoff.withDeclinedBy(List.of()));
        if (!next.equals(dataset.migration())) {
            draft.emit(new Event.MigrationSet(next));
        }
        return next.orders().cancelBlockers() == dataset.running().orders().cancelBlockers()
                ? Outcome.alreadySo(message, dataset.epoch())
                : Outcome.changed(message + CANCELLING, dataset.epoch());
    }
}
