package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Before cutover, the port's sessions wait while the stores take in an amendment. */
class AmendUnderTrafficIT extends DeployScenario {

    @Test
    void noRequestFailsThoughTheNewStoreIsLateForIt() throws InterruptedException {
        store(Side.OLD)
                .execute(
                        "CREATE TABLE orders (id serial PRIMARY KEY, total int); CREATE TABLE notes (id int PRIMARY KEY)");
        startWholeDatabase();
        SqlSession writer = closedAtTheEnd(new SqlSession(port(), 0));
        SqlSession reader = closedAtTheEnd(new SqlSession(port(), 0));
        Repeater writing = closedAtTheEnd(new Repeater(() -> writer.run("INSERT INTO orders (total) VALUES (1)")));
        Repeater reading = closedAtTheEnd(new Repeater(() -> reader.run("SELECT count(*) FROM orders")));

        port().execute("ALTER TABLE orders ADD memo text");
        run("amend");
        port().execute("ALTER TABLE notes ADD memo text");
        SqlSession report = session(Side.NEW);
        report.run("BEGIN; LOCK notes IN ACCESS SHARE MODE");
        CompletableFuture<Void> amending = inBackground(() -> run("amend"));
        Thread.sleep(Duration.ofSeconds(8));
        assertThat(amending).as("the report holds it up").isNotDone();
        report.run("COMMIT");
        amending.join();

        writing.close();
        reading.close();
        assertThat(store(Side.NEW).sum("SELECT count(*) FROM orders")).isEqualTo(writing.done());
        expectStoresAlike();
    }
}
