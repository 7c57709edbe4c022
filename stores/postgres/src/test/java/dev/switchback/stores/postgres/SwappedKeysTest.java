package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A foreign key is on the table that has the name, and only there, also where a table is partitioned. */
class SwappedKeysTest {
    private static final String PARTITION = "ALTER TABLE events PARTITION BY HASH (id) PARTITIONS 2";
    private static final String DECLARING =
            PARTITION + "; ALTER TABLE events ADD CONSTRAINT by_user FOREIGN KEY (user_id) REFERENCES users ON DELETE ";
    private static final String KEYS = """
            SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
            FROM pg_constraint WHERE contype = 'f' AND conparentid = 0 AND conname <> 'cascade_stop' ORDER BY 1""";

    private final Rig rig = new Rig("""
            CREATE TABLE users (id integer PRIMARY KEY); INSERT INTO users VALUES (1), (2);
            CREATE TABLE events (id integer PRIMARY KEY, user_id integer CONSTRAINT by_user REFERENCES users ON DELETE CASCADE);
            COMMENT ON CONSTRAINT by_user ON events IS 'whose'; INSERT INTO events VALUES (1, 1), (2, 2)""", Json.MAPPER.readTree("{\"events\": [\"id\"]}")).adopt();

    SwappedKeysTest() throws SQLException {}

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {PARTITION, DECLARING + "CASCADE"})
    void aDroppedKeyDeletesNothing(String alter) throws SQLException {
        rig.migrate(rig.draft(alter)).database.alter("ALTER TABLE events DROP CONSTRAINT by_user");
        rig.database.write("DELETE FROM users");

        assertThat(rig.rollBack().database.texts("TABLE events")).hasSize(2);
        assertThat(rig.database.texts(KEYS)).isEmpty();
    }

    @Test
    void norDoesTheOneThatThePlanHasReplaced() throws SQLException {
        rig.migrate(rig.draft(DECLARING + "SET NULL")).database.alter("ALTER TABLE events DROP CONSTRAINT by_user");
        assertThatThrownBy(() -> rig.database.write("DELETE FROM users")).hasMessageContaining("does not fit");

        rig.amend().database.write("DELETE FROM users");
        assertThat(rig.rollBack().database.texts("TABLE events")).hasSize(2);
    }

    @Test
    void keysEndAsTheyWereThoughARollbackOvertakesTheirValidation() throws SQLException {
        List<String> before = rig.database.texts(KEYS);
        assertThat(rig.expand(rig.draft(PARTITION)).copy().verify().isCutoverDeclined())
                .isFalse();
        assertThatThrownBy(() -> rig.database.write("INSERT INTO events VALUES (3, 3)"))
                .hasMessageContaining("by_user");

        assertThat(rig.rollBack().database.texts(KEYS)).isEqualTo(before);
        assertThat(rig.cutOver().database.texts(KEYS)).isEqualTo(before);
        assertThat(rig.verify().contract().database.texts(KEYS)).isEqualTo(before);
    }

    @Test
    void aPartitionedTableThatRefersToTheNewOneBarsNoRollback() throws SQLException {
        rig.migrate(rig.draft("ALTER TABLE events ALTER id TYPE bigint"))
                .database
                .alter("""
                CREATE TABLE seen (id integer REFERENCES events) PARTITION BY LIST (id);
                CREATE TABLE seen_all PARTITION OF seen DEFAULT; INSERT INTO seen VALUES (1)""");
        List<String> before = rig.database.texts(KEYS);

        assertThat(rig.rollBack().database.texts(KEYS)).isEqualTo(before);
        assertThat(rig.cutOver().discard().database.texts(KEYS)).isEqualTo(before);
    }
}
