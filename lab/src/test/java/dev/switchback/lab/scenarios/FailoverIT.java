package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under load, a shard fails over to a real standby that its URL lists, and then back to one that it does not. */
class FailoverIT extends OperationsScenario {
    private static final String SHARD = "main-0";
    private static final String SPARE = "spare-0";

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(Cluster.SHARDS, 2, 2, Map.of("other", 1, "spare", 1));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void thePromotedStandbyIsFollowedAndReadmitted(boolean move, boolean suspend) {
        moves = move;
        suspends = suspend;
        String own = address("main");
        String spare = address("spare");
        cluster.kill(SPARE);
        Standby standby = Standby.of(cluster, SPARE, SHARD);
        assertThat(blockersOf(Operator.REFUSED, "readdress", SHARD, url(spare)).codes())
                .containsExactly("old_server_answers");
        // The standby first, so that an agent which took any host that answers would fail.
        operator.run("readdress", SHARD, url(spare + "," + own));
        WrappedSql wrapped = closedAtTheEnd(new WrappedSql(cluster, DATASET, Side.values()));
        startLoad();
        start("--wait");
        Version before = putUntilAcknowledged(ANN, 1).version();
        writeUntilCommitted(wrapped, 2);

        cluster.kill(SHARD);
        awaitTrouble("store_unreachable", SHARD);
        standby.promote();
        assertThat(firstAnswer(() -> records.get(ANN)).expect(200).json().findValuesAsString("gross"))
                .containsExactly("2");
        assertThat(putUntilAcknowledged(ANN, 3).version().epoch()).isGreaterThan(before.epoch());
        writeUntilCommitted(wrapped, 4);
        assertThat(payByRouter(ANN)).containsExactly("4");
        awaitRestAt(Phase.VERIFIED);
        run("cutover");

        operator.run("readdress", SHARD, url(spare));
        standby = Standby.of(cluster, SHARD, SPARE);
        putUntilAcknowledged(ANN, 5);
        cluster.kill(SPARE);
        standby.promote();
        awaitTrouble("store_unreachable", SHARD);
        operator.run("readdress", SHARD, url(own));
        assertThat(firstAnswer(() -> records.get(ANN)).expect(200).json().findValuesAsString("gross"))
                .containsExactly("5");
        awaitRestAt(Phase.WINDOW);
        run("rollback");
        run("verify");
        expectPromisesKept(Layouts.BOTH);
        Cluster.output(List.of("rm", "-r", cluster.disk(SPARE)));
        cluster.restartWhatIsDown();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controllersThatAreRestoredToBeforeAReaddressDoNotGoBackToTheFormerPrimary(boolean agentsRestart) {
        putUntilAcknowledged(ANN, 1);
        cluster.kill(SPARE);
        Standby standby = Standby.cutOffFrom(cluster, SPARE, SHARD);
        String backup = cluster.file("backup.json", "");
        operator.run("controllers", "backup", backup);
        cluster.kill(SHARD);
        standby.promote();
        awaitTrouble("store_unreachable", SHARD);
        operator.run("readdress", SHARD, url(address("spare")));
        putUntilAcknowledged(ANN, 2);

        if (agentsRestart) {
            cluster.kill("agent-0", "agent-1");
        }
        restoreControllers(backup);

        await("the state is reconciled", () -> operator.run("history").output().contains("reconciled"));
        assertThat(firstAnswer(() -> records.get(ANN)).expect(200).json().findValuesAsString("gross"))
                .containsExactly("2");
        putUntilAcknowledged(ANN, 3);
        assertThat(payIn(Side.OLD, ANN)).as("the former primary").containsExactly("1");
    }

    private URI first(String store) {
        return URI.create(cluster.shards(store).urls().getFirst());
    }

    private String address(String store) {
        return first(store).getHost() + ":" + first(store).getPort();
    }

    private String url(String hosts) {
        return "postgresql://" + first("main").getUserInfo() + "@" + hosts
                + first("main").getPath();
    }

    private static void writeUntilCommitted(WrappedSql wrapped, int gross) {
        await("SQL on the port commits", () -> {
            try {
                return wrapped.autoCommitted(ANN, update(ANN, history(gross)) + " RETURNING id")
                                .size()
                        == 1;
            } catch (SqlSession.Failure notYet) {
                return false;
            }
        });
    }
}
