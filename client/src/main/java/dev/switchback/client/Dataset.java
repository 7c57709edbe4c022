package dev.switchback.client;

import dev.switchback.client.Routers.Request;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One dataset's records, by key. Every method fails with a {@link SwitchbackException}. */
public final class Dataset {
    private static final int STREAM_PAGE_RECORDS = 1000;

    private final Routers routers;
    private final String name;
    private final String path;

    Dataset(Routers routers, String name) {
        this.routers = routers;
        this.name = name;
        this.path = "/v1/datasets/" + encoded(name);
    }

    public String name() {
        return name;
    }

    public Optional<StoredRecord> get(Key key) {
        try {
            HttpResponse<String> found = routers.send(Request.get(pathOf(key)));
            return Optional.of(new StoredRecord(key, versionOf(found), found.body()));
        } catch (RefusedException refused) {
            if (refused.code().equals("not_found")) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    public Written put(Key key, String json) {
        return put(key, json, Condition.NONE);
    }

    public Written put(Key key, String json, Condition condition) {
        return write("PUT", key, json, condition);
    }

    public Written patch(Key key, String mergePatch) {
        return patch(key, mergePatch, Condition.NONE);
    }

    /** Applies an RFC 7396 merge patch. An absent record is refused with {@code not_found}. */
    public Written patch(Key key, String mergePatch, Condition condition) {
        return write("PATCH", key, mergePatch, condition);
    }

    public Written delete(Key key) {
        return delete(key, Condition.NONE);
    }

    /** An absent record is refused with {@code not_found}. */
    public Written delete(Key key, Condition condition) {
        return write("DELETE", key, "", condition);
    }

    /** Applies writes whose keys share one placement value, in order, all or none. */
    public List<Written> batch(List<Write> writes) {
        return Bodies.results(routers.send(new Request("POST", path + "/batch", Map.of(), Bodies.batch(writes), false))
                .body());
    }

    /** Starts at the beginning if {@code after} is null, and else at the {@link Page#next} of an earlier page. */
    public Page list(@Nullable String after, int limit) {
        String query = "?limit=" + limit + (after == null ? "" : "&after=" + encoded(after));
        return Bodies.page(routers.send(Request.get(path + "/records" + query)).body());
    }

    /** Every record, fetched a page at a time. It is refused with {@code cursor_expired} if a move starts or ends meanwhile. */
    public Stream<StoredRecord> list() {
        return Stream.iterate(
                        list(null, STREAM_PAGE_RECORDS),
                        Objects::nonNull,
                        page -> page.next() == null ? null : list(page.next(), STREAM_PAGE_RECORDS))
                .flatMap(page -> page.records().stream());
    }

    DatasetRoutes routes(Duration patience) {
        return Json.read(
                routers.askNext(Request.get(path + "/routes"), patience).body(), DatasetRoutes.class);
    }

    private Written write(String method, Key key, String body, Condition condition) {
        HttpResponse<String> response =
                routers.send(new Request(method, pathOf(key), condition.headers(), body, false));
        int status = response.statusCode();
        return new Written(versionOf(response), status == 201, status == 204 ? null : response.body());
    }

    private String pathOf(Key key) {
        return key.parts().stream().map(Dataset::encoded).collect(Collectors.joining("/", path + "/records/", ""));
    }

    private static Version versionOf(HttpResponse<String> response) {
        return Version.parse(response.headers().firstValue("ETag").orElseThrow().replace("\"", ""));
    }

    static String encoded(String segment) {
        String bytes = new String(Routers.utf8(segment), StandardCharsets.ISO_8859_1);
        return URLEncoder.encode(bytes, StandardCharsets.ISO_8859_1).replace("+", "%20");
    }
}
