package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A swap gives no role more than it had, and each REVOKE goes on working. Our role is a member of clerk, but not of application. */
class SwappedRightsTest {
    private static final String WIDEN = "ALTER TABLE orders ALTER id TYPE bigint";

    private final Rig rig = new Rig("""
            CREATE TABLE orders (id integer PRIMARY KEY, note text); INSERT INTO orders VALUES (1, 'secret')""", Json.MAPPER.readTree("{\"orders\": [\"id\"]}"));

    SwappedRightsTest() throws SQLException {
        rig.database.alter("REVOKE ALL ON orders FROM application");
        rig.adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aPartitionGetsNoDefaultPrivileges() throws SQLException {
        rig.database.alter("""
                ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO application; GRANT SELECT ON orders TO application;
                ALTER TABLE orders ENABLE ROW LEVEL SECURITY""");
        rig.expand(rig.draft("ALTER TABLE orders PARTITION BY RANGE (id) EVERY 10"));
        rig.database.alter(
                "CREATE TABLE switchbacknew_things.later PARTITION OF switchbacknew_things.orders FOR VALUES FROM (900) TO (910)");
        rig.look();
        rig.copy().verify().cutOver();

        assertDenied("TABLE orders_0");
        assertDenied("DELETE FROM orders_0");
        assertDenied("TABLE later");
    }

    @Test
    void aRightKeepsItsGrantor() throws SQLException {
        rig.database.alter(
                "GRANT SELECT ON orders TO clerk WITH GRANT OPTION; SET ROLE clerk; GRANT SELECT ON orders TO application; RESET ROLE");
        rig.migrate(rig.draft(WIDEN)).rollBack().cutOver().database.write("TABLE orders");

        rig.database.alter("REVOKE SELECT ON orders FROM clerk CASCADE");
        assertDenied("TABLE orders");
    }

    @Test
    void planNamesAGrantorThatWeCannotActAs() throws SQLException {
        rig.database.alter("GRANT SELECT ON orders TO application WITH GRANT OPTION");
        rig.database.write("GRANT SELECT ON orders TO clerk");

        assertThatThrownBy(() -> rig.rehearse(rig.draft(WIDEN)))
                .hasMessageContaining("application has passed on a right");
    }

    @Test
    void aSwapBackWaitsUntilWeCanActAsAGrantorWhoseRevokeThenWorks() throws SQLException {
        Database database = rig.migrate(rig.draft(WIDEN)).database;
        String manager =
                "manager_of_" + database.texts("SELECT current_database()").getFirst();
        database.alterAsSuperuser("""
                CREATE ROLE %1$s; GRANT SELECT ON orders TO %1$s WITH GRANT OPTION;
                SET ROLE %1$s; GRANT SELECT ON orders TO application; RESET ROLE""".formatted(manager));

        String advice = catchThrowableOfType(ProblemException.class, rig::rollBack)
                .problem()
                .blockers()
                .getFirst()
                .next();
        assertThat(advice).startsWith("run GRANT " + manager + " TO ");
        assertThat(database.texts("SELECT DISTINCT authority FROM switchback_things.fences"))
                .containsExactly("1");

        database.alterAsSuperuser(advice.substring("run ".length(), advice.indexOf(';')));
        rig.rollBack();
        assertThat(database.texts("SELECT pg_typeof(id) FROM orders")).containsOnly("integer");
        database.write("TABLE orders");
        database.alterAsSuperuser("SET ROLE " + manager + "; REVOKE SELECT ON orders FROM application; RESET ROLE");
        assertDenied("TABLE orders");
    }

    @Test
    void theSwapWaitsForAnOpenRevoke() throws SQLException {
        rig.database.alter("GRANT SELECT (id, note) ON orders TO application");
        rig.expand(rig.draft(WIDEN)).copy().verify();
        try (Connection owner = rig.database.connectOwner()) {
            Database.execute(owner, "BEGIN; REVOKE SELECT (note) ON orders FROM application");
            assertThatThrownBy(rig::cutOver)
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            held -> assertThat(held.holders()).hasSize(1));
            Database.execute(owner, "COMMIT");
        }
        rig.cutOver();
        assertDenied("SELECT note FROM orders");
    }

    private void assertDenied(String statement) {
        assertThatThrownBy(() -> rig.database.write(statement)).hasMessageContaining("permission denied");
    }
}
