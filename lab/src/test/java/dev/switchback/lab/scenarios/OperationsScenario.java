package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.Stores;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** A scenario of a split or a move, in which an operator deals with failing machines. */
abstract class OperationsScenario extends MoveScenario {
    /** Whether the plan moves the employees. Otherwise it splits their pay history. */
    boolean moves;

    @Override
    final String plan() {
        return moves ? super.plan() : examplePlan("quillmark/split-pay-history.yaml");
    }

    @Override
    final Stores stores() {
        return moves ? super.stores() : Stores.one(cluster.fleet());
    }

    /** Returns once {@code status} lists a trouble with this code that names the subject. */
    final Blocker awaitTrouble(String code, String subject) {
        AtomicReference<Blocker> found = new AtomicReference<>();
        await("status says " + code + " of " + subject, () -> {
            troubles().stream()
                    .filter(trouble ->
                            trouble.code().equals(code) && trouble.message().contains(subject))
                    .forEach(found::set);
            return found.get() != null;
        });
        return found.get();
    }

    final void awaitNoTrouble(String code) {
        await(
                "status no longer says " + code,
                () -> troubles().stream().noneMatch(trouble -> trouble.code().equals(code)));
    }

    /** With no leader, the reason for that. */
    private List<Blocker> troubles() {
        try {
            return cluster.status().troubles();
        } catch (ProblemException noLeader) {
            return noLeader.problem().blockers();
        }
    }
}
