package dev.switchback.router;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which headers pass between a service's caller and its backend. */
final class ProxyHeaders {
    /** {@code Authorization} holds the token for the router, so a caller's own credentials come in this one. */
    private static final String CALLERS_AUTHORIZATION = "Switchback-Authorization";

    private static final Set<String> HOP_BY_HOP = Set.of(
            "connection",
            "keep-alive",
            "proxy-connection",
            "proxy-authenticate",
            "proxy-authorization",
            "te",
            "trailer",
            "transfer-encoding",
            "upgrade",
            "http2-settings");

    private ProxyHeaders() {}

    static MultiMap toBackend(HttpServerRequest request) {
        MultiMap headers = endToEnd(request.headers())
                .remove(HttpHeaders.HOST)
                .remove(HttpHeaders.EXPECT)
                .remove(HttpHeaders.CONTENT_LENGTH)
                .remove(HttpHeaders.AUTHORIZATION)
                .add("Authorization", request.headers().getAll(CALLERS_AUTHORIZATION));
        // HTTP/2 may send each cookie in a header of its own, which HTTP/1.1 forbids.
        if (headers.contains(HttpHeaders.COOKIE)) {
            headers.set(HttpHeaders.COOKIE, String.join("; ", headers.getAll(HttpHeaders.COOKIE)));
        }
        List<String> callers = new ArrayList<>(headers.getAll("X-Forwarded-For"));
        callers.add(request.remoteAddress().hostAddress());
        headers.set("X-Forwarded-For", String.join(", ", callers));
        if (request.authority() != null && !headers.contains("X-Forwarded-Host")) {
            headers.set("X-Forwarded-Host", request.authority().toString());
        }
        return headers;
    }

    /** Leaves out the {@code Switchback-} headers too, so that only a router can set them. */
    static MultiMap endToEnd(MultiMap all) {
        Set<String> named = all.getAll(HttpHeaders.CONNECTION).stream()
                .flatMap(value -> Stream.of(value.split(",")))
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        MultiMap kept = HttpHeaders.headers();
        for (Map.Entry<String, String> header : all) {
            String name = header.getKey().toLowerCase(Locale.ROOT);
            if (!HOP_BY_HOP.contains(name)
                    && !named.contains(name)
                    && !name.startsWith("switchback-")
                    && !name.startsWith(":")) {
                kept.add(header.getKey(), header.getValue());
            }
        }
        return kept;
    }
}
