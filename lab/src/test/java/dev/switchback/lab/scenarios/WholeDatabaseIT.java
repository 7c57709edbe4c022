package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Pgbench;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** pgbench's whole database, with its foreign keys and its table with no key, moves as one group under TPC-B. */
class WholeDatabaseIT extends PortScenario {
    private static final String TRANSACTIONS = "SELECT count(*) FROM pgbench_history";

    @Test
    void noTransactionFailsAtAHandoffAndNoneIsLostWithTheNewServer() {
        pgbench(store(Side.OLD), "--initialize", "--foreign-keys").report();
        operator.run(
                "adopt", cluster.file("dataset.yaml", "{dataset: " + DATASET + ", store: main, group: all}"), "--wait");
        Pgbench clients =
                pgbench(port(), "--no-vacuum", "--protocol=prepared", "--client=3", "--rate=40", "--time=3600");

        operator.run("start", cluster.file("plan.yaml", MoveScenario.byDefaults(migration, DATASET)), "--wait");
        for (int handoffs = 0; handoffs < 3; handoffs++) {
            handOver();
            long before = store(Side.OLD).sum(TRANSACTIONS);
            await("the clients go on", () -> store(Side.OLD).sum(TRANSACTIONS) > before + 20);
        }
        run("verify", "--wait");
        long acknowledged = clients.stop();
        cluster.kill(Side.NEW.server);
        run("rollback", "--detach");
        pgbench(port(), "--no-vacuum", "--transactions=5").report();
        cluster.restartWhatIsDown();

        assertThat(store(Side.OLD).sum(TRANSACTIONS)).isEqualTo(acknowledged + 5);
        assertThat(Stream.of(
                                "abalance) FROM pgbench_accounts",
                                "tbalance) FROM pgbench_tellers",
                                "bbalance) FROM pgbench_branches")
                        .map(total -> store(Side.OLD).sum("SELECT sum(" + total)))
                .containsOnly(store(Side.OLD).sum("SELECT sum(delta) FROM pgbench_history"));
    }

    private Pgbench pgbench(DirectShards database, String... options) {
        return closedAtTheEnd(Pgbench.start(Pgbench.program(cluster.asSuperuser(Side.OLD.store)), database, options));
    }
}
