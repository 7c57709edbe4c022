package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.doctor.Finding;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The doctor on a fleet whose parts are broken one after another. ShardDoctorTest has a shard's other checks. */
class DoctorIT extends Scenario {
    @Override
    FleetSpec fleetSpec() {
        // Its own, because a shared one remembers the stores that other scenarios defined.
        return new FleetSpec(2, 2, 2, Map.of("other", 1, "spare", 1)).withSearch();
    }

    @Test
    void itNamesWhatIsBrokenBeforeAndAfterAdopt() {
        String dataset =
                cluster.file("notes.yaml", "{dataset: notes, store: other, tables: {notes: {record_key: id}}}");
        assertThat(faults(dataset)).contains("FAILURE other-0 table");
        cluster.shards("other").execute("CREATE TABLE notes (id int PRIMARY KEY)");
        await("it is well", () -> faults(dataset).isEmpty());
        operator.run("adopt", dataset);
        assertThat(operator.run("doctor").output()).contains("2 of 2 are serving", "PostgreSQL", "0 failures");
        assertThat(operator.run("doctor", "--free-disk", "1.5 MiB").output())
                .contains("1536 kB are free", "fix: add disk");

        SqlSession superuser = closedAtTheEnd(new SqlSession(cluster.asSuperuser("other"), 0));
        Web search = SearchServer.of(cluster.fleet()).web();
        superuser.run("ALTER SYSTEM SET fsync = off");
        superuser.run("SELECT pg_reload_conf()");
        superuser.run("REVOKE CREATE ON SCHEMA public FROM " + session("other").text("SELECT current_user"));
        search.call(
                "PUT",
                "/nowhere?wait_for_active_shards=0",
                "{\"settings\": {\"index.routing.allocation.require._name\": \"gone\"}}");
        await(
                "all three are found",
                () -> faults().containsAll(List.of(
                        "FAILURE other-0 fsync", "WARNING other-0 schema_right", "FAILURE search health")));
        assertThat(operator.expect(Operator.REFUSED, "doctor").output()).contains("fix: set fsync = on");
        superuser.run("ALTER SYSTEM RESET fsync");
        superuser.run("SELECT pg_reload_conf()");
        search.call("DELETE", "/nowhere", "");

        cluster.kill("router-1", "agent-1", "main-1");
        cluster.freeze("controller-2");
        assertThat(faults())
                .contains("WARNING router-1 router", "WARNING agent-1 agent", "FAILURE main-1 reachable")
                .anyMatch(fault -> fault.endsWith(" controller"));
        cluster.thaw("controller-2");
        cluster.restartWhatIsDown();
        await("only the warning is left", () -> faults().equals(List.of("WARNING other-0 schema_right")));
        operator.run("doctor");
        operator.expect(Operator.REFUSED, "doctor", "--strict");
    }

    private SqlSession session(String store) {
        return closedAtTheEnd(new SqlSession(cluster.shards(store), 0));
    }

    /** How full this machine's disk is, is not ours to say. */
    private List<String> faults(String... file) {
        OperatorCall call = operator.attempt(Stream.concat(Stream.of("doctor", "-o", "json"), Stream.of(file))
                .toArray(String[]::new));
        return Json.read(call.output().substring(call.output().indexOf('{')), Checkup.class).findings().stream()
                .filter(finding ->
                        finding.level() != Finding.Level.OK && !finding.check().equals("disk"))
                .map(finding -> finding.level() + " " + finding.subject() + " " + finding.check())
                .toList();
    }
}
