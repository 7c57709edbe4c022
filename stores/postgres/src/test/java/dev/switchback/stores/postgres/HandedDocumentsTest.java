package dev.switchback.stores.postgres;

import static dev.switchback.protocol.data.Operation.Kind.DELETE;
import static dev.switchback.protocol.data.Operation.Kind.PATCH;
import static dev.switchback.protocol.data.Operation.Kind.PUT;
import static dev.switchback.stores.postgres.Indexed.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A routed write hands over the very documents that a courier would read, or none. */
class HandedDocumentsTest {
    private static final LayoutId NEXT = new LayoutId(2);
    private static final String NOTE = "{\"note\": \"routed\"}";

    @Test
    void eachKindOfWriteHandsOverWhatEachLayoutWouldTake() throws SQLException {
        try (Rig rig = orders()) {
            assertThat(write(rig, PATCH, NOTE, "1")).as("with no index").isEmpty();
            Feed feed = Indexed.feed(rig, "SELECT note || '%s' AS note FROM record WHERE note <> 'hidden'");
            Indexed.attach(feed, 2, "SELECT id FROM record", LAYOUT, NEXT);
            feed.checkpoints(NEXT).useDoor(7);

            assertAsTaken(feed, write(rig, PUT, NOTE, "007"), LAYOUT, NEXT);
            assertAsTaken(feed, write(rig, PUT, NOTE, "7"), LAYOUT, NEXT);
            assertAsTaken(feed, write(rig, PATCH, "{\"note\": \"hidden\"}", "2"), LAYOUT, NEXT);
            assertAsTaken(feed, write(rig, DELETE, null, "3"), LAYOUT, NEXT);
            assertThat(write(rig, DELETE, null, "3")).as("a refusal").isEmpty();

            Indexed.attach(feed, 3, "SELECT id FROM record", NEXT);
            assertAsTaken(feed, write(rig, PATCH, NOTE, "4"), NEXT);
            feed.suspensions(NEXT).take(new Epoch(4), true);
            assertThat(write(rig, PATCH, NOTE, "4")).as("while suspended").isEmpty();
        }
    }

    @Test
    void aGroupHandsOverEachRecordsLastDocumentUnlessOneOfItsWritesIsRefused() throws SQLException {
        try (Rig rig = new Rig(
                        "CREATE TABLE things (id integer PRIMARY KEY, note text); INSERT INTO things VALUES (2)",
                        Json.MAPPER.readTree("{\"things\": [\"id\"]}"))
                .adopt()) {
            Feed feed = Indexed.feed(rig);
            Authority authority = new PostgresShard(rig.datasetShard()).authority();
            List<Operation> writes = List.of(
                    rig.operation(PUT, List.of("1"), "{}"),
                    rig.operation(DELETE, List.of("2"), null),
                    rig.operation(PATCH, List.of("01"), NOTE));

            assertThat(authority
                            .write(writes, Duration.ofSeconds(20))
                            .documents()
                            .get(LAYOUT))
                    .hasSize(2)
                    .containsExactlyInAnyOrderElementsOf(feed.take(LAYOUT, 10));
            assertThat(authority.write(writes, Duration.ofSeconds(20)).documents())
                    .isEmpty();
        }
    }

    @Test
    void aRecordOfSeveralTablesIsShownAsInTheCopyWhateverTheServersDefaults() throws SQLException {
        try (Rig rig = new Rig(
                        """
                CREATE TABLE things (shop text, id integer, at timestamptz, price money, PRIMARY KEY (shop, id));
                CREATE TABLE parts (shop text, id integer, n integer, data bytea, took interval, PRIMARY KEY (shop, id, n));
                DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''Asia/Tokyo''', current_database()); END $$""", Json.MAPPER.readTree("{\"things\": [\"shop\", \"id\"], \"parts\": [\"shop\", \"id\"]}"))
                .adopt()) {
            Feed feed = Indexed.feed(rig, "SELECT *, at::text AS shown, to_char(at, 'TMDay') AS day FROM record");
            Map<LayoutId, Feed.Entry> handed = write(
                    rig,
                    PUT,
                    "{\"at\": \"2020-01-01T23:00:00Z\", \"price\": 2, \"parts\": [{\"n\": 1, \"data\": \"a\", \"took\": \"1 day\"}]}",
                    "a/\"b\\",
                    "1");
            assertThat(handed.get(LAYOUT).source()).contains("Wednesday", "\"took\"");
            assertAsTaken(feed, handed, LAYOUT);
        }
    }

    @Test
    void aWriteToAPartitionHandsOverNothing() throws SQLException {
        String schema = """
                CREATE TABLE things (id integer PRIMARY KEY, note text) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF things FOR VALUES FROM (0) TO (100)""";
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree("{\"things\": [\"id\"]}")).adopt()) {
            Feed feed = Indexed.feed(rig);
            assertThat(write(rig, PUT, NOTE, "1")).isEmpty();
            assertThat(feed.take(LAYOUT, 10)).hasSize(1);
        }
    }

    @Test
    void aSettingThatATriggerLeavesBehindDoesNotChangeTheDocument() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE things (id integer PRIMARY KEY, at timestamptz);
                CREATE FUNCTION go_east() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN SET LOCAL timezone = 'Asia/Tokyo'; RETURN NULL; END $$;
                CREATE TRIGGER going AFTER INSERT ON things FOR EACH ROW EXECUTE FUNCTION go_east()""", Json.MAPPER.readTree("{\"things\": [\"id\"]}")).adopt()) {
            Feed feed = Indexed.feed(rig, "SELECT at::date AS day FROM record");
            assertAsTaken(feed, write(rig, PUT, "{\"at\": \"2020-01-01T23:00:00Z\"}", "1"), LAYOUT);
        }
    }

    @Test
    void anIndexLeavesAWriteItsShortCuts() throws SQLException {
        try (Rig rig = orders()) {
            Indexed.feed(rig);
            assertThat(rig.database.texts("SELECT " + rig.datasetShard().names().code() + ".is_quiet('orders')"))
                    .containsExactly("t");
        }
    }

    @Test
    void itGoesOnThroughATableMigration() throws SQLException {
        try (Rig rig = orders()) {
            Feed feed = Indexed.feed(rig);
            rig.migrate(Fixtures.plan(
                    Fixtures.yaml("cases/serial-to-bigint/plan.yaml").get("to")));
            assertAsTaken(feed, write(rig, PATCH, NOTE, "1"), LAYOUT);
            rig.contract();
            assertAsTaken(feed, write(rig, PATCH, NOTE, "2"), LAYOUT);
        }
    }

    @Test
    void aLayoutOfTheReleaseBeforeHandsOverOnceItIsUpgraded() throws SQLException {
        try (Rig rig = orders()) {
            Indexed.feed(rig);
            Indexed.goBackToFormat(rig, 3);
            assertThat(write(rig, PATCH, NOTE, "1")).isEmpty();

            Feed feed = Indexed.open(rig);
            feed.clear(LAYOUT, feed.take(LAYOUT, 10));
            assertAsTaken(feed, write(rig, PATCH, NOTE, "2"), LAYOUT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOT DEFERRABLE", "INITIALLY DEFERRED"})
    void aWriteWhoseTriggerWritesAnotherRecordHandsOverNothing(String timing) throws SQLException {
        try (Rig rig = orders()) {
            Feed feed = Indexed.feed(rig);
            rig.database.alter("""
                    CREATE FUNCTION echo() RETURNS trigger LANGUAGE plpgsql AS $$
                    BEGIN UPDATE orders SET note = 'echo' WHERE id = 5; RETURN NULL; END $$;
                    CREATE CONSTRAINT TRIGGER echo AFTER UPDATE ON orders %s FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION echo()""".formatted(timing));

            assertAsTaken(feed, write(rig, PATCH, NOTE, "2"), LAYOUT);
            assertThat(write(rig, PATCH, NOTE, "1")).isEmpty();
            List<Feed.Entry> taken = feed.take(LAYOUT, 10);
            assertThat(taken).extracting(Feed.Entry::key).containsExactly(List.of("1"), List.of("5"));

            feed.clear(LAYOUT, taken);
            assertAsTaken(feed, write(rig, PATCH, NOTE, "3"), LAYOUT);
        }
    }

    /** A write fires its deferred triggers before it hands over, but one of them may defer another until the commit. */
    @Test
    void aWriteWhoseTriggerWritesAnotherRecordAtCommitHandsOverNothing() throws SQLException {
        try (Rig rig = orders()) {
            Feed feed = Indexed.feed(rig);
            rig.database.alter("""
                    CREATE TABLE hops (id integer);
                    CREATE FUNCTION hop() RETURNS trigger LANGUAGE plpgsql AS $$
                    BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO hops VALUES (NEW.id); RETURN NULL; END $$;
                    CREATE FUNCTION echo() RETURNS trigger LANGUAGE plpgsql AS $$
                    BEGIN UPDATE orders SET note = 'echo' WHERE id = 5; RETURN NULL; END $$;
                    CREATE CONSTRAINT TRIGGER hop AFTER UPDATE ON orders INITIALLY DEFERRED
                      FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION hop();
                    CREATE CONSTRAINT TRIGGER echo AFTER INSERT ON hops INITIALLY DEFERRED
                      FOR EACH ROW EXECUTE FUNCTION echo()""");

            assertThat(write(rig, PATCH, NOTE, "1")).isEmpty();
            assertThat(feed.take(LAYOUT, 10)).extracting(Feed.Entry::key).containsExactly(List.of("1"), List.of("5"));
        }
    }

    @Test
    void aDocumentThatFailsLeavesTheWriteStandingAndPosted() throws SQLException {
        try (Rig rig = orders()) {
            Feed feed = Indexed.feed(rig, "SELECT 10 / (id - 3) AS share FROM record");
            assertThat(write(rig, PATCH, NOTE, "3")).isEmpty();
            assertThat(rig.get("3").record()).contains("routed");
            assertThat(feed.take(LAYOUT, 10).getFirst().failure()).contains("division by zero");
        }
    }

    @Test
    void aTakePassesOverOnlyTheVersionsThatAreHeld() throws SQLException {
        try (Rig rig = orders()) {
            Feed feed = Indexed.feed(rig);
            List<Feed.Stamp> held = List.of(
                    write(rig, PATCH, NOTE, "1").get(LAYOUT).stamp(),
                    write(rig, PATCH, NOTE, "2").get(LAYOUT).stamp());
            assertThat(feed.take(LAYOUT, 10, held).entries()).isEmpty();

            rig.database.write("UPDATE orders SET note = 'later' WHERE id IN (2, 3)");
            assertThat(feed.take(LAYOUT, 2, held).entries())
                    .extracting(Feed.Entry::key)
                    .containsExactly(List.of("2"), List.of("3"));
        }
    }

    private static Rig orders() throws SQLException {
        return Rig.ofCase("serial-to-bigint").adopt();
    }

    private static Map<LayoutId, Feed.Entry> write(Rig rig, Operation.Kind kind, String body, String... key) {
        Answers answers = new PostgresShard(rig.datasetShard())
                .authority()
                .write(List.of(rig.operation(kind, List.of(key), body)), Duration.ofSeconds(20));
        Map<LayoutId, Feed.Entry> handed = new HashMap<>();
        answers.documents().forEach((layout, entries) -> {
            assertThat(entries).hasSize(1);
            handed.put(layout, entries.getFirst());
        });
        return handed;
    }

    private static void assertAsTaken(Feed feed, Map<LayoutId, Feed.Entry> handed, LayoutId... layouts) {
        assertThat(handed).containsOnlyKeys(layouts);
        handed.forEach((layout, entry) -> {
            assertThat(feed.take(layout, 10)).containsExactly(entry);
            feed.clear(layout, List.of(entry));
        });
    }
}
