package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.spec.Placement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A small request can have a large reply, and the agent must never hold more of those than it has room for. */
class LargeRecordTest {
    private static final String SCHEMA = """
            CREATE TABLE notes (id int PRIMARY KEY, n int, body text);
            INSERT INTO notes SELECT i, 0, repeat('x', 600000) FROM generate_series(1, 12) i;
            INSERT INTO notes VALUES (20, 0, repeat('x', 8000000)), (21, 0, repeat('x', 10000000))""";

    @Test
    void recordsBelowTheLimitAreServedAndOneAboveIsRefusedUnchanged() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"notes\": [\"id\"]}"))) {
            for (Operation.Kind kind : List.of(Operation.Kind.GET, Operation.Kind.PATCH)) {
                String body = kind == Operation.Kind.GET ? null : "{\"n\": 1}";
                // At once, so that they form groups whose replies are too large together.
                IntStream.rangeClosed(1, 12)
                        .mapToObj(id -> CompletableFuture.supplyAsync(
                                () -> untilTaken(rig, kind, id, body), Thread::startVirtualThread))
                        .toList()
                        .forEach(reply -> assertThat(lengthOf(reply.join())).isGreaterThan(600_000));
                assertThat(lengthOf(untilTaken(rig, kind, 20, body))).isGreaterThan(8_000_000);
                assertThat(untilTaken(rig, kind, 21, body))
                        .isInstanceOfSatisfying(
                                DataReply.Failed.class,
                                failed -> assertThat(failed.problem().status()).isEqualTo(body == null ? 502 : 413));
            }
            assertThat(rig.old.texts("SELECT id FROM notes WHERE n = 0")).containsExactly("21");
        }
    }

    @Test
    void aListingNamesWhatNoReplyCanHoldAndGoesOn() throws SQLException {
        String schema = """
                CREATE TABLE notes (id int PRIMARY KEY, body text);
                INSERT INTO notes VALUES (1, repeat('x', 900000)), (2, repeat('x', 9000000)), (3, repeat('x', 10000000)), (4, repeat('"', 3000000)),
                  (5, convert_from('\\x81', 'SQL_ASCII')), (6, '')""";
        try (MoveRig rig = new MoveRig(
                List.of(schema),
                Json.MAPPER.readTree("{\"notes\": [\"id\"]}"),
                null,
                "ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")) {
            List<String> listed = new ArrayList<>();
            for (List<RecordResult> page = rig.page(0, null);
                    !page.isEmpty();
                    page = rig.page(0, page.getLast().key())) {
                page.forEach(each -> listed.add(each.key().getFirst() + " " + each.outcome()));
            }
            assertThat(listed)
                    .containsExactly("1 FOUND", "2 FOUND", "3 TOO_LARGE", "4 TOO_LARGE", "5 NOT_UNICODE", "6 FOUND");
        }
    }

    @Test
    void aLinksListingSaysHowFarItHasPassedOverTheOthersRecords() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes SELECT generate_series(1, 150000)",
                Json.MAPPER.readTree("{\"notes\": [\"id\"]}"))) {
            rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.RANGES, List.of(149_999L)));

            RecordResult passed = rig.page(1, null).getFirst();
            assertThat(passed.outcome()).isEqualTo(RecordResult.Outcome.PASSED);
            assertThat(rig.page(1, passed.key()))
                    .extracting(each -> each.key().getFirst())
                    .containsExactly("149999", "150000");
        }
    }

    private static int lengthOf(DataReply reply) {
        return Rig.served(reply).getFirst().record().length();
    }

    /** As a router does, because a busy machine may shed a request. */
    private static DataReply untilTaken(MoveRig rig, Operation.Kind kind, int id, String body) {
        DataReply reply = rig.send(kind, "" + id, body);
        for (int tries = 1;
                tries < 20
                        && reply instanceof DataReply.Failed failed
                        && failed.problem().status() == 503;
                tries++) {
            reply = rig.send(kind, "" + id, body);
        }
        return reply;
    }
}
