package dev.switchback.lab.scenarios;

import dev.switchback.fleet.FleetSpec;
import java.io.IOException;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Lends each scenario an empty cluster of its own. One that a scenario failed on is stopped, and never lent again. */
final class ClusterPool implements BeforeEachCallback, AfterEachCallback {
    /** JUnit closes it when the run ends. */
    private static final class Idle implements AutoCloseable {
        final Map<FleetSpec, Deque<Cluster>> clusters = Map.of(
                Cluster.USUAL,
                new ConcurrentLinkedDeque<>(),
                Cluster.ONE_LINK,
                new ConcurrentLinkedDeque<>(),
                Cluster.WITH_SEARCH,
                new ConcurrentLinkedDeque<>());

        @Override
        public void close() {
            clusters.values().stream().flatMap(Deque::stream).toList().parallelStream()
                    .forEach(Cluster::close);
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        Scenario scenario = scenario(context);
        Cluster spare = isUsual(context) ? idle(context).poll() : null;
        scenario.cluster = Objects.requireNonNullElseGet(
                spare,
                () -> scenario.beginsAsEarlierRelease()
                        ? scenario.firstRelease().up(scenario.fleetSpec())
                        : new Cluster(scenario.fleetSpec()));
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
                idle(context).push(cluster);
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
        return idle(context) != null && !scenario(context).beginsAsEarlierRelease();
    }

    private static Scenario scenario(ExtensionContext context) {
        return (Scenario) context.getRequiredTestInstance();
    }

    private static Deque<Cluster> idle(ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(Idle.class, _ -> new Idle(), Idle.class)
                .clusters
                .get(scenario(context).fleetSpec());
    }
}
