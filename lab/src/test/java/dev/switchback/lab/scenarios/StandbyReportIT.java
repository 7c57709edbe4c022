package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report on a standby has its snapshot from before {@code start}, and comes to the table only after {@code cutover}. */
class StandbyReportIT extends SameNameScenario {
    private static final String SPARE = "spare-0";

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(1, 1, 1, Map.of(STORE, 1, "spare", 1));
    }

    @AfterEach
    void doAwayWithTheStandby() {
        cluster.kill(SPARE);
        Cluster.output(List.of("rm", "-r", cluster.disk(SPARE)));
        cluster.restartWhatIsDown();
        cluster.asSuperuser(STORE).execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNamesAreSwappedOnlyOnceItHasEnded(boolean hasSlot) {
        SqlSession sql = closedAtTheEnd(new SqlSession(database(), 0));
        sql.run("""
                CREATE TABLE tickets (id integer PRIMARY KEY, cents integer);
                INSERT INTO tickets SELECT generate_series(1, 50), 300""");
        adopt("{dataset: tickets, store: main, tables: {tickets: {record_key: [id]}}}");
        SqlSession primary = closedAtTheEnd(new SqlSession(cluster.asSuperuser(STORE), 0));
        cluster.kill(SPARE);
        Standby.copied(cluster, SPARE, STORE + "-0");
        SqlSession report = closedAtTheEnd(new SqlSession(cluster.asSuperuser("spare"), 0));
        if (hasSlot) {
            primary.run("SELECT pg_create_physical_replication_slot('reports')");
            report.run("ALTER SYSTEM SET primary_slot_name = 'reports'");
        }
        report.run("ALTER SYSTEM SET hot_standby_feedback = on");
        report.run("ALTER SYSTEM SET wal_receiver_status_interval = 1");
        report.run("SELECT pg_reload_conf()");
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        String feedback = hasSlot
                ? "SELECT 1 FROM pg_replication_slots WHERE xmin IS NOT NULL"
                : "SELECT 1 FROM pg_stat_replication WHERE backend_xmin IS NOT NULL";
        await("the standby gives feedback", () -> !primary.texts(feedback).isEmpty());
        String plan = draft("tickets", "ALTER TABLE tickets ALTER cents TYPE bigint");
        operator.run(
                "start",
                cluster.file("plan.yaml", plan.replaceFirst("migration: .*", "migration: " + migration)),
                "--wait");

        operator.run("cutover", migration, "--no-wait");

        awaitStatus(
                "status names the standby",
                status -> status.waiting().toString().contains(hasSlot ? "slot reports" : "the standby"));
        assertThat(report.text("SELECT count(*) FROM tickets")).isEqualTo("50");
        report.run("COMMIT");
        await(
                "the names are swapped",
                () -> sql.text("SELECT pg_typeof(cents) FROM tickets LIMIT 1").equals("bigint"));
        run("rollback", "--all");
    }
}
