package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortClusterTest extends RouterFixture {

    @Test
    void aLandingLeavesASilentAgentBeforeItsTimeIsUpSoThatAnotherCanDecideIt() {
        agent.hung = true;
        spareAgent.hung = true;
        Routes routes = new Routes();
        routes.offer(table(1, 3, SPLIT));
        NodeConfig config = new NodeConfig(
                "router-0", URI.create("http://127.0.0.1:1"), List.of(URI.create(controller.url())), FakeServer.TOKEN);
        List<Epoch> stamps = List.of(new Epoch(3));
        PortRequest.Land landing = new PortRequest.Land(new Sealed(new Seal(new Epoch(2), 7, stamps), List.of("")));

        try (NodeServer server = new NodeServer(config, 1)) {
            PortCluster cluster =
                    new PortCluster(server, config, routes, limits(LONG, SHORT, LONG, Duration.ofSeconds(16)));

            assertThatThrownBy(cluster.ask(new PortRequest("people", 0, stamps, landing))::join)
                    .hasMessageContainingAll("may or may not have been applied", "is not answering");
        }
    }
}
