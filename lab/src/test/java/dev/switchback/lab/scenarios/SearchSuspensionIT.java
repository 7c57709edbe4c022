package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.scenarios.SearchRelay.Rule;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes go on without a layout that is down, and no search shows that they did. */
class SearchSuspensionIT extends SearchScenario {
    private static final long ON_SHARD_1 = ANN + 1;

    @BeforeEach
    void addAnn() {
        records.put(ANN, named("Ann")).expect(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWriteFailsWhileTheClusterIsDownInTheMiddleOfACopy(boolean dies) {
        buildIndex();
        startLoad();
        start("--max-rate", "50");
        awaitStatus("every shard copies", status -> status.phase() == Phase.BACKFILL && status.copiedRecords() > 0);

        if (dies) {
            cluster.kill(SERVER);
        } else {
            cluster.freeze(SERVER);
        }
        records.put(ANN, named("Anna")).expect(200);
        expectSuspended(first, migration);
        assertThat(refused("cutover").codes()).contains("suspended");
        assertThat(cluster.status().troubles().toString()).contains("suspended", "one copy");
        run("throttle", "--max-rate", "unlimited");
        if (dies) {
            cluster.restartWhatIsDown();
        } else {
            cluster.thaw(SERVER);
        }

        assertThat(firstAnswer("")).containsExactly("Anna");
        awaitRestAt(Phase.VERIFIED);
        run("cutover");
        expectPromisesKeptBy(first, migration);
        expectOnlySearchesFailed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueuedWriteWaitsForNoLayoutAndTheNextSearchShowsIt(boolean inARebuild) {
        SearchRelay relay = relay();
        buildIndex();
        if (inARebuild) {
            String queued = cluster.file("queued.yaml", plan() + "acknowledge: queued\n");
            assertThat(operator.run("plan", queued).output()).contains("has queued it");
            operator.run("start", queued, "--wait");
        }
        assertThat(operator.status(INDEX).notes().toString()).contains("has queued it");

        // So that no suspension can let the write through.
        cluster.freeze(CONTROLLERS);
        try (Rule held = relay.hold(call -> call.writes(INDEX + "-.*", ANN))) {
            records.put(ANN, named("Anna")).expect(200);
            held.awaitCalls(1);
        }
        cluster.thaw(CONTROLLERS);
        assertThat(firstAnswer("")).containsExactly("Anna");
    }

    @Test
    void aLayoutThatAnswersPingsIsSuspendedOnlyOnceItHoldsAWrite() {
        SearchRelay relay = relay();
        buildIndex();

        try (Rule pings = relay.answer(call -> call.path().contains("/_stats/flush"), relay::pass);
                Rule _ = relay.hold(call -> call.path().contains("/_bulk"))) {
            // At most ten a second, so these take longer than a silent layout is given.
            await("it has been slow for a while", () -> pings.calls() >= 35 || isSuspended(first));
            assertThat(isSuspended(first)).isFalse();

            sql.run("UPDATE employees SET name = 'Anna' WHERE id = " + ANN);
            await("the write has been held for too long", () -> isSuspended(first));
        }
        assertThat(firstAnswer("")).containsExactly("Anna");
    }

    @Test
    void searchesRollBackOffABlockedLayoutAndNeverOntoOne() {
        buildIndex();
        startLoad();
        startAndCutOver();

        blockWrites(first, true);
        records.put(ANN, named("Anna")).expect(200);
        expectSuspended(first);
        assertThat(nameFound(ANN)).containsExactly("Anna");
        assertThat(refused("rollback", "--all").codes()).containsExactly("suspended");
        load.mark("rollback onto it");
        assertThat(operator.run("rollback", migration, "--no-wait").output())
                .contains("once it is no longer suspended");
        for (String name : List.of("Annie", "Anna")) {
            records.put(ANN, named(name)).expect(200);
            Records.Reply found = searches.search(Searches.byId(ANN));
            assertThat(found.layout()).isEqualTo(migration);
            assertThat(Searches.names(found)).containsExactly(name);
            assertThat(indexes(INDEX)).containsExactly(concreteIndex(migration));
            letWritesThrough();
        }
        blockWrites(first, false);
        awaitRestAt(Phase.VERIFIED);
        assertThat(indexes(INDEX)).containsExactly(concreteIndex(first));
        assertThat(nameFound(ANN)).containsExactly("Anna");
        awaitAttached();
        run("cutover");

        load.mark("rollback off it");
        blockWrites(migration, true);
        records.put(ANN, named("Anne")).expect(200);
        expectSuspended(migration);
        searches.begin("", "{}").join().expect(503);
        await("the stable alias is shut", () -> indexes(INDEX).size() == 2);
        run("rollback");
        assertThat(indexes(INDEX)).containsExactly(concreteIndex(first));
        assertThat(nameFound(ANN)).containsExactly("Anne");

        blockWrites(migration, false);
        assertThat(firstAnswer("?layout=" + migration)).containsExactly("Anne");
        awaitRestAt(Phase.VERIFIED);
        expectPromisesKeptBy(first, migration);
        expectOnlySearchesFailed();
    }

    @Test
    void aDeletedOnlyLayoutIsReplacedByARebuildWithWritesGoingOn() {
        buildIndex();
        openSearch.call("DELETE", "/" + concreteIndex(first), "");
        records.put(ANN, named("Anna")).expect(200);
        await("it is suspended", () -> isSuspended(first));
        expectSuspended(first);
        cluster.kill("agent-0", "agent-1");
        cluster.restartWhatIsDown();

        startAndCutOver();
        assertThat(nameFound(ANN)).containsExactly("Anna");
        finish();
        expectRecordsIn(migration);
    }

    @Test
    void aDocumentThatCanNoLongerRunSuspendsItsLayoutUntilItCan() {
        cluster.shards().execute("CREATE FUNCTION shown(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1'");
        operator.run(
                "start",
                cluster.file("first.yaml", firstPlan().replace("id, name,", "id, shown(name) AS name,")),
                "--wait");

        cluster.shards().execute("ALTER FUNCTION shown RENAME TO hidden");
        records.put(ANN, named("Anna")).expect(200);
        await("it is suspended", () -> isSuspended(first));
        expectSuspended(first);
        assertThat(operator.status(INDEX).blockers().toString()).contains("shown");

        cluster.shards().execute("ALTER FUNCTION hidden RENAME TO shown");
        assertThat(firstAnswer("")).containsExactly("Anna");
    }

    @Test
    void withNoControllerOrNoFirstShardNoWriteOfARebuildIsAcknowledgedWithoutTheLayout() {
        buildIndex();
        start("--wait");
        String old = concreteIndex(first);
        cluster.freeze(CONTROLLERS);
        blockWrites(old, "true");
        expectWritesToEndRefused();

        cluster.freeze("main-0");
        cluster.thaw(CONTROLLERS);
        await("the step is committed", () -> isSuspended(first));
        expectWritesToEndRefused();

        cluster.thaw("main-0");
        await("writes go on", () -> records.put(ON_SHARD_1, named("Bob")).status() == 200);
        // From here on, neither is needed.
        cluster.freeze(CONTROLLERS);
        cluster.freeze("main-0");
        records.put(ON_SHARD_1, named("Bo")).expect(200);
        cluster.thaw("main-0");
        cluster.thaw(CONTROLLERS);

        blockWrites(first, false);
        awaitAttached();
        assertThat(nameFound(ON_SHARD_1)).containsExactly("Bo");
    }

    @Test
    void aLayoutThatTakesWritesAgainAnswersNothingUntilItHasBeenRefreshed() {
        SearchRelay relay = relay();
        buildIndex();
        String index = concreteIndex(first);
        WrappedSql wrapped = closedAtTheEnd(new WrappedSql(cluster, DATASET, Side.OLD));
        blockWrites(first, true);
        wrapped.inTransaction(ANN, "UPDATE employees SET name = 'Anna' WHERE id = " + ANN);
        await("it is suspended", () -> isSuspended(first));
        expectSuspended(first);

        await(
                "the shard knows",
                () -> sql.text("SELECT suspended FROM switchbackix_employees.layouts")
                        .equals("t"));
        try (Rule _ = relay.answer(call -> call.is(index, "_refresh"), _ -> SearchRelay.UNAVAILABLE)) {
            blockWrites(first, false);
            await(
                    "writers wait for it again",
                    () -> sql.text("SELECT suspended FROM switchbackix_employees.layouts")
                            .equals("f"));
            expectSuspended(first);
        }
        assertThat(firstAnswer("?consistency=eventual")).containsExactly("Anna");
    }

    @Test
    void pastTheBoundNothingIsKeptAndTheLayoutIsComparedAfresh() {
        buildIndex();
        records.put(BOB, named("Bob")).expect(201);
        assertThat(nameFound(BOB)).containsExactly("Bob");
        blockWrites(first, true);
        records.put(ANN, named("Anna")).expect(200);
        records.delete(BOB).expect(204);

        // In place of so many writes.
        sql.run(
                "INSERT INTO switchbackix_employees.outbox SELECT layout, %d + 2 * n, 1, 1 FROM switchbackix_employees.layouts, generate_series(10, 100020) n"
                        .formatted(ANN));
        await(
                "the outbox is emptied",
                () -> sql.text("SELECT count(*) FROM switchbackix_employees.outbox")
                        .equals("0"));
        collectTombstoneOf(BOB);
        blockWrites(first, false);

        assertThat(firstAnswer("")).containsExactly("Anna");
        assertThat(nameFound(BOB)).isEmpty();
        expectRecordsIn(first);
    }

    private void blockWrites(String layout, boolean blocked) {
        blockWrites(concreteIndex(layout), String.valueOf(blocked));
    }

    private void blockWrites(String indexes, String blocked) {
        openSearch.call("PUT", "/" + indexes + "/_settings", "{\"index.blocks.write\": " + blocked + "}");
    }

    private void expectWritesToEndRefused() {
        await("a write is refused untried", () -> {
            Records.Reply reply = records.put(ON_SHARD_1, named("Bob"));
            assertThat(reply.status()).as(reply.body()).isIn(503, 504);
            return reply.body().contains("mirror_unavailable");
        });
    }

    private void expectSuspended(String... layouts) {
        for (String layout : layouts) {
            assertThat(isSuspended(layout)).as(layout).isTrue();
            for (String more : List.of("", "&consistency=eventual")) {
                assertThat(searches.begin("?layout=" + layout + more, "{}")
                                .join()
                                .expect(503)
                                .body())
                        .contains("suspended");
            }
        }
    }

    private boolean isSuspended(String layout) {
        return operator.status(INDEX).index().layouts().stream()
                .anyMatch(each -> each.name().equals(layout) && each.suspended());
    }

    private void awaitAttached() {
        await("no layout is suspended", () -> !isSuspended(first) && !isSuspended(migration));
    }

    /** Ann's name, in the very first search that is answered. */
    private List<String> firstAnswer(String parameters) {
        return Searches.names(searches.firstAnswer(parameters, Searches.byId(ANN)));
    }
}
