package dev.switchback.core.query;

import dev.switchback.core.state.State;
import dev.switchback.protocol.Past;
import dev.switchback.protocol.operator.History;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the state knows of the controllers' restores and recoveries. */
public final class Recoveries {
    public static final String SUBJECT = "controllers";

    private static final Set<String> ACTIONS = Set.of("restore", "recover");

    private Recoveries() {}

    /** The audit entry of the latest one, as far back as the log goes. */
    public static Optional<History.Entry> latest(State state) {
        return state.audit().latest(SUBJECT, ACTIONS);
    }

    /** What a node needs in order to tell later controllers when each subject last went through one of these. */
    public static Past pastOf(State state, Set<String> actions) {
        Map<String, Instant> changedAt = new TreeMap<>();
        state.audit().changes().stream()
                .filter(entry -> actions.contains(entry.action()))
                .forEach(entry -> changedAt.put(entry.subject(), entry.at()));
        return new Past(changedAt, latest(state).map(History.Entry::at).orElse(null));
    }

    /** Whether a recovery has lost a change of the subject that the node has seen, and that is later than all of these. */
    public static boolean isOutdatedBy(Past past, State state, String subject, Set<String> actions) {
        return latest(state).isPresent()
                && past.changedAfter(subject, state.audit().lastAt(subject, actions));
    }

    public static boolean awaits(State state, String dataset) {
        return state.recovering().contains(dataset);
    }
}
