package dev.switchback.lab.scenarios;

import static dev.switchback.lab.scenarios.SearchRelay.first;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.scenarios.SearchRelay.Answer;
import dev.switchback.lab.scenarios.SearchRelay.Call;
import dev.switchback.lab.scenarios.SearchRelay.Rule;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Calls to OpenSearch that arrive late, or fail in part. */
class SearchRaceIT extends SearchScenario {
    private static final String TOO_BUSY = "{\"status\": 429, \"error\": {\"type\": \"rejected_execution_exception\"}}";
    private static final String BROKEN = "{\"status\": 500, \"error\": {\"type\": \"i_o_exception\"}}";

    private SearchRelay relay;

    @BeforeEach
    void buildThroughTheRelay() {
        // A suspension would end the calls' race.
        forbidSuspension();
        relay = relay();
        sql.run(insert(ANN, history(1)));
        buildIndex();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCopyLeavesADeletedDocumentDeletedAndAChangedOneChanged(boolean acrossARestart) {
        sql.run(insert(BOB, history(1)));
        String rebuilt = startPaused();

        try (Rule late =
                relay.hold(call -> call.is(rebuilt, "_bulk") && call.body().contains("\"Ann\""))) {
            run("resume", "--no-wait");
            late.awaitCalls(1);
            records.delete(ANN).expect(204);
            records.put(BOB, named("Bob")).expect(200);
            openSearch.call("POST", "/" + rebuilt + "/_flush", "");
            assertThat(nameHeldBy(rebuilt, ANN)).isEmpty();
            if (acrossARestart) {
                cluster.kill(SERVER);
                cluster.restartWhatIsDown();
                openSearch.call("GET", "/_cluster/health?wait_for_status=green&timeout=2m", "");
            }
        }
        assertThat(nameHeldBy(rebuilt, ANN)).isEmpty();
        assertThat(nameHeldBy(rebuilt, BOB)).containsExactly("Bob");
        awaitRestAt(Phase.VERIFIED);
        assertThat(nameIn(migration, ANN)).isEmpty();
        assertThat(nameIn(migration, BOB)).containsExactly("Bob");
        expectRecordsIn(first, migration);
    }

    /** Past the routers, which wait for a layout's copy, and for any catching up that would mend it. */
    private List<String> nameHeldBy(String index, long id) {
        openSearch.call("POST", "/" + index + "/_refresh", "");
        return openSearch
                .call("POST", "/" + index + "/_search", Searches.byId(id))
                .findValuesAsString("name");
    }

    @Test
    void aLateCopyDoesNotBringBackARecordWhoseTombstoneTheShardHasCollected() {
        String rebuilt = startPaused();
        try (Rule late =
                relay.hold(call -> call.is(rebuilt, "_bulk") && call.body().contains("\"Ann\""))) {
            run("resume", "--no-wait");
            late.awaitCalls(1);
            records.delete(ANN).expect(204);
            collectTombstoneOf(ANN);
        }
        awaitRestAt(Phase.VERIFIED);
        assertThat(nameIn(migration, ANN)).isEmpty();
        expectRecordsIn(first, migration);
    }

    @Test
    void anOutageLeavesOneEntryForEachRecordAndTheLastWriteLands() {
        try (Rule _ = failItem(call -> call.writes(INDEX + "-.*", ANN), BROKEN)) {
            for (int write = 1; write <= 20; write++) {
                sql.run("UPDATE employees SET name = 'Ann" + write + "' WHERE id = " + ANN);
            }
            await(
                    "the outbox is thinned",
                    () -> sql.text("SELECT count(*) FROM switchbackix_employees.outbox WHERE k1 = " + ANN)
                            .equals("1"));
        }
        await("it has landed", () -> nameFound(ANN).equals(List.of("Ann20")));
    }

    @Test
    void aWriterThatWakesAfterContractDoesNotBringTheDroppedIndexBack() {
        start("--wait");
        run("cutover");
        String old = concreteIndex(first);
        String agent = cluster.agentOf("main-0");

        try (Rule late = relay.hold(first(1, call -> call.writes(old, ANN)))) {
            sql.run("DELETE FROM employees WHERE id = " + ANN + "; " + insert(BOB, "[]"));
            late.awaitCalls(1);
            cluster.freeze(agent);
            finish();
            assertThat(indexes("*")).containsExactly(concreteIndex(migration));
        }
        cluster.thaw(agent);
        startLoad();

        expectPromisesKeptBy(migration);
        assertThat(indexes("*")).containsExactly(concreteIndex(migration));
    }

    @Test
    void anIndexThatIsDeletedBeforeTheLastShardAttachesItIsNotMadeAgain() {
        try (Rule late = relay.hold(first(1, SearchRaceIT::makesALayout))) {
            start();
            late.awaitCalls(1);
            awaitStatus("the other shard has copied", status -> status.copiedRecords() > 0);
            openSearch.call("DELETE", "/" + concreteIndex(migration), "");
        }
        MigrationStatus status = awaitStatus(
                "it has given up or gone on",
                now -> now.phase() != Phase.EXPAND || now.blockers().toString().contains("deleted"));
        assertThat(status.phase()).isEqualTo(Phase.EXPAND);
        assertThat(indexes("*")).containsExactly(concreteIndex(first));
    }

    @Test
    void anIndexThatADeadAgentsLateCallMakesAfterItsRemovalIsRemovedToo() {
        try (Rule late = relay.hold(SearchRaceIT::makesALayout)) {
            start();
            late.awaitCalls(1);
            run("rollback", "--all", "--no-wait");
            cluster.kill("agent-0", "agent-1");
            cluster.restartWhatIsDown();
            awaitRestAt(Phase.ROLLED_BACK);
        }
        await("only the first layout is left", () -> indexes("*").equals(List.of(concreteIndex(first))));
    }

    @Test
    void theCopyDoesNotPassWhileAnIndexShardIsDown() {
        String rebuilt = startPaused();
        Runnable bringBack = takeShardAway(rebuilt);
        run("resume", "--no-wait");

        assertThat(awaitWaitingFor("unavailable_shards").phase()).isEqualTo(Phase.BACKFILL);
        assertThat(refused("cutover").codes()).contains("not_copied");

        bringBack.run();
        awaitRestAt(Phase.VERIFIED);
        expectRecordsIn(first, migration);
    }

    @Test
    void neitherTheComparisonNorASearchPassesWhileAnIndexShardIsDown() {
        String rebuilt = startPaused();
        Runnable bringBack;
        try (Rule comparing = relay.hold(call -> call.is(rebuilt, "_mget"))) {
            run("resume", "--no-wait");
            comparing.awaitCalls(1);
            awaitStatus("the copy has ended", status -> status.phase() == Phase.VERIFY);
            bringBack = takeShardAway(rebuilt);
        }
        assertThat(awaitWaitingFor("shard").phase()).isEqualTo(Phase.VERIFY);
        assertThat(refused("cutover").codes()).contains("not_verified");
        searches.begin("?consistency=eventual&layout=" + migration, "{}").join().expect(503);
        bringBack.run();
        awaitRestAt(Phase.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {TOO_BUSY, BROKEN})
    void anItemThatFailsInABulkOf200IsSentAgain(String failure) {
        String rebuilt = startPaused();
        try (Rule copy = failItem(first(2, call -> call.writes(rebuilt, ANN)), failure)) {
            run("resume", "--no-wait");
            awaitRestAt(Phase.VERIFIED);
            assertThat(copy.calls()).isEqualTo(2);
        }
        assertThat(nameIn(migration, ANN)).containsExactly("Ann");

        try (Rule write = failItem(first(1, call -> call.writes(rebuilt, ANN)), failure)) {
            records.put(ANN, named("Anna")).expect(200);
            assertThat(write.calls()).isOne();
            assertThat(nameIn(migration, ANN)).containsExactly("Anna");
        }
    }

    @Test
    void aRecordsNextWriteCommitsWhileTheLastOneWaitsForTheIndex() {
        // A write waits only for seconds, so a slow machine may need another try.
        AtomicInteger tries = new AtomicInteger();
        await("two have waited together", () -> twoWritesWaitTogether("Anna" + tries.incrementAndGet()));
        assertThat(nameFound(ANN)).containsExactly("Anna" + tries.get() + " again");
    }

    private boolean twoWritesWaitTogether(String firstName) {
        List<CompletableFuture<Records.Reply>> writes = new ArrayList<>();
        boolean together;
        try (Rule _ = relay.hold(call -> call.writes(INDEX + "-.*", ANN))) {
            for (String name : List.of(firstName, firstName + " again")) {
                writes.add(records.begin("PUT", "/records/" + ANN, named(name)));
                await(
                        "it has committed or ended",
                        () -> writes.getLast().isDone()
                                || sql.text("SELECT name FROM employees WHERE id = " + ANN)
                                        .equals(name));
            }
            assertThat(writes)
                    .filteredOn(CompletableFuture::isDone)
                    .noneMatch(write -> write.join().status() == 200);
            together = writes.stream().noneMatch(CompletableFuture::isDone);
        }
        List<Integer> statuses =
                writes.stream().map(write -> write.join().status()).toList();
        assertThat(statuses).isSubsetOf(200, 503, 504);
        return together && statuses.equals(List.of(200, 200));
    }

    @Test
    void aWriteWhoseItemKeepsFailingIsNotAcknowledged() {
        try (Rule _ = failItem(call -> call.writes(INDEX + "-.*", ANN), BROKEN)) {
            assertThat(records.put(ANN, named("Anna")).expect(504).body()).contains("i_o_exception");
        }
        await("it has landed after all", () -> nameFound(ANN).equals(List.of("Anna")));
    }

    private static boolean makesALayout(Call call) {
        return call.method().equals("PUT") && call.path().matches("/" + INDEX + "-\\d+");
    }

    /** Takes away the files of an index's first shard, as the loss of its node would. It gives the step that returns them. */
    private Runnable takeShardAway(String index) {
        Path shard = folderOfShard(index, 0);
        Path aside = besideTheDisk(index);
        openSearch.call("POST", "/" + index + "/_close", "");
        move(shard, aside);
        openSearch.call("POST", "/" + index + "/_open?wait_for_active_shards=0", "");
        return () -> {
            move(aside, shard);
            openSearch.call("POST", "/_cluster/reroute", """
                    {"commands": [{"allocate_stale_primary": {"index": "%s", "shard": 0, "node": "%s", "accept_data_loss": true}}]}
                    """.formatted(index, SERVER));
        };
    }

    private static void move(Path from, Path to) {
        try {
            // OpenSearch makes an empty folder where it looks for a shard.
            if (Files.exists(to)) {
                Files.move(to, from.resolveSibling(from.getFileName() + ".empty"));
            }
            Files.move(from, to);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The rest of the bulk lands, and the reply is a 200 in which only Ann's item has failed. */
    private Rule failItem(Predicate<Call> picks, String failure) {
        return relay.answer(picks, call -> {
            List<String> lines = new ArrayList<>(call.body().lines().toList());
            int action = IntStream.range(0, lines.size())
                    .filter(line -> lines.get(line).contains("\"_id\":\"" + ANN + "\""))
                    .findFirst()
                    .orElseThrow();
            lines.subList(action, action + 2).clear();
            JsonNode reply = Json.MAPPER.readTree(
                    lines.isEmpty()
                            ? "{\"items\": []}"
                            : relay.pass(new Call(call.method(), call.path(), String.join("\n", lines) + "\n"))
                                    .body());
            ((ArrayNode) reply.get("items")).insertObject(action / 2).set("index", Json.MAPPER.readTree(failure));
            return new Answer(200, reply.toString());
        });
    }
}
