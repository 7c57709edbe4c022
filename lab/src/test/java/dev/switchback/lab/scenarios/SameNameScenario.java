package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.util.function.LongSupplier;

/** A migration under an application that knows nothing of it, and has one database. */
abstract class SameNameScenario extends Scenario {
    static final String STORE = "other";
    private static final int TRANSACTIONS_A_STEP = 20;

    final DirectShards database() {
        return cluster.shards(STORE);
    }

    final void adopt(String dataset) {
        operator.run("adopt", cluster.file("dataset.yaml", dataset.replace("store: main", "store: " + STORE)));
    }

    final String draft(String dataset, String alter) {
        return operator.run("plan", "--dataset", dataset, "--alter", alter).output();
    }

    /** Starts the plan, cuts over, rolls back, cuts over and contracts. The application commits some work at each. */
    final void forwardBackAndOn(String plan, String name, LongSupplier committed) {
        String file = cluster.file(
                "plan.yaml",
                plan.replaceFirst("migration: .*", "migration: " + name)
                        .replaceFirst("reversible_for: .*", "reversible_for: 0")
                        .replace("store: main", "store: " + STORE));
        awaitMore(committed);
        operator.run("start", file, "--wait");
        for (String verb : new String[] {"cutover", "rollback", "cutover", "verify", "approve"}) {
            awaitMore(committed);
            operator.run(verb, name);
        }
        await("no gate refuses contract", () -> operator.status(name).blockers().isEmpty());
        operator.run("contract", name, "--yes");
        awaitMore(committed);
    }

    private static void awaitMore(LongSupplier committed) {
        long wanted = committed.getAsLong() + TRANSACTIONS_A_STEP;
        await("the application has committed " + wanted, () -> committed.getAsLong() >= wanted);
    }
}
