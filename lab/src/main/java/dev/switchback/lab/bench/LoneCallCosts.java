package dev.switchback.lab.bench;

import static dev.switchback.lab.bench.CostFleet.require;

import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjDoubleConsumer;
import tools.jackson.databind.JsonNode;

/**
 * What one request costs when no other is under way. Each call is made on the twin by plain SQL, and then on our side. So
 * both get the same records, contents, pace and warm-up, and the same share of whatever else slows the machine.
 */
final class LoneCallCosts {
    private static final Duration PACE = Duration.ofMillis(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    /** Work that a call leaves for later is counted if it is done this soon. */
    static final Duration AFTERMATH = Duration.ofMillis(300);

    private static final String UPDATE = "UPDATE employees SET name = ?, pay_history = ?::jsonb WHERE id = ?";
    private static final String SELECT = "SELECT to_json(e) FROM employees e WHERE id = ?";

    private interface Pair {
        void call(int id) throws SQLException, IOException;
    }

    private interface Write {
        void apply(int id, String record) throws SQLException, IOException;
    }

    private final CostFleet fleet;
    private final int calls;
    private final ObjDoubleConsumer<String> figures;
    private final Employees employees;
    private final SplittableRandom random;
    private long stamp;

    LoneCallCosts(CostFleet fleet, int calls, ObjDoubleConsumer<String> figures) {
        this.fleet = fleet;
        this.calls = calls;
        this.figures = figures;
        employees = fleet.rig().employees();
        random = new SplittableRandom(employees.seed());
    }

    void routedWrites(String name) throws SQLException, IOException {
        Web router = fleet.router();
        writes(name, (id, record) -> {
            byte[] body = record.getBytes(StandardCharsets.UTF_8);
            requireRecord(router.send("PUT", Employees.RECORDS_PATH + id, body, TIMEOUT), id, body);
        });
    }

    void sqlWrites(String name) throws SQLException, IOException {
        try (Connection ours = fleet.rig().shards().connect(0);
                PreparedStatement update = ours.prepareStatement(UPDATE)) {
            writes(name, (id, record) -> update(update, id, record));
        }
    }

    void routedReads(String name) throws SQLException, IOException {
        Web router = fleet.router();
        try (Connection twin = fleet.twin().connect(0);
                PreparedStatement select = twin.prepareStatement(SELECT)) {
            measure(name, id -> {
                select.setLong(1, id);
                try (ResultSet row = select.executeQuery()) {
                    require(row.next(), "the twin lacks record " + id);
                    byte[] record = row.getBytes(1);
                    requireRecord(router.send("GET", Employees.RECORDS_PATH + id, new byte[0], TIMEOUT), id, record);
                }
            });
        }
    }

    private void writes(String name, Write ours) throws SQLException, IOException {
        Map<Integer, Long> written = new HashMap<>();
        try (Connection twin = fleet.twin().connect(0);
                PreparedStatement update = twin.prepareStatement(UPDATE)) {
            measure(name, id -> {
                String record = employees.record(id, ++stamp);
                update(update, id, record);
                ours.apply(id, record);
                written.put(id, Content.of(id, record.getBytes(StandardCharsets.UTF_8)));
            });
        }
        fleet.requireTablesLikeTwin();
        fleet.requireIndexed(written);
    }

    private void measure(String name, Pair pair) throws SQLException, IOException {
        fleet.vacuum();
        repeat(pair, calls / 3, Duration.ZERO);
        Usage usage = fleet.usage();
        long began = System.nanoTime();
        repeat(pair, calls, PACE);
        double perSecond = calls * 1e9 / (System.nanoTime() - began);
        Waiting.sleep(AFTERMATH);
        Map<String, Double> micros = usage.seconds();
        micros.replaceAll((group, seconds) -> seconds * 1e6 / calls);
        double ours = micros.getOrDefault(CostFleet.SERVERS, Double.NaN);
        double plain = micros.getOrDefault(CostFleet.TWIN, Double.NaN);
        figures.accept(name + "_ratio", ours / plain);
        figures.accept(name + "_us", ours);
        figures.accept(name + "_plain_us", plain);
        figures.accept(name + "_nodes_us", micros.getOrDefault(CostFleet.NODES, Double.NaN));
        if (micros.containsKey(CostFleet.SEARCH)) {
            figures.accept(name + "_search_us", micros.get(CostFleet.SEARCH));
        }
        figures.accept(name + "_per_second", perSecond);
    }

    private void repeat(Pair pair, int times, Duration pace) throws SQLException, IOException {
        for (int call = 0; call < times; call++) {
            long began = System.nanoTime();
            pair.call(1 + random.nextInt(employees.count()));
            Waiting.sleep(pace.minusNanos(System.nanoTime() - began));
        }
    }

    private static void update(PreparedStatement update, int id, String record) throws SQLException {
        JsonNode fields = ExpectedDocuments.JSON.readTree(record);
        update.setString(1, fields.path("name").asString());
        update.setString(2, fields.path("pay_history").toString());
        update.setLong(3, id);
        require(update.executeUpdate() == 1, "an UPDATE missed record " + id);
    }

    private static void requireRecord(HttpResponse<byte[]> reply, int id, byte[] expected) {
        if (reply.statusCode() != 200) {
            throw new IllegalStateException("a request for record %d gave %d: %s"
                    .formatted(id, reply.statusCode(), new String(reply.body(), StandardCharsets.UTF_8)));
        }
        require(Content.of(id, reply.body()) == Content.of(id, expected), "the reply is not record " + id);
    }
}
