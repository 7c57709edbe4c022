package dev.switchback.core.migration;

import dev.switchback.core.cluster.Stores;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Groups;
import dev.switchback.core.query.Lookups;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.SearchState;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starting an index plan: an index's first layout, a rebuild, or a rebuild's layout attached again. */
public final class IndexStarts {
    private IndexStarts() {}

    /** The draft is one to throw away. */
    public static Outcome preview(Draft draft, Input.PreviewIndex preview) {
        if (alreadyStarted(draft, preview.plan(), preview.store())) {
            throw Migrations.startedBefore(preview.plan().migration());
        }
        return question(draft.state(), preview.plan());
    }

    public static Outcome start(Draft draft, Command.StartIndex start, @Nullable Findings findings) {
        IndexPlan plan = start.plan();
        Checks.throttle(start.throttle());
        SearchState before = draft.state().search();
        if (alreadyStarted(draft, plan, start.store())) {
            String message = plan.migration() + " has already been started";
            Epoch epoch = draft.state().dataset(plan.dataset()).epoch();
            return draft.state().search().equals(before)
                    ? Outcome.alreadySo(message, epoch)
                    : Outcome.changed(message + "; store " + plan.store() + " now has the plan's URLs", epoch);
        }
        return Outcome.onceAnswered(question(draft.state(), plan), findings, found -> {
            IndexDesign design = Objects.requireNonNull(found.indexDesign());
            refuseIfKept(draft.state(), plan, design.adopted());
            Index index = draft.state()
                    .search()
                    .indexes()
                    .getOrDefault(
                            plan.index(),
                            Index.of(
                                    plan,
                                    draft.state()
                                            .dataset(plan.dataset())
                                            .shards()
                                            .size()));
            // Every slice rises, so that no agent which has not heard of the layout can acknowledge a write.
            Epoch epoch = draft.raiseAll(plan.dataset());
            IndexOrders.Attached work = new IndexOrders.Attached(
                    new IndexLayout(LayoutId.addedAt(epoch), plan, design), start.paused(), start.throttle(), 1, false);
            draft.emit(new Event.IndexSet(
                    index.withEpoch(epoch).withMigration(new IndexMigration(work, false, null, null))));
            return Outcome.changed(
                    "starting " + plan.migration() + ", which " + deed(index, plan)
                            + (start.paused() ? ", paused" : ""),
                    epoch);
        });
    }

    private static String deed(Index index, IndexPlan plan) {
        String what = "index " + index.name() + " of " + index.dataset();
        if (index.own() == null) {
            return plan.existing() == null ? "builds " + what : "adopts " + plan.existing() + " as " + what;
        }
        return "rebuilds " + what + (index.migration() == null ? "" : " afresh");
    }

    /** Whether this very plan is attached or contracted. Another plan under the name is refused. */
    private static boolean alreadyStarted(Draft draft, IndexPlan plan, @Nullable SearchStoreSpec store) {
        Checks.plan(plan);
        if (store != null) {
            Checks.require(
                    store.name().equals(plan.store()),
                    "bad_store",
                    "the plan names store " + plan.store() + ", and defines " + store.name());
            Stores.define(draft, store);
        }
        State state = draft.state();
        NameRules.refuseIfTaken(state, plan);
        Optional<IndexPlan> holder = NameRules.indexPlan(state, plan.migration());
        if (holder.filter(other -> !other.equals(plan)).isPresent()) {
            throw NameRules.planDiffers(plan.migration());
        }
        return holder.isPresent()
                && !state.search().index(plan.index()).releasing()
                && state.search()
                        .migrating(plan.migration())
                        .filter(index -> index.running().detached())
                        .isEmpty();
    }

    private static Outcome.InspectIndex question(State state, IndexPlan plan) {
        Dataset dataset = Lookups.activeDataset(state, plan.dataset());
        Groups.refuse(dataset, "has no records for an index to hold");
        if (dataset.moving() || dataset.ending() != null) {
            String move = dataset.ending() == null
                    ? dataset.running().name()
                    : dataset.ending().migration();
            throw ProblemException.refused(
                    "dataset_moving",
                    move + " is moving " + dataset.name()
                            + " to another store, and no index can be built or rebuilt meanwhile",
                    "finish it, or run: switchback rollback --all " + move);
        }
        SearchStoreSpec store = state.search().stores().get(plan.store());
        if (store == null) {
            throw ProblemException.refused(
                    "no_such_store",
                    "there is no search store named " + plan.store(),
                    "define it in the plan, or run: switchback store " + plan.store() + " http://HOST:9200");
        }
        Index index = state.search().indexes().get(plan.index());
        if (index != null) {
            refuseIfBusy(index, plan);
            refuseIfOther(index, plan);
        }
        state.search().clearing(plan.migration()).ifPresent(other -> refuseIfBusy(other, plan));
        refuseIfKept(state, plan, plan.alias());
        refuseIfKept(state, plan, plan.existing());
        Gates.require(Gates.health(dataset));
        return new Outcome.InspectIndex(
                new IndexInspection(dataset.store(), dataset.slicing(), store, plan, index == null));
    }

    private static void refuseIfBusy(Index index, IndexPlan plan) {
        if (index.releasing()) {
            throw IndexVerbs.releasing(index);
        }
        if (index.migration() != null && !index.running().name().equals(plan.migration())) {
            throw IndexVerbs.migrating(index);
        }
        for (Leaving layout : index.leaving()) {
            String sender = layout.migration();
            if (sender != null && !index.leavingFor(sender).isEmpty()) {
                throw ProblemException.refused(
                        "migration_running",
                        "migration " + sender + " is still removing a layout of index " + index.name(),
                        "run: switchback status " + sender);
            }
        }
    }

    private static void refuseIfOther(Index index, IndexPlan plan) {
        List<Blocker> blockers = new ArrayList<>();
        differs(index, "dataset", index.dataset(), plan.dataset()).ifPresent(blockers::add);
        differs(index, "store", index.store(), plan.store()).ifPresent(blockers::add);
        differs(index, "alias", index.alias(), plan.alias()).ifPresent(blockers::add);
        if (plan.existing() != null) {
            blockers.add(Blocker.of(
                    "index_exists",
                    "index " + index.name() + " already has a layout, and only a first one can be adopted",
                    "give settings and mappings in place of 'existing', or release the index"));
        }
        Gates.require(blockers);
    }

    private static Optional<Blocker> differs(Index index, String field, String held, String planned) {
        return held.equals(planned)
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        "index_differs",
                        "index " + index.name() + " has the " + field + " " + held
                                + ", which a rebuild cannot change to " + planned,
                        "put '" + field + ": " + held + "' in the plan, or give the index another name"));
    }

    /** Refuses an alias or a concrete index that another index has in the same store. */
    private static void refuseIfKept(State state, IndexPlan plan, @Nullable String name) {
        for (Index other : state.search().indexes().values()) {
            if (!other.name().equals(plan.index())
                    && other.store().equals(plan.store())
                    && (other.alias().equals(name)
                            || other.layouts()
                                    .anyMatch(layout -> layout.concreteIndex().equals(name)))) {
                throw ProblemException.refused(
                        "index_taken",
                        name + " in store " + plan.store() + " belongs to index " + other.name(),
                        "choose another, or release that index");
            }
        }
    }
}
