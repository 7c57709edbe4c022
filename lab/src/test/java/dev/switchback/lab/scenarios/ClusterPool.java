package dev.switchback.lab.scenarios;

import dev.switchback.fleet.FleetSpec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Lends each scenario an empty cluster of its own. One that a scenario failed on is stopped, and never lent again. */
final class ClusterPool implements BeforeEachCallback, AfterEachCallback {
    /** Scenarios on other shapes change what {@link Cluster#empty} does not put back, such as a store's address. */
    private static final Set<FleetSpec> POOLED =
            Set.of(Cluster.USUAL, Cluster.TWO_TO_TWO, Cluster.ONE_LINK, Cluster.WITH_SEARCH);

    /** JUnit closes it when the run ends. */
    private static final class Idle implements AutoCloseable {
        /** Each costs a quarter of a core, and starting one as much as 100 s of that. */
        private static final int MOST = 4;

        private record Spare(FleetSpec shape, Cluster cluster) {}

        private final Deque<Spare> newestFirst = new ArrayDeque<>();

        synchronized Optional<Cluster> take(FleetSpec shape) {
            Optional<Spare> found = newestFirst.stream()
                    .filter(spare -> spare.shape().equals(shape))
                    .findFirst();
            found.ifPresent(newestFirst::remove);
            return found.map(Spare::cluster);
        }

        /** Gives the one that must make room for it. */
        synchronized Optional<Cluster> put(FleetSpec shape, Cluster cluster) {
            newestFirst.push(new Spare(shape, cluster));
            return newestFirst.size() > MOST
                    ? Optional.of(newestFirst.removeLast().cluster())
                    : Optional.empty();
        }

        @Override
        public void close() {
            newestFirst.parallelStream().map(Spare::cluster).forEach(Cluster::close);
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        Scenario scenario = scenario(context);
        FleetSpec shape = scenario.fleetSpec();
        scenario.cluster = scenario.beginsAsEarlierRelease()
                ? scenario.firstRelease().up(shape)
                : idle(context).take(shape).orElseGet(() -> new Cluster(shape));
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        Cluster cluster = scenario(context).cluster;
        if (cluster == null) {
            return;
        }
        boolean sound = false;
        try {
            if (context.getExecutionException().isEmpty()) {
                cluster.empty();
                sound = true;
            }
        } finally {
            if (sound && isUsual(context) && !cluster.wasRecovered()) {
                idle(context).put(scenario(context).fleetSpec(), cluster).ifPresent(Cluster::close);
            } else if (sound) {
                cluster.close();
            } else {
                try (cluster) {
                    System.err.println("The logs of " + context.getUniqueId() + ":\n" + cluster.logs());
                }
            }
        }
    }

    private static boolean isUsual(ExtensionContext context) {
        return POOLED.contains(scenario(context).fleetSpec())
                && !scenario(context).beginsAsEarlierRelease();
    }

    private static Scenario scenario(ExtensionContext context) {
        return (Scenario) context.getRequiredTestInstance();
    }

    private static Idle idle(ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(Idle.class, _ -> new Idle(), Idle.class);
    }
}
