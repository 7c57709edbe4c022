package dev.switchback.core.migration;

import dev.switchback.core.query.Lookups;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** What an agent is asked in order to draft a plan from an ALTER TABLE. */
public final class PlanDrafts {
    private static final String USUAL_STORE = "main";

    private PlanDrafts() {}

    public static PlanDraft.Search search(State state, PlanDraft.Request request) {
        Set<String> stores = state.stores().keySet();
        String name = Objects.requireNonNullElse(
                request.store(), stores.size() == 1 ? stores.iterator().next() : USUAL_STORE);
        return new PlanDraft.Search(
                Lookups.store(state, name),
                state.datasets().values().stream()
                        .filter(dataset -> dataset.store().name().equals(name))
                        .collect(Collectors.toMap(Dataset::name, Dataset::layout)),
                request.alter());
    }

    /** A dataset that has yet to be adopted is asked about as if it had been. */
    public static PlanDraft.Question question(State state, PlanDraft.Found found) {
        DatasetSpec dataset = found.dataset();
        return found.adopted()
                ? question(state, dataset.name(), found.alter())
                : new PlanDraft.Question(
                        Lookups.store(state, dataset.store()),
                        Layout.adopted(LayoutId.addedAt(Epoch.NONE.next()), dataset),
                        new PlanDraft.Request(dataset.name(), found.alter()));
    }

    public static PlanDraft.Question question(State state, String name, String alter) {
        Dataset dataset = state.datasets().get(name);
        if (dataset == null) {
            throw new ProblemException(404, "no_such_dataset", "there is no dataset named " + name);
        }
        if (dataset.migration() != null) {
            throw ProblemException.refused(
                    "migrating",
                    name + " is being migrated by " + dataset.running().name(),
                    "draft the next plan once that has ended");
        }
        return new PlanDraft.Question(dataset.store(), dataset.layout(), new PlanDraft.Request(name, alter));
    }
}
