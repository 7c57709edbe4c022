package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A table that a moving group stands for, and does not carry, must not take rows that are then left behind. */
class OutsidersTest {
    private static final String ACCOUNT = "CREATE TABLE account (id int PRIMARY KEY);";
    private static final String EXTENSION = """
            CREATE EXTENSION citext; CREATE TABLE rate (id int PRIMARY KEY); GRANT ALL ON rate TO PUBLIC;
            ALTER EXTENSION citext ADD TABLE rate;
            UPDATE pg_extension SET extconfig = ARRAY['rate'::regclass], extcondition = '{WHERE id > 0}' WHERE extname = 'citext';""";

    @Test
    void anExtensionsRowsMustBeInBothStoresAndStaySo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT)) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.alterAsSuperuser(EXTENSION + "INSERT INTO rate VALUES (-2)");
            rig.old.alterAsSuperuser(EXTENSION + "INSERT INTO rate VALUES (-1), (1)");
            assertThatThrownBy(rig::start).hasMessageContaining("public.rate");
            next.alter("INSERT INTO rate VALUES (1)");
            rig.start().fill();

            try (PortSession application = new PortSession(rig.old, "main")) {
                assertThatThrownBy(() -> commit(application, "DELETE FROM rate"))
                        .hasMessageContaining("extension");
            }
            try (PortSession application = new PortSession(rig.old, "main")) {
                assertThatThrownBy(() -> commit(application, "TRUNCATE rate")).hasMessageContaining("extension");
            }
            rig.old.alter("INSERT INTO rate VALUES (2)");
            rig.verify()
                    .awaitFacts(
                            facts -> facts.mirror().cutoverBlockers().toString().contains("public.rate"));
            next.alter("INSERT INTO rate VALUES (2)");
            rig.verify()
                    .awaitFacts(facts ->
                            !facts.mirror().cutoverBlockers().toString().contains("extension"));

            assertThatThrownBy(() -> rig.cutOver().wrapped("DELETE FROM rate")).hasMessageContaining("extension");
            next.alterAsSuperuser("COMMENT ON TABLE rate IS 'switchback: stays'");
            Rig.served(rig.wrapped("DELETE FROM rate"));
        }
    }

    private static void commit(PortSession session, String sql) throws SQLException {
        session.begin().run(sql).call("before_commit()");
        session.run("COMMIT");
    }
}
