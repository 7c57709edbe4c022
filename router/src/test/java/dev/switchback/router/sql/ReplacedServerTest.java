package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.query;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.LoneServer;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A session waits for a server that says nothing, and the routes change. Its URL names another host first, which may be promoted. */
class ReplacedServerTest extends PortFixture {
    private final Vertx vertx = Vertx.vertx();
    private final NetClient relay = vertx.createNetClient();
    private final AtomicInteger logins = new AtomicInteger();
    private volatile LoneServer promoted;

    @AfterEach
    void stopTheOtherHost() {
        vertx.close().await();
        if (promoted != null) {
            promoted.stopping().run();
        }
    }

    @Test
    void itIsFreedOnceTheUrlLeadsToAnotherServerPastASilentHost() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                Connection holder = store.connect()) {
            Destination all = at(silent.getLocalPort(), listenAsTheOtherHost(), StandInStore.PORT);
            try (RawClient client = waitingFor(holder, all)) {
                promote();
                router.route(all);

                assertThat(client.read()).containsPattern("E:(08007|57P01|40001)");
            }
        }
        assertThat(store.ids()).doesNotContain("2");
    }

    @Test
    void itStaysWithAServerThatIsOnlySlow() throws Exception {
        Destination both = at(listenAsTheOtherHost(), StandInStore.PORT);
        try (Connection holder = store.connect();
                RawClient client = waitingFor(holder, both)) {
            // A second question is asked only once the first has been judged.
            int wanted = logins.get() + 2;
            await(() -> {
                router.route(both);
                return logins.get() >= wanted;
            });
            holder.rollback();

            assertThat(client.read()).isEqualTo("C:INSERT 0 1 Z:T");
        }
    }

    private RawClient waitingFor(Connection holder, Destination where) throws SQLException, InterruptedException {
        router.route(where);
        RawClient client = client();
        client.ask("BEGIN; INSERT INTO notes VALUES (2)");
        holder.setAutoCommit(false);
        holder.createStatement().execute("INSERT INTO notes VALUES (1)");
        client.send(query("INSERT INTO notes VALUES (1)"));
        await(() -> store.hasSessionWaitingFor("transactionid"));
        return client;
    }

    private Destination at(int... ports) {
        Destination usual = store.at("127.0.0.1");
        List<Destination.Host> hosts = IntStream.of(ports)
                .mapToObj(each -> new Destination.Host("127.0.0.1", each))
                .toList();
        return new Destination(
                usual.name(), new Destination.Server(hosts, store.name, "prefer", ""), usual.enterSql(), Map.of());
    }

    private int listenAsTheOtherHost() {
        return vertx.createNetServer()
                .connectHandler(caller -> {
                    logins.incrementAndGet();
                    if (promoted == null) {
                        caller.close();
                        return;
                    }
                    URI to = URI.create("//" + promoted.address());
                    caller.pause();
                    relay.connect(to.getPort(), to.getHost()).onSuccess(server -> {
                        caller.pipeTo(server);
                        server.pipeTo(caller);
                    });
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    private void promote() throws IOException, InterruptedException, SQLException {
        LoneServer next = LoneServer.start();
        try (Connection root = DriverManager.getConnection(
                "jdbc:postgresql://" + next.address() + "/postgres", "postgres", next.superuserPassword())) {
            root.createStatement().execute("CREATE DATABASE " + store.name);
            root.createStatement()
                    .execute(
                            "ALTER ROLE %s PASSWORD '%s'".formatted(next.owner(), StandInStore.SERVER.ownerPassword()));
        }
        promoted = next;
    }
}
