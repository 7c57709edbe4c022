package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.Shards;
import dev.switchback.lab.data.Stores;
import dev.switchback.lab.history.Snapshot.Layouts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The index follows its dataset from two shards to three. */
class SearchMoveIT extends SearchScenario {
    private static final int LINKS = 6;

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(Cluster.SHARDS, 2, 2, Map.of(Side.NEW.store, 3)).withSearch();
    }

    @Override
    String plan() {
        return MoveScenario.unchanged(migration, DATASET);
    }

    @Override
    Stores stores() {
        return Stores.movingTo(cluster.fleet(), Side.NEW.store);
    }

    @Test
    void searchesAreAnsweredThroughEachStepOfAReshard() throws IOException {
        buildIndex();
        records.put(BOB, employee(history("\"no number\""))).expect(201);
        startLoad();

        start("--wait");
        for (String handoff : new String[] {"cutover", "rollback", "cutover"}) {
            run(handoff);
            expectFound("after " + handoff);
            letWritesThrough();
        }
        finish();
        expectFound("after contract");
        letWritesThrough();

        assertThat(operator.run("misfits", INDEX).output()).contains(BOB + " ");
        expectIndexWasInherited();
        records.put(BOB, named("Bob")).expect(200);
        expectPromisesKeptBy(Layouts.NEW, first);
    }

    @Test
    void theyNeedNoNewStoreAndOutlastItsRemoval() {
        buildIndex();
        start("--wait");
        run("cutover");
        try (SqlSession port = new SqlSession(Shards.onPort(cluster.fleet(), DATASET, LINKS), (int) (ANN % LINKS))) {
            port.run(insert(ANN, "[]") + "; UPDATE employees SET name = 'by SQL' WHERE id = " + ANN);
        }
        cluster.kill("other-0", "other-1", "other-2");
        assertThat(nameFound(ANN)).containsExactly("by SQL");

        run("rollback", "--detach");
        expectFound("alone");
        cluster.restartWhatIsDown();
        run("rollback", "--all");
        expectFound("as before");

        expectRecordsIn(first);
    }

    @Test
    void anOldDiskTakesNoWriteOutOfTheIndexOrTheNewStore() {
        buildIndex();
        start("--wait");
        run("cutover");
        expectFound("earlier");
        Runnable restore = cluster.snapshotDisk("main-0");
        await("a write is acknowledged", () -> records.put(ANN, named("later")).status() == 200);
        assertThat(firstNameFound()).containsExactly("later");

        restore.run();
        cluster.restartWhatIsDown();

        assertThat(firstNameFound()).containsExactly("later");
        assertThat(MoveScenario.firstAnswer(() -> records.get(ANN)).body()).contains("later");
        expectRecordsIn(first);
    }

    @Test
    void aContractGoesOnWithoutAnIndexThatGoesDownAsItFollows() {
        buildIndex();
        start("--wait");
        run("cutover");
        verifyAndApprove();
        awaitContractAllowed();
        SqlSession hold = session(Side.NEW);
        hold.run("BEGIN; LOCK switchback_employees.versions IN ROW EXCLUSIVE MODE");
        CompletableFuture<Void> contract = inBackground(() -> run("contract", "--yes"));
        await(
                "the index waits",
                () -> operator.status(INDEX).waiting().toString().contains("pid " + hold.pid()));
        awaitWaitingFor("has yet to take over the index");
        expectFound("by the old store");

        cluster.kill(SERVER);
        hold.close();
        contract.join();
        await("a write is acknowledged", () -> records.put(ANN, named("unseen")).status() == 200);
        cluster.restartWhatIsDown();

        assertThat(firstNameFound()).containsExactly("unseen");
        expectRecordsIn(first);
    }

    /** A busy machine may have had it suspended, and it must then be compared. */
    private void expectIndexWasInherited() throws IOException {
        if (!operator.run("history").output().contains("answers no search")) {
            String comparedAfresh = concreteIndex(first) + " is being caught up";
            for (String agent : List.of("agent-0", "agent-1")) {
                assertThat(Files.readString(cluster.folder().resolve("logs/" + agent + ".log")))
                        .doesNotContain(comparedAfresh);
            }
        }
    }

    private List<String> firstNameFound() {
        return Searches.names(searches.firstAnswer("", Searches.byId(ANN)));
    }

    private void expectFound(String name) {
        assertThat(records.put(ANN, named(name)).status()).isIn(200, 201);
        assertThat(nameFound(ANN)).containsExactly(name);
    }
}
