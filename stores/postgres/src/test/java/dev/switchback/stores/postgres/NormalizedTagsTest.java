package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Layouts that agree only after {@code normalize} show a record in two forms. No version may name both, or go back. */
class NormalizedTagsTest {
    private static final String POSTS =
            "CREATE TABLE posts (id integer PRIMARY KEY, tags text[]); INSERT INTO posts VALUES (1, '{b,a}'), (2, NULL), (16, '{b,a}')";
    private static final JsonNode OF_POSTS = Json.MAPPER.readTree("{\"posts\": [\"id\"]}");
    private static final JsonNode TO_ARTICLES = Json.MAPPER.readTree("""
            {"create": "CREATE TABLE articles (id integer PRIMARY KEY); CREATE TABLE tags (id integer REFERENCES articles, tag text, PRIMARY KEY (id, tag))",
             "tables": {"articles": {"record_key": ["id"]}, "tags": {"record_key": ["id"], "rows": "SELECT id, unnest(tags) AS tag FROM record"}},
             "record": "SELECT id, ARRAY(SELECT tag FROM tags WHERE id = a.id ORDER BY 1) AS tags FROM articles a",
             "normalize": "SELECT id, ARRAY(SELECT unnest(tags) ORDER BY 1) AS tags FROM record"}""");
    private static final String UNSORTED = "{\"tags\": [\"z\", \"y\"]}";

    private final Map<String, RecordResult> latest = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void inASplit(boolean contracts) throws SQLException {
        try (Rig rig = new Rig(POSTS, OF_POSTS).adopt()) {
            Function<String, RecordResult> get = rig::get;
            readAll(get);
            Version adopted = rig.get("1").version();
            rig.expand(Fixtures.plan(TO_ARTICLES)).copy().verify();
            assertThat(rig.get("1").version()).isEqualTo(adopted);

            for (Runnable step : List.<Runnable>of(
                    rig::canary, rig::cutOver, rig::rollBack, rig::cutOver, contracts ? rig::contract : rig::discard)) {
                step.run();
                readAll(get);
                see("2", rig.patch("2", UNSORTED));
                readAll(get);
                see(
                        "2",
                        Rig.served(rig.batch(patchIfUnchanged(rig.operation(Kind.PATCH, List.of("2"), UNSORTED))))
                                .getFirst());
                readAll(get);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void inAMove(boolean contracts) throws SQLException {
        try (MoveRig rig = new MoveRig(POSTS, OF_POSTS)) {
            Function<String, RecordResult> get =
                    key -> Rig.served(rig.send(Kind.GET, key, null)).getFirst();
            readAll(get);
            rig.start(TO_ARTICLES, 1, null).fill();

            for (Runnable step : List.<Runnable>of(
                    rig::cutOver, rig::rollBack, rig::cutOver, contracts ? rig::contract : rig::remove)) {
                step.run();
                readAll(get);
                see(
                        "2",
                        Rig.served(rig.batch(
                                        List.of(patchIfUnchanged(rig.operation(Kind.PATCH, List.of("2"), UNSORTED)))))
                                .getFirst());
                readAll(get);
            }
        }
    }

    private Operation patchIfUnchanged(Operation patch) {
        return new Operation(
                patch.kind(),
                patch.key(),
                patch.epoch(),
                patch.body(),
                List.of(latest.get("2").version().toString()),
                null);
    }

    private void readAll(Function<String, RecordResult> get) {
        List.of("1", "2", "16").forEach(key -> see(key, get.apply(key)));
    }

    private void see(String key, RecordResult now) {
        RecordResult before = latest.put(key, now);
        if (before != null && before.version().equals(now.version())) {
            assertThat(now.record()).as("record %s at %s", key, now.version()).isEqualTo(before.record());
        } else if (before != null) {
            assertThat(now.version()).isGreaterThan(before.version());
        }
    }
}
