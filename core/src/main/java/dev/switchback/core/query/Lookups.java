package dev.switchback.core.query;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.StoreSpec;

/** Finds what a command names, or refuses it. */
public final class Lookups {
    private Lookups() {}

    /** The dataset of this name, which must be neither coming nor going. */
    public static Dataset activeDataset(State state, String name) {
        Dataset dataset = state.datasets().get(name);
        if (dataset == null) {
            throw Checks.unknown("dataset", name);
        }
        if (dataset.stage() != DatasetOrders.Stage.ACTIVE) {
            throw ProblemException.refused(
                    "dataset_not_active",
                    name + " is still being "
                            + (dataset.stage() == DatasetOrders.Stage.ADOPTING ? "adopted" : "released"),
                    "run: switchback status");
        }
        return dataset;
    }

    public static StoreSpec store(State state, String name) {
        StoreSpec store = state.stores().get(name);
        if (store == null) {
            throw ProblemException.refused(
                    "no_such_store", "there is no store named " + name, "run: switchback store " + name + " URL");
        }
        return store;
    }
}
