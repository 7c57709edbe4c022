package dev.switchback.core.rules;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rule that whoever wrote a migration's plan does not approve it. The cluster's own token is outside it. */
final class Authors {
    private Authors() {}

    /** {@code before} is the state before the command, so that an earlier migration of the name leaves no authors. */
    static void note(Draft draft, State before, String migration, String actor) {
        Policy policy = draft.state().policy();
        Map<String, List<String>> authors = new HashMap<>(policy.authors());
        authors.keySet().removeIf(name -> before.datasetOf(name).isEmpty());
        if (actor.startsWith(Token.ACTOR_PREFIX)) {
            authors.put(
                    migration,
                    Stream.concat(authors.getOrDefault(migration, List.of()).stream(), Stream.of(actor))
                            .distinct()
                            .toList());
        }
        if (!authors.equals(policy.authors())) {
            draft.emit(new Event.PolicySet(policy.withAuthors(authors)));
        }
    }

    static void refuseOwnApproval(State state, String migration, String actor) {
        if (state.datasetOf(migration).isPresent()
                && state.policy().authors().getOrDefault(migration, List.of()).stream()
                        .anyMatch(actor::equalsIgnoreCase)) {
            throw ProblemException.refused(
                    "own_migration",
                    actor + " started or amended " + migration + ", and so cannot approve it",
                    "ask another approver to run: switchback approve " + migration);
        }
    }
}
