package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade finds a move whose stores are not in step. */
class UpgradeAloneTest {

    private static final Names NAMES = Names.of(Fixtures.DATASET);

    private static MoveRig moving() throws SQLException {
        return new MoveRig("CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))
                .start()
                .fill();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldStoreThatServesAloneGetsTheNewFunctions(boolean suspended) throws SQLException {
        try (MoveRig rig = suspended ? moving().suspend() : moving().cutOver().detach()) {
            Database next = rig.next.getFirst();
            next.alter(NAMES.template().fill("ALTER TABLE ${state}.state RENAME TO gone"));
            rig.old.alter(NAMES.template().fill("COMMENT ON SCHEMA ${code} IS '{\"format\": 5}'"));

            rig.awaitUntil(() -> isUpgraded(rig.old));

            Rig.served(rig.send(Kind.PUT, "1", "{}"));
            next.alter(NAMES.template().fill("ALTER TABLE ${state}.gone RENAME TO state"));
            if (suspended) {
                rig.awaitFacts(facts -> facts.mirror() != null).catchUp();
            } else {
                rig.attachAgain();
            }
            assertThat(next.texts("TABLE jobs")).containsExactly("1");
        }
    }

    private static boolean isUpgraded(Database store) {
        try {
            return !CodeVersion.parse(store.texts(CodeVersion.query(NAMES)).getFirst(), NAMES)
                    .isOfEarlierRelease();
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void contractDropsTablesWhoseOwnerAnEarlierReleaseHadShutOut() throws SQLException {
        try (MoveRig rig = moving().cutOver()
                .beginContract()
                .awaitFacts(facts -> facts.move().alone())) {
            String withdrawn = rig.old
                    .texts("SELECT indrelid::regclass FROM pg_index WHERE indexrelid::regclass::text ~ 'jobs_pkey'")
                    .getFirst();
            rig.old.alter("REVOKE SELECT ON " + withdrawn + " FROM CURRENT_USER");

            assertThat(rig.contract().old.texts("SELECT relname FROM pg_class WHERE relname ~ 'jobs'"))
                    .isEmpty();
        }
    }
}
