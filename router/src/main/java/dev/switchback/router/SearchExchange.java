package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.Bookmark;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a client's search into an agent's, and the answer back. The query and the hits pass through as text. */
final class SearchExchange {
    static final List<String> METHODS = List.of("GET", "POST");

    private static final Pattern PATH = Pattern.compile("/v1/indexes/([^/]+)/_search");

    private SearchExchange() {}

    static Optional<String> indexIn(String path) {
        Matcher match = PATH.matcher(path);
        return match.matches() ? Optional.of(Target.segments(match.group(1)).getFirst()) : Optional.empty();
    }

    static SearchRequest request(String index, HttpServerRequest request, byte[] body) {
        Map<String, String> parameters = parameters(request);
        String consistency = parameters.remove("consistency");
        if (consistency != null && !consistency.equalsIgnoreCase("eventual")) {
            throw new ProblemException(
                    400,
                    "bad_parameter",
                    "consistency can only be 'eventual'; leave it out to see every acknowledged write");
        }
        String layout = parameters.remove("layout");
        Bookmark after = Optional.ofNullable(parameters.remove("bookmark"))
                .map(SearchExchange::bookmark)
                .orElse(null);
        return new SearchRequest(
                index, parameters, JsonBody.decode(body), consistency != null, layout, after, Bookmarks.next());
    }

    private static Bookmark bookmark(String text) {
        return Bookmark.parse(text)
                .orElseThrow(() -> new ProblemException(
                        400, "bad_parameter", "bookmark must be the " + Bookmark.HEADER + " of a write's reply"));
    }

    static Buffer reply(SearchReply reply, HttpServerResponse response) {
        response.setStatusCode(reply.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .putHeader(RecordBodies.LAYOUT, reply.layout())
                .putHeader(RecordBodies.EPOCH, reply.epoch().toString());
        if (reply.status() == 200) {
            response.putHeader(SearchReply.INCOMPLETE_HEADER, Long.toString(reply.incompleteRecords()));
        }
        return Buffer.buffer(reply.body());
    }

    /** As in OpenSearch, a parameter that is given twice has its last value. */
    private static Map<String, String> parameters(HttpServerRequest request) {
        MultiMap given;
        try {
            given = request.params(true);
        } catch (IllegalArgumentException malformed) {
            throw new ProblemException(400, "bad_parameter", "the query string must be percent-encoded");
        }
        Map<String, String> parameters = new HashMap<>();
        given.forEach(parameter -> parameters.put(parameter.getKey(), parameter.getValue()));
        return parameters;
    }
}
