package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After cutover the old store lacks two acknowledged writes that both marks have passed, as release 0.7 could leave it. */
class PassedWritesTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String ROWS = "SELECT id || '=' || n FROM people ORDER BY id";

    private MoveRig rig;

    @BeforeEach
    void passTwoWrites() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE people (id integer PRIMARY KEY, n integer); INSERT INTO people VALUES (1, 0), (2, 0)",
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        rig.start().fill().cutOver();
        Rig.served(rig.wrapped("UPDATE people SET n = 1 WHERE id = 1; INSERT INTO people VALUES (3, 1)"));
        rig.awaitMark().old.alterAsSuperuser(NAMES.fill("""
                SET session_replication_role = replica;
                ALTER TABLE people DISABLE TRIGGER ALL;
                UPDATE people SET n = 0; DELETE FROM people WHERE id = 3; DELETE FROM ${state}.versions;
                ALTER TABLE people ENABLE TRIGGER ALL"""));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aRollbackCarriesThemOnceVerificationHasNamedThem() throws SQLException {
        assertThat(rig.verify().faultyKeys("differences")).hasSize(2);

        assertThat(rig.rollBack().old.texts(ROWS)).containsExactly("1=1", "2=0", "3=1");
    }

    @Test
    void theFirstReadmitAfterTheUpgradeFindsThem() throws SQLException {
        rig.stopAgent();
        rig.next.getFirst().alter(NAMES.render("schema/move_5_marks"));

        rig.startAgent().beginReadmit().awaitRoutes();

        assertThat(rig.old.texts(ROWS)).containsExactly("1=1", "2=0", "3=1");
    }

    @Test
    void noMarkOfAStoreThatHasYetToBeUpgradedIsTrusted() throws SQLException {
        rig.stopAgent();
        rig.next.getFirst().alter(NAMES.fill("COMMENT ON SCHEMA ${code} IS '{\"format\": 7}'"));

        assertThat(rig.side(false).journal().past().marks())
                .isNotEmpty()
                .allMatch(mark -> mark.wholeAfter() > mark.inNew());
    }
}
