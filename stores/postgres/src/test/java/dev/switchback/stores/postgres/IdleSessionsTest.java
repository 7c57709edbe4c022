package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle session meets no gate, and may hold an advisory lock or wait for a notification. */
class IdleSessionsTest {
    private static final String TRY_LOCKS = """
            SELECT concat(pg_try_advisory_xact_lock_shared(-7), pg_try_advisory_xact_lock(1, -2),
                          pg_try_advisory_xact_lock_shared(1, -2), pg_try_advisory_xact_lock(8))""";
    private static final String TOLD = Names.of(Fixtures.DATASET)
            .template()
            .fill("SELECT last_value || ' ' || is_called FROM ${move}.listeners_told");
    private static final String NOTE = Names.of(Fixtures.DATASET).template().fill("SELECT ${sql}.note_notifying()");
    private static final String WAKES = """
            CREATE FUNCTION wake() RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('jobs', '') $$""";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void fill() throws SQLException {
        rig = new MoveRig("CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        next = rig.start().fill().next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aLockIsGrantedAgainOnlyOnceItsHolderHasEnded() throws SQLException {
        try (Connection later = rig.old.connectApplication()) {
            Database.execute(later, "SELECT pg_advisory_lock_shared(1, -2)");
            try (Connection first = rig.old.connectApplication()) {
                Database.execute(first, "SELECT pg_advisory_lock(-7)");
                rig.cutOver();
                assertThat(next.texts(TRY_LOCKS)).containsExactly("fftt");
            }
            rig.awaitUntil(() -> text(next, TRY_LOCKS).equals("tftt"));
        }
        rig.awaitUntil(() -> text(next, TRY_LOCKS).equals("tttt"));

        try (Connection holder = next.connectApplication()) {
            Database.execute(holder, "SELECT pg_advisory_lock(8)");
            rig.rollBack();
            assertThat(rig.old.texts(TRY_LOCKS)).containsExactly("tttf");
        }
    }

    @Test
    void alsoAtADetachThatReachesTheNewStore() throws SQLException {
        rig.cutOver();
        try (Connection holder = next.connectApplication()) {
            Database.execute(holder, "SELECT pg_advisory_lock(8)");

            rig.beginDetach(true).awaitRoutes();

            assertThat(rig.old.texts(TRY_LOCKS)).containsExactly("tttf");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"code", "the port", "a readmit", "nothing"})
    void aLostCommitEndsDirectSessionsWhereTheApplicationNotifies(String toldBy) throws SQLException {
        rig.cutOver().awaitUntil(() -> text(next, TOLD).endsWith("true"));
        rig.stopAgent();
        if (List.of("code", "a readmit").contains(toldBy)) {
            next.alter(WAKES);
        }
        try (Connection direct = next.connectOwner()) {
            // The test's own session stands for a router's, which must go on.
            String claimed = text(next, "SELECT pg_backend_pid()") + " ";
            rig.driver.endSessionsUnlessClaimed(asked -> new PortBackends(asked.names().stream()
                    .filter(name -> !name.startsWith(claimed))
                    .collect(Collectors.toSet())));
            String before = text(next, TOLD);
            if (toldBy.equals("the port")) {
                next.alter(
                        Names.of(Fixtures.DATASET).template().fill("SELECT setval(${moveName} || '.has_notified', 1)"));
            }
            rig.lose("INSERT INTO jobs VALUES (1)");

            Seals seals = rig.side(false).seals();
            if (toldBy.equals("a readmit")) {
                rig.awaitUntil(() -> seals.look().transactions().getFirst().state() == Seals.State.LOST);
                seals.askForReadmit(seals.look().transactions().getFirst());
                rig.startAgent().readmitUntilOpen();
            } else {
                rig.startAgent();
            }
            rig.awaitUntil(() -> !text(next, TOLD).equals(before));

            assertThat(next.texts("TABLE jobs")).containsExactly("1");
            assertThat(seals.look().rolledForward())
                    .as("the count by which the port ends its own listeners")
                    .isOne();
            if (toldBy.equals("nothing")) {
                Database.execute(direct, "SELECT");
            } else {
                assertThatThrownBy(() -> Database.execute(direct, "SELECT pg_sleep(20)"))
                        .isInstanceOf(SQLException.class);
            }
        }
    }

    @Test
    void oneThatCouldNotBeEndedHasAWriterThatNotifiesRefused() throws SQLException {
        rig.cutOver();
        try (Connection _ = next.connectClerk()) {
            assertThatThrownBy(() -> rig.begin("INSERT INTO jobs VALUES (1); " + NOTE))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000")
                    .hasMessageContaining("GRANT pg_signal_backend");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soCutoverAsksForTheRightToEndThem(boolean inCode) throws SQLException {
        assertThat(rig.side(false).obstaclesToCutover()).isEmpty();

        if (inCode) {
            next.alter(WAKES);
        } else {
            rig.old.write("INSERT INTO jobs VALUES (1); " + NOTE);
        }

        assertThat(rig.side(false).obstaclesToCutover())
                .singleElement()
                .asString()
                .contains("GRANT pg_signal_backend");
    }

    private static String text(Database store, String query) {
        try {
            return store.texts(query).getFirst();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
