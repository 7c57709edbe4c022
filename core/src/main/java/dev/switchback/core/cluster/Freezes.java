package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.FreezeGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Schedule;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Freeze;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Freeze windows. The controllers' time turns them into a hold in the state, so gates, orders and {@code status} agree
 * and need no clock. Nothing on a rollback's way looks at the hold.
 */
public final class Freezes {
    private static final int MOST_WINDOWS = 100;

    private Freezes() {}

    public static Freeze.Listing list(State state, Instant now) {
        return new Freeze.Listing(occurrences(state.policy().freezes(), now));
    }

    public static Outcome add(Draft draft, Freeze window) {
        Checks.name("a freeze window", window.name());
        Stream.of(window.from(), window.until(), window.zone()).forEach(text -> Checks.text("a time or zone", text));
        Freeze.Occurrence next = new Schedule(window)
                .at(draft.now())
                .orElseThrow(() -> new ProblemException(400, "bad_freeze", "that window has already ended"));
        String message = "freeze " + window.name()
                + (next.inForce() ? " is in force" : " next runs from " + FreezeGate.inWords(next.begins())) + " until "
                + FreezeGate.inWords(next.ends());
        Map<String, Freeze> windows = new HashMap<>(draft.state().policy().freezes());
        Freeze known = windows.put(window.name(), window);
        if (window.equals(known)) {
            return Outcome.alreadySo(message, Epoch.NONE);
        }
        // Replacing one could shorten it, which takes another role than adding.
        if (known != null) {
            throw ProblemException.refused(
                    "freeze_differs",
                    "freeze " + window.name() + " has other times",
                    "give this one another name, or first run: switchback freezes lift " + window.name());
        }
        if (windows.size() > MOST_WINDOWS) {
            throw ProblemException.refused(
                    "too_many_freezes", "there are already " + MOST_WINDOWS + " freeze windows", "lift one");
        }
        settle(draft, windows);
        return Outcome.changed(message, Epoch.NONE);
    }

    public static Outcome lift(Draft draft, String name) {
        Map<String, Freeze> windows = new HashMap<>(draft.state().policy().freezes());
        if (windows.remove(name) != null) {
            settle(draft, windows);
            return Outcome.changed("freeze " + name + " is lifted", Epoch.NONE);
        }
        if (!draft.state().audit().has(name, "add_freeze")) {
            throw Checks.unknown("freeze", name);
        }
        return Outcome.alreadySo("freeze " + name + " has already ended or been lifted", Epoch.NONE);
    }

    /** Begins and ends the hold as time passes. */
    public static void follow(Draft draft) {
        settle(draft, draft.state().policy().freezes());
    }

    private static void settle(Draft draft, Map<String, Freeze> windows) {
        List<Freeze.Occurrence> coming = occurrences(windows, draft.now());
        Policy.Hold hold = coming.stream()
                .filter(Freeze.Occurrence::inForce)
                .max(Comparator.comparing(Freeze.Occurrence::ends))
                .map(last -> new Policy.Hold(last.window().name(), last.ends()))
                .orElse(null);
        Policy before = draft.state().policy();
        Policy after = before.withFreezes(
                coming.stream().map(Freeze.Occurrence::window).collect(Collectors.toMap(Freeze::name, one -> one)),
                hold);
        if (after.equals(before)) {
            return;
        }
        draft.emit(new Event.PolicySet(after));
        if (hold != null && !Objects.equals(hold, before.hold())) {
            draft.audit(
                    Draft.CONTROLLER, "frozen", hold.freeze(), Epoch.NONE, "until " + FreezeGate.inWords(hold.until()));
        } else if (hold == null && before.hold() != null) {
            draft.audit(Draft.CONTROLLER, "thawed", before.hold().freeze(), Epoch.NONE, "no window is in force");
        }
    }

    private static List<Freeze.Occurrence> occurrences(Map<String, Freeze> windows, Instant now) {
        return windows.values().stream()
                .flatMap(window -> new Schedule(window).at(now).stream())
                .sorted(Comparator.comparing(Freeze.Occurrence::begins)
                        .thenComparing(one -> one.window().name()))
                .toList();
    }
}
