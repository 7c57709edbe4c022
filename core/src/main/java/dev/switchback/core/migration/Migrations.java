package dev.switchback.core.migration;

import dev.switchback.core.cluster.Stores;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Lookups;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A migration's commands, apart from the handoffs. */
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

    public static Outcome pause(Draft draft, String name, boolean paused) {
        Dataset dataset = running(draft.state(), name);
        Migration migration = dataset.running();
        return set(
                draft, dataset, migration.withPace(paused, migration.orders().throttle()), paceInWords(name, paused));
    }

    public static Outcome throttle(Draft draft, Command.SetThrottle command) {
        Dataset dataset = running(draft.state(), command.migration());
        Migration migration = dataset.running();
        Throttle throttle = changed(migration.throttle(), command);
        return set(
                draft,
                dataset,
                migration.withPace(migration.paused(), throttle),
                throttleInWords(command.migration(), throttle));
    }

    static Throttle changed(Throttle old, Command.SetThrottle command) {
        Throttle throttle = new Throttle(
                Objects.requireNonNullElse(command.targetP99Millis(), old.targetP99Millis()),
                Objects.requireNonNullElse(command.maxRecordsPerSecond(), old.maxRecordsPerSecond()));
        Checks.throttle(throttle);
        return throttle;
    }

    static String paceInWords(String name, boolean paused) {
        return name + (paused ? " is paused" : " is running");
    }

    static String throttleInWords(String name, Throttle throttle) {
        String target = throttle.targetP99Millis() == 0
                ? "no p99 target"
                : "a p99 target of " + throttle.targetP99Millis() + " ms";
        String cap = throttle.maxRecordsPerSecond() == 0
                ? "no cap"
                : "a cap of " + throttle.maxRecordsPerSecond() + " records/s";
        return name + " has " + target + " and " + cap;
    }

    static String approvalInWords(Reversible migration) {
        Migration.Approval approval = migration.approvalNeeded();
        return migration.name() + " is approved for contract: the plan of epoch " + approval.layout()
                + ", the cutover of epoch " + approval.cutover() + ", verify round " + approval.verifyRound();
    }

    /** A key that is added later takes an amendment, and that voids the approval. */
    private static String endingKeys(Dataset dataset) {
        String keys = Subject.of(dataset)
                .mirrors()
                .flatMap(mirror -> mirror.endingKeys().stream())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
        return keys.isEmpty() ? "" : ". Contract will end these foreign keys: " + keys;
    }

    /** Allowed while contracting too, because a store drops nothing if its verdict has just gone void. */
    public static Outcome verify(Draft draft, String name, MigrationOrders.@Nullable RepairSource repair) {
        Dataset dataset = attached(running(draft.state(), name));
        Migration next = dataset.running().withNextRound(repair);
        String mending =
                repair == null ? "" : "repairing from the " + repair.name().toLowerCase(Locale.ROOT) + " layout, then ";
        return set(
                draft,
                dataset,
                next,
                mending + "verifying " + name + ", round " + next.orders().verifyRound());
    }

    public static Outcome approve(Draft draft, String name) {
        return beforeContract(draft.state(), name, dataset -> {
            Gates.require(Gates.approve(Subject.of(dataset)));
            return set(
                    draft,
                    dataset,
                    dataset.running().withApproval(),
                    approvalInWords(dataset.running()) + endingKeys(dataset));
        });
    }

    public static Outcome contract(Draft draft, String name, List<Integer> unseen) {
        return beforeContract(draft.state(), name, dataset -> {
            Gates.requireContract(draft.state(), Subject.of(dataset), unseen, draft.now());
            draft.emit(new Event.MigrationSet(dataset.running().withStage(MigrationOrders.Stage.CONTRACTING)));
            Epoch epoch = draft.raiseAll(dataset.name());
            IndexSteps.afterContract(draft, dataset.name(), epoch);
            return Outcome.changed("contracting " + name + "; it can no longer be rolled back", epoch);
        });
    }

    public static Outcome leaveOldStore(Draft draft, String name, List<Integer> unreachable) {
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
                    name + " is not clearing store "
                            + running(draft.state(), name).store().name() + ", which a move does last in its contract",
                    "run: switchback status " + name);
        }
        return draft.state()
                .ending(name)
                .map(dataset -> Moves.stopClearing(draft, dataset))
                .orElseGet(() -> Outcome.alreadySo(name + " is already contracted", ended.epoch()));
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

    private static Outcome set(Draft draft, Dataset dataset, Migration next, String message) {
        if (next.equals(dataset.migration())) {
            return Outcome.alreadySo(message, dataset.epoch());
        }
        draft.emit(new Event.MigrationSet(next));
        return Outcome.changed(message, dataset.epoch());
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
