package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.operator.Members;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Marked values are made to fail in each store and on each path, and then looked for in all that the fleet said. */
class LeaksIT extends SearchScenario {
    private static final String MARK = "pLaNtEd";
    private static final String BAD_PAY = "[{\"period\": \"" + MARK + "\", \"gross\": \"" + MARK + "\"}]";
    private static final String TWICE = PERIOD_TWICE.replace("2027-01", MARK);

    private final Leaks leaks = new Leaks();

    @Test
    void aSplitAndAnIndexKeepRecordsToThemselves() throws IOException {
        records.put(ANN, marked(BAD_PAY)).expect(201);
        records.put(BOB, marked(TWICE)).expect(201);
        operator.attempt("plan", firstPlanFile());
        operator.expect(DIFFERENCES, "start", firstPlanFile(), "--wait");
        String split = cluster.file("split.yaml", examplePlan("quillmark/split-pay-history.yaml"));
        operator.attempt("plan", split);
        operator.expect(DIFFERENCES, "start", split, "--wait");
        refused("cutover");
        lookAround();

        records.put(ANN, marked("[]")).expect(200);
        records.put(BOB, marked("[]")).expect(200);
        run("repair");
        run("cutover");
        failWrite(422, marked(BAD_PAY));
        failWrite(422, marked(TWICE));
        failWrite(422, "{\"id\": \"" + MARK + "\"}");
        failWrite(422, "{\"pay_history\": " + BAD_PAY + "}");
        failWrite(400, "{\"name\": " + MARK + "}");

        expectNoLeak(List.of("invalid input syntax for type numeric", "failed to parse field"));
    }

    @Test
    void aMoveKeepsRecordsToItselfThoughATriggerQuotesThem() throws IOException {
        operator.run("start", cluster.file("move.yaml", MoveScenario.unchanged(migration, DATASET)), "--wait");
        String veto = """
                CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN IF NEW.name LIKE 'p%' THEN RAISE 'not for %', NEW.name; END IF; RETURN NEW; END $$;
                CREATE TRIGGER veto BEFORE INSERT OR UPDATE ON employees FOR EACH ROW EXECUTE FUNCTION veto();
                ALTER TABLE employees ENABLE ALWAYS TRIGGER veto""";
        cluster.shards("other").execute(veto);
        records.put(ANN, marked("[]")).expect(201);
        operator.expect(DIFFERENCES, "verify", migration);
        refused("cutover");
        lookAround();

        cluster.shards().execute(veto);
        assertThat(records.put(BOB, marked("[]")).expect(422).body())
                .as("an application hears what its own trigger says")
                .contains("not for " + MARK);
        expectNoLeak(List.of("misfits"));
    }

    private static String marked(String pay) {
        return "{\"name\": \"" + MARK + "\", \"pay_history\": " + pay + "}";
    }

    private void failWrite(int status, String record) {
        leaks.add("replies", records.put(ANN, record).expect(status).body());
    }

    private void lookAround() {
        operator.run("status");
        operator.run("status", "--output", "json");
        operator.run("history");
        leaks.add(
                "backup", cluster.client(cluster.fleet().controllers()).get(Members.BACKUP, JsonNode.class, PATIENCE));
    }

    private void expectNoLeak(List<String> reasonsShown) throws IOException {
        lookAround();
        FleetInfo fleet = cluster.fleet();
        Stream.of(fleet.controllers(), fleet.agents(), fleet.routers())
                .flatMap(List::stream)
                .map(node -> Records.send(HttpRequest.newBuilder(URI.create(node + "/metrics"))))
                .forEach(reply -> leaks.add("metrics", reply.join().body()));
        operator.calls().forEach(call -> leaks.add("commands", call.output()));
        leaks.addFilesOf(cluster.folder()).expect("data/controller-0", migration);
        reasonsShown.forEach(reason -> leaks.expect("commands", reason));

        String password =
                URI.create(cluster.shards().urls().getFirst()).getUserInfo().split(":", 2)[1];
        assertThat(Stream.of(MARK, password, FleetToken.of(fleet)).flatMap(planted -> leaks.where(planted).stream()))
                .isEmpty();
    }
}
