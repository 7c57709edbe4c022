package dev.switchback.stores.opensearch;

import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/**
 * One request to a cluster.
 *
 * @param limit for each node that is tried
 * @param repeatable it may be sent again after its reply was lost
 */
@SuppressWarnings("ArrayRecordComponent") // Bodies are large, and never compared.
record Call(
        String method,
        String path,
        byte[] body,
        String mediaType,
        Duration limit,
        boolean repeatable,
        HttpResponse.BodyHandler<byte[]> reader) {
    private static final Duration USUAL_LIMIT = Duration.ofSeconds(10);
    private static final HttpResponse.BodyHandler<byte[]> WHOLE = HttpResponse.BodyHandlers.ofByteArray();
    private static final String JSON = "application/json";

    static Call get(String path) {
        return of("GET", path, "");
    }

    static Call post(String path, JsonNode body) {
        return of("POST", path, body.toString());
    }

    static Call of(String method, String path, String json) {
        return new Call(method, path, json.getBytes(StandardCharsets.UTF_8), JSON, USUAL_LIMIT, true, WHOLE);
    }

    static Call lines(String path, byte[] lines) {
        return new Call("POST", path, lines, "application/x-ndjson", USUAL_LIMIT, true, WHOLE);
    }

    Call within(Duration other) {
        return new Call(method, path, body, mediaType, other, repeatable, reader);
    }

    Call onlyOnce() {
        return new Call(method, path, body, mediaType, limit, false, reader);
    }

    Call readBy(HttpResponse.BodyHandler<byte[]> other) {
        return new Call(method, path, body, mediaType, limit, repeatable, other);
    }

    /** One part of a path or a query, whatever it holds. */
    static String text(String part) {
        return URLEncoder.encode(part, StandardCharsets.UTF_8).replace("+", "%20");
    }

    static String path(String name, String rest) {
        return "/" + text(name) + rest;
    }
}
