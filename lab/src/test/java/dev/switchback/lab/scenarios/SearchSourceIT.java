package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.scenarios.SearchRelay.Rule;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Records change with no write. The first search that is answered afterwards must show them as they are. */
class SearchSourceIT extends SearchScenario {
    private static final long CAT = ANN + 1;
    private static final String LEAST_EPOCH = "SELECT epoch FROM switchback_employees.least_epoch";

    @Test
    void aRewriteOrADisabledTriggerIsCaughtUpWithBeforeTheNextAnswer() {
        SearchRelay relay = relay();
        records.put(ANN, named("Ann")).expect(201);
        records.put(BOB, named("Bob")).expect(201);
        buildIndex();

        try (Rule scan = relay.hold(call -> call.path().contains("scroll="))) {
            sql.run("ALTER TABLE employees ALTER name TYPE text USING upper(name)");
            assertThat(searches.begin("", Searches.byId(ANN)).join().expect(503).body())
                    .contains("has yet to catch up");
            scan.awaitCalls(1);
            awaitBehind("employees has been rewritten");
        }
        assertThat(firstNameFound(ANN)).containsExactly("ANN");

        sql.run("ALTER TABLE employees DISABLE TRIGGER USER; DELETE FROM employees WHERE id = " + BOB);
        awaitBehind("it is still disabled");
        sql.run(insert(BOB + 2, "[]") + "; ALTER TABLE employees ENABLE TRIGGER USER");
        assertThat(firstNameFound(BOB)).isEmpty();
        assertThat(nameFound(BOB + 2)).containsExactly("Ann");
        expectRecordsIn(first);
    }

    @Test
    void whatChangesNoDocumentHasNothingReadAgain() {
        SearchRelay relay = relay();
        records.put(ANN, named("Ann")).expect(201);
        buildIndex();
        List<String> epochBefore = sql.texts(LEAST_EPOCH);

        try (Rule scan = relay.hold(call -> call.path().contains("scroll="))) {
            for (String statement : List.of(
                    "VACUUM FULL employees",
                    "ALTER TABLE employees ADD badge int DEFAULT 7",
                    "ALTER TABLE employees ADD token uuid DEFAULT gen_random_uuid()",
                    "ALTER TABLE employees DROP token",
                    "CREATE INDEX ON employees (name)")) {
                sql.run(statement);
                // A catch-up would be held for good.
                assertThat(firstNameFound(ANN)).as(statement).containsExactly("Ann");
            }
            await(
                    "the shard has a fresh epoch for its new field",
                    () -> !sql.texts(LEAST_EPOCH).equals(epochBefore));
            assertThat(firstNameFound(ANN)).containsExactly("Ann");
            assertThat(scan.calls()).isZero();
        }
    }

    @Test
    void typesColumnsAndPartitionsAreFollowed() {
        cluster.shards().execute("""
                CREATE FUNCTION tax(numeric) RETURNS int LANGUAGE sql IMMUTABLE RETURN 0;
                CREATE TYPE kind AS ENUM ('flat', 'hourly');
                CREATE TABLE fees (id int PRIMARY KEY, cents int, kinds kind[]) PARTITION BY RANGE (id);
                CREATE TABLE fees_low PARTITION OF fees FOR VALUES FROM (0) TO (10);
                CREATE TABLE fees_middle PARTITION OF fees FOR VALUES FROM (10) TO (20);
                CREATE TABLE fee_notes (fee_id int, n int, note text, PRIMARY KEY (fee_id, n))""");
        sql.run(
                "INSERT INTO fees VALUES (2, 5, '{flat}'), (12, 6, '{hourly}'); INSERT INTO fee_notes VALUES (2, 1, 'x')");
        operator.run("adopt", cluster.file("fees.yaml", """
                {dataset: fees, store: main, placement: {column: id, rule: modulo},
                 tables: {fees: {record_key: [id]}, fee_notes: {record_key: [fee_id]}}}"""));
        operator.run("start", cluster.file("fees-index.yaml", """
                migration: %s
                dataset: fees
                index: {name: fees, store: search, settings: {number_of_replicas: 0}, mappings: {dynamic: false}, document: 'SELECT *, tax(cents) FROM record'}
                """.formatted(first)), "--wait");
        Records fees = cluster.router(0, "fees");

        for (String statement : List.of(
                "ALTER TABLE fees ALTER cents TYPE numeric USING cents * 100.5",
                "ALTER TYPE kind RENAME VALUE 'flat' TO 'fixed'",
                "ALTER TABLE fees ADD currency text DEFAULT 'EUR'",
                "ALTER TABLE fee_notes RENAME note TO remark",
                "ALTER TABLE fees DETACH PARTITION fees_middle",
                "CREATE TABLE fees_high (LIKE fees); INSERT INTO fees_high SELECT 22 WHERE EXISTS (TABLE fees);"
                        + " ALTER TABLE fees ATTACH PARTITION fees_high FOR VALUES FROM (20) TO (30)")) {
            cluster.shards().execute(statement);
            Map<String, JsonNode> found =
                    Searches.documents(new Searches(fees, "fees").firstAnswer("", Searches.EVERYTHING));
            found.values().forEach(document -> document.asObject().remove("tax"));
            Map<String, JsonNode> wanted = fees.list().stream()
                    .collect(Collectors.toMap(each -> each.at("/key/0").asString(), each -> each.get("record")));
            assertThat(new TreeMap<>(found)).as(statement).isEqualTo(new TreeMap<>(wanted));
        }
        cluster.shards().execute("CREATE OR REPLACE FUNCTION tax(numeric) RETURNS int LANGUAGE sql IMMUTABLE RETURN 9");
        assertThat(new Searches(fees, "fees")
                        .firstAnswer("", Searches.byId(2))
                        .json()
                        .findValuesAsString("tax"))
                .containsExactly("9");
    }

    @Test
    void anIndexWhoseFunctionReadsATableAnswersNothingAndCanBeRebuilt() {
        String function = "CREATE OR REPLACE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS '%s'";
        cluster.shards().execute("CREATE TABLE titles (title text);" + function.formatted("SELECT $1"));
        records.put(ANN, named("Ann")).expect(201);
        String calling = firstPlan().replace("SELECT id, name,", "SELECT id, shown(name) AS name,");
        operator.run("start", cluster.file("first.yaml", calling), "--wait");

        cluster.shards().execute(function.formatted("SELECT concat(min(title), $1) FROM public.titles"));
        awaitBehind("reads table public.titles");
        searches.begin("", Searches.byId(ANN)).join().expect(503);

        startAndCutOver();
        assertThat(firstNameFound(ANN)).containsExactly("Ann");
        finish();
        expectRecordsIn(migration);
    }

    @Test
    void whatAShardLosesLeavesTheIndexToo() {
        records.put(ANN, named("Ann")).expect(201);
        records.put(BOB, named("Bob")).expect(201);
        buildIndex();
        Runnable putBack = cluster.snapshotDisk("main-0");
        records.put(ANN, named("Anna")).expect(200);
        records.delete(BOB).expect(204);
        records.put(BOB + 2, named("Dan")).expect(201);
        records.put(CAT, named("Cat")).expect(201);

        putBack.run();
        cluster.restartWhatIsDown();
        expectTheOldRecordsOfShardZero();
    }

    /** The rebuild leaves the lost record out, so its own catching up mends nothing in the old layout. */
    @Test
    void aLayoutThatARollbackBringsBackHasFollowedADiskFromBeforeIt() {
        records.put(ANN, named("Ann")).expect(201);
        Runnable putBack = cluster.snapshotDisk("main-1");
        buildIndex();
        records.put(CAT, named("Cat")).expect(201);
        String rebuild = plan().replace("FROM record", "FROM record WHERE name <> 'Cat'");
        operator.run("start", cluster.file("without-cat.yaml", rebuild), "--wait");
        run("cutover");

        putBack.run();
        cluster.restartWhatIsDown();
        await("the shard serves", () -> records.get(CAT).status() == 404);
        assertThat(firstNameFound(ANN)).containsExactly("Ann");
        run("rollback");

        assertThat(firstNameFound(CAT)).isEmpty();
    }

    /** At another address, which the index's own connections must follow. */
    @Test
    void aStandbyThatLagsIsPromoted() {
        records.put(ANN, named("Ann")).expect(201);
        records.put(BOB, named("Bob")).expect(201);
        buildIndex();
        String url = cluster.shards().urls().getFirst();
        String elsewhere = url.replace(
                ":" + URI.create(url).getPort(),
                ":" + URI.create(cluster.shards("other").urls().getFirst()).getPort());
        cluster.kill("other-0");
        Standby standby = Standby.cutOffFrom(cluster, "other-0", "main-0");
        records.put(ANN, named("Anna")).expect(200);
        records.delete(BOB).expect(204);
        records.put(BOB + 2, named("Dan")).expect(201);
        records.put(CAT, named("Cat")).expect(201);

        cluster.kill("main-0");
        standby.promote();
        awaitTrouble("store_unreachable", "main-0");
        operator.run("readdress", "main-0", elsewhere);
        expectTheOldRecordsOfShardZero();

        cluster.kill("other-0");
        Cluster.output(List.of("rm", "-r", cluster.disk("main-0")));
        Cluster.output(List.of("mv", cluster.disk("other-0"), cluster.disk("main-0")));
        awaitTrouble("store_unreachable", "main-0");
        operator.run("readdress", "main-0", url);
        cluster.restartWhatIsDown();
        assertThat(firstNameFound(ANN)).containsExactly("Annie");
    }

    private void expectTheOldRecordsOfShardZero() {
        await("the shard serves", () -> records.get(ANN).status() == 200);
        assertThat(firstNameFound(ANN)).containsExactly("Ann");
        assertThat(nameFound(BOB)).containsExactly("Bob");
        assertThat(nameFound(BOB + 2)).isEmpty();
        assertThat(nameFound(CAT)).containsExactly("Cat");
        records.put(ANN, named("Annie")).expect(200);
        assertThat(nameFound(ANN)).containsExactly("Annie");
        expectRecordsIn(first);
    }

    private void awaitBehind(String words) {
        await(words, () -> operator.status(INDEX).waiting().toString().contains(words));
    }

    private List<String> firstNameFound(long id) {
        return Searches.names(searches.firstAnswer("", Searches.byId(id)));
    }
}
