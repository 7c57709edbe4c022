package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.postgres.jdbc.SharedCall;
import dev.switchback.stores.postgres.jdbc.Subjects;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** What each link of a move would ask its server, and all of them ask together. One for each end of a move that an agent has. */
public final class ServerCalls {
    private static final Duration LONGEST_TURN = Duration.ofSeconds(1);

    /** The links' looks do not come in step, so without a rest a server of many would be looked at without a break. */
    private static final Duration REST_FOR_A_LINK = Duration.ofMillis(2);

    private static final Duration LONGEST_REST = Duration.ofMillis(100);

    final SharedCall<MoveLooker.Asked, Optional<SideLook>> looks;
    final SharedCall<Object, Boolean> builds;
    final SharedCall<Object, List<Blocker>> obstacles = new SharedCall<>(Duration.ZERO, LONGEST_TURN);
    final SharedCall<Object, List<String>> endingRules = new SharedCall<>(Duration.ZERO, LONGEST_TURN);
    final SharedCall<Integer, Seals.InFlight> seals = new SharedCall<>(Duration.ZERO, LONGEST_TURN);
    public final SharedCall<Object, Optional<Subjects>> subjects = new SharedCall<>(Duration.ZERO, LONGEST_TURN);
    final JointSteps steps;

    public ServerCalls(int links) {
        this(links, JointSteps.PATIENCE);
    }

    /** @param patience for how long a step waits for a further link */
    public ServerCalls(int links, Duration patience) {
        steps = new JointSteps(patience);
        Duration rest = Collections.min(List.of(REST_FOR_A_LINK.multipliedBy(links - 1L), LONGEST_REST));
        looks = new SharedCall<>(rest, LONGEST_TURN);
        builds = new SharedCall<>(rest, LONGEST_TURN);
    }
}
