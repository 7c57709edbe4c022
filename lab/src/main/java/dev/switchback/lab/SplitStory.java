package dev.switchback.lab;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.ApiClient;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The demo's first migration: the pay history leaves its JSON column for a table, in the same database, while an index is rebuilt. */
record SplitStory(Narrator narrator, int writesPerSecond) {
    private static final int COPY_SECONDS = 10;
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final int SQL_EMPLOYEE = QuillmarkTables.FIRST_FREE_ID;

    int employees() {
        return Narrator.copiesPerSecond(writesPerSecond) * COPY_SECONDS;
    }

    List<Violation> tell(Rig rig) {
        narrator.say(
                "== Splitting the pay history of %,d employees into a table of its own, and rebuilding their search index"
                        .formatted(employees()));
        try (Job job = Job.adopt(rig)) {
            narrator.warmUp(job, writesPerSecond, WARM_UP);
            try (IndexStory index = IndexStory.buildFirstIndex(narrator, rig, job)) {
                index.rebuildDuring(() -> narrator.copy(job));
                index.compare();
                switchBackAndForth(rig, job, index);
                contract(rig, job);
                index.contract();
                return Stream.concat(index.report().stream(), narrator.report(job).stream())
                        .toList();
            }
        }
    }

    private void switchBackAndForth(Rig rig, Job job, IndexStory index) {
        narrator.handOver(job, "cutover", "--percent", "25");
        index.handOver("cutover");
        narrator.handOver(job, "cutover");
        writeSql(rig, "INSERT INTO employees (id, name) VALUES (%d, 'Sam Quill')".formatted(SQL_EMPLOYEE));
        writeSql(rig, "INSERT INTO pay_periods VALUES (%d, '2027-01', 4210.50)".formatted(SQL_EMPLOYEE));
        expectPeriods(rig, "2027-01");
        narrator.say("plain SQL: added a row to pay_periods, and a router reads it");
        job.checkpoint(Layouts.BOTH);

        index.handOver("rollback");
        narrator.handOver(job, "rollback");
        expectPeriods(rig, "2027-01");
        writeSql(
                rig,
                "UPDATE employees SET pay_history = pay_history || '{\"period\": \"2027-02\", \"gross\": 4300}' WHERE id = "
                        + SQL_EMPLOYEE);
        narrator.say("plain SQL: the old layout has that period too. Added another, to the JSON column");
        job.checkpoint(Layouts.BOTH);
        narrator.handOver(job, "cutover");
        index.handOver("cutover");
    }

    private void contract(Rig rig, Job job) {
        narrator.showRefusal(job, "contract", job.migration(), "--yes");
        narrator.contract(job);
        expectPeriods(rig, "2027-01", "2027-02");
        String column =
                "SELECT count(*) FROM pg_attribute WHERE attrelid = 'employees'::regclass AND attname = 'pay_history'";
        if (rig.shards().sum(column) != 0) {
            throw new IllegalStateException("contract left employees.pay_history in place");
        }
        narrator.say("contract: employees.pay_history is gone, and the writes go on");
    }

    private static void writeSql(Rig rig, String sql) {
        DirectShards shards = rig.shards();
        try (Connection connection = shards.connect(SQL_EMPLOYEE % shards.count())) {
            DirectShards.execute(connection, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(sql + " failed", e);
        }
    }

    private static void expectPeriods(Rig rig, String... expected) {
        FleetInfo fleet = rig.fleet();
        JsonNode record = new ApiClient(List.of(URI.create(fleet.routers().getFirst())), FleetToken.of(fleet))
                .get(Employees.RECORDS_PATH + SQL_EMPLOYEE, JsonNode.class, Duration.ofSeconds(30));
        if (!record.findValuesAsString("period").equals(List.of(expected))) {
            throw new IllegalStateException(
                    "plain SQL wrote the periods " + List.of(expected) + ", but a router reads " + record);
        }
    }
}
