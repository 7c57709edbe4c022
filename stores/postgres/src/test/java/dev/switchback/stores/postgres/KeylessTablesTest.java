package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group's table that has no key behaves as on a plain server. */
class KeylessTablesTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String VISITS = "CREATE TABLE visits (page text, at timestamptz DEFAULT '2030-01-01');";

    @Test
    void aTriggerThatStaysSeesOnlyWhatWasWritten() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(VISITS + """
                INSERT INTO visits VALUES ('a'), ('a'), ('b');
                CREATE TABLE audit (id serial, what text);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (what) VALUES (TG_OP); RETURN NULL; END';
                CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON visits FOR EACH ROW EXECUTE FUNCTION note()""", "visits")) {
            Rig.served(rig.start().fill().cutOver().wrapped("""
                    INSERT INTO visits VALUES ('a'); UPDATE visits SET page = 'c' WHERE page = 'b';
                    DELETE FROM visits WHERE ctid = (SELECT min(ctid) FROM visits WHERE page = 'a')"""));

            assertThat(rig.old.texts("SELECT what FROM audit ORDER BY id"))
                    .containsExactly("INSERT", "UPDATE", "DELETE");
            assertThat(rig.old.texts("TABLE visits")).containsExactlyInAnyOrder("a", "a", "c");
        }
    }

    @Test
    void anUpdateOfAParentKeepsItsChildren() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE products (code text UNIQUE, n int); INSERT INTO products VALUES ('a', 1), ('b', 2), (NULL, 3), (NULL, 4);
                CREATE TABLE reviews (product text REFERENCES products (code) ON DELETE CASCADE ON UPDATE CASCADE, id int PRIMARY KEY);
                INSERT INTO reviews VALUES ('a', 1), ('b', 2)""").start().fill().cutOver()) {
            Rig.served(rig.wrapped("UPDATE products SET n = n + 1; UPDATE products SET code = 'c' WHERE code = 'b'"));

            assertThat(rig.old.texts("SELECT code || n FROM products JOIN reviews ON product = code"))
                    .containsExactlyInAnyOrder("a2", "c3");
        }
    }

    @Test
    void aUniqueValueThatPassesToAnotherRowPairsNone() throws SQLException {
        try (MoveRig rig =
                MoveRig.ofGroup("""
                CREATE TABLE grades (level int UNIQUE, title text UNIQUE); INSERT INTO grades VALUES (2, 'clerk'), (3, 'head');
                CREATE TABLE ranks (level int UNIQUE, title text); INSERT INTO ranks TABLE grades;
                CREATE TABLE staff (grade int REFERENCES grades (level) ON UPDATE CASCADE, rank int REFERENCES ranks (level) ON UPDATE CASCADE);
                INSERT INTO staff VALUES (3, 3)""", "grades", "ranks").start().fill().cutOver()) {
            rig.wrapped("UPDATE ranks SET level = level - 1");
            assertThat(rig.old.texts("SELECT title FROM staff JOIN ranks ON rank = level"))
                    .containsExactly("head");

            Rig.served(rig.wrapped("UPDATE grades SET level = level - 1"));
            assertThat(rig.old.texts("SELECT title FROM staff JOIN grades ON grade = level"))
                    .containsExactly("head");
        }
    }

    @Test
    void rowsThatDifferOnlyInJsonOrAnArrayAreSeparateRecords() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE events (payload json, tags text[], b bit(2), v varbit, w tsvector, n name, c "char", z timetz, m macaddr8, r daterange)""").start().fill()) {
            Rig.served(rig.wrapped("INSERT INTO events VALUES ('1', '{}'), ('2', '{}'), ('2', '{a}')"));

            assertThat(rig.old.texts("TABLE " + NAMES.state() + ".versions")).hasSize(3);
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void thoseWhoInsertEqualRowsDoNotWaitForEachOther() throws SQLException {
        String insert = "SET LOCAL lock_timeout = '5s'; INSERT INTO visits VALUES ('a')";
        try (MoveRig rig = MoveRig.ofGroup(VISITS).start().fill()) {
            try (Connection first = rig.old.connectApplication()) {
                Database.execute(first, "BEGIN;" + insert);
                Rig.served(rig.wrapped(insert));
                Database.execute(first, "RESET ALL; COMMIT");
            }
            assertThat(rig.newRows(List.of("visits"))).hasSize(2);

            try (HeldSession first = rig.cutOver().begin(insert)) {
                Rig.served(rig.wrapped(insert));
                first.commit();
            }
            assertThat(rig.old.texts("TABLE visits")).hasSize(4);
        }
    }

    @Test
    void aCommitReadsEachInsertOnce() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(VISITS + "CREATE TABLE reads (n bigint PRIMARY KEY)")
                .start()
                .fill()) {
            String many = "FOR n IN 1..100 LOOP INSERT INTO visits VALUES (n); END LOOP;";
            rig.old.alter("DO $$ BEGIN " + many + "SET CONSTRAINTS ALL IMMEDIATE;" + many
                    + "INSERT INTO reads SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid)) FROM pg_index WHERE indrelid = '"
                    + NAMES.code() + ".inserted'::regclass; END $$");

            assertThat(Long.parseLong(rig.old.texts("TABLE reads").getFirst())).isLessThan(1000);
        }
    }

    @Test
    void amendRefusesToTakeAwayTheKeyByWhichRowsMove() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(
                        "CREATE TABLE likes (who int NOT NULL, what int NOT NULL); CREATE UNIQUE INDEX one ON likes (who)")
                .start()
                .fill()) {
            rig.old.alter("DROP INDEX one; CREATE UNIQUE INDEX wider ON likes (who, what)");

            assertThatThrownBy(rig::surveyForAmend).hasMessageContaining("apart by (who)");
        }
    }

    @Test
    void ourIndexIsBuiltBesideABackupAndLeavesAFreedCopy() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(VISITS)) {
            try (Connection backup = rig.old.connectOwner()) {
                Database.execute(backup, "SET application_name = pg_dump");
                Database.execute(backup, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE visits");
                rig.start().stopAgent();
            }
            rig.forgetTheOldRun();
            rig.old.alter("SELECT " + NAMES.code() + ".free_this_copy()");

            assertThat(rig.old.texts("SELECT relname FROM pg_class WHERE relname ~ 'switchback'"))
                    .isEmpty();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void severalRowsThatATriggerWatchesCanBeUpdatedAtOnce() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(VISITS + """
                INSERT INTO visits VALUES ('a'), ('b');
                CREATE TABLE audit (page text);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.page); RETURN NULL; END';
                CREATE TRIGGER note AFTER UPDATE ON visits FOR EACH ROW EXECUTE FUNCTION note()""", "visits")) {
            assertThat(rig.start().fill().cutOver().wrapped("UPDATE visits SET page = upper(page)"))
                    .isInstanceOf(DataReply.Served.class);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void equalRowsCanBeInsertedAtRepeatableRead() throws SQLException {
        String insert = "INSERT INTO visits VALUES ('a');";
        try (MoveRig rig = MoveRig.ofGroup(VISITS).start().fill()) {
            rig.old.write("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE visits");
            rig.old.alter(insert);

            assertThatCode(() -> rig.old.write(insert + "COMMIT")).doesNotThrowAnyException();
        }
    }
}
