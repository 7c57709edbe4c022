package dev.switchback.stores.postgres;

import static dev.switchback.protocol.data.Operation.Kind.DELETE;
import static dev.switchback.protocol.data.Operation.Kind.PATCH;
import static dev.switchback.protocol.data.Operation.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoutedTest {
    private Rig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new Rig("""
                CREATE TABLE docs (id integer PRIMARY KEY, title varchar(5) NOT NULL DEFAULT 'none', meta jsonb, raw json, score integer);
                CREATE TABLE parts (doc integer REFERENCES docs, n integer, size integer DEFAULT 7, extra json, PRIMARY KEY (doc, n));
                INSERT INTO docs VALUES (1, 'one', '{"a": {"b": 1, "c": 2.50}}', '{"z":1,  "a":2}', 1);
                INSERT INTO parts VALUES (1, 1, 1, '{"z":1,  "a":2}'), (1, 2, 2, 'null');
                """, Json.MAPPER.readTree("{\"docs\": [\"id\"], \"parts\": [\"doc\"]}")).adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aPatchMergesAndLeavesAllElseByteForByte() throws SQLException {
        List<String> parts = rig.database.rowsOf(List.of("parts"));
        rig.patch("1", "{\"meta\": {\"a\": {\"b\": null, \"d\": [null]}}, \"score\": null}");
        assertThat(rig.database.texts("SELECT concat_ws('|', title, meta, raw, score) FROM docs"))
                .containsExactly("one|{\"a\": {\"c\": 2.50, \"d\": [null]}}|{\"z\":1,  \"a\":2}");
        assertThat(rig.database.rowsOf(List.of("parts"))).isEqualTo(parts);
    }

    @Test
    void aPutTakesDefaultsForWhatItLeavesOut() throws SQLException {
        assertThat(rig.put("2", "{\"parts\": [{\"n\": 1}, {\"n\": 2, \"size\": null}]}")
                        .outcome())
                .isEqualTo(RecordResult.Outcome.CREATED);
        assertThat(rig.database.texts(
                        "SELECT concat(title, size) FROM docs JOIN parts ON doc = id WHERE id = 2 ORDER BY n"))
                .containsExactly("none7", "none");
    }

    @Test
    void aBodyThatWouldBeCutIsRefused() {
        String before = rig.get("1").record();
        for (String body : List.of(
                "{\"title\": \"too long\"}",
                "{\"score\": 1.5}",
                "{\"nope\": 1}",
                "{\"id\": 2}",
                "{\"parts\": {}}",
                "{\"parts\": [1]}",
                "{\"parts\": [{\"n\": 1, \"nope\": 1}]}",
                "{\"parts\": [{\"n\": 1, \"doc\": 2}]}",
                "{\"parts\": [{\"size\": 1}]}",
                "{\"parts\": [{\"n\": 1, \"size\": 1}, {\"n\": 1, \"size\": 5}]}")) {
            assertThatThrownBy(() -> rig.put("1", body), "%s", body)
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));
        }
        assertThat(rig.get("1").record()).isEqualTo(before);
    }

    @Test
    void plainSqlOnAnyOfARecordsTablesFailsAnOlderCondition() throws SQLException {
        String version = rig.get("1").version().toString();
        rig.database.write("UPDATE parts SET size = 9");
        assertThat(status(rig.batch(conditional(List.of(version), null)))).isEqualTo(412);
        assertThat(status(rig.batch(conditional(null, List.of("*"))))).isEqualTo(412);
        assertThat(status(rig.batch(
                        conditional(List.of(version, rig.get("1").version().toString()), null))))
                .isEqualTo(200);
    }

    @Test
    void writesToOneKeyApplyInOrderWithRisingVersions() {
        List<RecordResult> results = Rig.served(rig.batch(
                write(DELETE, "1", null),
                write(PUT, "01", "{\"score\": 2}"),
                write(PUT, "2", "{}"),
                write(PATCH, "1", "{\"title\": \"again\"}")));
        assertThat(results).extracting(result -> result.version().counter()).containsExactly(1L, 2L, 1L, 3L);
        assertThat(rig.get("1").record())
                .isEqualTo(results.getLast().record())
                .contains("\"again\"", "\"score\":2", "\"parts\":[]");
    }

    @Test
    void aFailedWriteUndoesItsBatchButNotItsGroup() {
        Operation[] writes = {write(PUT, "2", "{}"), write(PATCH, "3", "{}")};
        assertThat(status(rig.batch(writes))).isEqualTo(404);
        assertThat(rig.records()).hasSize(1);
        assertThat(rig.group(writes)).extracting(RoutedTest::status).containsExactly(200, 404);
        assertThat(rig.records()).hasSize(2);
    }

    @Test
    void aStaleWriteIsNotApplied() {
        assertThat(rig.batch(new Operation(DELETE, List.of("1"), Epoch.NONE, null, null, null)))
                .isInstanceOf(DataReply.Stale.class);
        assertThat(rig.records()).hasSize(1);
    }

    @Test
    void theRecordFollowsAddedAndDroppedColumns() throws SQLException {
        rig.database.alter("ALTER TABLE docs ADD colour text DEFAULT 'red', DROP meta");
        rig.database.write("UPDATE docs SET score = 2");
        rig.followToOtherFields();
        assertThat(rig.patch("1", "{\"score\": 3}").record())
                .contains("\"colour\":\"red\"")
                .doesNotContain("meta");
    }

    @Test
    void aWidenedColumnIsNotCutBeforeTheAgentFollowsIt() throws SQLException {
        rig.patch("1", "{\"score\": 2}");
        rig.database.alter("ALTER TABLE docs ALTER title TYPE text; UPDATE docs SET title = 'much longer'");
        assertThatThrownBy(() -> rig.patch("1", "{\"score\": 3}"))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.NOT_READY));
        rig.follow();
        assertThat(rig.patch("1", "{\"score\": 3}").record()).contains("much longer");
    }

    private Operation write(Operation.Kind kind, String key, String body) {
        return rig.operation(kind, List.of(key), body);
    }

    private Operation conditional(List<String> ifMatch, List<String> ifNoneMatch) {
        Operation plain = write(PUT, "1", "{}");
        return new Operation(PUT, plain.key(), plain.epoch(), plain.body(), ifMatch, ifNoneMatch);
    }

    private static int status(DataReply reply) {
        return switch (reply) {
            case DataReply.Served _ -> 200;
            case DataReply.Stale _ -> 503;
            case DataReply.Failed failed -> failed.problem().status();
            case DataReply.Pass _, DataReply.Decided _ -> throw new AssertionError(reply);
        };
    }
}
