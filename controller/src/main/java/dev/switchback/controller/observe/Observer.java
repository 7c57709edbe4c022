package dev.switchback.controller.observe;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.raft.Membership;
import dev.switchback.controller.raft.Replica;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Announced.Raised;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Details;
import dev.switchback.core.status.Statuses;
import dev.switchback.core.status.Troubles;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks at this controller's copy of the state every second, for the metrics, the console and the webhook. */
public final class Observer {
    /** The subject of a trouble that is no one migration's. */
    public static final String CLUSTER = "";

    private static final Logger LOG = LoggerFactory.getLogger(Observer.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    /** A router confirms, and a lock is granted, within fewer looks than this, and neither is news. */
    private static final int LOOKS_TO_LAST = 3;

    private final Replica replica;
    private final Quorum quorum;
    private final Progress progress;
    private final Membership membership;
    private final RouterCalls routerCalls;
    private Map<Raised, Integer> looksInARow = Map.of();
    private final Pictures pictures = new Pictures(System::nanoTime);

    /**
     * One look.
     *
     * @param inTouch false if the copy may be behind by any amount
     * @param details of each running migration and each index
     * @param present the blockers and troubles that call for an operator
     * @param lasting those of them that the last few looks all found
     */
    public record Picture(
            Instant at,
            boolean inTouch,
            List<Blocker> troubles,
            List<MigrationDetail> details,
            Map<Raised, Blocker> present,
            Map<Raised, Blocker> lasting) {}

    public Observer(Replica replica, Quorum quorum, Progress progress, Membership membership, RouterCalls routerCalls) {
        this.replica = replica;
        this.quorum = quorum;
        this.progress = progress;
        this.membership = membership;
        this.routerCalls = routerCalls;
    }

    public Picture latest() {
        return pictures.latest();
    }

    /** It asks the other controllers which routers they have heard from. */
    public ClusterStatus cluster(State state) {
        List<Blocker> troubles = new ArrayList<>(membership.troubles());
        troubles.addAll(Troubles.of(state, progress, routerCalls.silent(membership.latest())));
        return new Statuses(state, progress, quorum.now())
                .cluster(quorum.leader())
                .withTroubles(troubles);
    }

    /** Runs until interrupted. */
    public void run(Consumer<Picture> reader) {
        everySecond(() -> {
            Picture picture = look();
            pictures.add(picture);
            reader.accept(picture);
        });
    }

    /** Runs until interrupted. It goes on while looks fail or hang, and then shows how old the last one is. */
    public void show(Consumer<Picture> reader) {
        everySecond(() -> reader.accept(latest()));
    }

    private static void everySecond(Runnable step) {
        try {
            while (true) {
                try {
                    step.run();
                } catch (RuntimeException bug) {
                    LOG.error("could not look at the state", bug);
                }
                Thread.sleep(INTERVAL);
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private Picture look() {
        boolean inTouch = quorum.followsLeader();
        State state = replica.state();
        ClusterStatus cluster = cluster(state);
        Instant now = quorum.now();
        List<MigrationStatus> watched = Stream.concat(cluster.migrations().stream(), cluster.indexes().stream())
                .filter(status -> state.datasetOf(status.name()).isPresent()
                        || status.busy()
                        || !status.blockers().isEmpty())
                .toList();

        Map<Raised, Blocker> present = new LinkedHashMap<>();
        add(present, CLUSTER, cluster.troubles());
        cluster.datasets().forEach(dataset -> add(present, dataset.name(), dataset.blockers()));
        List<MigrationDetail> details = new ArrayList<>();
        for (MigrationStatus status : watched) {
            try {
                details.add(new Details(state, progress, now).of(status));
                add(present, status.name(), details.getLast().attention());
            } catch (RuntimeException bug) {
                LOG.error("could not look at {}", status.name(), bug);
                add(
                        present,
                        status.name(),
                        List.of(Pictures.notObserved("its alarms and metrics cannot be worked out")));
            }
        }
        Map<Raised, Integer> counts = new HashMap<>();
        present.keySet().forEach(raised -> counts.put(raised, looksInARow.getOrDefault(raised, 0) + 1));
        looksInARow = counts;
        Map<Raised, Blocker> lasting = new LinkedHashMap<>(present);
        lasting.keySet().removeIf(raised -> counts.getOrDefault(raised, 0) < LOOKS_TO_LAST);
        return new Picture(now, inTouch, cluster.troubles(), details, present, lasting);
    }

    private static void add(Map<Raised, Blocker> found, String subject, List<Blocker> blockers) {
        blockers.forEach(blocker -> found.putIfAbsent(new Raised(subject, blocker.code()), blocker));
    }
}
