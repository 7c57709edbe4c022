package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What a table's indexes do besides finding rows outlasts the swap of its name. */
class SwappedIndexesTest {
    private static final String TICKETS = """
            CREATE TABLE tickets (id int PRIMARY KEY, tenant int NOT NULL, title text);
            CREATE UNIQUE INDEX by_tenant ON tickets (tenant, id); ALTER TABLE tickets REPLICA IDENTITY USING INDEX by_tenant;""";
    private static final String WIDEN = "ALTER TABLE tickets ALTER id TYPE bigint";
    private static final String FINISH = "REINDEX INDEX one_title";

    @Test
    void aSubscriberGetsTheDeletesOfATableThatHasBeenPartitioned() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = tickets();
                    Database subscriber = new Database(TICKETS)) {
                Replica.subscribe(subscriber, rig.database, "TABLE tickets WITH (publish_via_partition_root)");
                rig.database.alterAsSuperuser("ALTER PUBLICATION everything OWNER TO "
                        + rig.database.texts("SELECT current_user").getFirst());
                rig.migrate(rig.draft("ALTER TABLE tickets PARTITION BY RANGE (id) EVERY 2"));

                rig.database.write("DELETE FROM tickets WHERE id < 3; INSERT INTO tickets VALUES (1, 9, 'last')");

                Replica.await(subscriber, "SELECT string_agg(title, ' ' ORDER BY id) FROM tickets", "last t3");
            }
        });
    }

    @Test
    void aUniqueIndexThatIsInForceButNotValidIsNamedBeforeTheStart() throws SQLException {
        try (Rig rig = tickets()) {
            leaveUnfinished(rig);

            assertThatThrownBy(() -> rig.rehearse(rig.draft(WIDEN))).hasMessageContaining("one_title");

            rig.database.alter(FINISH);
            expectDuplicateRefused(rig.migrate(rig.draft(WIDEN)).contract());
        }
    }

    @Test
    void andBeforeEachSwap() throws SQLException {
        try (Rig rig = tickets()) {
            leaveUnfinished(rig.expand(rig.draft(WIDEN)).copy().verify());
            assertThat(rig.mirror().cutoverBlockers().toString()).contains("one_title");
            rig.database.alter("DROP INDEX one_title");

            leaveUnfinished(rig.verify().cutOver());
            assertThatThrownBy(rig::rollBack).hasMessageContaining("one_title");

            rig.database.alter(FINISH);
            expectDuplicateRefused(rig.rollBack());
        }
    }

    private static Rig tickets() throws SQLException {
        return new Rig(
                        TICKETS + "INSERT INTO tickets SELECT n, n, 't' || n FROM generate_series(1, 3) n",
                        Json.MAPPER.readTree("{\"tickets\": [\"id\"]}"))
                .adopt();
    }

    /** As a concurrent build that is cancelled in its last wait does. */
    private static void leaveUnfinished(Rig rig) throws SQLException {
        rig.database.alterAsSuperuser("""
                CREATE UNIQUE INDEX one_title ON tickets (title);
                UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'one_title'::regclass""");
    }

    private static void expectDuplicateRefused(Rig rig) {
        assertThatThrownBy(() -> rig.database.write("INSERT INTO tickets VALUES (9, 9, 't1')"))
                .hasMessageContaining("one_title");
    }
}
