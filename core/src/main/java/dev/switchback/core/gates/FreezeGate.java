package dev.switchback.core.gates;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.search.IndexOrders;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/** What a freeze window that is in force holds back. */
public final class FreezeGate {
    private FreezeGate() {}

    /** What refuses cutover and contract. */
    static List<Blocker> blockers(State state) {
        return Stream.ofNullable(state.policy().hold())
                .map(hold -> Blocker.of(
                        "frozen",
                        "freeze " + hold.freeze() + " holds back the copy, cutover and contract until "
                                + inWords(hold.until()),
                        "wait, or have an approver run: switchback freezes lift " + hold.freeze()))
                .toList();
    }

    /** To agents, a copy that is held back is paused. */
    public static MigrationOrders orders(State state, Dataset dataset) {
        Migration migration = dataset.running();
        return (holdsCopy(state, dataset) ? migration.withPace(true, migration.throttle()) : migration).orders();
    }

    public static IndexOrders.Attached orders(State state, Index index, IndexOrders.Attached work) {
        return holdsCopy(state, index, work.layout().id()) ? work.withPaused(true) : work;
    }

    public static boolean holdsCopy(State state, Dataset dataset) {
        return state.policy().hold() != null
                && dataset.isIn(MigrationOrders.Stage.MIRRORING)
                && isCopying(Subject.of(dataset));
    }

    public static boolean holdsCopy(State state, Index index, LayoutId layout) {
        return state.policy().hold() != null
                && index.migration() != null
                && !index.running().detached()
                && index.running().layoutId().equals(layout)
                && isCopying(Subject.of(state, index));
    }

    /** What a migration waits for, with the window first if that holds its copy. */
    public static List<String> waiting(State state, boolean copyIsHeld, List<String> others) {
        return Stream.concat(
                        Stream.ofNullable(copyIsHeld ? state.policy().hold() : null)
                                .map(hold -> "frozen: " + hold.freeze() + " until " + inWords(hold.until())),
                        others.stream())
                .toList();
    }

    /** The copy runs up to its first verdict. A later verification or repair is an operator's own request. */
    private static boolean isCopying(Subject subject) {
        return subject.mirrors().anyMatch(mirror -> !mirror.built() || mirror.verifiedRound() < 1);
    }

    public static String inWords(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
