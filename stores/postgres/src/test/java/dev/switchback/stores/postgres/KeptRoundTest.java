package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first round of verification runs beside the copy, and so through the step that ends the copy. */
class KeptRoundTest {
    private static final String FINGERPRINT = "SELECT switchbackfn_things.fingerprint()";

    @ParameterizedTest
    @ValueSource(strings = {"json-to-table", "partitioned-split", "serial-to-bigint", "awkward-names"})
    void whatWasComparedStillCountsOnceTheKeysAreAttached(String name) throws SQLException {
        try (Rig rig = Rig.ofCase(name)) {
            rig.adopt()
                    .expand(Fixtures.plan(
                            Fixtures.yaml("cases/" + name + "/plan.yaml").get("to")));
            rig.database.alter("UPDATE switchback_things.mirror SET round_fingerprint = (" + FINGERPRINT + ")");

            List<String> now = rig.copy().database.texts(FINGERPRINT);

            assertThat(rig.database.texts("SELECT round_fingerprint FROM switchback_things.mirror"))
                    .isEqualTo(now);
        }
    }
}
