package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Employees whom no load writes and no history holds, so that their writes may be lost without an excuse. */
record SpareRecords(FleetInfo fleet) {
    private static final long FIRST_WATCHED = QuillmarkTables.FIRST_FREE_ID + 100_000L;
    private static final long FIRST_DELETED = QuillmarkTables.FIRST_FREE_ID + 200_000L;
    private static final int WATCHED = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Gives some of the watched ones that name, and deletes the others. Which are which changes with {@code turn}. */
    void write(String name, int turn) {
        for (long id : watched()) {
            if ((id / 2 + turn) % 3 == 0) {
                send("DELETE", Employees.RECORDS_PATH + id, Map.of());
            } else {
                put(id, name);
            }
        }
    }

    /** Reads them by key first, so the search begins after their shards have been readmitted. */
    List<Violation> searchesAgainstRecords() {
        Map<String, String> records = new TreeMap<>();
        for (long id : watched()) {
            JsonNode record = send("GET", Employees.RECORDS_PATH + id, Map.of());
            if (record.has("name")) {
                records.put(Long.toString(id), record.path("name").asString());
            }
        }
        Map<String, String> hits = new TreeMap<>();
        send("POST", SearchLoad.PATH, Map.of("query", Map.of("ids", Map.of("values", watched()))))
                .required("hits")
                .path("hits")
                .forEach(hit -> hits.put(
                        hit.path("_id").asString(), hit.at("/_source/name").asString()));
        return hits.equals(records)
                ? List.of()
                : List.of(new Violation(
                        Violation.Promise.P1, "after a shard lost writes, a search showed " + hits + " of " + records));
    }

    /** The key and version of each employee whom the load has written. */
    Set<String> versionsOfTheOthers() {
        return TombstoneCollections.texts(
                DirectShards.of(fleet),
                "SELECT concat_ws(' ', k1, epoch, counter) FROM switchback_employees.versions WHERE counter > 0 AND k1 < "
                        + QuillmarkTables.FIRST_FREE_ID);
    }

    List<String> addedFields() {
        return put(FIRST_WATCHED + WATCHED, "Sample").propertyNames().stream()
                .filter(field -> field.startsWith("added_"))
                .toList();
    }

    /** By plain SQL, which takes a moment where the routers of a busy fleet would take a minute. */
    void makeAndDelete(int records) {
        DirectShards main = DirectShards.of(fleet);
        main.inParallel(
                1,
                (connection, shard, _) ->
                        DirectShards.execute(connection, """
            INSERT INTO employees (id, name) SELECT id, 'Passing' FROM generate_series(%1$d, %1$d + %2$d) id WHERE id %% %3$d = %4$d;
            DELETE FROM employees WHERE id >= %1$d""".formatted(FIRST_DELETED, records, main.count(), shard)));
    }

    private JsonNode put(long id, String name) {
        return send("PUT", Employees.RECORDS_PATH + id, Map.of("name", name, "pay_history", List.of()));
    }

    /** Fails unless the answer is a success or "not found". */
    private JsonNode send(String method, String path, Map<String, ?> body) {
        try {
            HttpResponse<byte[]> reply = new Web(fleet.routers().getFirst(), FleetToken.of(fleet))
                    .send(method, path, body.isEmpty() ? new byte[0] : Json.bytes(body), TIMEOUT);
            JsonNode answer = ExpectedDocuments.JSON.readTree(reply.body());
            if (reply.statusCode() / 100 != 2 && reply.statusCode() != 404) {
                throw new IllegalStateException(method + " " + path + " gave " + answer);
            }
            return answer;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Long> watched() {
        return LongStream.range(FIRST_WATCHED, FIRST_WATCHED + WATCHED).boxed().toList();
    }
}
