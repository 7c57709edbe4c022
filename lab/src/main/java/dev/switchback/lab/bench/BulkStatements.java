package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** What large statements of plain SQL cost: a {@code COPY} of new records, an {@code UPDATE} of them, and their {@code DELETE}. */
final class BulkStatements {
    /** Like the load's writes, it changes the name and the last period's pay. */
    private static final String UPDATE =
            "UPDATE employees SET name = name || '.', pay_history = jsonb_set(pay_history, '{-1,gross}', '1.50') WHERE id > ";

    private interface Bulk {
        long rowsChanged(Connection connection) throws SQLException, IOException;
    }

    private final CostFleet fleet;
    private final int rows;
    private final ObjDoubleConsumer<String> figures;
    private double oursSeconds;
    private double plainSeconds;

    BulkStatements(CostFleet fleet, int rows, ObjDoubleConsumer<String> figures) {
        this.fleet = fleet;
        this.rows = rows;
        this.figures = figures;
    }

    void measure(String name) throws SQLException, IOException {
        Employees employees = fleet.rig().employees();
        int lastOld = employees.count();
        String lines = IntStream.rangeClosed(lastOld + 1, lastOld + rows)
                .mapToObj(employees::copyLine)
                .collect(Collectors.joining());
        measure(
                name + "_copy",
                connection -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY employees FROM STDIN", new StringReader(lines)));
        measure(name + "_update", statement(UPDATE + lastOld));
        measure(name + "_delete", statement("DELETE FROM employees WHERE id > " + lastOld));
        note(name, oursSeconds, plainSeconds);
    }

    private void measure(String name, Bulk bulk) throws SQLException, IOException {
        fleet.vacuum();
        double plain = seconds(fleet.twin(), CostFleet.TWIN, bulk);
        double ours = seconds(fleet.rig().shards(), CostFleet.SERVERS, bulk);
        fleet.requireTablesLikeTwin();
        note(name, ours, plain);
        oursSeconds += ours;
        plainSeconds += plain;
    }

    private double seconds(DirectShards server, String group, Bulk bulk) throws SQLException, IOException {
        try (Connection connection = server.connect(0)) {
            Usage usage = fleet.usage();
            CostFleet.require(bulk.rowsChanged(connection) == rows, "a statement did not change " + rows + " rows");
            Waiting.sleep(LoneCallCosts.AFTERMATH);
            return usage.seconds().getOrDefault(group, Double.NaN);
        }
    }

    private void note(String name, double ours, double plain) {
        figures.accept(name + "_ratio", ours / plain);
        figures.accept(name + "_us", ours * 1e6 / rows);
        figures.accept(name + "_plain_us", plain * 1e6 / rows);
    }

    private static Bulk statement(String sql) {
        return connection -> {
            try (Statement statement = connection.createStatement()) {
                return statement.executeLargeUpdate(sql);
            }
        };
    }
}
