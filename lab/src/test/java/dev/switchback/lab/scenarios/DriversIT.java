package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchback.lab.bank.Bank;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.PgBouncer;
import dev.switchback.lab.data.Pgbench;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four unchanged clients write at once, on the port, through a whole move. None retries, and none may see an error. */
class DriversIT extends PortScenario {
    private static final String SOURCES = "src/test/resources/drivers/";
    private static final int GIFTS_A_STEP = 12;
    private static final String MORE_SCHEMA = """
            ; CREATE INDEX ON transfers (payee_id);
            CREATE TYPE mood AS ENUM ('sad', 'glad');
            ALTER TABLE accounts ADD mood mood""";

    /** By the holder of the accounts that it opens. Each stops its client, and gives how many gifts were acknowledged. */
    private final Map<String, Callable<Long>> clients = new LinkedHashMap<>();

    private final List<Callable<?>> watches = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachGoesThroughCutoverRollbackAndDetach(boolean behindPgBouncer) throws Exception {
        adopt(Bank.SCHEMA + MORE_SCHEMA, "{accounts: {record_key: [id]}, transfers: {record_key: [payee_id]}}");
        DirectShards database = behindPgBouncer
                ? closedAtTheEnd(PgBouncer.start(
                                port().urls().getFirst(),
                                "transaction",
                                cluster.folder().getParent()))
                        .database()
                : port();
        // A transaction pooler gives a client no session of its own, for settings and prepared statements.
        startClients(database, !behindPgBouncer);

        awaitGifts();
        startMove();
        for (int handoff = 0; handoff < 4; handoff++) {
            awaitGifts();
            handOver();
        }
        // From the old store, since a detach after cutover ends the transactions that are open on the new one.
        awaitGifts();
        run("rollback", "--detach");
        awaitGifts();

        for (var client : clients.entrySet()) {
            long acknowledged = client.getValue().call();
            assertThat(giftsOf(client.getKey())).as(client.getKey()).isEqualTo(acknowledged);
        }
        assertThat(store(Side.OLD).sum(Bank.UNBALANCED)).isZero();
    }

    private void startClients(DirectShards database, boolean ownSession) throws IOException {
        String url = database.urls().getFirst();
        startProgram("psycopg", Programs.pythonWithPsycopg(), SOURCES + "gifts.py", url, "" + ownSession);
        startProgram("node", Programs.find("node"), SOURCES + "gifts.js", url, "" + ownSession);

        Pgbench pgbench = closedAtTheEnd(Pgbench.start(
                Pgbench.program(cluster.asSuperuser("main")),
                database,
                "--no-vacuum",
                "--file=" + SOURCES + "gifts.sql",
                "--protocol=" + (ownSession ? "prepared" : "extended"),
                "--client=2",
                "--rate=50",
                "--time=3600"));
        clients.put("pgbench", pgbench::stop);
        watches.add(() -> pgbench.process().isAlive() ? "" : pgbench.report());

        Bank bank = closedAtTheEnd(new Bank(database.jdbcUrl(0) + (ownSession ? "" : "&prepareThreshold=0")));
        Repeater hibernate = closedAtTheEnd(new Repeater(
                () -> bank.gift(1 + ThreadLocalRandom.current().nextInt(Bank.FOUNDERS), "hibernate", 11)));
        clients.put("hibernate", () -> {
            hibernate.close();
            return hibernate.done();
        });
        watches.add(hibernate::done);
    }

    private void startProgram(String holder, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment()
                .put(
                        "NODE_PATH",
                        Path.of("../.cache/node-postgres/node_modules")
                                .toAbsolutePath()
                                .toString());
        Process process = builder.start();
        closedAtTheEnd(process::destroy);
        Callable<Long> stop = () -> {
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as("%s: %s", holder, output).isZero();
            return Long.parseLong(output.strip());
        };
        clients.put(holder, stop);
        watches.add(() -> process.isAlive() ? 0 : stop.call());
    }

    private void awaitGifts() {
        for (String holder : clients.keySet()) {
            long wanted = giftsOf(holder) + GIFTS_A_STEP;
            await(holder + " has made " + wanted + " gifts", () -> {
                watches.forEach(watch -> assertThatCode(watch::call).doesNotThrowAnyException());
                return giftsOf(holder) >= wanted;
            });
        }
    }

    private long giftsOf(String holder) {
        return store(Side.OLD)
                .sum("SELECT count(*) FROM accounts a JOIN transfers ON payee_id = a.id WHERE holder = '%s'"
                        .formatted(holder));
    }
}
