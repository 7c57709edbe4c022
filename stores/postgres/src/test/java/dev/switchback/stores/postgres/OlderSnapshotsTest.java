package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that has touched none of the tables, while a copy of one takes its name. */
class OlderSnapshotsTest {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSwapWaitsForASnapshotFromBeforeTheCopyAndForNoLaterOne(boolean atContract) throws SQLException {
        try (Rig rig = new Rig("""
                        CREATE TABLE orders (id integer PRIMARY KEY, total integer);
                        INSERT INTO orders VALUES (1, 1), (2, 2)""", Json.MAPPER.readTree("{\"orders\": [\"id\"]}"));
                Database other = rig.database.emptySibling();
                Connection writer = other.connectApplication();
                Connection report = rig.adopt().database.connectApplication();
                Connection later = rig.database.connectApplication()) {
            // It makes every snapshot on the server look old.
            Database.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            Database.execute(report, "SET application_name = 'report'");
            Database.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.expand(rig.draft("ALTER TABLE orders ALTER total TYPE bigint"));
            if (atContract) {
                rig.swappingAtContract().copy().verify().cutOver().verify();
            } else {
                rig.copy().verify();
            }
            Runnable swap = atContract ? rig::contract : rig::cutOver;

            assertThatThrownBy(swap::run)
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            held -> assertThat(held.holders())
                                    .extracting(LockHolder::description)
                                    .singleElement()
                                    .asString()
                                    .contains("report"));
            Database.execute(later, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            Database.execute(report, "COMMIT");
            swap.run();

            Database.execute(later, "SELECT 1 / (count(*) = 2)::integer FROM orders");
        }
    }
}
