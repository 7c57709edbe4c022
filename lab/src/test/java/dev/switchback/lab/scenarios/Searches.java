package dev.switchback.lab.scenarios;

import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** One index's searches on one router. */
record Searches(Records router, String index) {
    static final String EVERYTHING = "{\"size\": 10000}";

    CompletableFuture<Records.Reply> begin(String parameters, String body) {
        return Records.send(
                HttpRequest.newBuilder(URI.create(router.router() + "/v1/indexes/" + index + "/_search" + parameters))
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .header("Authorization", "Bearer " + router.token()));
    }

    Records.Reply search(String body) {
        return begin("", body).join().expect(200);
    }

    Records.Reply inLayout(String layout, String body) {
        return begin("?layout=" + layout, body).join().expect(200);
    }

    /** Tries for as long as the search is refused as unavailable. */
    Records.Reply firstAnswer(String parameters, String body) {
        AtomicReference<Records.Reply> reply = new AtomicReference<>();
        Scenario.await(
                "a search is answered",
                () -> reply.updateAndGet(_ -> begin(parameters, body).join()).status() != 503);
        return reply.get().expect(200);
    }

    String servingLayout() {
        return search("{\"size\": 0}").layout();
    }

    static String byId(Object id) {
        return "{\"query\": {\"ids\": {\"values\": [\"" + id + "\"]}}}";
    }

    static String byName(String words) {
        return "{\"query\": {\"match\": {\"name\": \"" + words + "\"}}}";
    }

    /** The hits' sources, by id. */
    static Map<String, JsonNode> documents(Records.Reply reply) {
        return reply.json()
                .at("/hits/hits")
                .valueStream()
                .collect(Collectors.toMap(hit -> hit.get("_id").asString(), hit -> hit.get("_source")));
    }

    static List<String> names(Records.Reply reply) {
        return reply.json().at("/hits/hits").findValuesAsString("name");
    }
}
