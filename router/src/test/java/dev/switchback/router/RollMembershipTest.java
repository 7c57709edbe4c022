package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.KnownLayouts;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.ServiceSpec;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollMembershipTest extends RouterFixture {
    private static final String KEY = PEOPLE + "/1";

    @Test
    void nothingIsServedBeforeTheRouterIsOnTheRoll() throws IOException {
        refuse(Problem.of(503, "no_leader", "an election is under way"));
        launch(patient());
        await(() -> controller.paths.size() > 1);

        assertProblem(get(KEY), 503, "not_ready");
        assertThat(get("/readyz").statusCode()).isEqualTo(503);
        assertThat(get("/livez").statusCode()).isEqualTo(200);
        assertThat(controller.paths).containsOnly(RouterCall.JOIN);

        refuse(null);
        await(() -> get(KEY).statusCode() == 200);
    }

    @Test
    void aWriteThatComesWhileItFirstJoinsWaitsForThat() throws IOException {
        controller.lateMillis = 1_000;
        otherController.lateMillis = controller.lateMillis;
        launch(patient());

        assertThat(send("PUT", KEY, "{\"pay\": 1}").body()).isEqualTo("{\"pay\": 1}");
    }

    @Test
    void aConfirmedEpochIsInUseAndAnOlderTableIsIgnored() throws IOException {
        start(patient());
        publish(5, 7, SPLIT);
        await(() -> hasConfirmed(controller, 7) || hasConfirmed(otherController, 7));
        put(KEY);

        publish(4, 6, ORIGINAL);
        int calls = calls();
        await(() -> calls() > calls + 3);
        put(KEY);

        assertThat(agent.epochsSeen()).containsExactly(7L, 7L);
    }

    @Test
    void aRouteLearnedFromOneShardIsNotConfirmed() throws IOException {
        start(patient());
        agent.willAnswer(new DataReply.Stale(routes(9, SPLIT)));
        put(KEY);
        int calls = calls();
        await(() -> calls() > calls + 3);

        assertThat(hasConfirmed(watched(), 3)).isTrue();
    }

    @Test
    void aPausedControllerIsLeft() throws IOException {
        start(patient());
        FakeController paused = watched();
        paused.hung = true;
        publish(2, 4, SPLIT);

        await(() -> hasConfirmed(otherThan(paused), 4));
        assertThat(header(get(KEY), "Switchback-Layout")).isEqualTo("split");
    }

    @Test
    void aControllerThatTheStoresHaveOvertakenIsLeft() throws IOException {
        start(patient());
        FakeController current = otherThan(watched());
        current.table = table(2, 4, SPLIT);
        agent.willAnswer(new DataReply.Stale(routes(4, SPLIT)));
        put(KEY);

        await(() -> hasConfirmed(current, 4));
        assertThat(header(get(PEOPLE + "/2"), "Switchback-Epoch")).isEqualTo("4");
    }

    @Test
    void aRouterThatIsCutOffLearnsOfARevocationFromAnAgent() throws IOException {
        List<Token> tokens = Stream.of("sbt_ann", "sbt_bob")
                .map(secret -> new Token(
                        secret, List.of(Role.APPLICATION), List.of(new Token.Secret(Token.hashOf(secret), null))))
                .toList();
        controller.table = new RoutingTable(2, controller.table.datasets(), Map.of(), Map.of(), tokens, Map.of(), null);
        otherController.table = controller.table;
        start(patient());
        assertThat(statusWith("sbt_ann")).isEqualTo(200);

        refuse(Problem.of(503, "no_leader", "it is cut off"));
        spareAgent.secrets = new LiveSecrets(3, Set.of(Token.hashOf("sbt_bob")));

        await(() -> statusWith("sbt_ann") == 401);
        assertThat(statusWith("sbt_bob")).isEqualTo(200);
        refuse(null);
    }

    @Test
    void aRouterThatRestartsOutOfTouchNeverTakesATokenThatWasRevokedMeanwhile(@TempDir Path data) throws IOException {
        Token ann =
                new Token("ann", List.of(Role.APPLICATION), List.of(new Token.Secret(Token.hashOf("sbt_ann"), null)));
        Files.write(
                data.resolve("router-0.json"),
                Json.bytes(new RoutingTable(
                        2, controller.table.datasets(), Map.of(), Map.of(), List.of(ann), Map.of(), null)));
        refuse(Problem.of(503, "no_leader", "it is cut off"));
        spareAgent.secrets = new LiveSecrets(3, Set.of());

        launch(patient(), data);
        await(() -> get("/readyz").statusCode() == 200);

        assertThat(statusWith("sbt_ann")).isEqualTo(401);
        assertThat(data.resolve("router-0.json")).content().doesNotContain(Token.hashOf("sbt_ann"));
        refuse(null);
    }

    @Test
    void aRouterThatIsCutOffLearnsALayoutsNameFromAnAgent() throws IOException {
        start(patient());
        LayoutId unheardOf = new LayoutId(8);
        spareAgent.layouts = new KnownLayouts(Map.of("people", List.of(new LayoutName(unheardOf, "widen", "main"))));
        agent.willAnswer(new DataReply.Stale(routes(9, unheardOf)));

        assertThat(header(put(KEY), "Switchback-Layout")).isEqualTo("widen");
    }

    @Test
    void aLayoutThatHasGoneSinceItAnsweredKeepsItsName() throws IOException {
        start(patient());
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        held.join();
        DatasetRoutes later = table(2, 4, SPLIT).datasets().get("people");
        DatasetRoutes contracted = new DatasetRoutes(
                later.epoch(), later.slicing(), later.layouts().subList(1, 2), later.shards(), later.shapedAt());
        controller.table = new RoutingTable(2, Map.of("people", contracted), Map.of(), Map.of());
        otherController.table = controller.table;
        await(() -> hasConfirmed(controller, 4) || hasConfirmed(otherController, 4));

        FakeServer.reply(held.join(), FakeAgent.echo(agent.requests.getFirst()));

        assertThat(header(write.join(), "Switchback-Layout")).isEqualTo("original");
    }

    @Test
    void aTokenThatListsDatasetsOpensOnlyTheirRecordsIndexesAndServices() throws IOException {
        List<Token> tokens = Stream.of("people", "files")
                .map(dataset -> new Token(
                        dataset,
                        List.of(),
                        List.of(new Token.Secret(Token.hashOf("sbt_" + dataset), null)),
                        List.of(dataset)))
                .toList();
        controller.table = new RoutingTable(
                2,
                controller.table.datasets(),
                Map.of("leave", new ServiceSpec("leave", "people", "/people/{key}/leave", Map.of())),
                Map.of("staff", new IndexRoutes(List.of(agent.url()), "people")),
                tokens,
                Map.of(),
                null);
        otherController.table = controller.table;
        start(patient());

        for (String path : List.of(KEY, PEOPLE, "/v1/indexes/staff/_search", "/people/1/leave")) {
            assertThat(statusWith("sbt_people", path)).as(path).isNotIn(401, 403);
            assertThat(statusWith("sbt_files", path)).as(path).isEqualTo(403);
        }
    }

    private int statusWith(String secret) {
        return statusWith(secret, KEY);
    }

    private int statusWith(String secret, String path) {
        HttpRequest request = HttpRequest.newBuilder(url.resolve(path))
                .header("Authorization", "Bearer " + secret)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    @Test
    void aRetiredRouterStopsServingAndDoesNotRejoin() throws IOException {
        start(patient());
        watched().refusal = Problem.of(410, "retired", "router-0 was retired");

        await(() -> get("/readyz").statusCode() == 503);
        refuse(null);

        assertProblem(put(KEY), 503, "router_retired");
        assertThat(agent.requests).isEmpty();
    }

    @Test
    void aClosingRouterFinishesItsWritesAndLeavesOnlyOnceItNoLongerListens() throws IOException {
        start(patient());
        CompletableFuture<Boolean> listeningAtLeave = new CompletableFuture<>();
        controller.onLeave = () -> listeningAtLeave.complete(isListening());
        otherController.onLeave = controller.onLeave;
        CompletableFuture<HttpServerRequest> held = agent.willHold();
        CompletableFuture<HttpResponse<String>> write = putAsync(KEY);
        held.join();

        CompletableFuture<Void> closing = CompletableFuture.runAsync(router::close, task -> new Thread(task).start());
        await(() -> get("/readyz").statusCode() == 503);
        assertProblem(put(KEY), 503, "stopping");
        assertThat(listeningAtLeave).isNotDone();
        FakeServer.reply(held.join(), FakeAgent.echo(agent.requests.getFirst()));
        closing.join();

        assertThat(write.join().statusCode()).isEqualTo(201);
        assertThat(listeningAtLeave).isCompletedWithValue(false);
    }

    private boolean isListening() {
        try (var _ = new Socket(url.getHost(), url.getPort())) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private FakeController watched() {
        int before = controller.paths.size();
        int calls = calls();
        await(() -> calls() > calls + 1);
        return controller.paths.size() > before ? controller : otherController;
    }

    private FakeController otherThan(FakeController one) {
        return one == controller ? otherController : controller;
    }

    private int calls() {
        return controller.paths.size() + otherController.paths.size();
    }

    private void refuse(Problem problem) {
        controller.refusal = problem;
        otherController.refusal = problem;
    }

    private static boolean hasConfirmed(FakeController by, long epoch) {
        return new Epoch(epoch).equals(by.confirmed.get("people"));
    }
}
