package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexRoutes;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlyConnectionsTest {
    private final List<Promise<Void>> tries = new ArrayList<>();
    private final EarlyConnections early = new EarlyConnections(_ -> {
        tries.add(Promise.promise());
        return tries.getLast().future();
    });

    private static RoutingTable tableOf(int firstAgents) {
        return new RoutingTable(
                1,
                Map.of(),
                Map.of(),
                IntStream.range(0, firstAgents)
                        .boxed()
                        .collect(Collectors.toMap(
                                i -> "index" + i, i -> new IndexRoutes(List.of("agent" + i, "spare")))));
    }

    @Test
    void aFewAreMadeAtATimeAndOneThatFailsHoldsUpNoOther() {
        Future<?> made = early.follow(tableOf(10));
        for (int ended = 0; ended < 10; ended++) {
            assertThat(tries).hasSize(Math.min(10, ended + 4));
            assertThat(made.isComplete()).isFalse();
            tries.get(ended).fail("refused");
        }
        assertThat(made.succeeded()).isTrue();
    }

    @Test
    void laterRoutesBringOnlyTheirNewAgents() {
        var _ = early.follow(tableOf(2));
        Future<?> made = early.follow(tableOf(3));
        for (int ended = 0; ended < tries.size(); ended++) {
            tries.get(ended).complete();
        }
        assertThat(tries).hasSize(3);
        assertThat(made.succeeded()).isTrue();
    }
}
