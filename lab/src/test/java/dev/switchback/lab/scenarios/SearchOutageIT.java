package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OpenSearch stops answering, or loses an index, under load, and the plans forbid a suspension. */
class SearchOutageIT extends SearchScenario {
    SearchOutageIT() {
        forbidSuspension();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOutageDuringTheCopyAndOneDuringTheWindowLoseNothingAcknowledged(boolean dies) {
        records.put(ANN, named("Ann")).expect(201);
        buildIndex();
        startLoad();

        start("--max-rate", "50");
        awaitStatus("it copies", status -> status.copiedRecords() > 0);
        stopServer(dies);
        assertThat(refused("cutover").codes()).contains("not_copied");
        run("throttle", "--max-rate", "unlimited");
        bringServerBack(dies);
        awaitRestAt(Phase.VERIFIED);

        run("cutover");
        records.put(BOB, named("Bob")).expect(201);
        stopServer(dies);
        bringServerBack(dies);
        assertThat(nameFound(BOB)).containsExactly("Bob");

        run("rollback");
        expectPromisesKeptBy(first, migration);
    }

    @Test
    void statusNamesAClusterThatFallsSilentWhileNobodyWrites() {
        buildIndex();

        cluster.freeze(SERVER);
        assertThat(awaitTrouble("mirror_unavailable", INDEX).message()).contains("in the store " + SERVER);

        cluster.thaw(SERVER);
        awaitNoTrouble("mirror_unavailable");
    }

    @Test
    void aNewIndexThatIsDeletedAfterCutoverIsDetachedAndBuiltAgain() {
        records.put(ANN, named("Ann")).expect(201);
        buildIndex();
        startLoad();
        startAndCutOver();
        String lost = concreteIndex(migration);
        records.put(BOB, named("Bob")).expect(201);

        openSearch.call("DELETE", "/" + lost, "");
        expectWritesRefused(lost);
        searches.begin("", "{}").join().expect(503);

        run("rollback", "--detach");
        assertThat(searches.servingLayout()).isEqualTo(first);
        assertThat(nameFound(BOB)).containsExactly("Bob");
        records.delete(BOB).expect(204);
        assertThat(indexes("*")).containsExactly(concreteIndex(first)).isEqualTo(indexes(INDEX));
        assertThat(refused("cutover").codes()).contains("detached");

        startAndCutOver();
        assertThat(searches.servingLayout()).isEqualTo(migration);
        expectPromisesKeptBy(first, migration);
    }

    @Test
    void anIndexWhoseOnlyLayoutIsLostIsReleasedAndBuiltAgain() {
        records.put(ANN, named("Ann")).expect(201);
        buildIndex();
        String lost = concreteIndex(first);

        openSearch.call("DELETE", "/" + lost, "");
        expectWritesRefused(lost);
        operator.run("release", "--index", INDEX);
        records.put(ANN, named("Anna")).expect(200);

        start("--wait");
        expectRecordsIn(migration);
    }

    private void stopServer(boolean dies) {
        if (dies) {
            cluster.kill(SERVER);
        } else {
            cluster.freeze(SERVER);
        }
        expectWritesRefused(openSearch.url());
    }

    private void bringServerBack(boolean died) {
        if (died) {
            cluster.restartWhatIsDown();
        } else {
            cluster.thaw(SERVER);
        }
        await(
                "writes are acknowledged again",
                () -> records.put(ANN, named("Ann")).status() == 200);
        letWritesThrough();
    }

    /** The first may have been applied. Once the agent knows of the trouble, it refuses them untried. */
    private void expectWritesRefused(String reason) {
        await("a write is refused", () -> {
            Records.Reply reply = records.put(ANN, named("Ann"));
            assertThat(reply.status()).as(reply.body()).isIn(503, 504);
            return reply.status() == 503
                    && reply.body().contains("mirror_unavailable")
                    && reply.body().contains(reason);
        });
        await(
                "status says why",
                () -> operator.status(INDEX).waiting().toString().contains("no write is acknowledged"));
        awaitTrouble("mirror_unavailable", "wait for the index " + INDEX);
        records.get(ANN).expect(200);
    }
}
