package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A moving group's TRUNCATE reaches the other store as the deletion of each row. */
class GroupTruncateTest {
    private static final String SCHEMA = """
            CREATE TABLE team (id int PRIMARY KEY, name text UNIQUE); INSERT INTO team VALUES (1, 'a'), (2, 'b');
            CREATE TABLE person (team int REFERENCES team); INSERT INTO person VALUES (NULL), (NULL);
            CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE sale_low PARTITION OF sale FOR VALUES FROM (0) TO (10);
            CREATE TABLE sale_rest PARTITION OF sale DEFAULT; INSERT INTO sale VALUES (1), (11);
            GRANT ALL ON team, person, sale, sale_low TO PUBLIC""";
    private static final String ROWS =
            "SELECT t::text FROM team t UNION ALL SELECT p::text FROM person p UNION ALL SELECT id::text FROM sale";
    private static final String RELOAD = "; INSERT INTO team VALUES (1, 'b'), (2, 'a')";

    @Test
    void beforeCutover() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA).start().fill()) {
            Rig.served(rig.wrapped("TRUNCATE team, sale_low CASCADE" + RELOAD));
            expectInBoth(rig, "(1,b)", "(2,a)", "11");

            assertThatThrownBy(() -> rig.old.write("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TRUNCATE sale"))
                    .hasMessageContaining("READ COMMITTED");
            Rig.served(rig.wrapped("TRUNCATE sale"));
            expectInBoth(rig, "(1,b)", "(2,a)");
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void itKeepsTheVerdictUnlessTheTableIsAlsoRewritten() throws SQLException {
        try (MoveRig rig =
                MoveRig.ofGroup(SCHEMA + "; CREATE SEQUENCE ticket").start().fill()) {
            Rig.served(rig.wrapped("TRUNCATE sale, person"));
            Rig.served(rig.wrapped("TRUNCATE sale"));
            assertThat(rig.isHandoffDeclined()).isFalse();

            Rig.served(rig.wrapped("TRUNCATE sale"));
            assertThat(rig.rollBack().isHandoffDeclined()).isFalse();

            rig.rollBack().old.alter("CLUSTER team USING team_pkey; TRUNCATE team CASCADE");
            assertThat(rig.isHandoffDeclined()).isTrue();
            assertThat(rig.old.texts("SELECT nextval('ticket')")).containsExactly("1");
        }
    }

    @Test
    void afterCutoverItMustNameTheTablesThatReferToItOrCascade() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA).start().fill().cutOver()) {
            assertThatThrownBy(() -> rig.wrapped("TRUNCATE team")).hasFieldOrPropertyWithValue("SQLState", "0A000");
            Rig.served(rig.wrapped("TRUNCATE team CASCADE" + RELOAD));
            expectInBoth(rig, "(1,b)", "(2,a)", "1", "11");

            Rig.served(rig.wrapped("INSERT INTO person VALUES (1); TRUNCATE team, person, sale_low" + RELOAD));

            expectInBoth(rig, "(1,b)", "(2,a)", "11");
        }
    }

    @Test
    void butThenNotWhereTablesHaveStayedBehind() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA, "sale").start().fill().cutOver()) {
            assertThatThrownBy(() -> rig.wrapped("TRUNCATE sale")).hasFieldOrPropertyWithValue("SQLState", "0A000");
        }
    }

    private static void expectInBoth(MoveRig rig, String... rows) throws SQLException {
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            assertThat(store.texts(ROWS)).containsExactlyInAnyOrder(rows);
        }
    }
}
