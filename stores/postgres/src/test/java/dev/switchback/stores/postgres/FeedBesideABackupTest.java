package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.Indexed.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An index's outbox while a snapshot keeps its cleared entries. */
class FeedBesideABackupTest {
    private Rig rig;
    private Feed feed;
    private SqlTemplate names;

    @BeforeEach
    void feed() throws SQLException {
        rig = new Rig(
                        "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs SELECT generate_series(1, 2500)",
                        Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                .adopt();
        feed = Indexed.feed(rig, "SELECT tries FROM record");
        names = rig.datasetShard().names().template();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void clearedEntriesAreNotReadAgain() throws SQLException {
        try (Connection backup = rig.database.connectApplication()) {
            Database.execute(backup, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.database.write("UPDATE jobs SET tries = 1 WHERE id <= 500");
            assertThat(carry()).hasSize(500);

            // Other databases' transactions hold the bound back for a while.
            rig.database.alter(names.fill("""
                    DO $$ DECLARE
                      _now xid8 := pg_snapshot_xmax(pg_current_snapshot());
                      _read bigint[] := '{}';
                    BEGIN
                      WHILE pg_snapshot_xmin(pg_current_snapshot()) < _now LOOP PERFORM pg_sleep(0.05); END LOOP;
                      FOR _round IN 1 .. 2 LOOP
                        PERFORM FROM ${feed}.batch_of_outbox(1, 1000, '{}');
                        PERFORM ${feed}.clear(1, '{1}', '{99}', '{1}');
                        _read := _read || (SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid))::bigint + max(pg_stat_get_xact_tuples_returned(indrelid))
                                           FROM pg_index WHERE indrelid = (${feedName} || '.outbox')::regclass);
                      END LOOP;
                      ASSERT _read[1] >= 500 AND _read[2] = _read[1], _read::text;
                    END $$"""));
        }
    }

    @Test
    void aTransactionThatCommitsAfterLaterOnesIsStillCarried() throws SQLException {
        try (Connection slow = rig.database.connectApplication()) {
            Database.execute(slow, "BEGIN; UPDATE jobs SET tries = 1 WHERE id = 1");
            rig.database.write("UPDATE jobs SET tries = 1 WHERE id = 2");
            assertThat(carry()).containsExactly("2");
            assertThat(carry()).isEmpty();

            Database.execute(slow, "COMMIT");

            assertThat(carry()).containsExactly("1");
            assertThat(rig.database.texts(names.fill("TABLE ${feed}.outbox"))).isEmpty();
        }
    }

    @Test
    void aBacklogIsCarriedWhole() throws SQLException {
        rig.database.write("UPDATE jobs SET tries = 1");

        assertThat(List.of(carry().size(), carry().size(), carry().size())).containsExactly(1000, 1000, 500);
        assertThat(rig.database.texts(names.fill("TABLE ${feed}.outbox"))).isEmpty();
    }

    @Test
    void anEarlierReleasesOutboxKeepsItsEntriesAndIsChangedOnlyOnceNoBackupHoldsIt() throws SQLException {
        String hasPosters = names.fill("SELECT to_regproc(${feedName} || '.oldest_poster') IS NOT NULL");
        rig.database.alter(names.fill("""
                ALTER TABLE ${feed}.outbox DROP poster; DROP FUNCTION ${feed}.oldest_poster;
                GRANT USAGE ON SCHEMA ${feed} TO application; GRANT SELECT ON ${feed}.outbox TO application"""));
        rig.database.write("UPDATE jobs SET tries = 1 WHERE id = 7");
        try (Connection backup = rig.database.connectApplication()) {
            Database.execute(backup, names.fill("BEGIN; LOCK ${feed}.outbox IN ACCESS SHARE MODE"));
            feed.compact();
            assertThat(rig.database.texts(hasPosters)).containsExactly("f");
            Database.execute(backup, "COMMIT");
        }

        feed.compact();

        assertThat(rig.database.texts(hasPosters)).containsExactly("t");
        assertThat(carry()).containsExactly("7");
    }

    private List<String> carry() {
        List<Feed.Entry> taken = feed.take(LAYOUT, 1000);
        feed.clear(LAYOUT, taken);
        return taken.stream().map(entry -> entry.key().getFirst()).toList();
    }
}
