package dev.switchback.core.query;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedIndexMigration;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Plan;
import java.util.List;
import java.util.Optional;

/** Migrations of tables, migrations of indexes and indexes take their names from one space, because they share verbs. */
public final class NameRules {
    private NameRules() {}

    /** Whether a verb that is given this name is about an index. */
    public static boolean isOfSearch(State state, String name) {
        return state.search().named(name).isPresent() || state.search().ended().containsKey(name);
    }

    public static void refuseIfOfSearch(State state, String name) {
        if (state.search().indexes().containsKey(name)) {
            throw taken(name, "an index");
        }
        if (indexPlan(state, name).isPresent() || state.search().clearing(name).isPresent()) {
            throw taken(name, "a migration of an index");
        }
    }

    /** An index may share its name with one of its own migrations, and with a dataset. */
    public static void refuseIfTaken(State state, IndexPlan plan) {
        for (String name : List.of(plan.migration(), plan.index())) {
            if (tablePlan(state, name).isPresent() || state.ending(name).isPresent()) {
                throw taken(name, "a migration of tables");
            }
        }
        if (!plan.migration().equals(plan.index())) {
            if (state.search().indexes().containsKey(plan.migration())) {
                throw taken(plan.migration(), "an index");
            }
            if (indexPlan(state, plan.index())
                    .filter(other -> !other.index().equals(plan.index()))
                    .isPresent()) {
                throw taken(plan.index(), "a migration of another index");
            }
        }
    }

    /** The plan of the migration of tables, running or contracted, that holds this name. */
    public static Optional<Plan> tablePlan(State state, String name) {
        EndedMigration ended = state.ended().get(name);
        if (ended != null && ended.contracted()) {
            Dataset dataset = state.datasets().get(ended.plan().dataset());
            // A release frees the names of the dataset's migrations.
            if (dataset != null && ended.epoch().isAfter(dataset.adoptedAt())) {
                return Optional.of(ended.plan());
            }
        }
        return state.migrating(name).map(dataset -> dataset.running().plan());
    }

    /** The plan of the migration of an index, running or contracted, that holds this name. */
    public static Optional<IndexPlan> indexPlan(State state, String name) {
        return state.search()
                .migrating(name)
                .map(index -> index.running().plan())
                .or(() -> Optional.ofNullable(state.search().ended().get(name))
                        .filter(EndedIndexMigration::contracted)
                        .map(EndedIndexMigration::plan));
    }

    public static ProblemException planDiffers(String migration) {
        return ProblemException.refused(
                "plan_differs",
                migration + " was started with another plan",
                "use another name, or first remove a running one with: switchback rollback --all " + migration);
    }

    private static ProblemException taken(String name, String holder) {
        return ProblemException.refused("name_taken", name + " is the name of " + holder, "use another name");
    }
}
