package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** PostgreSQL's own pgbench, with its built-in TPC-B script, while the accounts' key goes from int to bigint. */
class PgbenchIT extends SameNameScenario {
    private static final Pattern PROCESSED = Pattern.compile("number of transactions actually processed: (\\d+)");

    @Test
    void simpleAndPreparedClientsFailNoTransactionAndTheirTotalsBalance() throws Exception {
        outputOf(pgbench("--initialize", "--foreign-keys"));
        adopt("{dataset: accounts, store: main, tables: {pgbench_accounts: {record_key: [aid]}}}");
        String plan = draft("accounts", "ALTER TABLE pgbench_accounts ALTER aid TYPE bigint");
        SqlSession audit = closedAtTheEnd(new SqlSession(database(), 0));
        List<Process> clients = List.of(tpcB("simple"), tpcB("prepared"));

        forwardBackAndOn(plan, migration, () -> Long.parseLong(audit.text("SELECT count(*) FROM pgbench_history")));

        long processed = 0;
        for (Process client : clients) {
            // The signal by which pgbench ends a timed run: its clients finish their transactions, and it reports.
            outputOf(new ProcessBuilder("sh", "-c", "kill -ALRM " + client.pid()).start());
            String report = outputOf(client);
            assertThat(report).contains("number of failed transactions: 0 ").doesNotContain("error");
            Matcher count = PROCESSED.matcher(report);
            assertThat(count.find()).as(report).isTrue();
            assertThat(Long.parseLong(count.group(1))).isPositive();
            processed += Long.parseLong(count.group(1));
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

    private Process tpcB(String protocol) throws IOException {
        return pgbench(
                "--no-vacuum",
                "--builtin=tpcb-like",
                "--protocol=" + protocol,
                "--client=2",
                "--rate=150",
                "--time=600");
    }

    private Process pgbench(String... options) throws IOException {
        String program;
        try (SqlSession superuser = new SqlSession(cluster.asSuperuser(STORE), 0)) {
            program = superuser.text("SELECT setting || '/pgbench' FROM pg_config WHERE name = 'BINDIR'");
        }
        Process process = new ProcessBuilder(
                        Stream.of(List.of(program), List.of(options), database().urls())
                                .flatMap(List::stream)
                                .toList())
                .redirectErrorStream(true)
                .start();
        closedAtTheEnd(process::destroy);
        return process;
    }

    private static String outputOf(Process process) throws IOException, InterruptedException {
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
