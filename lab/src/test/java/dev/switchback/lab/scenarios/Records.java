package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/** One dataset's record API on one router. A key is given as it appears in the path. */
record Records(String router, String dataset, String token) {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Reply(HttpResponse<String> response) {
        int status() {
            return response.statusCode();
        }

        String body() {
            return response.body();
        }

        JsonNode json() {
            return Json.MAPPER
                    .reader()
                    .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .readTree(body());
        }

        Version version() {
            return Version.parse(header("ETag").replace("\"", ""));
        }

        String layout() {
            return header("Switchback-Layout");
        }

        Reply expect(int status) {
            assertThat(status()).as("%s: %s", response.request(), body()).isEqualTo(status);
            return this;
        }

        String header(String name) {
            return response.headers().firstValue(name).orElseThrow();
        }
    }

    Reply get(Object key) {
        return begin("GET", "/records/" + key, "").join();
    }

    Reply put(Object key, String record, String... headers) {
        return begin("PUT", "/records/" + key, record, headers).join();
    }

    Reply patch(Object key, String patch) {
        return begin("PATCH", "/records/" + key, patch).join();
    }

    Reply delete(Object key) {
        return begin("DELETE", "/records/" + key, "").join();
    }

    Reply batch(String... operations) {
        return begin("POST", "/batch", "{\"operations\": [" + String.join(",", operations) + "]}")
                .join();
    }

    /** Every record with its key and version, page by page. */
    List<JsonNode> list() {
        List<JsonNode> all = new ArrayList<>();
        String after = "";
        while (true) {
            JsonNode page = begin("GET", "/records?limit=300" + after, "")
                    .join()
                    .expect(200)
                    .json();
            page.get("records").forEach(all::add);
            if (page.get("next").isNull()) {
                return all;
            }
            after = "&after=" + page.get("next").asString();
        }
    }

    CompletableFuture<Reply> begin(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(router + "/v1/datasets/" + dataset + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token);
        return send(headers.length == 0 ? request : request.headers(headers));
    }

    static CompletableFuture<Reply> send(HttpRequest.Builder request) {
        return HTTP.sendAsync(request.timeout(Scenario.PATIENCE).build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(Reply::new);
    }
}
