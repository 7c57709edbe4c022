package dev.switchback.core.migration;

import dev.switchback.core.query.Groups;
import dev.switchback.core.query.Lookups;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.MoveDraft;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;

/** The move of a group that has yet to be adopted. */
public final class MoveDrafts {
    private MoveDrafts() {}

    /** What an agent would be asked if it had been. */
    public static Inspection.OfPlan question(State state, MoveDraft draft) {
        Layout layout = Layout.adopted(LayoutId.addedAt(Epoch.NONE.next()), draft.dataset());
        Plan plan = draft.plan();
        if (!layout.holdsAGroup() || !plan.dataset().equals(draft.dataset().name())) {
            throw new ProblemException(
                    400, "bad_request", "the dataset must be a group, and the one that the plan names");
        }
        StoreSpec source = store(state, draft.dataset().store());
        StoreSpec target = store(state, plan.store());
        Groups.requirePlainMove(plan, source.equals(target) ? null : target);
        return new Inspection.OfPlan(source, Slicing.OF_A_GROUP, layout, plan, target);
    }

    private static StoreSpec store(State state, String name) {
        StoreSpec store = Lookups.store(state, name);
        if (store.shards().size() > 1) {
            throw ProblemException.refused(
                    "not_supported",
                    "the store " + name + " has several shards, and a group lies on one",
                    "define a store for each shard");
        }
        return store;
    }
}
