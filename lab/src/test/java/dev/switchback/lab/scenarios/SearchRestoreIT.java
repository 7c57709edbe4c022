package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.scenarios.SearchRelay.Call;
import dev.switchback.lab.scenarios.SearchRelay.Rule;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.spec.WhenDown;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * OpenSearch comes back without some of the writes that it had confirmed, and nobody tells Switchback. A suspension refuses
 * searches too, so only a plan that forbids it shows that a disk which has not caught up answers none.
 */
class SearchRestoreIT extends SearchScenario {
    private static final long CAT = BOB + 1;

    private SearchRelay relay;

    private void buildThroughTheRelay(WhenDown whenDown) {
        if (whenDown == WhenDown.WAIT) {
            forbidSuspension();
        }
        relay = relay();
        records.put(ANN, named("Ann")).expect(201);
        records.put(BOB, named("Bob")).expect(201);
        buildIndex();
    }

    /** A suspension is followed by a verification, which would scan, and replace a void verdict before it is seen. */
    private void steerVerification(WhenDown whenDown, String pauseOrResume, String subject) {
        if (whenDown == WhenDown.SUSPEND) {
            operator.run(pauseOrResume, subject);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anOldDiskAnswersNoSearchUntilItHasCaughtUpAndVoidsTheVerdict(WhenDown whenDown) {
        buildThroughTheRelay(whenDown);
        startLoad();
        start("--wait");
        Runnable putBack = cluster.snapshotDisk(SERVER);
        changeDeleteAndAdd();
        expectTheChanges();
        awaitLaterWitnesses();
        // Then only the index itself can tell that it ever had Bob.
        collectTombstoneOf(BOB);
        steerVerification(whenDown, "pause", migration);

        String told = whenDown == WhenDown.WAIT
                ? "(?s).*has yet to catch up.*"
                : "(?s).*(has yet to catch up|until it has caught up).*";
        try (Rule scan = relay.hold(SearchRestoreIT::scans)) {
            putBack.run();
            cluster.restartWhatIsDown();
            scan.awaitCalls(1);
            await(
                    "a search is told why it is refused",
                    () -> searches.begin("", Searches.byId(BOB))
                            .join()
                            .expect(503)
                            .body()
                            .matches(told));
            awaitWaitingFor("has come back with an old or empty disk");
            await(
                    "it is among the troubles",
                    () -> cluster.status().troubles().toString().contains("has caught up"));
        }
        expectTheChanges();
        String own = "switchback-" + concreteIndex(first);
        assertThat(openSearch.call("GET", "/_alias/" + own, "").findValuesAsString("is_write_index"))
                .as("the door that the disk brought back takes no late write")
                .containsExactly("false");
        assertThat(awaitBlocker("verdict_void").message()).contains("old or empty disk");
        assertThat(refused("cutover").codes()).contains("verdict_void");
        steerVerification(whenDown, "resume", migration);

        expectPromisesKeptBy(first, migration);
        run("cutover");
        expectTheChanges();
    }

    @ParameterizedTest
    @EnumSource
    void oneShardThatGoesBackByLessThanACheckpointIsSentOnlyTheLatestWrites(WhenDown whenDown) {
        buildThroughTheRelay(whenDown);
        String index = concreteIndex(first);
        Path shard = folderOfShard(index, 0);
        String copy = besideTheDisk(index).toString();
        List<SqlSession> shards = List.of(sql, session(1));
        await(
                "a checkpoint follows the copy",
                () -> shards.stream()
                        .allMatch(each -> each.text(
                                        "SELECT unposted = kept_unposted IS TRUE FROM switchbackix_employees.checkpoints")
                                .startsWith("t")));

        steerVerification(whenDown, "pause", INDEX);
        try (Rule scan = relay.answer(SearchRestoreIT::scans, relay::pass)) {
            try (Rule checkpoint =
                    relay.answer(call -> call.body().contains("switchback-witness"), _ -> SearchRelay.UNAVAILABLE)) {
                checkpoint.awaitCalls(1);
                cluster.freeze(SERVER);
                Cluster.output(List.of("cp", "-a", shard.toString(), copy));
                cluster.thaw(SERVER);
                changeDeleteAndAdd();
                sql.run("UPDATE employees SET name = 'Later' WHERE id < 40");
                await(
                        "the index has them",
                        () -> sql.text("SELECT count(*) FROM switchbackix_employees.outbox")
                                .equals("0"));
                // Closing the index would not do: the server goes on using a closed shard's folder.
                cluster.kill(SERVER);
                Cluster.output(List.of("rm", "-r", shard.toString()));
                Cluster.output(List.of("mv", copy, shard.toString()));
            }
            cluster.restartWhatIsDown();
            expectTheChanges();
            assertThat(Searches.names(searches.search("{\"size\": 99, \"query\": {\"match\": {\"name\": \"Later\"}}}")))
                    .hasSize(Integer.parseInt(sql.text("SELECT count(*) FROM employees WHERE name = 'Later'")));
            assertThat(scan.calls()).isZero();
        }
        await(
                "it is attached",
                () -> !operator.status(INDEX).index().layouts().getFirst().suspended());
        assertThat(operator.status(INDEX).blockers()).isEmpty();
        steerVerification(whenDown, "resume", INDEX);
        expectRecordsIn(first);
    }

    @Test
    void anEmptyDiskIsFilledAgain() {
        buildThroughTheRelay(WhenDown.SUSPEND);
        changeDeleteAndAdd();
        expectTheChanges();
        steerVerification(WhenDown.SUSPEND, "pause", INDEX);
        cluster.destroy(SERVER);
        cluster.restartWhatIsDown();

        expectTheChanges();
        await(
                "the verdict is void",
                () -> operator.status(INDEX).blockers().toString().contains("old or empty disk"));
        steerVerification(WhenDown.SUSPEND, "resume", INDEX);
        expectRecordsIn(first);
        await("the stable alias is back", () -> indexes(INDEX).equals(List.of(concreteIndex(first))));
        records.put(BOB, named("Bob")).expect(201);
    }

    @Test
    void aLateCopyDoesNotBringBackARecordWhoseTombstoneTheIndexHasCollected() {
        buildThroughTheRelay(WhenDown.SUSPEND);
        String rebuilt = startPaused();
        try (Rule late =
                relay.hold(call -> call.writes(rebuilt, BOB) && call.body().contains("\"Bob\""))) {
            run("resume", "--no-wait");
            late.awaitCalls(1);
            changeDeleteAndAdd();
            assertThat(tombstonesIn(rebuilt)).isPositive();
            sql.run("INSERT INTO employees SELECT %d + n * %d, 'Gone' FROM generate_series(10, 1100) n"
                    .formatted(ANN, Cluster.SHARDS));
            sql.run("DELETE FROM employees WHERE name = 'Gone'");
            await(
                    "the index has the deletes",
                    () -> sql.text("SELECT count(*) FROM switchbackix_employees.outbox")
                            .equals("0"));
            // In place of ten minutes' wait: an agent also collects when it takes an index over.
            cluster.kill("agent-0", "agent-1");
            cluster.restartWhatIsDown();
            await("they have gone", () -> tombstonesIn(rebuilt) + tombstonesIn(concreteIndex(first)) == 0);
        }
        assertThat(nameIn(migration, BOB)).isEmpty();

        // Like a disk from before the change of doors.
        openSearch.call("DELETE", "/" + rebuilt + "/_alias/*.door.*", "");
        await("writes go on", () -> records.put(ANN, named("Anna")).status() == 200);
        awaitRestAt(Phase.VERIFIED);
        expectRecordsIn(first, migration);
    }

    /** A disk that has the last checkpoint is not an old one. The first may have been under way. */
    private void awaitLaterWitnesses() {
        String query = "SELECT witness FROM switchbackix_employees.layouts";
        for (int checkpoint = 0; checkpoint < 2; checkpoint++) {
            List<String> before = sql.texts(query);
            await("each layout has had a checkpoint", () -> Collections.disjoint(before, sql.texts(query)));
        }
    }

    /** Witnesses aside. */
    private long tombstonesIn(String index) {
        openSearch.call("POST", "/" + index + "/_refresh", "");
        return openSearch
                .call("POST", "/" + index + "/_search?q=switchback_deleted:true&size=100", "")
                .findValuesAsString("_id")
                .stream()
                .filter(id -> !id.contains("witness"))
                .count();
    }

    private static boolean scans(Call call) {
        return call.path().contains("scroll=");
    }

    private void changeDeleteAndAdd() {
        records.put(ANN, named("Anna")).expect(200);
        records.delete(BOB).expect(204);
        records.put(CAT, named("Cat")).expect(201);
    }

    /** The very first search that is answered must show them. */
    private void expectTheChanges() {
        String all = "{\"query\": {\"ids\": {\"values\": [%d, %d, %d]}}}".formatted(ANN, BOB, CAT);
        await("a search is answered", () -> {
            Records.Reply reply = searches.begin("", all).join();
            if (reply.status() == 503) {
                return false;
            }
            assertThat(Searches.names(reply.expect(200))).containsExactlyInAnyOrder("Anna", "Cat");
            return true;
        });
    }
}
