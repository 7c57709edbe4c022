package dev.switchback.controller.observe;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.core.state.Agent;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.function.Supplier;

/** The controller's state as metrics. */
public final class Gauges {
    private Gauges() {}

    public static void register(MeterRegistry metrics, Seat seat, Replica replica, Quorum quorum) {
        Map<String, Supplier<Number>> gauges = Map.of(
                "leader",
                () -> seat.leads() ? 1 : 0,
                "in.touch",
                () -> quorum.followsLeader() ? 1 : 0,
                "revision",
                () -> replica.state().revision(),
                "routers",
                () -> replica.state().routers().size(),
                "live.agents",
                () -> replica.state().agents().values().stream()
                        .filter(Agent::live)
                        .count(),
                "migrations",
                () -> replica.state().datasets().values().stream()
                                .filter(dataset -> dataset.migration() != null)
                                .count()
                        + replica.state().search().indexes().values().stream()
                                .filter(index -> index.migration() != null)
                                .count(),
                "indexes",
                () -> replica.state().search().indexes().size());
        gauges.forEach((name, value) ->
                Gauge.builder("switchback.controller." + name, value).register(metrics));
    }
}
