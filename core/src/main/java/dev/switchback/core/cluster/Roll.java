package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.AuditLog;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.History;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The roll of routers. Only a router's own word or an operator's takes one off it. */
public final class Roll {

    private Roll() {}

    /** Under what name the roll lists the router that has this name and URL. */
    public static Optional<String> placeOf(State state, String router, String url) {
        return Stream.of(router, placeBesideNamesake(router, url))
                .filter(place -> {
                    RollEntry entry = state.routers().get(place);
                    return entry != null && entry.url().equals(url);
                })
                .findFirst();
    }

    /** Why a router that has been serving has no place on the roll. */
    public enum Absence {
        RETIRED,
        /** It joined in the part of the log that a recovery has lost. */
        FORGOTTEN,
        /** It joined other controllers, whose state these lack. */
        STRANGER
    }

    public static Absence absenceOf(State state, String router, String url) {
        Optional<History.Entry> recovery = Recoveries.latest(state);
        // It may have joined again after what the state has from before a recovery.
        long since = recovery.map(History.Entry::number).orElse(0L);
        if (wasTakenOff(state, router, since) || wasTakenOff(state, placeBesideNamesake(router, url), since)) {
            return Absence.RETIRED;
        }
        if (recovery.isPresent()) {
            return Absence.FORGOTTEN;
        }
        return state.routers().containsKey(router) || state.audit().changes().size() >= AuditLog.CHANGES_KEPT
                ? Absence.RETIRED
                : Absence.STRANGER;
    }

    private static boolean wasTakenOff(State state, String place, long sinceEntry) {
        return state.audit().history(place).entries().stream()
                .anyMatch(entry -> entry.number() > sinceEntry
                        && Set.of("retire_router", "router_left").contains(entry.action()));
    }

    private static String placeBesideNamesake(String router, String url) {
        return router + "@" + url;
    }

    /**
     * Its confirmations stand across a restart, because a join answers with a table at least that new. A namesake at
     * another URL may still be serving, and so keeps its place.
     */
    public static void join(Draft draft, Input.Join join) {
        Checks.name("a router", join.router());
        Checks.text("a router's URL", join.url());
        if (placeOf(draft.state(), join.router(), join.url()).isEmpty()) {
            String place = draft.state().routers().containsKey(join.router())
                    ? placeBesideNamesake(join.router(), join.url())
                    : join.router();
            // Or no command could retire it.
            Checks.text("a router's name with its URL", place);
            draft.emit(new Event.RoutersSet(Map.of(place, new RollEntry(join.url(), Map.of()))));
            draft.auditRoutine(place, "router_joined", place, Epoch.NONE, join.url());
        }
    }

    public static void leave(Draft draft, Input.Leave leave) {
        Optional<String> found = leave.url() == null
                ? Optional.of(leave.router()).filter(draft.state().routers()::containsKey)
                : placeOf(draft.state(), leave.router(), leave.url());
        found.ifPresent(place -> {
            draft.emit(new Event.RouterRemoved(place));
            draft.auditRoutine(place, "router_left", place, Epoch.NONE, "shut down cleanly");
        });
    }

    public static Outcome retire(Draft draft, String router) {
        if (draft.state().routers().containsKey(router)) {
            draft.emit(new Event.RouterRemoved(router));
            return Outcome.changed(router + " is retired", Epoch.NONE);
        }
        // The audit log tells a repeated command from a mistyped name.
        if (!wasTakenOff(draft.state(), router, 0)) {
            throw Checks.unknown("router", router);
        }
        return Outcome.alreadySo(router + " is already off the roll", Epoch.NONE);
    }

    public static void confirm(Draft draft, Map<String, Map<String, Epoch>> confirmations) {
        Map<String, RollEntry> changed = new TreeMap<>();
        confirmations.forEach((name, epochs) -> {
            RollEntry known = draft.state().routers().get(name);
            if (known != null) {
                RollEntry next = new RollEntry(known.url(), confirmed(draft.state(), known, epochs));
                if (!next.equals(known)) {
                    changed.put(name, next);
                }
            }
        });
        if (!changed.isEmpty()) {
            draft.emit(new Event.RoutersSet(changed));
        }
    }

    /** A confirmation never goes back, and one of an epoch that was never published counts for nothing. */
    private static Map<String, Epoch> confirmed(State state, RollEntry known, Map<String, Epoch> claims) {
        Map<String, Epoch> confirmed = new TreeMap<>();
        for (Dataset dataset : state.datasets().values()) {
            Epoch claim = claims.getOrDefault(dataset.name(), Epoch.NONE);
            Epoch epoch = known.confirmedOf(dataset.name())
                    .max(claim.isAfter(dataset.reported().epoch()) ? Epoch.NONE : claim);
            if (epoch.isAfter(Epoch.NONE)) {
                confirmed.put(dataset.name(), epoch);
            }
        }
        return confirmed;
    }
}
