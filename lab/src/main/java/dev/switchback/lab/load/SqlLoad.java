package dev.switchback.lab.load;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.RowChecker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.data.Operation.Kind;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** {@link Load}'s requests without their conditions, each as one statement on its shard, past the routers and agents. */
public final class SqlLoad extends Traffic {
    private static final int SESSIONS_PER_SHARD = 16;

    private final Employees employees;
    private final LayoutStores stores;
    private final Workload workload;
    private final List<HikariDataSource> pools;
    private final List<ExecutorService> threads;
    private final Map<Kind, String> statements = new ConcurrentHashMap<>();
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final List<Snapshot> snapshots = new CopyOnWriteArrayList<>();

    private SqlLoad(FleetInfo fleet, Employees employees) {
        this.employees = employees;
        stores = LayoutStores.one(fleet);
        workload = new Workload(employees);
        DirectShards shards = DirectShards.of(fleet);
        pools = IntStream.range(0, shards.count())
                .mapToObj(shard -> shards.pool(shard, SESSIONS_PER_SHARD))
                .toList();
        threads = pools.stream()
                .map(_ -> Executors.newFixedThreadPool(SESSIONS_PER_SHARD))
                .toList();
    }

    public static SqlLoad paused(FleetInfo fleet, Employees employees) {
        SqlLoad load = new SqlLoad(fleet, employees);
        load.startSending(0);
        return load;
    }

    @Override
    public void checkpoint(Layouts layouts) {
        snapshots.addAll(stores.read(layouts, timeline.current()));
    }

    /** Within one store no layout is ever suspended. */
    @Override
    public void checkpoint(Layouts store, LongSupplier owedUntil) {
        checkpoint(store);
    }

    @Override
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        checkpoint(layouts);
        return RowChecker.check(employees::firstContent, employees.count(), List.copyOf(exchanges), snapshots);
    }

    @Override
    public Figures figures(Predicate<String> steps) {
        return Figures.of(exchanges, timeline.spans(steps, System.nanoTime()), pools.size());
    }

    @Override
    public void close() {
        stopSending();
        threads.forEach(ExecutorService::shutdownNow);
        pools.forEach(HikariDataSource::close);
    }

    @Override
    void sendNext(long due) {
        Workload.Request request = workload.next();
        threads.get(request.key() % pools.size()).execute(() -> {
            Exchange exchange = send(request, due);
            exchanges.add(exchange);
            ended(exchange.acknowledgedWrite());
        });
    }

    private Exchange send(Workload.Request request, long due) {
        int key = request.key();
        String sql = statements.computeIfAbsent(
                request.kind(), kind -> Resources.sql("load-" + kind.name().toLowerCase(Locale.ROOT)));
        long written = Content.ABSENT;
        long seen = Content.ABSENT;
        long serverMicros = 0;
        int status = 404;
        long sent = System.nanoTime();
        try (Connection connection = pools.get(key % pools.size()).getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            int parameter = 1;
            if (request.body() != null) {
                String body = request.body().get();
                written = Content.of(key, body.getBytes(StandardCharsets.UTF_8));
                statement.setString(parameter++, body);
            }
            statement.setLong(parameter, key);
            try (ResultSet row = statement.executeQuery()) {
                if (row.next()) {
                    byte[] record = row.getBytes(1);
                    seen = record == null ? Content.ABSENT : Content.of(key, record);
                    serverMicros = row.getLong(2);
                    status = 200;
                }
            }
        } catch (SQLException e) {
            noteFailure("SQLSTATE " + e.getSQLState(), due);
            status = 504;
        }
        return new Exchange(
                request.kind(),
                key,
                Exchange.ALWAYS,
                written,
                due,
                sent,
                System.nanoTime(),
                status,
                serverMicros,
                seen,
                0,
                null);
    }
}
