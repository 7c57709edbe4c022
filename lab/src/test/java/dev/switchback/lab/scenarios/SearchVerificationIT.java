package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** What others write into an index, and what an index cannot hold. */
class SearchVerificationIT extends SearchScenario {
    private static final long CHANGED = ANN;
    private static final long UPDATED = ANN + 1;
    private static final long DELETED = ANN + 2;
    private static final long REVIVED = ANN + 3;
    private static final long ADDED = ANN + 4;
    private static final String EVE = "{\"name\": \"Eve\"}";

    @Test
    void findsAndRepairsWhatWasChangedDeletedOrAddedAndNothingElse() {
        buildIndex();
        List.of(CHANGED, UPDATED, DELETED, REVIVED)
                .forEach(id -> records.put(id, named("Ann")).expect(201));
        startLoad();
        start("--wait");
        records.delete(REVIVED).expect(204);

        String rebuilt = "/" + concreteIndex(migration);
        long version = openSearch
                .call("GET", rebuilt + "/_doc/" + CHANGED, "")
                .get("_version")
                .asLong();
        openSearch.call("PUT", rebuilt + "/_doc/" + CHANGED + "?version_type=external_gte&version=" + version, EVE);
        openSearch.call("POST", rebuilt + "/_update/" + UPDATED, "{\"doc\": {\"name\": \"Eve\"}}");
        openSearch.call("DELETE", rebuilt + "/_doc/" + DELETED, "");
        List<String> planted = List.of("" + REVIVED, "" + ADDED, "007", "eve");
        planted.forEach(id -> openSearch.call("PUT", rebuilt + "/_doc/" + id, EVE));

        Blocker found = blockersOf(DIFFERENCES, "verify", migration).get("differences");
        assertThat(found.keys())
                .containsExactlyInAnyOrder(
                        "" + CHANGED, "" + UPDATED, "" + DELETED, "" + REVIVED, "" + ADDED, "007", "eve");
        assertThat(found.message()).contains("changed", "missing", "extra");
        assertThat(refused("cutover").codes()).contains("differences");

        run("repair");
        run("cutover");
        assertThat(Searches.names(searches.search(Searches.byName("Eve")))).isEmpty();
        records.put(ADDED, named("Added")).expect(201);
        expectPromisesKeptBy(first, migration);
        expectNoRequestFailed();
    }

    @Test
    void aRecheckReadsOnlyWhatChangedAndStillFindsEachKindOfDifference() {
        SearchRelay relay = relay();
        records.put(ANN, named("Ann")).expect(201);
        buildIndex();
        String index = "/" + concreteIndex(first);
        records.put(BOB, named("Bob")).expect(201);

        assertThat(nameFound(BOB)).containsExactly("Bob");
        List<String> replies = new CopyOnWriteArrayList<>();
        try (SearchRelay.Rule _ = relay.answer(call -> call.path().matches(".*/(_search|_mget).*"), call -> {
            SearchRelay.Answer answer = relay.pass(call);
            replies.add(answer.body());
            return answer;
        })) {
            operator.run("verify", INDEX);
        }
        assertThat(String.join("", replies)).contains("\"Bob\"").doesNotContain("\"Ann\"", "\"_id\":\"1\"");

        long version = openSearch
                .call("GET", index + "/_doc/" + ANN, "")
                .get("_version")
                .asLong();
        openSearch.call("PUT", index + "/_doc/" + ANN + "?version_type=external_gte&version=" + version, EVE);
        openSearch.call("PUT", index + "/_doc/" + ADDED, EVE);
        expectFoundTwiceAndRepaired(ANN, ADDED);

        openSearch.call("DELETE", index + "/_doc/1", "");
        expectFoundTwiceAndRepaired(1L);

        sql.run(
                "BEGIN; UPDATE employees SET name = 'Lost' WHERE id = 2; DELETE FROM switchbackix_employees.outbox; COMMIT");
        expectFoundTwiceAndRepaired(2L);

        sql.run("""
                BEGIN; ALTER TABLE employees DISABLE TRIGGER USER; DELETE FROM employees WHERE id = 4;
                UPDATE employees SET name = 'Unseen' WHERE id = 6; ALTER TABLE employees ENABLE TRIGGER USER; COMMIT""");
        assertThat(Searches.names(searches.firstAnswer("", Searches.byId(4)))).isEmpty();
        assertThat(nameFound(6)).containsExactly("Unseen");
        expectRecordsIn(first);
    }

    private void expectFoundTwiceAndRepaired(Long... ids) {
        for (int round = 0; round < 2; round++) {
            assertThat(blockersOf(DIFFERENCES, "verify", INDEX)
                            .get("differences")
                            .keys())
                    .map(Long::valueOf)
                    .containsExactlyInAnyOrder(ids);
        }
        operator.run("repair", INDEX);
    }

    @Test
    void theNextWriteLandsOnADocumentThatAnOutsiderHasUpdated() {
        buildIndex();
        records.put(ANN, named("Ann")).expect(201);
        assertThat(nameFound(ANN)).containsExactly("Ann");
        String document = "/" + concreteIndex(first) + "/_doc/" + ANN;

        openSearch.call("POST", document.replace("_doc", "_update"), "{\"doc\": {\"name\": \"Eve\"}}");
        records.put(ANN, named("Anna")).expect(200);
        assertThat(nameFound(ANN)).containsExactly("Anna");

        long farAhead = openSearch.call("GET", document, "").get("_version").asLong() + 100_000;
        openSearch.call("PUT", document + "?version_type=external&version=" + farAhead, EVE);
        records.put(ANN, named("Annie")).expect(200);
        assertThat(nameFound(ANN)).containsExactly("Annie");
        expectRecordsIn(first);
    }

    @Test
    void endsAndRaisesNoFalseAlarmUnderConstantWrites() {
        buildIndex();
        startLoad();
        SqlApplication churn = closedAtTheEnd(new SqlApplication(
                cluster.shards(),
                n -> n % 3 == 0
                        ? "DELETE FROM employees WHERE id = " + (-100 + n % 100)
                        : insert(-100 + n % 100, history(n))
                                + " ON CONFLICT (id) DO UPDATE SET pay_history = excluded.pay_history"));
        start("--wait");

        for (String handoff : List.of("cutover", "rollback")) {
            for (int round = 0; round < 3; round++) {
                churn.awaitCommits(20);
                operator.run("verify", INDEX);
            }
            run(handoff);
        }
        churn.stop();
        expectPromisesKeptBy(first, migration);
    }

    @Test
    void aDocumentThatTheNewMappingRejectsIsNamedFailsNoWriteAndBlocksCutoverUntilItIsCorrected() {
        records.put(ANN, employee(history("\"secret\""))).expect(201);
        records.put(BOB, employee(history(1))).expect(201);
        operator.run(
                "start",
                cluster.file("lenient.yaml", firstPlan().replace("{type: double}", "{type: keyword}")),
                "--wait");

        Blocker misfits = blockersOf(DIFFERENCES, "start", planFile(), "--wait").get("misfits");
        assertThat(misfits.keys()).containsExactly("" + ANN);
        assertThat(misfits.message()).contains("recent_pay.gross").doesNotContain("secret");

        records.put(BOB, employee(history("\"secret\""))).expect(200);
        awaitStatus("it is named too", status -> status.blockers().toString().contains("" + BOB));
        assertThat(refused("cutover").get("misfits").keys()).containsExactly("" + ANN, "" + BOB);
        assertThat(operator.run("misfits", migration).output()).contains(ANN + " ", BOB + " ", "recent_pay.gross");
        assertThat(searches.search(Searches.byId(BOB)).body()).contains("secret");
        assertThat(nameIn(migration, BOB))
                .as("without the field that is rejected")
                .hasSize(1);

        sql.run(update(ANN, history(2)));
        records.delete(BOB).expect(204);
        awaitRestAt(Phase.VERIFIED);
        run("cutover");
        expectRecordsIn(first, migration);
    }

    @Test
    void anIndexWithItsOwnVersionsAndStaleContentIsAdoptedRepairedAndRebuilt() {
        long millisecondsOfAClock = 1_799_000_000_000L;
        openSearch.call("PUT", "/staff_v7", """
                {"settings": {"number_of_replicas": 0}, "aliases": {"employees": {}},
                 "mappings": {"properties": {"recent_pay": {"enabled": false}}}}""");
        for (long id : List.of(1L, 2L, ANN, BOB)) {
            openSearch.call(
                    "PUT",
                    "/staff_v7/_doc/" + id + "?version_type=external&version=" + (millisecondsOfAClock + id),
                    "{\"name\": \"Stale\"}");
        }
        records.put(ANN, named("Ann")).expect(201);
        String adoption = firstPlan().replaceFirst("(?s)settings:.*document:", "existing: employees\n  document:");

        assertThat(blockersOf(DIFFERENCES, "start", cluster.file("adopt.yaml", adoption), "--wait")
                        .get("differences")
                        .keys())
                .containsExactly("" + BOB);
        operator.run("repair", first);
        startLoad();
        assertThat(concreteIndex(first)).isEqualTo("staff_v7");
        assertThat(Searches.names(searches.search(Searches.byName("Stale")))).isEmpty();
        records.delete(ANN).expect(204);
        assertThat(nameFound(ANN)).isEmpty();

        startAndCutOver();
        finish();
        assertThat(indexes(INDEX)).containsExactly(concreteIndex(migration));
        assertThatThrownBy(() -> openSearch.call("POST", "/staff_v7/_search", Searches.EVERYTHING))
                .hasMessageContaining("index_closed_exception");
        openSearch.call("POST", "/staff_v7/_open?wait_for_active_shards=1", "");
        assertThat(openSearch
                        .call("POST", "/staff_v7/_search", Searches.EVERYTHING)
                        .toString())
                .as("the team's own index stays, with nothing of ours")
                .contains("recent_pay")
                .doesNotContain("switchback");
        expectPromisesKeptBy(migration);
    }
}
