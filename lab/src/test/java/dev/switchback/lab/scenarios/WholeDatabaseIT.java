package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Pgbench;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** pgbench's whole database, with its foreign keys and its table with no key, moves as one group under TPC-B and a large batch. */
class WholeDatabaseIT extends PortScenario {
    private static final String TRANSACTIONS = "SELECT count(*) FROM pgbench_history";

    @Test
    void noTransactionFailsAtAHandoffAndNoneIsLostWithTheNewServer() {
        pgbench(store(Side.OLD), "--initialize", "--foreign-keys").report();
        store(Side.OLD).execute("CREATE SEQUENCE drawn; CREATE SEQUENCE reset START 700000");
        operator.run(
                "adopt", cluster.file("dataset.yaml", "{dataset: " + DATASET + ", store: main, group: all}"), "--wait");
        Pgbench clients =
                pgbench(port(), "--no-vacuum", "--protocol=prepared", "--client=3", "--rate=40", "--time=3600");

        operator.run("start", cluster.file("plan.yaml", MoveScenario.byDefaults(migration, DATASET)), "--wait");
        for (int handoffs = 0; handoffs < 3; handoffs++) {
            handOver();
            long before = store(Side.OLD).sum(TRANSACTIONS);
            boolean isRolledBack = handoffs == 1;
            if (isRolledBack) {
                port().execute("UPDATE pgbench_accounts SET filler = 'batch' WHERE aid <= 21000");
            }
            await("the clients go on", () -> store(Side.OLD).sum(TRANSACTIONS) > before + 20);
        }
        run("verify", "--wait");
        long acknowledged = clients.stop();
        port().sum("SELECT setval('reset', 1)");
        long drawn = port().sum("SELECT max(nextval('drawn')) FROM generate_series(1, 50000)");
        cluster.kill(Side.NEW.server);
        run("rollback", "--detach");
        assertThat(port().sum("SELECT nextval('reset')")).isBetween(2L, 2_000L);
        assertThat(port().sum("SELECT nextval('drawn')")).isBetween(drawn + 1, drawn + 2_000);
        pgbench(port(), "--no-vacuum", "--transactions=5").report();
        cluster.restartWhatIsDown();

        assertThat(store(Side.OLD).sum(TRANSACTIONS)).isEqualTo(acknowledged + 5);
        assertThat(store(Side.OLD).sum("SELECT count(*) FROM pgbench_accounts WHERE filler = 'batch'"))
                .isEqualTo(21_000);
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
