package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.search.SearchReply;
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
    LayoutStores stores() {
        return LayoutStores.movingTo(cluster.fleet(), Side.NEW.store);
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
        assertThat(searches.search(Searches.byId(BOB)).response().headers().firstValue(SearchReply.INCOMPLETE_HEADER))
                .hasValue("1");
        records.put(BOB, named("Bob")).expect(200);
        assertThat(searches.search(Searches.byId(BOB)).response().headers().firstValue(SearchReply.INCOMPLETE_HEADER))
                .hasValue("0");
        expectPromisesKeptBy(Layouts.NEW, first);
    }

    @Test
    void theyWaitForASilentNewStoreAndOutlastItsRemoval() {
        buildIndex();
        start("--wait");
        run("cutover");
        try (SqlSession port =
                new SqlSession(DirectShards.onPort(cluster.fleet(), DATASET, LINKS), (int) (ANN % LINKS))) {
            port.run(insert(ANN, "[]") + "; UPDATE employees SET name = 'by SQL' WHERE id = " + ANN);
        }
        assertThat(nameFound(ANN)).containsExactly("by SQL");
        cluster.kill("other-0", "other-1", "other-2");
        assertThat(searches.begin("", Searches.byId(ANN)).join().expect(503).body())
                .contains("rollback --detach");
        assertThat(Searches.names(searches.firstAnswer("?consistency=eventual", Searches.byId(ANN))))
                .containsExactly("by SQL");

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
        SqlSession hold = session(Side.NEW);
        CompletableFuture<Void> contract = contractUntilTheIndexWaitsFor(hold);
        expectFound("by the old store");

        cluster.kill(SERVER);
        hold.close();
        contract.join();
        await("a write is acknowledged", () -> records.put(ANN, named("unseen")).status() == 200);
        cluster.restartWhatIsDown();

        assertThat(firstNameFound()).containsExactly("unseen");
        expectRecordsIn(first);
    }

    @Test
    void theLastKeyDeletedBeforeTheMoveIsFoundOnceItIsWrittenAgain() {
        buildIndex();
        // The copy ends at the last record, so the new store never hears of this key, and uses its counter again.
        long id = Long.parseLong(session(0).text("SELECT max(id) FROM employees"));
        session(0).run("DELETE FROM employees WHERE id = " + id);
        start("--wait");
        run("cutover");

        records.put(id, named("back")).expect(201);

        assertThat(Searches.names(searches.firstAnswer("", Searches.byId(id)))).containsExactly("back");
    }

    @Test
    void thePortAcknowledgesWritesOfAShardThatTheMoveHasYetToReach() {
        buildIndex();
        SqlSession port = closedAtTheEnd(
                new SqlSession(DirectShards.onPort(cluster.fleet(), DATASET, LINKS), (int) (ANN % LINKS)));
        SqlSession hold = session((int) (ANN % Cluster.SHARDS));
        hold.run("BEGIN; LOCK employees IN ROW EXCLUSIVE MODE");
        start();
        awaitWaitingFor("pid " + hold.pid());

        port.run(insert(ANN, "[]") + "; UPDATE employees SET name = 'by SQL' WHERE id = " + ANN);

        assertThat(firstNameFound()).containsExactly("by SQL");
    }

    @Test
    void aContractCanLeaveAnOldShardThatDiesBeforeTheIndexHasFollowed() {
        buildIndex();
        start("--wait");
        run("cutover");
        SqlSession hold = session(Side.NEW);
        CompletableFuture<Void> contract = contractUntilTheIndexWaitsFor(hold);
        expectFound("by the old store");

        cluster.kill("main-0");
        hold.close();
        await(
                "the other links have contracted",
                () -> operator.attempt("contract", migration, "--yes", "--leave-old-store")
                                .exitCode()
                        == 0);
        contract.join();

        assertThat(firstNameFound()).containsExactly("by the old store");
        await("a write is acknowledged", () -> records.put(ANN, named("alone")).status() == 200);
        assertThat(firstNameFound()).containsExactly("alone");
        // The clean-up needs every server.
        cluster.restartWhatIsDown();
    }

    @Test
    void noSearchMissesWhatChangesInTheNewStoreWithNoWrite() {
        cluster.shards().execute("""
                CREATE TYPE kind AS ENUM ('flat', 'hourly');
                CREATE TABLE fees (id int PRIMARY KEY, kind kind) PARTITION BY RANGE (id);
                CREATE TABLE fees_low PARTITION OF fees FOR VALUES FROM (0) TO (10)""");
        String function = "CREATE FUNCTION has_kind(kind) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 IS NOT NULL";
        cluster.shards().execute(function);
        session(0).run("INSERT INTO fees VALUES (6, 'flat')");
        operator.run("adopt", cluster.file("fees.yaml", """
                {dataset: fees, store: main, placement: {column: id, rule: modulo}, tables: {fees: {record_key: [id]}}}"""));
        operator.run("start", cluster.file("fees-index.yaml", """
                migration: %s
                dataset: fees
                index: {name: fees, store: search, settings: {number_of_replicas: 0}, mappings: {dynamic: false}, document: 'SELECT *, has_kind(kind) FROM record'}
                """.formatted(first)), "--wait");
        operator.run("start", cluster.file("fees-move.yaml", MoveScenario.unchanged(migration, "fees")), "--wait");
        run("cutover");
        Searches fees = new Searches(cluster.router(0, "fees"), "fees");

        cluster.shards(Side.NEW.store).execute("""
                CREATE TABLE fees_high (LIKE fees); INSERT INTO fees_high SELECT 12, 'hourly' WHERE EXISTS (TABLE fees);
                ALTER TABLE fees ATTACH PARTITION fees_high FOR VALUES FROM (10) TO (20)""");
        assertThat(Searches.documents(fees.firstAnswer("", Searches.EVERYTHING)))
                .containsOnlyKeys("6", "12");

        cluster.shards(Side.NEW.store).execute("ALTER TYPE kind RENAME VALUE 'flat' TO 'fixed'");
        assertThat(fees.begin("", Searches.byId(6)).join().expect(503).body()).contains("until amend has carried it");
        run("amend");
        assertThat(fees.firstAnswer("", Searches.byId(6)).body()).contains("fixed");

        verifyAndApprove();
        assertThat(operator.attempt("contract", migration, "--yes").toString()).contains("bad_document", "has_kind");
        cluster.shards(Side.NEW.store).execute(function);
        awaitContractAllowed();
    }

    private CompletableFuture<Void> contractUntilTheIndexWaitsFor(SqlSession hold) {
        verifyAndApprove();
        awaitContractAllowed();
        hold.run("BEGIN; LOCK switchback_employees.versions IN ROW EXCLUSIVE MODE");
        CompletableFuture<Void> contract = inBackground(() -> run("contract", "--yes"));
        await(
                "the index waits",
                () -> operator.status(INDEX).waiting().toString().contains("pid " + hold.pid()));
        awaitWaitingFor("has yet to take over the index");
        return contract;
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
