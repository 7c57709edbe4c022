package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which failures of a routed write are worth another try. */
class PermanentAnswersTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "RAISE insufficient_privilege",
                "RAISE feature_not_supported",
                "NEW.name := NEW.no_such_column",
                "PERFORM FROM no_such_table",
                "PERFORM FROM pg_authid"
            })
    void aTriggerThatCanNeverPassRefusesTheWrite(String statement) throws SQLException {
        try (Rig rig = withTrigger(statement)) {
            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"other\"}"))
                    .hasFieldOrPropertyWithValue("kind", StoreException.Kind.REJECTED)
                    .hasFieldOrPropertyWithValue("code", "refused_by_store");
        }
    }

    @Test
    void whatTheAgentHasYetToFollowIsWorthAnotherTry() throws SQLException {
        try (Rig rig = withTrigger("NULL")) {
            rig.database.alter("ALTER TABLE staff RENAME pay TO wages");
            assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"other\"}"))
                    .hasFieldOrPropertyWithValue("kind", StoreException.Kind.FAILED);
            rig.followToOtherFields();
            assertThat(rig.patch("1", "{\"name\": \"other\"}").record()).contains("wages");
        }
    }

    private static Rig withTrigger(String statement) throws SQLException {
        Rig rig = Rig.ofCase("json-to-table");
        rig.database.alter("""
                CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
                CREATE TRIGGER veto BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION veto()""".formatted(statement));
        return rig.adopt();
    }
}
