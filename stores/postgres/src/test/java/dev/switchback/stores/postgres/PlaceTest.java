package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Place;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A database knows which shard it is. */
class PlaceTest {
    private static final String SCHEMA = "CREATE TABLE notes (id bigint PRIMARY KEY, body text)";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"notes\": [\"id\"]}");
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String UNMARK = "DROP FUNCTION " + NAMES.state() + ".require_shard;";

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "POOLED"})
    void anotherShardsUrlGetsNoSessionAlsoWhereAnEarlierReleaseLeftNoMark(Hosting hosting) throws Throwable {
        hosting.run(() -> {
            try (Rig rig = new Rig(SCHEMA, TABLES).adopt();
                    Server upgraded = new Server(rig.database.url())) {
                Server other = upgraded.at(place(rig, "main", 1));
                expectWrongShard(other::foreground, "main-0, not of main-1");
                expectWrongShard(upgraded.at(place(rig, "next", 0))::courier, "main-0, not of next-0");

                rig.database.alter(UNMARK);
                upgraded.at(place(rig, "main", 0)).background().close();
                expectWrongShard(other::background, "main-0, not of main-1");
            }
        });
    }

    /** A pooler that is pointed elsewhere keeps its clients' connections, as if the mark had changed under them. */
    @Test
    void behindAPoolerEachCallIsChecked() throws Throwable {
        Hosting.POOLED.run(() -> {
            try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
                rig.put("1", "{\"body\": \"a\"}");
                rig.database.alter(UNMARK + place(rig, "main", 1).mark());

                expectWrongShard(() -> rig.put("2", "{\"body\": \"b\"}"), "main-1, not of main-0");
                expectWrongShard(() -> rig.get("1"), "main-1, not of main-0");
                expectWrongShard(rig::mirror, "main-1, not of main-0");
                assertThat(rig.database.texts("SELECT id FROM notes")).containsExactly("1");
            }
        });
    }

    @Test
    void twoSpellingsOfOneDatabaseAreNotTwoShards() throws SQLException {
        try (Database database = new Database(SCHEMA);
                PostgresDriver driver = new PostgresDriver()) {
            StoreSpec store = new StoreSpec("main", List.of(database.url(), database.url() + "&sslmode=disable"));
            assertThatThrownBy(() -> driver.inspect(new Inspection.OfDataset(store, Fixtures.dataset(TABLES))))
                    .isInstanceOf(ProblemException.class)
                    .hasMessageContaining("main-1 is the same database as main-0");
        }
    }

    private static Place place(Rig rig, String store, int shard) {
        return new Place(NAMES, new StoreSpec(store, List.of(rig.database.url(), rig.database.url())), shard, null);
    }

    private static void expectWrongShard(ThrowingCallable call, String words) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.UNREACHABLE))
                .hasMessageContaining(words);
    }

    /** Servers made from one image have the same databases under the same numbers, and may start in the same microsecond. */
    @Test
    void twoServersThatSayTheSameOfThemselvesAreTwoShards() throws SQLException {
        try (Database one = Database.elsewhere();
                Database other = Database.elsewhere();
                PostgresDriver driver = new PostgresDriver()) {
            DatasetSpec plain = Fixtures.dataset(TABLES);
            DatasetSpec placed = new DatasetSpec(
                    plain.name(), plain.store(), plain.tables(), new Placement("id", Placement.Rule.MODULO, List.of()));
            List<String> urls = new ArrayList<>();
            for (Database database : List.of(one, other)) {
                database.alterAsSuperuser("""
                        ALTER FUNCTION pg_postmaster_start_time() RENAME TO real_start_time;
                        CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz RETURN timestamptz 'epoch'""");
                database.alter(SCHEMA);
                urls.add(database.copyAs("image", 99_999));
            }
            assertThat(driver.inspect(new Inspection.OfDataset(new StoreSpec("main", urls), placed))
                            .shards())
                    .isEqualTo(2);
        }
    }
}
