package dev.switchback.core.migration;

import dev.switchback.core.cluster.Stores;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Lookups;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starting a migration of tables, and finding the one that a command names. */
public final class Migrations {
    private Migrations() {}

    /** The draft is one to throw away. */
    public static Outcome preview(Draft draft, Input.Preview preview) {
        Plan plan = completed(draft.state(), preview.plan());
        defineStore(draft, plan, preview.store());
        State state = draft.state();
        if (alreadyStarted(state, plan).isPresent()) {
            throw startedBefore(plan.migration());
        }
        return question(state, plan.withDirectSql(preview.plan().directSql()));
    }

    public static Outcome start(Draft draft, Command.Start given, @Nullable Findings findings) {
        Plan plan = completed(draft.state(), given.plan());
        Command.Start start = new Command.Start(plan, given.throttle(), given.paused(), given.store());
        Checks.throttle(start.throttle());
        Optional<Dataset> started = alreadyStarted(draft.state(), plan);
        defineStore(draft, plan, start.store());
        DirectSql directSql = given.plan().directSqlOrDefault();
        started.ifPresent(dataset -> Moves.requireSameChoice(dataset, plan, directSql));
        if (draft.state()
                .migrating(plan.migration())
                .filter(Reattachments::isAwaited)
                .isPresent()) {
            return Reattachments.start(draft, draft.state().dataset(plan.dataset()), start, directSql, findings);
        }
        if (started.isPresent()) {
            return Outcome.alreadySo(
                    plan.migration() + " has already been started",
                    started.get().epoch());
        }
        Outcome.InspectPlan question =
                question(draft.state(), plan.withDirectSql(given.plan().directSql()));
        return Outcome.onceAnswered(question, findings, found -> {
            StoreSpec target = question.inspection().target();
            MoveOrders move = null;
            if (target != null) {
                if (found.design() == null) {
                    throw ProblemException.refused(
                            "no_design", "the agent that inspected the plan does not know moves", "upgrade the agents");
                }
                move = new MoveOrders(target, found.design().under(directSql), false);
                Moves.split(draft, draft.state().dataset(plan.dataset()), found.design());
            }
            return Outcome.changed(
                    "starting " + plan.migration() + " on " + plan.dataset() + (start.paused() ? ", paused" : ""),
                    begin(draft, start, move));
        });
    }

    /** Raises every slice, and adds the plan's layout under that epoch. */
    private static Epoch begin(Draft draft, Command.Start start, @Nullable MoveOrders move) {
        Plan plan = start.plan();
        Epoch epoch = draft.raiseAll(plan.dataset());
        Dataset dataset = draft.state().dataset(plan.dataset());
        MigrationOrders orders = new MigrationOrders(
                plan,
                dataset.layout().successor(LayoutId.addedAt(epoch), plan),
                MigrationOrders.Stage.MIRRORING,
                start.paused(),
                start.throttle(),
                1,
                null,
                false,
                false,
                move,
                null);
        draft.emit(new Event.MigrationSet(new Migration(orders, null, null, null, null)));
        return epoch;
    }

    /** Takes a step towards contract, which is already so once contract has been committed. */
    static Outcome beforeContract(State state, String name, Function<Dataset, Outcome> step) {
        EndedMigration ended = state.ended().get(name);
        if (ended != null && ended.contracted()) {
            return Outcome.alreadySo(name + " is already contracted", ended.epoch());
        }
        Dataset dataset = attached(running(state, name));
        return dataset.running().orders().stage() == MigrationOrders.Stage.CONTRACTING
                ? Outcome.alreadySo(name + " is already being contracted", dataset.epoch())
                : step.apply(dataset);
    }

    /** The dataset on which this migration runs. */
    public static Dataset running(State state, String name) {
        EndedMigration ended = state.ended().get(name);
        if (ended != null) {
            throw ended.contracted() ? contracted(name) : rolledBack(name);
        }
        return state.migrating(name).orElseThrow(() -> Checks.unknown("migration", name));
    }

    static ProblemException startedBefore(String name) {
        return ProblemException.refused(
                "already_started", name + " has already been started with this plan", "run: switchback status " + name);
    }

    static ProblemException rolledBack(String name) {
        return ProblemException.refused("rolled_back", name + " has been rolled back and removed", "start it again");
    }

    static ProblemException contracted(String name) {
        return ProblemException.refused(
                "contracted",
                "contract has been committed for " + name + ", and is final",
                "to change the layout again, start a new migration");
    }

    private static void defineStore(Draft draft, Plan plan, @Nullable StoreSpec store) {
        if (store != null) {
            Checks.require(
                    store.name().equals(plan.store()),
                    "bad_store",
                    "the plan moves to " + plan.store() + ", and defines " + store.name());
            Stores.define(draft, store);
        }
    }

    static Dataset attached(Dataset dataset) {
        refuseIfDiscarding(dataset);
        if (dataset.isIn(MigrationOrders.Stage.DETACHED)) {
            Gates.require(List.of(Detaches.blocker(dataset)));
        }
        return dataset;
    }

    private static void refuseIfDiscarding(Dataset dataset) {
        if (dataset.running().removing()) {
            throw ProblemException.refused(
                    "rolling_back",
                    dataset.running().name() + " is being rolled back and removed",
                    "start it again once that has finished");
        }
    }

    /**
     * Fills in {@code when_down}. A migration keeps what it was started with, so that its unchanged file still fits it,
     * and a new move waits. Within one store the choice means nothing, and is kept as earlier releases stored it.
     */
    private static Plan completed(State state, Plan plan) {
        Dataset dataset = state.datasets().get(plan.dataset());
        boolean moves = dataset != null && !dataset.store().name().equals(plan.store());
        return plan.withDirectSql(null)
                .whenDownOr(NameRules.tablePlan(state, plan.migration())
                        .map(Plan::whenDown)
                        .orElse(moves ? WhenDown.WAIT : WhenDown.SUSPEND));
    }

    /** The dataset that has this very plan, running or contracted. Another plan under the name is refused. */
    private static Optional<Dataset> alreadyStarted(State state, Plan plan) {
        Checks.plan(plan);
        NameRules.refuseIfOfSearch(state, plan.migration());
        state.migrating(plan.migration()).ifPresent(Migrations::refuseIfDiscarding);
        Optional<Plan> holder = NameRules.tablePlan(state, plan.migration());
        if (holder.isPresent() && !holder.get().equals(plan)) {
            throw NameRules.planDiffers(plan.migration());
        }
        return holder.map(same -> state.dataset(same.dataset()));
    }

    private static Outcome.InspectPlan question(State state, Plan plan) {
        Dataset dataset = Lookups.activeDataset(state, plan.dataset());
        Datasets.refuseIfMigrating(dataset);
        // A move that is still ending holds its name, on whichever dataset.
        state.ending(plan.migration()).ifPresent(Datasets::refuseIfMigrating);
        Gates.require(Gates.health(dataset));
        return new Outcome.InspectPlan(new Inspection.OfPlan(
                dataset.store(), dataset.slicing(), dataset.layout(), plan, Moves.target(state, dataset, plan)));
    }
}
