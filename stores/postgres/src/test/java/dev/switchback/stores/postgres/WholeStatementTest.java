package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement is mirrored once it has ended, with all that it set off. {@link TwinTest} has the statements that simply work. */
class WholeStatementTest {
    private static final String RAISE = "[{\"month\": \"01\", \"gross\": 77}]";
    private static final String OPEN_A_MONTH = """
            CREATE FUNCTION open_month() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN
              INSERT INTO slips VALUES (NEW.id, '12', 0) ON CONFLICT DO NOTHING;
              RETURN NULL;
            END $$;
            CREATE TRIGGER open_month AFTER INSERT OR UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION open_month()""";
    private static final String LISTS = """
            CREATE TABLE lists (id integer PRIMARY KEY, place integer CONSTRAINT one_place UNIQUE DEFERRABLE, n integer);
            CREATE TABLE entries (id integer PRIMARY KEY, list integer NOT NULL REFERENCES lists DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO lists SELECT i, i, 0 FROM generate_series(1, 3) i""";

    private Rig rig;

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aRecordThatATriggerWritesInTheOtherLayoutTooIsRefused() throws SQLException {
        cutOver("json-to-table").alter(OPEN_A_MONTH);
        for (String sql :
                List.of("INSERT INTO staff VALUES (50, 'n', '%s')", "UPDATE staff SET pay = '%s' WHERE id = 1")) {
            assertRefused(sql.formatted(RAISE));
        }
        rig.database.write(
                "INSERT INTO staff (id, name) VALUES (50, 'n'); UPDATE staff SET name = 'other' WHERE id = 1");
        assertMonths(50, "12");
        assertMonths(1, "01 02 12");
    }

    @Test
    void andSoIsARoutedWrite() throws SQLException {
        cutOver("json-to-table").alter(OPEN_A_MONTH);
        Operation raise = raise("1");
        Operation rename = rig.operation(Kind.PATCH, List.of("2"), "{\"name\": \"other\"}");
        for (ThrowingCallable write :
                List.<ThrowingCallable>of(() -> rig.group(raise), () -> rig.batch(rename, raise))) {
            assertThatThrownBy(write)
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED))
                    .hasMessageContaining("both the old layout and the new one");
        }
        Rig.served(rig.batch(rename, rename));
        assertMonths(1, "01 02");
        assertMonths(2, "01 02 12");
        assertThat(rig.patch("3", "{\"name\": \"other\"}")).satisfies(written -> {
            assertThat(written.record()).contains("\"12\"");
            assertThat(written.version()).isEqualTo(rig.get("3").version());
        });
    }

    @Test
    void whatATriggerAddsWhileItsRecordIsMirroredBackIsKept() throws SQLException {
        cutOver("json-to-table").alter(OPEN_A_MONTH);
        rig.database.write("INSERT INTO slips VALUES (1, '03', 3)");
        assertMonths(1, "01 02 03 12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "INITIALLY DEFERRED"})
    void aReplyShowsWhatANewTablesTriggerWrote(String mode) throws SQLException {
        cutOver("json-to-table").alter("""
                CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN
                  UPDATE staff SET name = 'paid ' || (SELECT sum(gross) FROM slips WHERE staff_id = id) WHERE id = NEW.staff_id;
                  RETURN NULL;
                END $$;
                CREATE CONSTRAINT TRIGGER total AFTER INSERT OR UPDATE ON slips %s FOR EACH ROW EXECUTE FUNCTION total()""".formatted(mode));
        List<RecordResult> replies = new ArrayList<>(List.of(rig.patch("1", "{\"pay\": " + RAISE + "}")));
        rig.group(raise("2"), raise("3")).forEach(reply -> replies.addAll(Rig.served(reply)));
        replies.addAll(Rig.served(rig.batch(raise("4"), raise("5"))));
        for (int id = 1; id <= 5; id++) {
            RecordResult stored = rig.get(String.valueOf(id));
            assertThat(replies.get(id - 1).record()).contains("paid 77").isEqualTo(stored.record());
            assertThat(replies.get(id - 1).version()).isEqualTo(stored.version());
        }
    }

    @Test
    void aRoutedWriteWhoseRecordANewTablesTriggerDeletesIsRefused() throws SQLException {
        cutOver("json-to-table").alter("""
                CREATE FUNCTION dismiss() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN
                  DELETE FROM staff WHERE id = OLD.staff_id;
                  RETURN NULL;
                END $$;
                CREATE TRIGGER dismiss AFTER DELETE ON slips FOR EACH ROW EXECUTE FUNCTION dismiss()""");
        assertThatThrownBy(() -> rig.patch("1", "{\"pay\": []}")).hasMessageContaining("cancelled the write");
        assertMonths(1, "01 02");
    }

    @Test
    void aTriggerReadsInOneLayoutWhatItWroteInTheOther() throws SQLException {
        cutOver("json-to-table").alter("""
                CREATE FUNCTION write_and_read() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN
                  INSERT INTO slips VALUES (NEW.id, '12', 0);
                  ASSERT (SELECT pay @> '[{"month": "12"}]' FROM staff WHERE id = NEW.id), 'the old layout is stale';
                  UPDATE staff SET pay = '[]' WHERE id = -NEW.id;
                  ASSERT NOT EXISTS (SELECT FROM slips WHERE staff_id = -NEW.id), 'the new layout is stale';
                  RETURN NULL;
                END $$;
                CREATE TRIGGER write_and_read AFTER UPDATE ON staff FOR EACH ROW WHEN (OLD.name <> NEW.name) EXECUTE FUNCTION write_and_read()""");
        rig.database.write("UPDATE staff SET name = 'other' WHERE id = 1");
        rig.patch("2", "{\"name\": \"other\"}");
        assertMonths(1, "01 02 12");
        assertMonths(2, "01 02 12");
    }

    @Test
    void aValueThatOneRowGivesIsNotTakenForAFilledOne() throws SQLException {
        cutOver("kept-child-and-fill");
        String insert =
                "WITH s AS (INSERT INTO shifts VALUES %s RETURNING *) INSERT INTO members SELECT site, day, 1, 'di' FROM s";
        assertRefused(insert.formatted("('e', '2026-03-01', 'given'), ('w', '2026-03-01', NULL)"));
        rig.database.write("INSERT INTO shifts VALUES ('e', '2026-03-01', 'given');"
                + insert.formatted("('w', '2026-03-01', NULL)"));
        assertThat(rig.database.texts("SELECT crew FROM shifts WHERE day = '2026-03-01' ORDER BY site"))
                .containsExactly("given", "di");
    }

    @Test
    void aRootThatIsDeletedAndMadeAgainDoesNotLoseItsNewRowsInSilence() throws SQLException {
        cutOver("json-to-table");
        assertRefused("""
                WITH gone AS (DELETE FROM staff WHERE id = 1 RETURNING id), again AS (INSERT INTO staff (id, name) SELECT id, 'n' FROM gone RETURNING id)
                INSERT INTO slips SELECT id, '09', 9 FROM again""");
    }

    @Test
    void aTriggerThatSetsConstraintsImmediateDoesNotEndItsStatement() throws SQLException {
        cutOver("json-to-table").alter("""
                CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN
                  UPDATE staff SET name = 'paid' WHERE id = NEW.staff_id;
                  SET CONSTRAINTS ALL IMMEDIATE;
                  RETURN NULL;
                END $$;
                CREATE TRIGGER mark AFTER INSERT ON slips FOR EACH ROW EXECUTE FUNCTION mark()""");
        rig.database.write("INSERT INTO slips VALUES (1, '03', 3), (2, '04', 4)");
        assertMonths(1, "01 02 03");
        assertMonths(2, "01 02 04");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SET CONSTRAINTS ALL IMMEDIATE;"})
    void aStatementThatNeverSeemsToEndIsMirroredAtCommit(String mode) throws SQLException {
        cutOver("json-to-table").alter("ALTER TABLE slips DISABLE TRIGGER switchback_delete");
        rig.database.write(mode + "DELETE FROM slips WHERE false; INSERT INTO slips VALUES (1, '03', 3); RESET ALL");
        assertMonths(1, "01 02 03");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET CONSTRAINTS one_place DEFERRED; UPDATE lists SET place = 2 WHERE id = 1; UPDATE lists SET place = 1 WHERE id = 2",
                "INSERT INTO entries VALUES (1, 0); INSERT INTO lists VALUES (0, 0, 0)",
                "INSERT INTO entries VALUES (1, 1); DELETE FROM lists WHERE id = 1; DELETE FROM entries",
                "INSERT INTO lists SELECT i, i, 0 FROM generate_series(4, 1100) i; UPDATE lists SET place = place + 1"
            })
    void aTransactionNeedBeValidOnlyAtCommit(String sql) throws SQLException {
        retypeLists().cutOver().database.write(sql);
        assertThat(
                        rig.database.texts(
                                "SELECT t::text FROM switchbacknew_things.lists t UNION ALL SELECT t::text FROM switchbacknew_things.entries t ORDER BY 1"))
                .isEqualTo(rig.database.texts(
                        "SELECT t::text FROM lists t UNION ALL SELECT t::text FROM entries t ORDER BY 1"));
    }

    @Test
    void aRecordThatStillDoesNotFitAtCommitIsAMisfitOrIsRefused() throws SQLException {
        retypeLists().database.write("UPDATE lists SET n = -1 WHERE id = 1");
        assertThat(rig.faultyKeys("misfits")).containsExactly("1");
        rig.database.write("UPDATE lists SET n = 1 WHERE id = 1");
        rig.verify().cutOver().rollBack();
        assertThatThrownBy(() -> rig.database.write("UPDATE lists SET n = -1 WHERE id = 1"))
                .hasMessageContaining("record 1 does not fit");
    }

    @Test
    void aRecordThatWaitsForTheCommitIsNotOverwrittenFromTheNewTables() throws SQLException {
        retypeLists().cutOver().rollBack().database.alter("GRANT USAGE ON SCHEMA switchbacknew_things TO application");
        assertRefused(
                "UPDATE lists SET n = -1 WHERE id = 1; UPDATE switchbacknew_things.lists SET place = 0 WHERE id = 1");
    }

    private Operation raise(String id) {
        return rig.operation(Kind.PATCH, List.of(id), "{\"pay\": " + RAISE + "}");
    }

    private Rig retypeLists() throws SQLException {
        rig = new Rig(LISTS, Json.MAPPER.readTree("{\"lists\": [\"id\"], \"entries\": [\"list\"]}")).adopt();
        return rig.expand(
                        rig.draft(
                                "ALTER TABLE lists ALTER n TYPE bigint, ADD CHECK (n >= 0); ALTER TABLE entries ALTER id TYPE bigint"))
                .copy()
                .verify();
    }

    private Database cutOver(String name) throws SQLException {
        rig = Rig.ofCase(name).adopt();
        return rig.migrate(Fixtures.plan(
                        Fixtures.yaml("cases/" + name + "/plan.yaml").get("to")))
                .database;
    }

    private void assertRefused(String sql) {
        assertThatThrownBy(() -> rig.database.write(sql))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"))
                .hasMessageContaining("both the old layout and the new one");
    }

    private void assertMonths(int id, String months) throws SQLException {
        assertThat(rig.database.texts("""
                        SELECT string_agg(month, ' ' ORDER BY month) FROM slips WHERE staff_id = %d
                        UNION ALL SELECT string_agg(slip ->> 'month', ' ') FROM staff, jsonb_array_elements(pay) slip WHERE id = %1$d""".formatted(id))).containsExactly(months, months);
    }
}
