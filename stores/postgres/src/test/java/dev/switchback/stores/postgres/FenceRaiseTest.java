package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Adopt and contract raise the fences while they have the tables locked, and with no mirror. */
class FenceRaiseTest {

    @Test
    void withNoMirrorItDoesNotReadTheCatalogForAVerdict() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table").adopt()) {
            rig.database.alterAsSuperuser(
                    """
                    BEGIN;
                    SET LOCAL track_functions = 'pl';
                    SELECT %s.raise_fences(array_fill(9, ARRAY[16]), array_fill(1, ARRAY[16]), NULL, false);
                    CREATE TABLE calls AS SELECT funcname FROM pg_stat_xact_user_functions;
                    GRANT SELECT ON calls TO PUBLIC;
                    COMMIT""".formatted(rig.datasetShard().names().code()));

            assertThat(rig.database.texts("TABLE calls")).containsExactlyInAnyOrder("lock_fence", "raise_fences");
        }
    }
}
