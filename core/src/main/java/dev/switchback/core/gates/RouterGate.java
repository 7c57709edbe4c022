package dev.switchback.core.gates;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Contract waits until every router on the roll has confirmed the cutover. */
public final class RouterGate {
    /** A router that is calling in confirms within milliseconds, so one that has not after this long is silent. */
    public static final Duration CONFIRM_WAIT = Duration.ofSeconds(3);

    private RouterGate() {}

    /** How many routers have confirmed the dataset's current epoch. */
    public static int confirming(State state, Dataset dataset) {
        return (int) state.routers().values().stream()
                .filter(router -> isCurrent(router, dataset))
                .count();
    }

    static boolean isCurrent(RollEntry router, Dataset dataset) {
        return !dataset.epoch().isAfter(router.confirmedOf(dataset.name()));
    }

    /** Routers are told of an epoch only once the stores have reported it, so until then none is at fault. */
    public static boolean isBehind(RollEntry router, Dataset dataset) {
        return dataset.reported().epoch().isAfter(router.confirmedOf(dataset.name()));
    }

    /** What keeps contract from knowing that every router has the subject's epoch. */
    static List<Blocker> unconfirmed(State state, Subject subject, Instant now) {
        Dataset dataset = subject.dataset();
        Epoch needed = subject.toConfirm();
        boolean fresh = now.isBefore(dataset.reported().at().plus(CONFIRM_WAIT));
        return state.routers().entrySet().stream()
                .filter(router -> needed.isAfter(router.getValue().confirmedOf(dataset.name())))
                .map(router -> isBehind(router.getValue(), dataset)
                        ? Blocker.of(
                                "router_unconfirmed",
                                router.getKey() + " confirmed epoch "
                                        + router.getValue().confirmedOf(dataset.name()) + ", contract needs " + needed,
                                fresh ? "wait; a running router confirms in a moment" : "restart it or retire it")
                        : Blocker.of(
                                "intent_unreported",
                                "routers hear of epoch " + needed + " once the stores have reported it",
                                Gates.WAIT))
                .distinct()
                .toList();
    }
}
