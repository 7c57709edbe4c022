package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A router sleeps through a cutover to another store, under load. */
class MoveStaleRouterIT extends MoveScenario {
    private static final String SLEEPER = "router-1";

    @Test
    void itsWritesAndItsServiceCallsTakeEffectOnceInTheNewStore() {
        Records sleeper = cluster.router(1, DATASET);
        PayService monolith = backend(Side.OLD);
        PayService service = backend(Side.NEW);
        operator.run("route", cluster.file("route.yaml", """
                service: pay
                dataset: employees
                path: /employees/{key}/pay
                backends: {main: "%s", other: "%s"}
                """.formatted(monolith.url(), service.url())));
        startLoad();
        start("--wait");
        Version before = sleeper.put(ANN, employee(history(1))).expect(201).version();
        sleeper.put(BOB, employee(history())).expect(201);
        assertThat(pay(sleeper, 1).join().expect(200).body()).isEqualTo(Side.OLD.store);

        cluster.freeze(SLEEPER);
        // This answers its last watch, so that no answer can bring it news of the cutover.
        run("cutover");
        run("rollback");
        CompletableFuture<Records.Reply> call = pay(sleeper, 2);
        CompletableFuture<Records.Reply> write = sleeper.begin("PUT", "/records/" + ANN, employee(history(2)));
        run("cutover");
        Epoch cutover = status().epoch();
        verifyAndApprove();
        awaitStatus("one gate is left", status -> status.blockers().size() <= 1);
        assertThat(refused("contract", "--yes").codes()).containsExactly("router_unconfirmed");

        cluster.freeze(CONTROLLERS);
        cluster.thaw(SLEEPER);
        assertThat(call.join().expect(200).body()).isEqualTo(Side.NEW.store);
        assertThat(write.join().expect(200).version()).isEqualTo(new Version(cutover, before.counter() + 1));
        expectPayInBothStores(ANN, "2");
        expectPayInBothStores(BOB, "1", "2");
        cluster.thaw(CONTROLLERS);

        awaitContractAllowed();
        run("contract", "--yes");
        assertThat(pay(sleeper, 3).join().expect(200).body()).isEqualTo(Side.NEW.store);
        assertThat(payByRouter(BOB)).containsExactly("1", "2", "3");
        expectPromisesKept(Layouts.NEW);
        operator.run("route", "--remove", "pay");
    }

    private PayService backend(Side side) {
        return closedAtTheEnd(new PayService(
                closedAtTheEnd(new WrappedSql(cluster, List.of(records.router()), DATASET, side)), side));
    }

    private static CompletableFuture<Records.Reply> pay(Records router, int gross) {
        return Records.send(HttpRequest.newBuilder(URI.create(router.router() + "/employees/" + BOB + "/pay"))
                .header("Authorization", "Bearer " + router.token())
                .POST(HttpRequest.BodyPublishers.ofString(history(gross))));
    }
}
