package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.search.AliasCodes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients that search OpenSearch by names of their own. */
class SearchAliasesIT extends SearchScenario {
    @Test
    void anAdoptedIndexsOtherAliasesShowADeleteAfterContract() {
        openSearch.call("PUT", "/staff_v7", """
                {"settings": {"number_of_replicas": 0}, "aliases": {"employees": {}, "staff": {}},
                 "mappings": {"properties": {"grade": {"type": "keyword"}, "recent_pay": {"enabled": false}}}}""");
        String adoption = firstPlan().replaceFirst("(?s)settings:.*document:", "existing: employees\n  document:");
        operator.run("start", cluster.file("adopt.yaml", adoption), "--wait");
        start("--wait");
        String window = "{\"index.max_result_window\": 20000}";
        openSearch.call("PUT", "/staff_v7/_settings", window);
        await("the setting stands against a cutover", this::isBlockedBySetting);
        assertThat(blockersOf(Operator.REFUSED, "cutover", migration)
                        .get(AliasCodes.SERVING_INDEX_CHANGED)
                        .message())
                .contains("staff_v7");
        openSearch.call("PUT", "/" + concreteIndex(migration) + "/_settings", window);
        await("both have it", () -> !isBlockedBySetting());
        openSearch.call("PUT", "/staff_v7/_alias/late", "");
        openSearch.call("PUT", "/staff_v7/_alias/senior", "{\"filter\": {\"term\": {\"grade\": \"senior\"}}}");
        await("the late alias hides the witnesses", () -> count("late") == count(INDEX));

        assertThat(blockersOf(Operator.NOT_ENDED, "cutover", migration, "--wait")
                        .get("alias_does_not_fit")
                        .message())
                .contains("senior", "grade");
        openSearch.call("DELETE", "/staff_v7/_alias/senior", "");
        awaitRestAt(Phase.WINDOW);
        openSearch.call(
                "PUT", "/staff/_settings", "{\"index.max_result_window\": 30000, \"index.max_script_fields\": 5}");
        operator.run("rollback", migration, "--wait");
        assertThat(openSearch
                        .call("GET", "/staff_v7/_settings", "")
                        .findPath("max_script_fields")
                        .asInt())
                .isEqualTo(5);
        openSearch.call("PUT", "/staff_v7/_settings", "{\"index.max_result_window\": 30000}");
        await("both have it again", () -> !isBlockedBySetting());
        operator.run("cutover", migration, "--wait");
        finish();
        records.delete(1).expect(204);
        // The write was only queued, and a routed search waits for it.
        assertThat(nameFound(1)).isEmpty();

        for (String alias : List.of("staff", "late")) {
            assertThat(indexes(alias)).containsExactly(concreteIndex(migration));
            assertThat(count(alias)).isEqualTo(EMPLOYEES.count() - 1);
        }
    }

    @Test
    void aClientThatMakesAnIndexUnderTheStableAliasIsNamed() {
        operator.run("start", firstPlanFile(), "--paused");
        openSearch.call("POST", "/" + INDEX + "/_doc", "{}");

        assertThat(blockersOf(Operator.BLOCKED, "resume", first, "--wait")
                        .get("alias_is_index")
                        .message())
                .contains(INDEX);

        openSearch.call("DELETE", "/" + INDEX, "");
        await("the first layout serves", () -> operator.status(first).phase() == Phase.CONTRACTED);
        assertThat(count(INDEX)).isEqualTo(EMPLOYEES.count());
    }

    @Test
    void aRollbackLeavesAFieldBehindOnlyAsADetach() {
        buildIndex();
        start("--wait");
        run("cutover");
        openSearch.call(
                "PUT",
                "/" + concreteIndex(migration) + "/_mapping",
                "{\"properties\": {\"shade\": {\"type\": \"keyword\"}}}");

        awaitStatus("it warns", status -> status.notes().toString().contains("a rollback would be refused"));
        assertThat(refused("rollback").get(AliasCodes.SERVING_INDEX_CHANGED).message())
                .contains("shade");
        run("rollback", "--detach");

        assertThat(indexes(INDEX)).containsExactly(concreteIndex(first));
    }

    private boolean isBlockedBySetting() {
        return operator.status(migration).blockers().toString().contains("max_result_window");
    }

    private long count(String alias) {
        openSearch.call("POST", "/" + alias + "/_refresh", "");
        return openSearch.call("GET", "/" + alias + "/_count", "").path("count").asLong();
    }
}
