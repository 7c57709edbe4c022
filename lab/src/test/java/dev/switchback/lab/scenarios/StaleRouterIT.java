package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A router sleeps through a cutover. */
class StaleRouterIT extends QuillmarkScenario {
    private static final String SLEEPER = "router-1";

    @Test
    void itsWriteIsRejectedByTheStoreAndContractWaitsForItsConfirmation() {
        Records sleeper = cluster.router(1, DATASET);
        Version before = sleeper.put(ANN, employee(history(1))).expect(201).version();
        long byStores = rejectionsByStores();
        long ofSleeper = rejectionsOfSleeper();

        // From before expand, so that the answer to its last watch cannot bring news of the cutover.
        cluster.freeze(SLEEPER);
        CompletableFuture<Records.Reply> write = sleeper.begin("PUT", "/records/" + ANN, employee(history(2)));
        startAndCutOver();
        Epoch cutover = status().epoch();
        expectContractRefusedForTheSleeper();

        // With the controllers frozen, only the store can tell it that its route is old.
        cluster.freeze(CONTROLLERS);
        cluster.thaw(SLEEPER);
        Version after = write.join().expect(200).version();
        assertThat(rejectionsOfSleeper()).isGreaterThan(ofSleeper);
        assertThat(rejectionsByStores()).isGreaterThan(byStores);
        assertThat(after).as("applied once, at the new epoch").isEqualTo(new Version(cutover, before.counter() + 1));
        expectPayEverywhere(ANN, "2");

        cluster.thaw(CONTROLLERS);
        awaitContractAllowed();
        run("contract", "--yes");
        assertThat(sleeper.get(ANN).expect(200).layout()).isEqualTo(migration);
    }

    @Test
    void everyAgentsStoreRejectsAStaleWrite() {
        start("--wait");
        Version before = records.put(ANN, employee(history(1))).expect(201).version();
        run("cutover");
        List<String> key = List.of(Long.toString(ANN));

        for (String agent : cluster.fleet().agents()) {
            for (Operation.Kind kind : Operation.Kind.values()) {
                String body = kind == Operation.Kind.PUT || kind == Operation.Kind.PATCH ? employee(history(2)) : null;
                DataRequest stale = new DataRequest(
                        DATASET,
                        0,
                        List.of(new Operation(kind, key, before.epoch(), body, null, null)),
                        new dev.switchback.protocol.LayoutId(0));
                assertThat(cluster.client(List.of(agent)).post(DataRequest.PATH, stale, DataReply.class, PATIENCE))
                        .isInstanceOfSatisfying(
                                DataReply.Stale.class,
                                reply -> assertThat(reply.routes())
                                        .extracting(Route::epoch)
                                        .containsOnly(status().epoch()));
            }
        }
        assertThat(records.get(ANN).version()).isEqualTo(before);
        expectPayEverywhere(ANN, "1");
    }

    @Test
    void underLoadARetiredSleeperWakesAfterContractAndBreaksNoPromise() {
        startLoad();
        start("--wait");
        cluster.freeze(SLEEPER);
        run("cutover");
        expectContractRefusedForTheSleeper();

        operator.run("routers", "retire", SLEEPER);
        run("contract", "--yes");
        cluster.thaw(SLEEPER);
        await(
                "it has learned that it is retired",
                () -> cluster.router(1, DATASET).get(ANN).body().contains("router_retired"));

        cluster.kill(SLEEPER);
        cluster.restartWhatIsDown();
        assertThat(status().routers()).isEqualTo(2);
        expectPromisesKept(Layouts.NEW);
    }

    private void expectContractRefusedForTheSleeper() {
        verifyAndApprove();
        awaitStatus("one gate is left", status -> status.blockers().size() <= 1);
        Blockers refusal = refused("contract", "--yes");
        assertThat(refusal.codes()).containsExactly("router_unconfirmed");
        assertThat(refusal.get("router_unconfirmed").message()).startsWith(SLEEPER + " confirmed epoch");
    }

    private long rejectionsByStores() {
        return cluster.metric(cluster.fleet().agents(), "switchback_agent_stale_rejections_total");
    }

    private long rejectionsOfSleeper() {
        return cluster.metric(List.of(cluster.fleet().routers().get(1)), "switchback_router_stale_rejections_total");
    }
}
