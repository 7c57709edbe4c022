package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.cli.Main;
import dev.switchback.lab.data.Resources;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What tells an operator who is not looking at the console: metrics, alerts, the webhook and a watched status. */
class MonitoringIT extends QuillmarkScenario {
    private static final Pattern METRIC = Pattern.compile("\\bswitchback_\\w+");
    /** Only a node with TLS has it, so {@link SecurityIT} looks for it. */
    private static final String TLS_EXPIRY = "switchback_tls_expiry_timestamp_seconds";

    private final Map<String, AutoCloseable> controllers = new HashMap<>();

    @Test
    void everyPanelAndAlertFindsItsMetricsInARealPrometheus(@TempDir Path folder) throws Exception {
        announceTo(closedAtTheEnd(new Receiver()));
        Prometheus prometheus = closedAtTheEnd(new Prometheus(cluster.fleet(), folder));
        sql.run(insert(ANN, PERIOD_TWICE));
        startLoad();
        start("--max-rate", "6");
        prometheus.awaitSeen("switchback_migration_eta_seconds > 0");
        run("throttle", "--max-rate", "unlimited", "--p99", "200ms");
        prometheus.awaitSeen(
                "ALERTS{alertname='SwitchbackBlocked', subject='%s', code='misfits'}".formatted(migration));
        assertThat(operator.run("status", "--why").output())
                .contains("waiting for: misfits", "cutover: blocked by misfits", "keys: " + ANN);
        sql.run(update(ANN, history(1)));
        awaitRestAt(Phase.VERIFIED);
        prometheus.awaitSeen("switchback_migration_shadow_reads{result='same'} > 0");
        run("cutover");
        cluster.kill("agent-1");
        prometheus.awaitSeen("ALERTS{alertname='SwitchbackTrouble', code='agent_silent'}");
        prometheus.awaitSeen("ALERTS{alertname='SwitchbackNodeDown', job='switchback-agent'}");
        prometheus.awaitSeen("switchback_migration_slices{authority='new'} == 32");
        prometheus.awaitSeen("switchback_migration_target_p99_seconds == 0.2");

        List<String> queries = Json.MAPPER
                .readTree(Resources.example("monitoring/dashboard.json"))
                .findValuesAsString("expr");
        assertThat(queries).hasSizeGreaterThan(20);
        queries.forEach(query ->
                prometheus.awaitSeen(query.replace("$migration", migration).replace("$__rate_interval", "1m")));
        assertThat(METRIC.matcher(Resources.example("monitoring/alerts.yml"))
                        .results()
                        .map(MatchResult::group)
                        .filter(name -> !name.equals(TLS_EXPIRY)))
                .hasSizeGreaterThan(10)
                .allSatisfy(name -> assertThat(prometheus.seen(name)).as(name).isNotEmpty());
        assertThat(prometheus.seen("switchback_node_ready")).hasSize(7);
        assertThat(prometheus.seen("ALERTS{alertstate='firing'}")).isEmpty();
        assertThat(Cluster.output(
                        List.of(Programs.find("promtool"), "test", "rules", "src/test/resources/alerts-test.yml")))
                .contains("SUCCESS");
        putTheFleetBack();
    }

    @Test
    void aReceiverThatHangsAndFailsHoldsUpNothingAndHearsEveryStepFromTheNextLeader() throws Exception {
        Receiver receiver = closedAtTheEnd(new Receiver());
        announceTo(receiver);
        sql.run(insert(ANN, PERIOD_TWICE));
        start();
        StringWriter watched = new StringWriter();
        CompletableFuture<Void> watching = inBackground(() -> {
            PrintWriter out = new PrintWriter(watched);
            String[] line = words(
                    "status", migration, "--watch", "--dir", cluster.folder().toString());
            assertThat(Main.run(line, out, out)).isZero();
        });
        await("the watch shows the misfit", () -> watched.toString().contains("blocker (misfits)"));
        await("the misfit is announced", () -> receiver.about(migration).contains("blocked misfits"));
        awaitRestAt(Phase.VERIFY);
        await("all so far is announced", () -> stepsHeardBy(receiver).equals(stepsTaken()));

        receiver.status = Receiver.NEVER_ANSWER;
        sql.run(update(ANN, history(1)));
        awaitRestAt(Phase.VERIFIED);
        run("cutover");
        await("a notice hangs", () -> receiver.heard.size() > receiver.acknowledged.size());
        String hung = receiver.heard.getLast().path("id").asString();
        String leader = cluster.status().leader();
        controllers.get(leader).close();
        receiver.status = 500;
        run("verify");
        List<String> survivors = new ArrayList<>(cluster.fleet().controllers());
        survivors.remove(List.of(CONTROLLERS).indexOf(leader));
        await("the next leader has failed too", () -> cluster.metric(survivors, "switchback_webhook_failing") == 1);
        await("the watch has outlived the leader", () -> watched.toString().contains("next: switchback approve"));
        run("rollback", "--all");
        assertThat(stepsHeardBy(receiver)).doesNotContain("cutover");

        receiver.status = 204;
        await("the misfit's end is announced", () -> receiver.about(migration).contains("cleared misfits"));
        assertThat(stepsHeardBy(receiver)).isEqualTo(stepsTaken()).contains("cutover", "rolled_back");
        assertThat(receiver.about(migration)).containsOnlyOnce("blocked misfits");
        assertThat(receiver.acknowledged)
                .map(notice -> notice.path("id").asString())
                .contains(hung);
        await("the lost leader is announced", () -> receiver.about("").contains("blocked controller_silent"));
        assertThat(receiver.heard)
                .noneMatch(notice -> notice.path("text").asString().contains(Long.toString(ANN)));
        assertThat(controllersLogs()).contains("it answered 500").doesNotContain("secret-path", Receiver.TOKEN);
        watching.join();
        assertThat(watched.toString()).contains("rolled_back");
        putTheFleetBack();
    }

    private List<String> stepsHeardBy(Receiver receiver) {
        return receiver.about(migration).stream()
                .filter(notice -> notice.startsWith("step "))
                .map(notice -> notice.substring("step ".length()))
                .toList();
    }

    private List<String> stepsTaken() {
        return Json.read(operator.run("history", migration, "--output", "json").output(), History.class)
                .entries()
                .stream()
                .map(History.Entry::action)
                .toList();
    }

    private String controllersLogs() throws IOException {
        StringBuilder text = new StringBuilder();
        for (String name : CONTROLLERS) {
            text.append(Files.readString(cluster.folder().resolve("logs/" + name + "-edited.log")));
        }
        return text.toString();
    }

    private void announceTo(Receiver receiver) throws IOException {
        String file = cluster.file("webhook", receiver.webhookFile());
        for (String name : CONTROLLERS) {
            controllers.put(
                    name,
                    closedAtTheEnd(cluster.runInstead(
                            name, command -> command.command().addAll(List.of("--webhook-file", file)))));
        }
        await(
                "the controllers are back",
                () -> operator.attempt("status").output().contains("agents 2/2"));
    }

    private void putTheFleetBack() throws Exception {
        for (AutoCloseable controller : controllers.values()) {
            controller.close();
        }
        cluster.restartWhatIsDown();
    }
}
