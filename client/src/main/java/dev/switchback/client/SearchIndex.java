package dev.switchback.client;

import dev.switchback.client.Routers.Request;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.stream.Collectors;

/** One search index. A query that OpenSearch refuses is a {@link RefusedException}, whose detail is OpenSearch's reply. */
public final class SearchIndex {
    static final String PREFIX = "/v1/indexes/";
    static final String LAYOUT = "Switchback-Layout";
    private static final String INCOMPLETE = "Switchback-Incomplete-Records";

    private final Routers routers;
    private final String path;

    SearchIndex(Routers routers, String name) {
        this.routers = routers;
        this.path = PREFIX + Dataset.encoded(name) + "/_search";
    }

    /** Takes the body of an OpenSearch search, and sees every write that was acknowledged before. */
    public SearchResult search(String query) {
        return search(query, Map.of());
    }

    /** The parameters are OpenSearch's own, and {@code consistency} and {@code layout}. */
    public SearchResult search(String query, Map<String, String> parameters) {
        String queryString = parameters.entrySet().stream()
                .map(parameter -> Dataset.encoded(parameter.getKey()) + "=" + Dataset.encoded(parameter.getValue()))
                .collect(Collectors.joining("&", parameters.isEmpty() ? "" : "?", ""));
        HttpResponse<String> response = routers.send(new Request("POST", path + queryString, Map.of(), query, true));
        return new SearchResult(
                response.body(),
                response.headers().firstValue(LAYOUT).orElseThrow(),
                response.headers().firstValueAsLong(INCOMPLETE).orElse(0));
    }
}
