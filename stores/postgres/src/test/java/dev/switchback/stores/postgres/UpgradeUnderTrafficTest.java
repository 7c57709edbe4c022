package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A move's new store still has the tables of 0.6. */
class UpgradeUnderTrafficTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);

    private static final String AS_OF_THAT_RELEASE = """
            DROP TABLE ${move}.drawing, ${state}.type_numbers CASCADE;
            DO $$ BEGIN
              EXECUTE (SELECT 'DROP SEQUENCE ' || string_agg(oid::regclass::text, ', ') || ' CASCADE' FROM pg_class
                       WHERE relnamespace = ${moveName}::regnamespace AND relkind = 'S'
                         AND relname ~ '^(slot_[0-9]+|held_up|round|put_back_at|has_notified|listeners_told|closings)$');
            END $$;
            UPDATE ${move}.move SET format = 3;
            UPDATE ${state}.state SET format = 3;
            COMMENT ON SCHEMA ${code} IS '{"format": 6}'
            """;

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig("CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        next = rig.start().fill().cutOver().next.getFirst();
        rig.stopAgent();
        next.alter(NAMES.template().fill(AS_OF_THAT_RELEASE));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theLongTransactionOfItsUpgradeLocksNoTableThatTrafficReads() throws SQLException {
        rig.side(false).prepareRefit(rig.orders(), Rig.PATIENT);

        String read = NAMES.template().fill("SELECT FROM ${move}.move, ${move}.links, ${move}.ranges");
        try (Connection traffic = next.connectOwner()) {
            traffic.setAutoCommit(false);
            Database.execute(traffic, read);
            rig.refit(false);
        }

        assertThat(CodeVersion.parse(next.texts(CodeVersion.query(NAMES)).getFirst(), NAMES)
                        .isOfEarlierRelease())
                .isFalse();
    }

    @Test
    void aCutoverWaitsForItsUpgradeAndAReadmitDoesNot() {
        rig.side(false).takeTypeNumbers(Fences.Occasion.READMIT);

        assertThatThrownBy(() -> rig.side(false).takeTypeNumbers(Fences.Occasion.HANDOFF))
                .hasMessageContaining("type_numbers");
    }
}
