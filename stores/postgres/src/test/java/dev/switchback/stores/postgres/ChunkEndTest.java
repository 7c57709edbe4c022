package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.jdbc.Parcels;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move of one table sizes its chunks without rendering the records. */
class ChunkEndTest {
    @Test
    void valuesThatAreFarLongerAsTextStillFitAParcel() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE things (id integer PRIMARY KEY, n numeric, j jsonb, t text, b bytea);
                INSERT INTO things (id, n) SELECT generate_series(1, 100), 1e100000;
                INSERT INTO things (id, j) SELECT generate_series(101, 200), '[1e100000]';
                INSERT INTO things (id, t) SELECT generate_series(201, 300), repeat('x', 100000);
                INSERT INTO things (id, b) SELECT generate_series(301, 400), repeat('x', 50000)::bytea;
                INSERT INTO things (id) SELECT generate_series(401, 600);
                """, Json.MAPPER.readTree("{\"things\": [\"id\"]}")).start()) {
            Copies old = rig.side(true).copies();
            for (int after = 0; after < 400; after += 100) {
                assertThat((long) old.copyOut(after(after), 100).parcel().chars())
                        .isBetween(Parcels.BYTES / 2L, 2L * Parcels.BYTES);
            }
            assertThat(old.copyOut(after(400), 100).ends()).containsExactly("500");
            assertThat(old.copyOut(after(550), 100).ends()).isNull();
        }
    }

    private static Ranges.Range after(int id) {
        return new Ranges.Range(0, List.of(String.valueOf(id)), null, 0, 0, Epoch.NONE);
    }
}
