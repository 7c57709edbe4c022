package dev.switchback.cli;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Searches of one index's layouts, through whichever router answers. */
final class RoutedSearches implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(60);
    private static final int ROUTERS_TRIED = 5;

    private final HttpClient http;
    private final List<String> routers;
    private final String token;
    private final String index;

    RoutedSearches(List<ClusterStatus.RouterStatus> roll, String token, Optional<SSLContext> trust, String index) {
        HttpClient.Builder client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        trust.ifPresent(client::sslContext);
        this.http = client.build();
        this.routers = roll.stream()
                .sorted(Comparator.comparing(router -> !router.current()))
                .map(ClusterStatus.RouterStatus::url)
                .collect(Collectors.toCollection(ArrayList::new));
        this.token = token;
        this.index = index;
    }

    /** A query that OpenSearch refuses is an answer. Fails with a 503 if the search could not be run. */
    Comparison.Answer ask(String layout, String body) {
        String reason = "no router is on the roll";
        for (int tries = Math.min(routers.size(), ROUTERS_TRIED); tries > 0; tries--) {
            try {
                HttpResponse<byte[]> reply = send(routers.getFirst(), layout, body);
                JsonNode json = Json.MAPPER.readTree(reply.body());
                if (reply.statusCode() == 200) {
                    return Comparison.Answer.of(json);
                }
                if (json.has("error") || reply.statusCode() == 400 || reply.statusCode() == 413) {
                    return Comparison.Answer.failed(reasonIn(json));
                }
                if (reply.statusCode() == 401 || reply.statusCode() == 403) {
                    throw new ProblemException(403, "forbidden", "routers take only a token with the role application");
                }
                reason = reasonIn(json);
            } catch (IOException | JacksonException failure) {
                reason = routers.getFirst() + " did not answer: " + failure;
            }
            Collections.rotate(routers, -1);
        }
        throw new ProblemException(503, "not_searched", "layout " + layout + " could not be searched: " + reason);
    }

    @Override
    public void close() {
        http.close();
    }

    private HttpResponse<byte[]> send(String router, String layout, String body) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(router + "/v1/indexes/" + index + "/_search?layout=" + layout))
                .timeout(REPLY_TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try {
            return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ProblemException(503, "interrupted", "interrupted");
        }
    }

    /** Of an OpenSearch error, or of a router's problem. */
    private static String reasonIn(JsonNode reply) {
        return Stream.of("/error/root_cause/0/reason", "/error/reason", "/error", "/detail")
                .map(reply::at)
                .filter(JsonNode::isString)
                .map(JsonNode::asString)
                .findFirst()
                .orElse("no reason was given");
    }
}
