package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The ids that both stores give out, from blocks of their own, over moves that come to nothing. */
class AbandonedIdsTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"things\": [\"id\"]}");
    private static final String INSERT = "INSERT INTO things (name) VALUES ('new')";
    private static final String MAX = "SELECT max_value FROM pg_sequences WHERE sequencename = 'things_id_seq'";

    private final List<Long> given = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"serial", "integer GENERATED ALWAYS AS IDENTITY (CACHE 20)"})
    void theOldStoreGoesOnFromWhereItWasAndStepsOverTheNewOnesIdsInTime(String type) throws SQLException {
        try (MoveRig rig = new MoveRig(schema(type), TABLES)) {
            for (int move = 0; move < 3; move++) {
                Rig.served(rig.start().fill().cutOver().wrapped(INSERT));
                // A write that never settled, in a store that is then lost.
                draw(rig.next.getFirst(), 50);
                assertThat(draw(rig.remove().old, 1)).isLessThan(200);
            }
            given.addAll(numbers(rig.old, "SELECT id FROM things WHERE id > 200"));
            long highest = given.stream().reduce(0L, Math::max);
            assertThat(highest).isLessThan(600_000_000);

            rig.old.alter("SELECT setval('things_id_seq', (" + MAX + ") - 100)");
            rig.awaitUntil(() -> numbers(rig.old, MAX).getFirst() == Integer.MAX_VALUE);
            assertThat(draw(rig.old, 1)).isGreaterThan(highest);
            assertThat(given).doesNotHaveDuplicates();
        }
    }

    @Test
    void aMoveThatNeverServedLeavesTheSequenceAsItWas() throws SQLException {
        try (MoveRig rig = new MoveRig(schema("serial"), TABLES)) {
            Rig.served(rig.start().fill().wrapped(INSERT));
            assertThat(draw(rig.remove().old, 1)).isEqualTo(3);
            assertThat(numbers(rig.old, MAX)).containsExactly((long) Integer.MAX_VALUE);
        }
    }

    @Test
    void aStoreThatIsAttachedAgainRepeatsNoIdThatTheLostOneNeverReported() throws SQLException {
        try (MoveRig rig = new MoveRig(schema("serial"), TABLES).start()) {
            for (int attempt = 0; attempt < 3; attempt++) {
                draw(rig.verify().cutOver().next.getFirst(), 50);
                assertThat(draw(rig.detach().old, 1)).isLessThan(200);
                rig.attachAgain();
            }
            draw(rig.verify().cutOver().next.getFirst(), 50);
            draw(rig.remove().start().fill().cutOver().next.getFirst(), 50);
            assertThat(given).doesNotHaveDuplicates().allMatch(id -> id < 600_000_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"smallint REFERENCES things", "smallint REFERENCES twins"})
    void theBlockFitsANarrowerColumnThatRefersToTheKey(String column) throws SQLException {
        String schema = schema("bigserial") + "CREATE TABLE twins (id bigint PRIMARY KEY REFERENCES things);"
                + "CREATE TABLE notes (thing " + column + ")";
        try (MoveRig rig = new MoveRig(schema, TABLES).start()) {
            assertThat(draw(rig.next.getFirst(), 1)).isLessThan(Short.MAX_VALUE / 2);
        }
    }

    @Test
    void theBlockFitsAFurtherTablesNarrowerKeyAfterContractToo() throws SQLException {
        String schema = schema("bigserial") + "SELECT setval('things_id_seq', 1500000000);"
                + "CREATE TABLE parts (thing integer PRIMARY KEY)";
        try (MoveRig rig =
                new MoveRig(schema, Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing\"]}"))) {
            rig.start().fill().cutOver().contract();
            assertThat(draw(rig.next.getFirst(), 1)).isBetween(1_500_000_001L, 1_700_000_000L);
        }
    }

    private static String schema(String type) {
        return "CREATE TABLE things (id " + type
                + " PRIMARY KEY, name text); GRANT USAGE ON things_id_seq TO application;"
                + "COMMENT ON SEQUENCE things_id_seq IS 'switchback: any value will do';" + INSERT + ";";
    }

    /** Gives the last of them. */
    private long draw(Database store, int count) {
        given.addAll(numbers(store, "SELECT nextval('things_id_seq') FROM generate_series(1, " + count + ")"));
        return given.getLast();
    }

    private static List<Long> numbers(Database store, String query) {
        try {
            return store.texts(query).stream().map(Long::valueOf).toList();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
