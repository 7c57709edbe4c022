package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A move's old store makes its functions while the new one does. */
class JointInstallTest {
    private static final String SPEC = """
            {"schema": "CREATE TABLE things (id integer PRIMARY KEY)", "dataset": {"things": ["id"]}}""";
    private static final String MOVES = "SELECT nspname FROM pg_namespace WHERE nspname ~ '^switchbackmv_'";

    @Test
    void itKeepsThemOnlyIfTheNewStoreHasSucceeded() throws SQLException {
        try (PlanningRig rig = new PlanningRig(Json.MAPPER.readTree(SPEC))) {
            StoreException failure = StoreException.notReady("the new store has failed");

            assertThatThrownBy(() -> rig.installOldAfter(() -> {
                        throw failure;
                    }))
                    .isSameAs(failure);
            assertThat(rig.old.getFirst().texts(MOVES)).isEmpty();

            rig.installOldAfter(() -> {});
            assertThat(rig.old.getFirst().texts(MOVES)).hasSize(1);
        }
    }
}
