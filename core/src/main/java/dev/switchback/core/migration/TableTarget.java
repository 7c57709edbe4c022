package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.PortSessions;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A migration of a dataset's tables, within its store or to another. */
record TableTarget(Draft draft, String name) implements Target {
    @Override
    public Outcome setPaused(boolean paused, String message) {
        Migration migration = dataset().running();
        return set(migration.withPace(paused, migration.throttle()), message);
    }

    @Override
    public Outcome changeThrottle(UnaryOperator<Throttle> change, Function<Throttle, String> message) {
        Migration migration = dataset().running();
        Throttle throttle = change.apply(migration.throttle());
        return set(migration.withPace(migration.paused(), throttle), message.apply(throttle));
    }

    /** Allowed while contracting too, because a store drops nothing if its verdict has just gone void. */
    @Override
    public Outcome beginRound(MigrationOrders.@Nullable RepairSource repair, LongFunction<String> message) {
        Migration next = Migrations.attached(dataset()).running().withNextRound(repair);
        return set(next, message.apply(next.verifyRound()));
    }

    @Override
    public String sourceOf(MigrationOrders.RepairSource repair) {
        return "the " + repair.name().toLowerCase(Locale.ROOT) + " layout";
    }

    @Override
    public Outcome beforeContract(Function<Subject, Outcome> step) {
        return Migrations.beforeContract(draft.state(), name, dataset -> step.apply(Subject.of(dataset)));
    }

    @Override
    public Outcome approve(String message) {
        return set(dataset().running().withApproval(), message);
    }

    @Override
    public Outcome contract(String message) {
        Dataset dataset = dataset();
        draft.emit(new Event.MigrationSet(dataset.running().withStage(MigrationOrders.Stage.CONTRACTING)));
        Epoch epoch = draft.raiseAll(dataset.name());
        IndexSteps.afterContract(draft, dataset.name(), epoch);
        return Outcome.changed(message, epoch);
    }

    @Override
    public Outcome cutover(Command.Cutover command, PortSessions sessions) {
        return Handoffs.cutover(draft, command, sessions);
    }

    @Override
    public Outcome rollback(Command.Rollback command, List<Integer> unseen) {
        return Handoffs.rollback(draft, command, unseen);
    }

    @Override
    public Outcome leaveOldStore(List<Integer> unreachable) {
        Dataset moving = draft.state().migrating(name).filter(Dataset::moving).orElse(null);
        if (moving != null && Contracts.giveUpStranded(draft, moving, unreachable)) {
            return Outcome.changed(
                    name + " has ended without the old shards that are gone or have lost it, and store "
                            + moving.store().name() + " is left as it is",
                    draft.state().dataset(moving.name()).epoch());
        }
        EndedMigration ended = draft.state().ended().get(name);
        if (ended == null || !ended.contracted()) {
            throw ProblemException.refused(
                    "not_clearing",
                    name + " is not clearing store " + dataset().store().name()
                            + ", which a move does last in its contract",
                    "run: switchback status " + name);
        }
        return draft.state()
                .ending(name)
                .map(dataset -> Moves.stopClearing(draft, dataset))
                .orElseGet(() -> Outcome.alreadySo(name + " is already contracted", ended.epoch()));
    }

    private Dataset dataset() {
        return Migrations.running(draft.state(), name);
    }

    private Outcome set(Migration next, String message) {
        Dataset dataset = dataset();
        if (next.equals(dataset.migration())) {
            return Outcome.alreadySo(message, dataset.epoch());
        }
        draft.emit(new Event.MigrationSet(next));
        return Outcome.changed(message, dataset.epoch());
    }
}
