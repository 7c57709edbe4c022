package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static dev.switchback.stores.postgres.CasesTest.NEW_ROWS;
import static dev.switchback.stores.postgres.CasesTest.TO_GOODS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Writes that fire no statement trigger of the table's. */
class SubscriptionTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String UPSTREAM =
            "CREATE TABLE items (id integer PRIMARY KEY, code text); INSERT INTO items VALUES (7, 'c7'), (8, 'c8')";
    private static final String WRITES =
            "INSERT INTO items VALUES (9, 'inserted'); UPDATE items SET id = 10, code = 'updated' WHERE id = 7; DELETE FROM items WHERE id = 8";
    private static final String UPSTREAMS_IDS = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM items WHERE id > 6";

    @ParameterizedTest
    @EnumSource
    void contractKeepsTheWritesOfASubscriptionThatCameAndWentAfterVerification(Way way) throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = way.start(ITEMS, TO_GOODS).fill();
                    Database upstream = new Database(UPSTREAM)) {
                Replica.subscribe(run.old(), upstream, "TABLE items");
                upstream.alter(WRITES);
                Replica.await(run.old(), UPSTREAMS_IDS, "9 10");
                run.old().alterAsSuperuser("DROP SUBSCRIPTION follower");

                assertThat(run.newTexts(NEW_ROWS)).hasSize(8).contains("(9,inserted)", "(10,updated)");
                assertThat(run.verify().cutOver().contract().next().texts(NEW_ROWS))
                        .contains("(9,inserted)", "(10,updated)");
            }
        });
    }

    @Test
    void anIndexGetsThemAlsoFromALaterPartitionAndNoTruncationPasses() throws Throwable {
        OwnServers.run(() -> {
            String partitioned = "CREATE TABLE items (id integer PRIMARY KEY, code text) PARTITION BY RANGE (id);"
                    + "CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (9)";
            try (Rig rig = new Rig(partitioned, TABLES).adopt();
                    Database upstream = new Database(UPSTREAM)) {
                Feed feed = Indexed.feed(rig);
                rig.database.alter("CREATE TABLE high PARTITION OF items DEFAULT");
                Replica.subscribe(rig.database, upstream, "TABLE items");
                feed.look();
                feed.clear(Indexed.LAYOUT, feed.take(Indexed.LAYOUT, 10));
                upstream.alter(WRITES);
                Replica.await(rig.database, UPSTREAMS_IDS, "9 10");

                assertThat(feed.take(Indexed.LAYOUT, 10))
                        .extracting(entry -> entry.key() + " " + (entry.source() != null))
                        .containsExactlyInAnyOrder("[7] false", "[8] false", "[9] true", "[10] true");
                upstream.alter("TRUNCATE items");
                Replica.await(rig.database, "SELECT apply_error_count > 0 FROM pg_stat_subscription_stats", "t");
                assertThat(rig.records()).hasSize(2);
            }
        });
    }

    @Test
    void aSubscriptionIsNamedByDoctorAndPlanAndKeepsItsTableFromBeingDropped() throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = Way.SPLIT.adopt(ITEMS, TO_GOODS);
                    Database upstream = new Database(UPSTREAM);
                    Database target = Database.newStore()) {
                Rig rig = ((Migrating.InOneStore) run).rig();
                String words = "the subscription follower writes public.items";
                Replica.subscribe(rig.database, upstream, "TABLE items");
                assertThat(new ShardDoctor("main-0", rig.database.url()).examine(List.of("items"), null))
                        .extracting(Finding::message)
                        .anyMatch(message -> message.contains(words));
                assertThatThrownBy(() ->
                                rig.rehearseMove(Fixtures.plan(Json.MAPPER.createObjectNode(), "next", null), target))
                        .hasMessageContaining(words);
                assertThat(rig.rehearse(Fixtures.plan(((Migrating.InOneStore) run).to()))
                                .warnings())
                        .anyMatch(warning -> warning.message().contains(words));

                run.start().fill().cutOver();
                upstream.alter(WRITES);
                Replica.await(rig.database, UPSTREAMS_IDS, "9 10");
                assertThat(run.newTexts(NEW_ROWS)).contains("(9,inserted)", "(10,updated)");
                assertThatThrownBy(run::contract).hasMessageContaining(words);
            }
        });
    }

    @Test
    void aSubscriptionBlocksAMovesCutoverAndIsFencedAfterIt() throws Throwable {
        OwnServers.run(() -> {
            try (MoveRig rig = new MoveRig(ITEMS, TABLES);
                    Database upstream = new Database(UPSTREAM)) {
                rig.start().fill().cutOver();
                upstream.alter("DELETE FROM items");
                Replica.subscribe(rig.old, upstream, "TABLE items");
                rig.awaitFault("subscribed");
                upstream.alter("INSERT INTO items VALUES (9, 'late')");
                Replica.await(rig.old, "SELECT apply_error_count > 0 FROM pg_stat_subscription_stats", "t");
                assertThat(rig.old.texts("SELECT code FROM items WHERE id = 9")).isEmpty();

                rig.rollBack();
                Replica.await(rig.next.getFirst(), "SELECT code FROM items WHERE id = 9", "late");
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void aWriteThroughAParentThatTheTableHadForAWhileIsCaptured(Way way) throws Exception {
        try (Migrating run = way.start(ITEMS, TO_GOODS).fill()) {
            run.old().alter("""
                    BEGIN;
                    UPDATE items SET code = code WHERE id = 1;
                    CREATE TABLE parent (LIKE items) PARTITION BY RANGE (id);
                    ALTER TABLE parent ATTACH PARTITION items DEFAULT;
                    UPDATE parent SET code = 'through' WHERE id = 1;
                    ALTER TABLE parent DETACH PARTITION items;
                    UPDATE items SET code = code WHERE id = 1;
                    CREATE TABLE ancestor (code text);
                    ALTER TABLE items INHERIT ancestor;
                    UPDATE ancestor SET code = 'inherited' WHERE code = 'c2';
                    ALTER TABLE items NO INHERIT ancestor;
                    COMMIT""");
            assertThat(run.newTexts(NEW_ROWS)).startsWith("(1,through)", "(2,inherited)");

            run.old().alter("""
                    DELETE FROM items WHERE id = 1;
                    CREATE TABLE bare ();
                    ALTER TABLE items INHERIT bare;
                    DELETE FROM bare;
                    ALTER TABLE items NO INHERIT bare""");
            assertThat(run.newTexts(NEW_ROWS)).isEmpty();
        }
    }
}
