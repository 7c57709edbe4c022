package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An index beside everything else that a dataset has, from its first layout to its release. */
class SearchLifecycleIT extends SearchScenario {
    private static final String COUNTS = """
            {"size": 10000, "track_total_hits": true, "fields": ["*"], "query": {"bool": {"must_not": {"term": {"id": -1}}}},
             "aggs": {"all": {"global": {}, "aggs": {"ids": {"value_count": {"field": "id"}}}},
                      "unnamed": {"missing": {"field": "id"}}}}""";

    @Test
    void noSearchCountOrAggregationShowsATombstoneOrOurField() {
        buildIndex();
        records.delete(1).expect(204);
        start("--wait");
        records.delete(2).expect(204);
        int left = EMPLOYEES.count() - 2;

        for (String handoff : List.of("cutover", "rollback")) {
            run(handoff);
            for (JsonNode reply :
                    List.of(searches.search(COUNTS).json(), openSearch.call("POST", "/employees/_search", COUNTS))) {
                assertThat(reply.at("/hits/total/value").asInt()).isEqualTo(left);
                assertThat(reply.at("/aggregations/all/doc_count").asInt()).isEqualTo(left);
                assertThat(reply.at("/aggregations/unnamed/doc_count").asInt()).isZero();
                assertThat(reply.toString().contains("switchback")).isFalse();
            }
            assertThat(openSearch
                            .call("GET", "/employees/_count", "")
                            .get("count")
                            .asInt())
                    .isEqualTo(left);
            assertThat(Searches.documents(searches.search("{\"query\": {\"query_string\": {\"query\": \"true\"}}}")))
                    .isEmpty();
            assertThat(Searches.documents(searches.search(Searches.byId(2)))).isEmpty();
        }
        assertThat(searches.begin("", "{\"query\": {\"macth\": {}}}")
                        .join()
                        .expect(400)
                        .body())
                .contains("macth");
    }

    @Test
    void whileTheIndexIsDownWrappedSqlReadsAndAllButItsFirstWriteCanBeRunAgain() {
        forbidSuspension();
        SearchRelay relay = relay();
        buildIndex();
        WrappedSql wrapped = closedAtTheEnd(new WrappedSql(cluster, DATASET, Side.OLD));
        String both = "SELECT id FROM employees WHERE id IN (%d, %d)".formatted(ANN, BOB);

        try (SearchRelay.Rule _ = relay.answer(call -> call.is(".*", "_bulk"), _ -> SearchRelay.UNAVAILABLE)) {
            assertThatThrownBy(() -> wrapped.inTransaction(ANN, insert(ANN, history(1))))
                    .hasMessageStartingWith("08007");
            assertThat(wrapped.inTransaction(ANN, both)).containsExactly("" + ANN);
            assertThatThrownBy(() -> wrapped.inTransaction(BOB, insert(BOB, history(1))))
                    .hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
            assertThat(sql.texts(both)).containsExactly("" + ANN);
        }
        await("the first has landed", () -> !nameFound(ANN).isEmpty());
        await("the second can be run again", () -> commits(() -> wrapped.inTransaction(BOB, insert(BOB, "[]"))));
        assertThat(nameFound(BOB)).containsExactly("Ann");
    }

    private static boolean commits(Runnable transaction) {
        try {
            transaction.run();
            return true;
        } catch (SqlSession.Failure failure) {
            assertThat(failure).hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
            return false;
        }
    }

    @Test
    void plainAndWrappedSqlReachBothLayouts() {
        SearchRelay relay = relay();
        buildIndex();
        start("--wait");
        WrappedSql wrapped = closedAtTheEnd(new WrappedSql(cluster, DATASET, Side.OLD));

        sql.run(insert(BOB, history(1)) + "; DELETE FROM employees WHERE id = 2");
        await(
                "plain SQL has been settled",
                () -> Stream.of(first, migration)
                        .allMatch(layout -> !nameIn(layout, BOB).isEmpty()
                                && nameIn(layout, 2).isEmpty()));

        String rebuilt = concreteIndex(migration);
        CompletableFuture<Void> commit;
        try (SearchRelay.Rule refusing =
                relay.answer(call -> call.writes(rebuilt, ANN), _ -> SearchRelay.UNAVAILABLE)) {
            commit = inBackground(() -> wrapped.inTransaction(ANN, insert(ANN, history(1))));
            refusing.awaitCalls(2);
            assertThat(commit).isNotDone();
        }
        commit.join();
        assertThat(nameIn(migration, ANN)).containsExactly("Ann");

        run("cutover");
        wrapped.autoCommitted(ANN, "UPDATE employees SET name = 'Anna' WHERE id = " + ANN);
        assertThat(nameFound(ANN)).containsExactly("Anna");
        expectRecordsIn(first, migration);
    }

    @Test
    void aSplitRunsToContractBesideARebuild() {
        String split = migration + "-split";
        String splitPlan = examplePlan("quillmark/split-pay-history.yaml").replace(migration, split);
        buildIndex();
        startLoad();
        start();
        operator.run("start", cluster.file("split.yaml", splitPlan), "--wait");
        awaitRestAt(Phase.VERIFIED);

        operator.run("cutover", split, "--percent", "50");
        run("cutover");
        operator.run("rollback", split);
        letWritesThrough();
        operator.run("cutover", split);
        records.put(ANN, employee(history(1))).expect(201);
        sql.run("INSERT INTO pay_periods VALUES (%d, '2027-02', 2.50)".formatted(ANN));
        operator.run("verify", split);
        operator.run("approve", split);
        await("the split may contract", () -> operator.status(split).blockers().isEmpty());
        operator.run("contract", split, "--yes");

        run("rollback");
        sql.run("UPDATE pay_periods SET gross = 1.10 WHERE gross = 1 AND employee_id = " + ANN);
        await(
                "a write to the child table alone is found",
                () -> searches.search(Searches.byId(ANN)).body().contains("1.10"));
        run("cutover");
        finish();
        expectPromisesKeptBy(Layouts.NEW, migration);
        expectNoRequestFailed();
    }

    @Test
    void compareShowsWhatTheNewTokenizerChanges() {
        records.put(ANN, named("Ann O'Dea")).expect(201);
        records.put(BOB, named("Dea")).expect(201);
        buildIndex();
        String counted = "{\"size\": 0, \"aggs\": {\"deas\": {\"filter\": {\"match\": {\"name\": \"dea\"}}}}}";
        String queries =
                cluster.file("queries.jsonl", Searches.byName("dea") + "\r\n\r\n" + Searches.byId(1) + "\n" + counted);
        startPaused();
        assertThat(blockersOf(Operator.REFUSED, "compare", migration, queries).codes())
                .containsExactly("not_copied");
        run("resume", "--wait");

        String output =
                operator.run("compare", migration, queries, "--output", "json").output();
        JsonNode compared =
                Json.MAPPER.readTree(output.substring(output.indexOf('{'))).get("queries");
        assertThat(compared.findValuesAsString("verdict"))
                .containsExactly("hits_differ", "same", "aggregations_differ");
        assertThat(compared.at("/0/only_new").findValuesAsString("id")).containsExactly("" + ANN);
        assertThat(compared.at("/0/only_old")).isEmpty();
        assertThat(operator.run("compare", migration, queries).output())
                .contains("1 hit in old, 2 in new", "deas: 1 → 2");
        assertThat(searches.servingLayout()).isEqualTo(first);
    }

    @Test
    void eachGateRefusesAndSaysWhy() {
        SearchRelay relay = relay();
        operator.run("start", firstPlanFile(), "--paused");
        await(
                "a search is told to wait",
                () -> searches.begin("", "{}").join().body().contains("not been built"));
        operator.run("resume", first, "--wait");

        String rebuilt = startPaused();
        assertThat(refused("cutover").codes()).contains("not_copied");
        try (SearchRelay.Rule _ = relay.hold(call -> call.is(rebuilt, "_mget"))) {
            run("resume", "--no-wait");
            awaitStatus("it verifies", status -> status.phase() == Phase.VERIFY);
            assertThat(refused("cutover").codes()).containsExactly("not_verified");
        }
        awaitRestAt(Phase.VERIFIED);
        assertThat(refused("cutover", "--percent", "50").codes()).containsExactly("no_canary");
        assertThat(refused("contract", "--yes").codes()).contains("not_cut_over");
        assertThat(blockersOf(Operator.REFUSED, "release", "--index", INDEX).codes())
                .contains("migration_running");
        String move =
                "migration: %s-move\ndataset: employees\nreversible_for: 1s\nto: {store: other}".formatted(migration);
        assertThat(blockersOf(Operator.REFUSED, "start", cluster.file("move.yaml", move))
                        .codes())
                .contains("migration_running");

        run("cutover");
        assertThat(refused("approve").codes()).containsExactly("not_verified_since_cutover");
        run("verify");
        assertThat(refused("contract", "--yes").codes()).contains("not_approved");
        run("approve");
        awaitContractAllowed();
        cluster.freeze("agent-0", "agent-1");
        assertThat(refused("contract", "--yes").codes()).contains("not_seen");
        cluster.thaw("agent-0", "agent-1");
        run("rollback");
        run("cutover");
        assertThat(refused("contract", "--yes").codes()).contains("not_verified_since_cutover", "not_approved");
        finish();
        assertThat(refused("rollback").codes()).containsExactly("contracted");
    }

    @Test
    void aReleasedIndexHasTheWritesThatWereStillQueued() {
        buildIndex();
        String kept = concreteIndex(first);
        int added = 20_000;
        sql.run("INSERT INTO employees SELECT %d + n * %d, 'Queued' FROM generate_series(1, %d) n"
                .formatted(ANN, Cluster.SHARDS, added));
        operator.run("release", "--index", INDEX);
        assertThat(openSearch
                        .call("GET", "/" + kept + "/_count", "")
                        .get("count")
                        .asInt())
                .isEqualTo(EMPLOYEES.count() + added);
    }

    @Test
    void andWhatHasChangedWithNoWrite() {
        buildIndex();
        String kept = concreteIndex(first);
        cluster.kill("agent-0", "agent-1");
        cluster.shards().execute("ALTER TABLE employees ALTER name TYPE text USING 'Rewritten'");
        operator.run("release", "--index", INDEX, "--no-wait");
        cluster.restartWhatIsDown();
        await("the index is released", () -> cluster.status().indexes().isEmpty());

        assertThat(openSearch
                        .call("GET", "/" + kept + "/_count?q=name:Rewritten", "")
                        .get("count")
                        .asInt())
                .isEqualTo(EMPLOYEES.count());
    }

    @Test
    void anIndexWhoseDocumentsCanNoLongerBeMadeIsReleasedAsItIs() {
        buildIndex();
        cluster.shards().execute("ALTER TABLE employees DROP name");
        String stillShown = "SELECT count(*) FROM pg_attribute"
                + " WHERE attrelid = to_regclass('switchbackfn_employees.record') AND attname = 'name'";
        await("the shards have their new functions", () -> cluster.shards().sum(stillShown) == 0);

        operator.run("release", "--index", INDEX);

        assertThat(cluster.status().indexes()).isEmpty();
    }

    @Test
    void aRollbackOfEverythingAndAReleaseLeaveTheShardsAsTheyWereFound() {
        buildIndex();
        startLoad();
        List<String> withOneLayout = cluster.schemas();
        String kept = concreteIndex(first);
        operator.run(
                "start",
                cluster.file("plan.yaml", plan().replace("reversible_for: 1s", "reversible_for: 2 weeks")),
                "--wait");
        run("cutover");
        verifyAndApprove();
        assertThat(refused("contract", "--yes").codes()).containsExactly("window_open");

        run("rollback", "--all");
        assertThat(cluster.schemas()).isEqualTo(withOneLayout);
        assertThat(indexes("*")).containsExactly(kept);
        expectPromisesKeptBy(first);
        expectNoRequestFailed();

        records.put(ANN, named("Ann")).expect(201);
        records.delete(ANN).expect(204);
        int left = records.list().size();
        operator.run("release", "--index", INDEX);
        await("routers no longer know it", () -> searches.begin("", "{}").join().status() == 404);
        records.put(BOB, named("Bob")).expect(201);
        assertThat(openSearch
                        .call("GET", "/" + kept + "/_count", "")
                        .get("count")
                        .asInt())
                .isEqualTo(left);

        operator.run("release", DATASET);
        assertThat(cluster.schemas()).isEqualTo(schemasAsFound);
    }
}
