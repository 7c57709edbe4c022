package dev.switchback.lab.data;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** JSON over HTTP, to a router or to OpenSearch itself. */
public record Web(String url, @Nullable String token) {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    /** Gives whatever reply comes in that time. */
    public HttpResponse<byte[]> send(String method, String path, byte[] body, Duration timeout) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .header("Content-Type", "application/json")
                .timeout(timeout);
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        try {
            return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** Fails unless the reply is a success. */
    public JsonNode call(String method, String path, byte[] body) {
        try {
            HttpResponse<byte[]> reply = send(method, path, body, PATIENCE);
            if (reply.statusCode() / 100 != 2) {
                throw new IllegalStateException("%s %s gave %d: %s"
                        .formatted(method, path, reply.statusCode(), new String(reply.body(), StandardCharsets.UTF_8)));
            }
            return ExpectedDocuments.JSON.readTree(reply.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public JsonNode call(String method, String path, String body) {
        return call(method, path, body.getBytes(StandardCharsets.UTF_8));
    }
}
