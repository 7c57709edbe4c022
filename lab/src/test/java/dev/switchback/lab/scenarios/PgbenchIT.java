package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.Pgbench;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** PostgreSQL's own pgbench, with its built-in TPC-B script, while the accounts' key goes from int to bigint. */
class PgbenchIT extends SameNameScenario {
    @Test
    void simpleAndPreparedClientsFailNoTransactionAndTheirTotalsBalance() {
        pgbench("--initialize", "--foreign-keys").report();
        adopt("{dataset: accounts, store: main, tables: {pgbench_accounts: {record_key: [aid]}}}");
        String plan = draft("accounts", "ALTER TABLE pgbench_accounts ALTER aid TYPE bigint");
        SqlSession audit = closedAtTheEnd(new SqlSession(database(), 0));
        List<Pgbench> clients = List.of(tpcB("simple"), tpcB("prepared"));

        forwardBackAndOn(plan, migration, () -> Long.parseLong(audit.text("SELECT count(*) FROM pgbench_history")));

        long processed = 0;
        for (Pgbench client : clients) {
            long own = client.stop();
            assertThat(own).isPositive();
            processed += own;
        }
        assertThat(database().sum("SELECT count(*) FROM pgbench_history")).isEqualTo(processed);
        assertThat(Stream.of(
                                "abalance) FROM pgbench_accounts",
                                "tbalance) FROM pgbench_tellers",
                                "bbalance) FROM pgbench_branches")
                        .map(total -> database().sum("SELECT sum(" + total)))
                .containsOnly(database().sum("SELECT sum(delta) FROM pgbench_history"));
        assertThat(audit.text("SELECT pg_typeof(aid) FROM pgbench_accounts LIMIT 1"))
                .isEqualTo("bigint");
        assertThat(audit.texts("SELECT conname FROM pg_constraint WHERE contype = 'f' AND convalidated"))
                .hasSize(5);
    }

    private Pgbench tpcB(String protocol) {
        return pgbench(
                "--no-vacuum",
                "--builtin=tpcb-like",
                "--protocol=" + protocol,
                "--client=2",
                "--rate=150",
                "--time=600");
    }

    private Pgbench pgbench(String... options) {
        return closedAtTheEnd(Pgbench.start(Pgbench.program(cluster.asSuperuser(STORE)), database(), options));
    }
}
