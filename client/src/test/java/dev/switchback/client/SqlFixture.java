package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** The dataset {@code notes} is moving from the store {@code main}, which is open at epoch 3, to {@code leave}. */
@Timeout(120)
abstract class SqlFixture {
    static final LayoutId OLD = new LayoutId(1);
    static final LayoutId NEW = new LayoutId(2);
    static final Duration LONG = Duration.ofSeconds(60);

    final FakeRouter router = new FakeRouter();
    final FakeShard main = new FakeShard();
    final FakeShard leave = new FakeShard();

    @BeforeEach
    void openMain() {
        main.open(ticket(OLD, 3, 1));
        route(OLD, 3, 1);
    }

    @AfterEach
    void stop() {
        router.close();
    }

    SwitchbackDataSource.Builder builder() {
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(List.of(router.url()))
                .token("token")
                .retryFor(Duration.ofMillis(20))
                .build();
        return SwitchbackDataSource.builder(client, "notes").patience(LONG);
    }

    SwitchbackDataSource both() {
        return builder()
                .store("main", List.of(main.source()))
                .store("leave", List.of(leave.source()))
                .build();
    }

    void cutOver() {
        main.close();
        leave.open(ticket(NEW, 4, 1));
        route(NEW, 4, 1);
    }

    void route(LayoutId authority, long epoch, int newShards) {
        ShardRoutes link = new ShardRoutes(
                List.of(), Collections.nCopies(Slicing.BUCKETS, new Route(new Epoch(epoch), authority)));
        router.routes = new DatasetRoutes(
                new Epoch(epoch),
                slicing(1).towards(slicing(newShards)),
                List.of(new LayoutName(OLD, "original", "main"), new LayoutName(NEW, "extract", "leave")),
                Collections.nCopies(newShards, link),
                new Epoch(2));
    }

    static SqlTicket ticket(LayoutId layout, long epoch, int links) {
        return new SqlTicket(
                layout,
                0,
                IntStream.range(0, links)
                        .mapToObj(link ->
                                new SqlTicket.Part(link, Collections.nCopies(Slicing.BUCKETS, new Epoch(epoch))))
                        .toList(),
                false,
                false);
    }

    static int insert(Connection connection, int id) throws SQLException {
        return update(connection, "INSERT INTO notes VALUES (" + id + ")");
    }

    static int update(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    static String database(Connection connection) throws SQLException {
        return FakeShard.texts(connection, "SELECT current_database()").getFirst();
    }

    static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState())
                                .as(failure.getMessage())
                                .isEqualTo(state));
    }

    static <T> java.util.concurrent.Future<T> inBackground(Callable<T> work) {
        java.util.concurrent.FutureTask<T> task = new java.util.concurrent.FutureTask<>(work);
        Thread.startVirtualThread(task);
        return task;
    }

    static void await(BooleanSupplier condition) {
        Backoff backoff = new Backoff(LONG);
        while (!condition.getAsBoolean()) {
            assertThat(backoff.isOver()).as("still waiting").isFalse();
            Routers.pause(backoff);
        }
    }

    private static Slicing slicing(int shards) {
        return new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, null);
    }
}
