package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The steps of docs/upgrading.md, on a scenario whose cluster runs {@link Release#LAST} and is under load. */
final class RollingUpgrade {
    private static final List<String> ROLES = List.of("controller", "agent", "router");

    private final QuillmarkScenario scenario;
    private final Cluster cluster;
    private final List<String> servers;
    private final List<String> nodes;
    private final Set<String> upgraded = new HashSet<>();

    /** The servers are restarted in turn, one in each mixed state. */
    RollingUpgrade(QuillmarkScenario scenario, String... servers) {
        this.scenario = scenario;
        this.servers = List.of(servers);
        cluster = scenario.cluster;
        String leader = cluster.status().leader();
        nodes = cluster.fleet().processes().stream()
                .filter(process -> ROLES.contains(process.role()))
                .sorted(Comparator.comparingInt((FleetProcess node) -> ROLES.indexOf(node.role()))
                        .thenComparing(node -> node.name().equals(leader)))
                .map(FleetProcess::name)
                .toList();
    }

    /** From a slow copy to a rollback. The operator gives no command meanwhile, and plain SQL writes too. */
    void duringTheCopy() {
        scenario.start("--max-rate", "1");
        scenario.awaitStatus("it copies", status -> status.phase() == Phase.BACKFILL && status.copiedRecords() > 0);
        SqlApplication payroll = scenario.closedAtTheEnd(new SqlApplication(
                cluster.shards(),
                n -> QuillmarkScenario.insert(-100 + n % 100, QuillmarkScenario.history(n))
                        + " ON CONFLICT (id) DO UPDATE SET pay_history = excluded.pay_history"));
        int controllers = Scenario.CONTROLLERS.length;
        long began = System.nanoTime();
        Map<String, Long> earlierFailures = scenario.load.failures();
        nodes.subList(0, controllers).forEach(this::upgrade);
        // What ended before was served by the earlier release alone, which is not under test.
        assertThat(scenario.load.exchanges())
                .filteredOn(exchange -> exchange.done() - began >= 0)
                .isNotEmpty()
                .filteredOn(Exchange::failed)
                .isEmpty();
        assertThat(scenario.load.failures()).as("searches too").isEqualTo(earlierFailures);
        nodes.subList(controllers, nodes.size()).forEach(this::upgrade);
        payroll.stop();
        assertThat(scenario.status().phase()).isEqualTo(Phase.BACKFILL);

        scenario.operator.use(Operator.Program.THIS_BUILD);
        scenario.run("throttle", "--max-rate", "unlimited");
        scenario.awaitStatus("the copy has ended", status -> !status.busy());
        scenario.run("verify");
        scenario.awaitStatus(
                "no gate refuses cutover", status -> status.blockers().isEmpty());
        scenario.run("cutover");
        scenario.letWritesThrough();
        scenario.run("rollback");
    }

    /**
     * From the window to the window, with a store's crash and a rollback in every mixed state. The manual allows no
     * cutover meanwhile, but without one there would be nothing to roll back in the next state.
     */
    void rollingBackAfterEachNode() {
        scenario.startAndCutOver();
        int states = 0;
        for (String node : nodes) {
            if (node.equals(nodes.get(Scenario.CONTROLLERS.length - 1))) {
                putAnUpgradedControllerInTheLead(node);
                crashAndRollBack(states++);
            }
            upgrade(node);
            crashAndRollBack(states++);
        }
        scenario.operator.use(Operator.Program.THIS_BUILD);
    }

    /** From the window to the window, with no command in between. */
    void stayingCutOver() {
        scenario.startAndCutOver();
        int slices = scenario.status().slicesCutOver();
        nodes.forEach(this::upgrade);
        scenario.operator.use(Operator.Program.THIS_BUILD);
        assertThat(scenario.status().slicesCutOver()).isEqualTo(slices);
    }

    private void crashAndRollBack(int state) {
        scenario.operator.use(state % 2 == 0 ? Operator.Program.THIS_BUILD : Release.LAST::run);
        String server = servers.get(state % servers.size());
        cluster.kill(server);
        expectTheReleases();
        cluster.restartWhatIsDown();
        scenario.letWritesThrough();
        scenario.run("rollback");
        assertThat(scenario.status().slicesCutOver()).isZero();
        expectEveryShardWritten();
        scenario.awaitStatus("it rests", status -> !status.busy());
        scenario.run("verify");
        scenario.run("cutover");
        scenario.letWritesThrough();
        expectTheReleases();
    }

    /** The earlier one then follows, and must read what the upgraded leader logs. */
    private void putAnUpgradedControllerInTheLead(String earlier) {
        cluster.stop(earlier);
        scenario.awaitStatus("another controller leads", _ -> true);
        Release.LAST.restartWhatIsDown(cluster);
        assertThat(cluster.status().leader()).isIn(upgraded);
    }

    private void upgrade(String node) {
        expectTheReleases();
        cluster.stop(node);
        cluster.restartWhatIsDown();
        upgraded.add(node);
        expectEveryShardWritten();
    }

    private void expectEveryShardWritten() {
        scenario.letWritesThrough();
        for (int shard = 0; shard < cluster.shards().count(); shard++) {
            long id = QuillmarkScenario.ANN + shard;
            Scenario.await(
                    "record " + id + " is written with " + upgraded + " upgraded",
                    () -> scenario.records
                                    .put(id, QuillmarkScenario.employee("[]"))
                                    .status()
                            < 300);
        }
    }

    /** A node that had stopped would be started again as an upgraded one, and nobody would know. */
    private void expectTheReleases() {
        assertThat(Fleet.info(cluster.folder()).processes().stream().map(FleetProcess::name))
                .containsAll(nodes);
        assertThat(nodes)
                .filteredOn(node -> !Release.LAST.runs(cluster, node))
                .containsExactlyInAnyOrderElementsOf(upgraded);
    }
}
