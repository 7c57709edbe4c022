package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit of the port that passes our triggers is carried or refused. Each case runs for tables and for a group. */
class UntriggeredCommitsTest {
    private static final String SCHEMA = """
            CREATE TABLE staff (id int PRIMARY KEY, grade text);
            CREATE TABLE sales (id int PRIMARY KEY REFERENCES staff, note text) PARTITION BY RANGE (id);
            CREATE TABLE sales_1 PARTITION OF sales FOR VALUES FROM (0) TO (100);
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE TRIGGER touch BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION touch();
            INSERT INTO staff VALUES (1, 'before'), (100, 'before'), (101, 'before');
            INSERT INTO sales VALUES (1, 'before')""";
    private static final String LOADED = """
            CREATE TABLE sales_2 (note text, id int PRIMARY KEY);
            INSERT INTO sales_2 VALUES ('attached', 100), ('attached', 101);""";
    private static final String ATTACH = "ALTER TABLE sales ATTACH PARTITION sales_2 FOR VALUES FROM (100) TO (200)";
    private static final String OFF = "ALTER TABLE staff DISABLE TRIGGER USER;";
    private static final String ON = "ALTER TABLE staff ENABLE TRIGGER USER;";
    private static final String UPDATE = "UPDATE staff SET grade = 'after';";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatCannotBeReadBackIsRefused(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            for (String load : List.of(
                    OFF + UPDATE + ON,
                    OFF,
                    "ALTER TABLE sales DISABLE TRIGGER USER; DELETE FROM sales; ALTER TABLE sales ENABLE TRIGGER USER",
                    "ALTER TABLE sales_1 DISABLE TRIGGER USER; TRUNCATE sales_1; ALTER TABLE sales_1 ENABLE TRIGGER USER",
                    "DROP TRIGGER switchback_update ON staff;" + UPDATE)) {
                expectRefusal(rig, load, "our triggers on");
            }
            expectRefusal(rig, "ALTER TABLE sales DETACH PARTITION sales_1", "a partition has left");
            expectRefusal(rig, """
                    INSERT INTO staff SELECT generate_series(1000, 1500); CREATE TABLE sales_2 (LIKE sales);
                    INSERT INTO sales_2 SELECT generate_series(1000, 1500); ALTER TABLE sales ATTACH PARTITION sales_2 DEFAULT""", "over 500 rows");
            expectRefusal(rig, "DROP TABLE sales_1", "a partition has left");
            expectRefusal(rig, """
                    CREATE TABLE fresh (LIKE staff); INSERT INTO fresh VALUES (1, 'after');
                    ALTER TABLE staff RENAME TO stale; ALTER TABLE fresh RENAME TO staff""", "taken the name");
            expectRefusal(rig, """
                    ALTER TABLE staff RENAME TO spare; ALTER TABLE sales RENAME TO staff;
                    ALTER TABLE spare RENAME TO sales""", "taken the name");
            if (!ofGroup) {
                expectRefusal(rig, "CREATE TABLE temps () INHERITS (staff); INSERT INTO temps VALUES (7)", "inherits");
            }
            assertThat(rig.verify().faults()).isEmpty();

            // Or it would give the partition our statement triggers.
            rig.stopAgent();
            commit(rig, "CREATE TABLE sales_2 PARTITION OF sales DEFAULT; INSERT INTO sales VALUES (100)");
            expectRefusal(rig, "TRUNCATE sales_2", "was truncated");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordinaryChangesPass(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            commit(rig, "ALTER TABLE staff DISABLE TRIGGER touch;" + UPDATE + "ALTER TABLE staff ENABLE TRIGGER touch");
            commit(rig, "CREATE TEMP TABLE scratch (id int PRIMARY KEY) ON COMMIT DROP;" + UPDATE);
            commit(rig, "SAVEPOINT s;" + OFF + UPDATE + "DROP TABLE sales_1; ROLLBACK TO s;" + UPDATE);
            commit(rig, "CREATE INDEX notes ON sales (note); DELETE FROM sales");
            commit(rig, "DROP INDEX notes; DROP TRIGGER touch ON staff; INSERT INTO sales VALUES (1, 'after')");
            try (PortSession job = owner(rig)) {
                job.begin().run("""
                        INSERT INTO staff SELECT generate_series(1000, 1500); CREATE TABLE sales_2 PARTITION OF sales DEFAULT;
                        INSERT INTO sales SELECT generate_series(1000, 1500)""").call("before_commit()");
            }
            commit(rig, "CREATE TABLE sales_2 PARTITION OF sales FOR VALUES FROM (100) TO (200);" + UPDATE);

            rig.awaitEntries(0);
            assertThat(rig.next.getFirst().texts("SELECT grade FROM staff UNION SELECT note FROM sales"))
                    .containsExactly("after");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionThatIsOpenMeetsTriggersThatWereTurnedOffPastThePort(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup);
                PortSession application = new PortSession(rig.old, "main")) {
            commit(application, "UPDATE staff SET grade = 'first'");
            rig.awaitEntries(0);
            rig.stopAgent();
            rig.old.alter(OFF);

            commit(application, "UPDATE sales SET note = 'after'");
            assertThatThrownBy(() -> commit(application, UPDATE)).hasMessageContaining("our triggers on");
            application.run("ROLLBACK");

            commit(rig, ON);
            commit(application, UPDATE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAWriterAfterCutover(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup).cutOver()) {
            rig.next.getFirst().alter(OFF);

            Rig.served(rig.wrapped("UPDATE sales SET note = 'after'"));
            assertThatThrownBy(() -> rig.wrapped(UPDATE)).hasMessageContaining("our triggers on");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRowsOfAnAttachedPartitionLandWithTheirCommit(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            commit(rig, LOADED);
            try (PortSession job = owner(rig)) {
                job.begin("ISOLATION LEVEL REPEATABLE READ").run(ATTACH);
                assertThatThrownBy(() -> job.call("before_commit()")).hasMessageContaining("snapshot");
            }
            try (PortSession job = owner(rig)) {
                job.begin()
                        .run(ATTACH)
                        .run("SELECT " + Names.of(Fixtures.DATASET).sql() + ".before_commit()");
                assertThat(job.notes()).isNotEmpty();
                job.run("COMMIT");
            }

            expectAttachedRowsInTheNewStore(rig);
            assertThat(rig.amend().verify().faults()).isEmpty();
            assertThat(rig.next.getFirst().texts("SELECT id FROM sales_2")).containsExactlyInAnyOrder("100", "101");
        }
    }

    /** Its row trigger has named every record that it held, and those are read only after the commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionThatIsTruncatedInItsFirstTransactionLandsAsItWasLeft(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            commit(rig, """
                    CREATE TABLE sales_2 PARTITION OF sales DEFAULT; UPDATE sales SET id = 100;
                    TRUNCATE sales_2; INSERT INTO sales VALUES (101, 'after')""");

            rig.awaitEntries(0);
            assertThat(rig.amend().verify().faults()).isEmpty();
            assertThat(rig.next.getFirst().texts("SELECT id FROM sales")).containsExactly("101");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theValuesThatARewriteComputesLandWithTheirCommit(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            commit(rig, "ALTER TABLE staff ADD token uuid DEFAULT gen_random_uuid()");

            rig.awaitEntries(0);
            String kept = rig.next
                    .getFirst()
                    .texts("SELECT a::text FROM " + Names.of(Fixtures.DATASET).move() + ".added a")
                    .toString();
            assertThat(kept).contains(rig.old.texts("SELECT token FROM staff"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProcedureThatCommitsByItselfIsJudgedAfterwards(boolean ofGroup) throws SQLException {
        try (MoveRig rig = moving(ofGroup)) {
            call(rig, UPDATE);
            call(rig, LOADED + ATTACH + ";");
            expectAttachedRowsInTheNewStore(rig);

            rig.stopAgent();
            for (String load : List.of(
                    "ALTER TABLE sales DETACH PARTITION sales_2;" + ATTACH + ";",
                    "DROP TABLE sales_1;",
                    OFF + UPDATE + ON)) {
                assertThatThrownBy(() -> call(rig, load)).hasMessageContaining("may have one copy");
            }
        }
    }

    /** It lacks the partition until the amendment. */
    private static void expectAttachedRowsInTheNewStore(MoveRig rig) throws SQLException {
        rig.awaitEntries(0);
        assertThat(rig.next
                        .getFirst()
                        .texts("SELECT record FROM "
                                + Names.of(Fixtures.DATASET).move() + ".misfits"))
                .hasSize(2)
                .allMatch(record -> record.contains("attached"));
    }

    private static MoveRig moving(boolean ofGroup) throws SQLException {
        MoveRig rig = ofGroup
                ? MoveRig.ofGroup(SCHEMA)
                : new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"staff\": [\"id\"], \"sales\": [\"id\"]}"));
        return rig.start().fill();
    }

    private static void call(MoveRig rig, String body) throws SQLException {
        try (PortSession job = owner(rig)) {
            String before = job.call("before_commits()");
            job.run("DO $$ BEGIN " + body + " COMMIT; END $$");
            job.call("after_commits(" + Sql.literal(before) + ")");
        }
    }

    private static void expectRefusal(MoveRig rig, String sql, String cause) {
        assertThatThrownBy(() -> commit(rig, sql), sql)
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        refusal -> assertThat(refusal.getSQLState()).isEqualTo("0A000"));
    }

    private static void commit(MoveRig rig, String sql) throws SQLException {
        try (PortSession migration = owner(rig)) {
            commit(migration, sql);
        }
    }

    private static void commit(PortSession session, String sql) throws SQLException {
        session.begin().run(sql).call("before_commit()");
        session.run("COMMIT");
    }

    private static PortSession owner(MoveRig rig) throws SQLException {
        return new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET);
    }
}
