package dev.switchback.lab.data;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.history.LeaveReading;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Json;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Loads Quillmark's leave requests, and reads them back from either store by plain SQL. */
public final class LeaveTables {
    public static final String DATASET = "leave_requests";
    public static final String NEW_STORE = "leave";

    /** The employees who take leave have ids from here up, where the load on the employees deletes nobody. */
    public static final long FIRST_EMPLOYEE = QuillmarkTables.FIRST_FREE_ID + 1000L;

    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);

    private LeaveTables() {}

    /** A request as it is first made, but for its id. */
    public static LeaveRow request(long employee, int ticket) {
        String firstDay = FIRST_DAY.plusDays(ticket * 37L % 730).toString();
        return new LeaveRow(employee, 0, firstDay, 1 + ticket % 14, LeaveRow.reasonOf(ticket), "requested", "", 1);
    }

    /** Adds the table, the employees and their requests to shards that have the table of employees. Gives the rows. */
    public static List<LeaveRow> load(DirectShards shards, int employees, int requests) {
        shards.inParallel(1, (connection, shard, stream) -> {
            connection.setAutoCommit(false);
            DirectShards.execute(
                    connection,
                    Resources.example("quillmark/leave-schema.sql").replace(":shard", Integer.toString(shard)));
            DirectShards.execute(
                    connection,
                    Resources.sql("leave-employees")
                            .formatted(FIRST_EMPLOYEE, FIRST_EMPLOYEE + employees - 1, shards.count(), shard));
            try (PreparedStatement insert = connection.prepareStatement(
                    "INSERT INTO leave_requests (employee_id, first_day, days, reason) VALUES (?, ?::date, ?, ?)")) {
                for (int ticket = 1; ticket <= requests; ticket++) {
                    LeaveRow row = request(FIRST_EMPLOYEE + ticket % employees, ticket);
                    if (row.employeeId() % shards.count() == shard) {
                        insert.setLong(1, row.employeeId());
                        insert.setString(2, row.firstDay());
                        insert.setInt(3, row.days());
                        insert.setString(4, row.reason());
                        insert.addBatch();
                    }
                }
                insert.executeBatch();
            }
            connection.commit();
            return DirectShards.execute(connection, "ANALYZE leave_requests; COMMIT");
        });
        return rows(shards);
    }

    /** One reading of each store that should hold every request. */
    public static List<LeaveReading> read(FleetInfo fleet, Layouts layouts, String step, boolean settled) {
        List<String> stores = switch (layouts) {
            case OLD -> List.of(DirectShards.MAIN);
            case BOTH -> List.of(DirectShards.MAIN, NEW_STORE);
            case NEW -> List.of(NEW_STORE);
        };
        List<LeaveReading> readings = new ArrayList<>();
        for (String store : stores) {
            long from = System.nanoTime();
            List<LeaveRow> rows = rows(DirectShards.of(fleet, store));
            readings.add(new LeaveReading(step + ", in " + store, settled, from, System.nanoTime(), rows));
        }
        return readings;
    }

    public static List<LeaveRow> rows(DirectShards shards) {
        return shards
                .inParallel(1, (connection, shard, stream) -> {
                    List<LeaveRow> rows = new ArrayList<>();
                    try (Statement statement = connection.createStatement();
                            ResultSet result = statement.executeQuery("SELECT row_to_json(r) FROM leave_requests r")) {
                        while (result.next()) {
                            rows.add(Json.read(result.getString(1), LeaveRow.class));
                        }
                    }
                    return rows;
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
