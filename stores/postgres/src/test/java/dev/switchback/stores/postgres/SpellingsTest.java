package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A type or a sequence changes its name or its default, and no column changes. */
class SpellingsTest {
    private static final String RENAME = "ALTER TYPE mood RENAME TO feeling";

    private Rig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new Rig("""
                CREATE TYPE mood AS ENUM ('glad', 'sad');
                CREATE DOMAIN rate AS integer DEFAULT 19;
                CREATE TABLE bills (id integer PRIMARY KEY, mood mood, vat rate, cents integer, number integer GENERATED ALWAYS AS IDENTITY);
                INSERT INTO bills (id, mood) VALUES (1, 'glad')""", Json.MAPPER.readTree("{\"bills\": [\"id\"]}")).adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aDomainsNewDefaultIsFollowed() throws SQLException {
        rig.database.alter("ALTER DOMAIN rate SET DEFAULT 21");
        rig.follow();

        assertThat(rig.put("2", "{}").record()).contains("21");
        assertThat(isOutdated()).isFalse();
    }

    @Test
    void aRenamedIdentitySequenceIsFollowed() throws SQLException {
        rig.database.alter("ALTER SEQUENCE bills_number_seq RENAME TO bill_numbers");
        rig.follow();

        rig.put("7", "{}");
        assertThat(rig.database.texts("SELECT number FROM bills WHERE id = 7")).containsExactly("2");
    }

    @Test
    void aTypeThatTakesTheNameOfTheLastIsFollowed() throws SQLException {
        rig.database.alter(
                RENAME
                        + "; CREATE TYPE mood AS ENUM ('glad', 'sad'); ALTER TABLE bills ALTER mood TYPE mood USING mood::text::mood");
        assertThat(isOutdated()).isTrue();
        rig.readmit();

        assertThat(rig.patch("1", "{\"mood\": \"sad\"}").record()).contains("sad");
        rig.database.alter("DROP TYPE feeling");
    }

    @Test
    void aMigrationGoesOnAfterATypeIsRenamed() throws SQLException {
        rig.expand(rig.draft("ALTER TABLE bills ALTER cents TYPE bigint"))
                .copy()
                .database
                .alter(RENAME);
        assertThat(isOutdated()).isTrue();

        rig.refit().database.write("UPDATE bills SET mood = 'sad'; INSERT INTO bills (id, mood) VALUES (2, 'glad')");

        assertThat(isOutdated()).isFalse();
        assertThat(rig.verify().cutOver().contract().get("1").record()).contains("sad");
    }

    @Test
    void followingARenameHidesNoAddedColumn() throws SQLException {
        rig.expand(rig.draft("ALTER TABLE bills ALTER cents TYPE bigint"))
                .copy()
                .database
                .alter(RENAME + "; ALTER TABLE bills ADD memo text");

        assertThat(rig.refit().mirror().faults())
                .extracting(Blocker::message)
                .anyMatch(words -> words.contains("gained the column memo"));
    }

    private boolean isOutdated() {
        return new PostgresShard(rig.datasetShard())
                .look(rig.orders())
                .orElseThrow()
                .outdated();
    }
}
