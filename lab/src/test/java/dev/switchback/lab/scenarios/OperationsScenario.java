package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.LayoutStores;

/** A scenario of a split or a move, in which an operator deals with failing machines. */
abstract class OperationsScenario extends MoveScenario {
    /** Whether the plan moves the employees. Otherwise it splits their pay history. */
    boolean moves;

    /** Whether a move asks to go on while its new store is down. */
    boolean suspends;

    @Override
    final String plan() {
        return moves ? super.plan() + (suspends ? SUSPENDING : "") : examplePlan("quillmark/split-pay-history.yaml");
    }

    @Override
    final LayoutStores stores() {
        return moves ? super.stores() : LayoutStores.one(cluster.fleet());
    }
}
