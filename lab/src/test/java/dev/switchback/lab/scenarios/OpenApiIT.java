package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.DatasetFile;
import dev.switchback.cli.files.IndexPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.Freeze;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.MoveDraft;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes every call that docs/openapi.yaml describes, and holds each request and reply against it. */
class OpenApiIT extends SearchScenario {
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    private final Set<String> called = new HashSet<>();
    private final Set<String> verbsSent = new HashSet<>();
    private JsonNode description;

    @Test
    void theServersAnswerAsDescribed() throws IOException {
        description = Json.MAPPER.valueToTree(new Load(LoadSettings.builder().build())
                .loadFromString(Files.readString(Path.of("../docs/openapi.yaml"))));
        // So that a field which the description lacks fails the test.
        description.findValues("schemas").forEach(OpenApiIT::closeObjects);
        callWithFiles();
        callAboutTokensAndFreezes();

        callTheRouter();
        callTheController();
        takeAllAway();

        assertThat(called).containsExactlyInAnyOrderElementsOf(description.findValuesAsString("operationId"));
        assertThat(verbsSent)
                .containsExactlyInAnyOrderElementsOf(Stream.of(
                                Command.class.getAnnotation(JsonSubTypes.class).value())
                        .map(JsonSubTypes.Type::name)
                        .toList());
    }

    private void callWithFiles() {
        StoreSpec store = new StoreSpec(
                "main",
                cluster.fleet().stores().get("main").stream()
                        .map(url -> url.replaceFirst(":[^:@/]*@", "@"))
                        .toList());
        send(200, new Command.DefineStore(store), true);
        send(200, new Command.Readdress("main-0", store.shards().getFirst()), true);
        send(
                200,
                new Command.DefineSearchStore(
                        new SearchStoreSpec(SERVER, List.of(cluster.fleet().search()))));
        Path group = Path.of(cluster.file("group.yaml", "{dataset: shop, store: main, group: all}"));
        Path move = Path.of(
                cluster.file("move.yaml", "{migration: move, dataset: shop, reversible_for: 1d, to: {store: shop}}"));
        call(
                "previewMove",
                409,
                withoutNulls(
                        new MoveDraft(DatasetFile.read(group).dataset(), ((PlanFile) AnyPlanFile.read(move)).plan())));
        Path dataset = Path.of(cluster.file("dataset.yaml", Resources.example("quillmark/dataset.yaml")));
        send(200, new Command.Adopt(DatasetFile.read(dataset).dataset(), null));

        Plan split = ((PlanFile) AnyPlanFile.read(Path.of("../examples/quillmark/split-pay-history.yaml"))).plan();
        call("previewPlan", 200, withoutNulls(split));
        call(
                "findMisfits",
                200,
                withoutNulls(new Misfits.Request(new PlanPreview.Request(split, null), Duration.ofSeconds(5))));
        call(
                "draftPlan",
                200,
                withoutNulls(new PlanDraft.Request(DATASET, "ALTER TABLE employees ALTER name TYPE varchar(200)")));
        send(200, new Command.Start(split, Throttle.DEFAULT, false, null), true);

        buildIndex();
        IndexPlan rebuild = ((IndexPlanFile) AnyPlanFile.read(Path.of(planFile()))).plan();
        call("previewIndexPlan", 200, withoutNulls(new PlanPreview.IndexRequest(rebuild, null)));
        send(200, new Command.StartIndex(rebuild, Throttle.DEFAULT, false, null));
        awaitRestAt(Phase.VERIFIED);
        call("listMisfits", 200, "");
        send(404, new Command.Amend("no-such-migration", split));
        send(404, new Command.LeaveOldStore("no-such-migration"));
        send(404, new Command.AcceptDisks("no-such-migration"));

        send(
                200,
                new Command.DefineService(new ServiceSpec(
                        "pay",
                        DATASET,
                        "/pay/{key}",
                        Map.of("main", cluster.fleet().routers().getFirst()))));
        call("getCluster", 200, "");
        send(200, new Command.RemoveService("pay"));
    }

    private void callAboutTokensAndFreezes() {
        send(200, new Command.RevokeCertificate("ab".repeat(32)), true);
        send(200, new Command.AddToken("ana", List.of(Role.VIEWER), Token.hashOf(Token.newSecret())));
        send(200, new Command.RotateToken("ana", Token.hashOf(Token.newSecret()), Duration.ofHours(1)));
        call("listTokens", 200, "");
        send(200, new Command.ConfirmToken("ana"));
        send(200, new Command.RevokeToken("ana"));
        call("listUnconfirmedRouters", 200, "");
        send(200, new Command.AddFreeze(new Freeze("later", null, "2099-01-01 00:00", "2099-01-02 00:00", "UTC")));
        call("listFreezes", 200, "");
        call("revision", 200, "");
        send(200, new Command.LiftFreeze("later"));
    }

    private void takeAllAway() {
        send(200, new Command.RetireRouter("router-0"), true);
        send(200, new Command.ReleaseIndex(INDEX, false));
        await("the index is released", () -> cluster.status().indexes().isEmpty());
        send(200, new Command.Release(DATASET), true);
    }

    private void callTheRouter() {
        String ann = employee(history(1));
        call("putRecord", 201, ann);
        call("putRecord", 200, ann);
        call("putRecord", 412, ann, "If-None-Match", "*");
        call("patchRecord", 200, "{\"name\": \"Anne\"}");
        call("getRecord", 200, "");
        call("getRecord", 304, "", "If-None-Match", "*");
        call("listRecords", 200, "");
        call("search", 200, "{\"query\": {\"match_all\": {}}}");
        call("search", 400, "{\"query\": {\"no_such_query\": {}}}");
        call("deleteRecord", 204, "");
        call("getRecord", 404, "");
        call("applyBatch", 200, """
                {"operations": [{"op": "put", "key": [%d], "record": %s, "if_none_match": "*"}, {"op": "delete", "key": %1$d}]}
                """.formatted(ANN, ann));
        call("live", 200, "");
        call("ready", 200, "");
        call("metrics", 200, "");
    }

    private void callTheController() {
        command(200, "pause", Map.of());
        command(200, "resume", Map.of());
        command(200, "throttle", Map.of("target_p99_millis", 30, "max_records_per_second", 100_000));
        assertThat(status().throttle().maxRecordsPerSecond()).isEqualTo(100_000);
        command(200, "repair", Map.of("from", "authority"));
        command(200, "verify", Map.of());
        awaitRestAt(Phase.VERIFIED);
        command(200, "cutover", Map.of("percent", 100));
        awaitRestAt(Phase.WINDOW);
        command(409, "approve", Map.of());
        command(409, "contract", Map.of());
        call("getCluster", 200, "");
        call("getMigration", 200, "");
        command(200, "rollback", Map.of("all", true));
        awaitRestAt(Phase.ROLLED_BACK);
        call("getHistory", 200, "");
        call("getHistoryOf", 200, "");
    }

    private void command(int status, String verb, Map<String, Object> fields) {
        ObjectNode command = Json.MAPPER.valueToTree(fields);
        send(status, command.put("verb", verb).put("migration", migration), false);
    }

    private void send(int status, Command command) {
        send(status, command, false);
    }

    private void send(int status, Object command, boolean dryRun) {
        JsonNode fields = Json.MAPPER.readTree(withoutNulls(command));
        ObjectNode request = Json.MAPPER
                .createObjectNode()
                .put("id", UUID.randomUUID().toString())
                .put("actor", "test")
                .put("dry_run", dryRun);
        call("command", status, request.set("command", fields).toString());
        verbsSent.add(fields.get("verb").asString());
    }

    /** As a client that is made from the description leaves out what it does not set. */
    private static String withoutNulls(Object message) {
        JsonNode tree = Json.MAPPER.valueToTree(message);
        removeNulls(tree);
        return tree.toString();
    }

    private static void removeNulls(JsonNode node) {
        node.forEach(OpenApiIT::removeNulls);
        if (node instanceof ObjectNode object) {
            object.removeNulls();
        }
    }

    /** The path, the method and the kind of node all come from the description. */
    private void call(String operationId, int status, String body, String... headers) {
        for (var path : description.get("paths").properties()) {
            for (var method : path.getValue().properties()) {
                if (method.getValue().path("operationId").asString("").equals(operationId)) {
                    HttpRequest.Builder request = HttpRequest.newBuilder(url(path.getKey(), path.getValue()))
                            .method(
                                    method.getKey().toUpperCase(Locale.ROOT),
                                    HttpRequest.BodyPublishers.ofString(body));
                    if (!method.getValue().has("security")) {
                        request.header("Authorization", "Bearer " + FleetToken.of(cluster.fleet()));
                    }
                    expectFit(resolved(method.getValue().path("requestBody")), "application/json", body);
                    Records.Reply reply = Records.send(headers.length == 0 ? request : request.headers(headers))
                            .join();
                    expectDescribed(method.getValue().get("responses"), reply.expect(status));
                }
            }
        }
        called.add(operationId);
    }

    private URI url(String template, JsonNode item) {
        String node = (item.has("servers")
                        ? cluster.fleet().controllers()
                        : cluster.fleet().routers())
                .getFirst();
        return URI.create(node
                + template.replace("{dataset}", DATASET)
                        .replace("{key}", String.valueOf(ANN))
                        .replace("{index}", INDEX)
                        .replace("{name}", migration));
    }

    private void expectDescribed(JsonNode responses, Records.Reply reply) {
        String status = String.valueOf(reply.status());
        JsonNode response =
                resolved(responses.required(responses.has(status) || reply.status() < 400 ? status : "default"));
        assertThat(response.path("headers").propertyNames())
                .allMatch(name -> reply.response().headers().firstValue(name).isPresent());
        if (response.has("content")) {
            String mediaType = reply.response()
                    .headers()
                    .firstValue("Content-Type")
                    .orElseThrow()
                    .replaceFirst(";.*", "");
            assertThat(response.get("content").propertyNames()).contains(mediaType);
            expectFit(response, mediaType, reply.body());
        }
    }

    private void expectFit(JsonNode message, String mediaType, String body) {
        if (message.path("content").path(mediaType).get("schema") instanceof ObjectNode schema) {
            ObjectNode whole = schema.deepCopy();
            whole.set("$defs", description.at("/components/schemas"));
            String text = whole.toString().replace("#/components/schemas/", "#/$defs/");
            assertThat(SCHEMAS.getSchema(text).validate(Json.MAPPER.readTree(body)))
                    .as(body)
                    .isEmpty();
        }
    }

    private JsonNode resolved(JsonNode node) {
        return node.has("$ref")
                ? description.requiredAt(node.get("$ref").asString().substring(1))
                : node;
    }

    private static void closeObjects(JsonNode node) {
        node.forEach(OpenApiIT::closeObjects);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
