package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.node.NodeTls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A port before one open store, which it reaches as {@code 127.0.0.1} or, after a {@link #handOff}, as {@code localhost}. */
@Timeout(180)
abstract class PortFixture {
    final StandInRouter router = new StandInRouter();
    final StandInStore store = new StandInStore();
    SqlPort port;

    private final List<SqlPort> ports = new ArrayList<>();
    private final List<Destination> hosts = List.of(store.at("127.0.0.1"), store.at("localhost"));
    private int handoffs;

    @BeforeEach
    void open() {
        store.turn("ALONE");
        router.route(hosts.getFirst());
        port = startPort(null, Map.of());
    }

    /** Every test also shows that ended sessions give all their memory back. */
    @AfterEach
    void stop() throws InterruptedException {
        for (SqlPort each : ports) {
            each.close(Duration.ZERO);
        }
        assertThat(router.usedBytes).hasValue(0);
    }

    SqlPort startPort(NodeTls tls, Map<String, String> passwords) {
        SqlPort.Options options =
                new SqlPort.Options(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), passwords);
        ports.add(SqlPort.start(options, tls, router, router, router, new SimpleMeterRegistry()));
        return ports.getLast();
    }

    /** The rows stay, and each session has to change its connection. */
    void handOff(String mode) {
        router.route(otherHost());
        store.turn(mode);
    }

    Destination otherHost() {
        return hosts.get(++handoffs % 2);
    }

    RawClient client() {
        return new RawClient(port.address().getPort(), "notes");
    }

    Connection jdbc(SqlPort to, String settings) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + to.address().getPort() + "/notes?" + settings,
                StandInStore.SERVER.owner(),
                StandInStore.SERVER.ownerPassword());
    }

    /** Once a session that began later has been served, the port has had its chance to say what it should not. */
    void assertSilent(RawClient waiting) {
        try (RawClient other = client()) {
            other.ask("SET work_mem = 100");
        }
        assertThat(waiting.unread()).isEmpty();
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
