package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the user's keys and triggers do when a record lands in the other store of a move. */
class LandingEffectsTest {
    private static final List<String> TABLES = List.of("teams", "members");
    private static final String SCHEMA = """
            CREATE TABLE teams (id integer PRIMARY KEY, site text, UNIQUE (id, site));
            CREATE TABLE members (
              id integer PRIMARY KEY, team integer NOT NULL, site text,
              FOREIGN KEY (team, site) REFERENCES teams (id, site) ON UPDATE CASCADE ON DELETE CASCADE);
            CREATE INDEX ON members (team);
            INSERT INTO teams SELECT i, 'north' FROM generate_series(1, 3) i;
            INSERT INTO members SELECT 10 * i, i, 'north' FROM generate_series(1, 3) i;
            """;
    private static final String PAYSLIPS = """
            CREATE TABLE payslips (member integer CONSTRAINT paid_to REFERENCES members ON UPDATE CASCADE ON DELETE CASCADE);
            INSERT INTO payslips SELECT id FROM members;
            """;
    private static final String BUDGETS =
            "CREATE TABLE budgets (team integer REFERENCES teams); INSERT INTO budgets VALUES (1);";

    private MoveRig rig;

    private MoveRig move(String setup) throws SQLException {
        rig = new MoveRig(SCHEMA + setup, Json.MAPPER.readTree("{\"teams\": [\"id\"], \"members\": [\"team\"]}"));
        return rig.start().fill();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void anActionWithinARecordReachesTheOtherStoreInBothDirections() throws SQLException {
        move("").old.write("UPDATE teams SET site = 'south' WHERE id = 1");
        assertStoresAgree();

        Rig.served(rig.cutOver().wrapped("UPDATE teams SET site = 'east' WHERE id = 1"));

        assertThat(rig.old.texts("SELECT site FROM members WHERE id = 10")).containsExactly("east");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE teams SET id = 9 WHERE id = 1",
                "UPDATE members SET id = 11 WHERE id = 10",
                "UPDATE members SET team = 2 WHERE id = 10",
                "DELETE FROM teams WHERE id = 2; UPDATE teams SET id = 2 WHERE id = 1"
            })
    void aChangedKeySetsOffNoDeleteAction(String change) throws SQLException {
        move(PAYSLIPS).cutOver();

        assertThat(rig.wrapped(change).toString()).contains("422", "paid_to");

        assertThat(rig.old.texts("TABLE payslips")).hasSize(3);
        assertStoresAgree();
    }

    @Test
    void aDeleteCascadesIntoATableThatStays() throws SQLException {
        move(PAYSLIPS).cutOver();

        Rig.served(rig.send(Kind.DELETE, "1", null));
        Rig.served(rig.wrapped("DELETE FROM teams WHERE id = 2"));

        assertThat(rig.old.texts("TABLE payslips")).containsExactly("30");
    }

    @Test
    void soDoesOneThatComesWithAnInsert() throws SQLException {
        move(PAYSLIPS).cutOver();

        Rig.served(rig.wrapped("DELETE FROM members WHERE id = 10; INSERT INTO members VALUES (11, 1, 'north')"));
        Rig.served(rig.wrapped("DELETE FROM members WHERE id = 20; INSERT INTO members VALUES (20, 2, 'north')"));

        assertThat(rig.old.texts("TABLE payslips")).containsExactly("30");
    }

    @Test
    void aStatementThatWritesTwoTablesLandsAsOne() throws SQLException {
        move("ALTER TABLE members ADD lent_to integer REFERENCES teams").cutOver();

        Rig.served(rig.wrapped(
                "WITH t AS (INSERT INTO teams VALUES (4, 'north')) INSERT INTO members VALUES (11, 1, 'north', 4)"));

        assertStoresAgree();
    }

    @Test
    void aChangedKeySetsOffNoDeleteTrigger() throws SQLException {
        move("""
                CREATE TABLE badges AS SELECT id AS member FROM members;
                CREATE FUNCTION hand_in() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM badges WHERE member = OLD.id; RETURN NULL; END';
                CREATE TRIGGER hand_in AFTER DELETE ON members FOR EACH ROW EXECUTE FUNCTION hand_in();
                """).cutOver();

        assertThat(rig.wrapped("UPDATE members SET team = 2 WHERE id = 10").toString())
                .contains("422");

        assertThat(rig.old.texts("TABLE badges")).hasSize(3);
    }

    @Test
    void butATriggerOnAnotherOfTheRecordsTablesIsNoObstacle() throws SQLException {
        move("""
                CREATE TABLE audit (entry text);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_OP); RETURN NULL; END';
                CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON teams FOR EACH ROW EXECUTE FUNCTION note();
                """).cutOver();

        Rig.served(rig.wrapped("UPDATE members SET id = 11, team = 2 WHERE id = 10"));

        assertThat(rig.old.texts("TABLE audit")).isEmpty();
        assertStoresAgree();
    }

    @ParameterizedTest
    @CsvSource({"SET NULL, 2: 3:2", "SET DEFAULT, 2:3 3:2", "CASCADE, ''"})
    void anActionBetweenRecordsRunsAfterCutover(String action, String left) throws SQLException {
        move("ALTER TABLE teams ADD \"Part of\" integer DEFAULT 3 REFERENCES teams ON DELETE " + action
                        + "; UPDATE teams SET \"Part of\" = nullif(id - 1, 0)")
                .cutOver();

        Rig.served(rig.send(Kind.DELETE, "1", null));

        assertThat(String.join(" ", rig.old.texts("SELECT concat(id, ':', \"Part of\") FROM teams ORDER BY id")))
                .isEqualTo(left);
        assertStoresAgree();
        Rig.served(rig.wrapped("DELETE FROM teams WHERE id = 2"));
        assertStoresAgree();
        assertThat(rig.verify()
                        .contract()
                        .next
                        .getFirst()
                        .texts("SELECT tgname FROM pg_trigger WHERE tgname ~ 'action'"))
                .isEmpty();
    }

    @Test
    void aCascadingDeleteWhoseCommitIsLostWhenBothServersRestartComesBack() throws SQLException {
        Database next = move(PAYSLIPS).cutOver().next.getFirst();
        SqlTemplate names = Names.of(Fixtures.DATASET).template();
        rig.lose("DELETE FROM teams WHERE id = 1");
        rig.forgetTheOldRun();
        // What a restart of the new server leaves for its readmit.
        next.alter(names.fill("UPDATE ${move}.links SET doubt = true"));

        rig.readmit().awaitRoutes();

        assertThat(rig.old.texts("TABLE payslips")).containsExactly("20", "30");
        assertStoresAgree();
    }

    @Test
    void aReadmitWaitsRatherThanCascade() throws SQLException {
        Database.Backup backup = move(PAYSLIPS).backUp(rig.old);
        String merge = "UPDATE payslips SET member = 20 WHERE member = 10";
        rig.old.write(merge + "; DELETE FROM teams WHERE id = 1");
        assertStoresAgree();

        backup.restore();
        rig.readmit().awaitWaiting("paid_to");
        rig.old.write(merge);

        assertThat(rig.awaitRoutes().old.texts("TABLE payslips")).hasSize(3);
        assertStoresAgree();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RAISE insufficient_privilege USING MESSAGE = NEW.site",
                "RAISE check_violation USING MESSAGE = NEW.site",
                "RAISE SQLSTATE 'XX000' USING MESSAGE = NEW.site",
                "RAISE query_canceled USING MESSAGE = NEW.site",
                "RAISE SQLSTATE 'ZZ001' USING MESSAGE = NEW.site",
                "PERFORM no_such_column FROM closed"
            })
    void whateverATriggerRaisesRefusesThatWriteAlone(String failure) throws SQLException {
        move("""
                CREATE TABLE closed AS SELECT 1 AS team;
                CREATE FUNCTION keep_closed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF NEW.id IN (TABLE closed) THEN %s; END IF;
                  RETURN NEW;
                END $$;
                CREATE TRIGGER keep_closed BEFORE UPDATE ON teams FOR EACH ROW EXECUTE FUNCTION keep_closed();
                """.formatted(failure)).cutOver();

        assertThat(rig.send(Kind.PATCH, "1", "{\"site\": \"secret\", \"members\": []}")
                        .toString())
                .contains("422")
                .doesNotContain("secret");

        Rig.served(rig.wrapped("UPDATE teams SET site = 'south' WHERE id = 2"));
        rig.rollBack();
        assertStoresAgree();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", BUDGETS})
    void aNewValueOfAnIdentityColumnIsStoredOrRefused(String staying) throws SQLException {
        move("ALTER TABLE teams ADD serial_no bigint GENERATED ALWAYS AS IDENTITY;" + staying)
                .cutOver();

        String reply = rig.wrapped("DELETE FROM teams WHERE id = 1; INSERT INTO teams VALUES (1, 'west')")
                .toString();

        assertThat(reply).contains(staying.isEmpty() ? "Served" : "422");
        assertStoresAgree();
    }

    @Test
    void whatAWriteDoesToTheNewStoresOwnTablesStandsOrFallsWithIt() throws SQLException {
        Database next = move(BUDGETS + "GRANT ALL ON teams, members TO clerk")
                .cutOver()
                .next
                .getFirst();
        next.alter(PAYSLIPS + "CREATE TABLE rooms (team integer REFERENCES teams); GRANT ALL ON rooms TO clerk");

        assertThat(rig.send(Kind.DELETE, "1", null).toString()).contains("422", "budgets");
        assertThat(next.texts("TABLE payslips")).containsExactly("10", "20", "30");

        Rig.served(rig.send(Kind.DELETE, "2", null));
        try (HeldSession session = rig.begin(next.connectClerk(), """
                UPDATE members SET id = 11 WHERE id = 10; INSERT INTO teams VALUES (4); INSERT INTO rooms VALUES (4)""")) {
            session.commit();
            assertThat(session.isPrepared()).isTrue();
        }
        assertThat(next.texts("TABLE payslips UNION ALL TABLE rooms ORDER BY 1"))
                .containsExactly("4", "11", "30");
        assertStoresAgree();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE CASCADE"})
    void aMisfitLeavesTheRowsThatTheNewStoresOwnTablesNeed(String action) throws SQLException {
        Database next = move("").next.getFirst();
        next.alter(
                "CREATE TABLE rooms (team integer REFERENCES teams " + action + "); INSERT INTO rooms VALUES (1), (2);"
                        + "ALTER TABLE teams ADD CONSTRAINT in_the_way CHECK (site <> 'west')");

        Rig.served(rig.wrapped("UPDATE teams SET site = 'west' WHERE id = 1"));
        Rig.served(rig.send(Kind.DELETE, "2", null));

        assertThat(rig.verify().faultyKeys("misfits")).containsExactly("1", "2");
        assertThat(next.texts("TABLE rooms")).containsExactly("1", "2");
        next.alter("ALTER TABLE teams DROP CONSTRAINT in_the_way; DELETE FROM rooms WHERE team = 2");
        assertThat(rig.verify().verify().faults()).isEmpty();
        assertStoresAgree();
    }

    @Test
    void whateverAFunctionOfTheNewStoreRaisesInTheCopyMakesAMisfit() throws SQLException {
        rig = new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"teams\": [\"id\"]}"));
        rig.start().next.getFirst().alter("""
                CREATE FUNCTION allowed(integer) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN IF $1 = 2 THEN RAISE insufficient_privilege; END IF; RETURN true; END';
                ALTER TABLE teams ADD CHECK (allowed(id))""");

        assertThat(rig.fill().faultyKeys("misfits")).containsExactly("2");
    }

    private void assertStoresAgree() throws SQLException {
        assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
    }
}
