package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GroupTest.SHOP;
import static dev.switchback.stores.postgres.GroupTest.assertEqual;
import static dev.switchback.stores.postgres.GroupTest.served;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An application's own migrations, while its group moves. */
class GroupAmendTest {
    private static final String MIGRATION = """
            CREATE TYPE size AS ENUM ('s', 'l');
            CREATE TABLE badge (id bigserial PRIMARY KEY, person int REFERENCES person ON DELETE CASCADE, size size);
            GRANT USAGE ON SEQUENCE badge_id_seq TO PUBLIC;
            CREATE INDEX ON badge (person);
            CREATE TABLE visit (at date, mood mood);
            CREATE TRIGGER note AFTER INSERT ON visit FOR EACH ROW EXECUTE FUNCTION note();
            ALTER TABLE team ADD badge bigint REFERENCES badge ON DELETE SET NULL, ADD size size NOT NULL DEFAULT 's';
            CREATE INDEX ON team (badge);
            CREATE VIEW worn AS SELECT t.size FROM team t JOIN badge b ON b.id = t.badge;
            ALTER TABLE sale ADD rate int NOT NULL DEFAULT 1, ADD token uuid DEFAULT gen_random_uuid();
            ALTER TABLE sale ALTER rate DROP DEFAULT;
            ALTER TABLE history ADD who text""";
    private static final String WRITES = """
            INSERT INTO badge (person, size) SELECT id, 'l' FROM person WHERE id < 10;
            INSERT INTO visit VALUES ('2025-01-01', 'glad'), ('2025-01-01', 'glad');
            UPDATE team SET badge = id, size = 'l' WHERE id < 3;
            UPDATE sale SET rate = rate + 1 WHERE amount = 2;
            UPDATE history SET who = 'ann' WHERE ctid = (SELECT min(ctid) FROM history)""";
    private static final String SEQUENCE = "CREATE SEQUENCE tags INCREMENT 50; GRANT USAGE ON tags TO PUBLIC";
    private static final String DRAW = "INSERT INTO tag VALUES (nextval('tags'))";
    private static final String RULES = """
            SELECT conname::text FROM pg_constraint WHERE connamespace = 'public'::regnamespace
            UNION SELECT indexname FROM pg_indexes WHERE schemaname = 'public' AND indexname !~ '^switchback' ORDER BY 1""";

    @Test
    void oneAmendCarriesNewTablesColumnsKeysAndIndexes() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill()) {
            rig.old.alter(MIGRATION);
            served(rig, WRITES);
            assertThat(rig.awaitFault("schema_changed").faults().toString()).contains("gained the column");

            assertThatThrownBy(() -> rig.old.alter("DROP TABLE unused CASCADE"))
                    .hasMessageContaining("until_the_migration_ends");

            assertThat(rig.amend().faults()).isEmpty();
            assertEqual(rig);

            rig.cutOver();
            served(rig, WRITES);
            served(rig, "DELETE FROM person WHERE id = 1");
            assertEqual(rig);
            rig.rollBack();
            served(rig, WRITES.replace("badge = id", "badge = id + 1"));
            assertEqual(rig);

            List<String> rules = rig.old.texts(RULES);
            rig.verify().cutOver().contract();
            assertThat(rig.next.getFirst().texts(RULES)).containsExactlyInAnyOrderElementsOf(rules);
        }
    }

    @Test
    void aNewStoreThatLostItsDiskGetsThemAgainAndARemovalTakesThemAway() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP)) {
            rig.next.add(Database.newStore());
            Database.Backup empty = rig.next.getFirst().backUp();
            rig.start().fill().old.alter(MIGRATION);
            served(rig, WRITES);
            rig.amend();

            assertThat(rig.restore(empty).verify().faults()).isEmpty();
            assertEqual(rig);

            rig.remove();
            assertThat(rig.old.texts("SELECT max_value FROM pg_sequences WHERE sequencename = 'badge_id_seq'"))
                    .containsExactly(Long.toString(Long.MAX_VALUE));
        }
    }

    @Test
    void anOldDiskFromBeforeANewTableIsFilledOnceItHasThatTableAgain() throws SQLException {
        String table = "CREATE TABLE badge (id bigserial PRIMARY KEY, person int REFERENCES person)";
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill()) {
            Database.Backup earlier = rig.backUp(rig.old);
            rig.old.alter(table + "; INSERT INTO badge (person) VALUES (1), (2)");
            rig.amend();

            rig.restore(earlier.writtenAtOnce(table));

            assertThat(rig.old.texts("SELECT person FROM badge")).containsExactlyInAnyOrder("1", "2");
            assertEqual(rig);
        }
    }

    @Test
    void anAddedColumnsValuesOutlastTheOldDiskBeforeAmend() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill()) {
            rig.old.alter("ALTER TABLE team ADD motto text");
            Database.Backup earlier = rig.backUp(rig.old);
            served(rig, "UPDATE team SET motto = 'onward' WHERE id = 1");

            rig.restore(earlier);

            assertThat(rig.old.texts("SELECT motto FROM team WHERE id = 1")).containsExactly("onward");
        }
    }

    @Test
    void aPartitionThatComesWithRowsIsCarriedAndAMisfitGetsANewColumn() throws SQLException {
        String schema = """
                CREATE TABLE log (n int) PARTITION BY LIST (n);
                CREATE TABLE log_1 PARTITION OF log FOR VALUES IN (1);
                CREATE TABLE odd (id int PRIMARY KEY);
                INSERT INTO odd VALUES (1), (2)""";
        try (MoveRig rig = MoveRig.ofGroup(schema).start()) {
            rig.next.getFirst().alter("ALTER TABLE odd ADD CHECK (id <> 2)");
            rig.fill().old.alter("""
                    CREATE TABLE log_2 AS SELECT 2 AS n FROM generate_series(1, 3);
                    ALTER TABLE log ATTACH PARTITION log_2 FOR VALUES IN (2);
                    ALTER TABLE odd ADD word text DEFAULT 'a b'""");

            assertThat(rig.amend().faultyKeys("misfits")).containsExactly("public.odd/[2]");
            assertThat(rig.next.getFirst().texts("TABLE log_2")).containsExactly("2", "2", "2");
            assertThat(rig.next
                            .getFirst()
                            .texts("SELECT (record::switchbackfn_%s.record).rows FROM switchbackmv_%1$s.misfits"
                                    .formatted(Fixtures.DATASET)))
                    .containsExactly("(2,\"a b\")");
        }
    }

    @Test
    void afterCutoverAMigrationIsRefusedAndChangesNothing() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP).start().fill().cutOver()) {
            List<String> schema = rig.next.getFirst().schema();
            for (String change : List.of(
                    "CREATE TABLE more (id int)",
                    "ALTER TABLE team ADD motto text; INSERT INTO unused VALUES (1)",
                    "CREATE INDEX ON team (lead); INSERT INTO unused VALUES (1)")) {
                try (HeldSession session = rig.begin(rig.next.getFirst().connectOwner(), change)) {
                    assertThatThrownBy(session::commit).hasMessageContaining("schema may not change");
                }
            }
            assertThat(rig.next.getFirst().schema()).isEqualTo(schema);
            served(rig, "CREATE TEMP TABLE scratch AS SELECT 1; INSERT INTO unused TABLE scratch");
            assertEqual(rig);
        }
    }

    @Test
    void aTableThatIsMadeAfterAdoptionMovesToo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SHOP)) {
            rig.old.alter(MIGRATION + "; DROP TABLE unused; ALTER TABLE sale RENAME id TO number");
            rig.old.write(WRITES + "; UPDATE sale SET amount = 0 WHERE number = 1");

            assertThat(rig.start().fill().faults()).isEmpty();
            served(rig, WRITES);
            assertEqual(rig);
        }
    }

    @Test
    void aPartitionedTablesNewIndexesAreCarriedUnderTheirNames() throws Exception {
        String schema = """
                CREATE TABLE sale (id int PRIMARY KEY, price int) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF sale FOR VALUES FROM (0) TO (10);
                CREATE TABLE late PARTITION OF sale FOR VALUES FROM (10) TO (20) PARTITION BY RANGE (id);
                CREATE TABLE all_late PARTITION OF late DEFAULT; INSERT INTO sale VALUES (1, 1), (11, 1);""";
        String migration = """
                CREATE INDEX "by ONLY price" ON sale (price); ALTER INDEX early_price_idx RENAME TO cheap;
                ALTER TABLE sale ADD UNIQUE (price, id); CREATE TABLE next PARTITION OF sale FOR VALUES FROM (20) TO (30)""";
        try (Database twin = new Database(schema + migration);
                MoveRig rig = MoveRig.ofGroup(schema).start().fill()) {
            rig.old.alter(migration);
            rig.amend().cutOver().contract().release();

            assertThat(rig.next.getFirst().dumpOfSchema()).isEqualTo(twin.dumpOfSchema());
        }
    }

    @Test
    void aSequenceThatComesWithNoTableIsCarriedAndRepeatsNoValue() throws Exception {
        String schema = "CREATE TABLE tag (id bigint PRIMARY KEY);";
        try (Database twin = new Database(schema);
                MoveRig rig = MoveRig.ofGroup(schema).start().fill()) {
            twin.alter(SEQUENCE);
            rig.old.alter(SEQUENCE);
            served(rig, DRAW);

            assertThat(rig.amend().faults()).isEmpty();
            served(rig, DRAW);
            served(rig.cutOver(), DRAW);
            served(rig.rollBack(), DRAW);
            String asDefault = "ALTER TABLE tag ALTER id SET DEFAULT nextval('tags')";
            twin.alter(asDefault);
            rig.old.alter(asDefault);
            served(rig.amend().cutOver(), "INSERT INTO tag DEFAULT VALUES");
            assertEqual(rig);

            rig.contract().release();
            rig.next.getFirst().write(DRAW);
            assertThat(rig.next.getFirst().dumpOfSchema()).isEqualTo(twin.dumpOfSchema());
        }
    }

    @Test
    void itOutlastsEitherDiskAndHasItsOwnLimitAgainOnceReleased() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE tag (id bigint PRIMARY KEY)")) {
            rig.next.add(Database.newStore());
            Database.Backup empty = rig.next.getFirst().backUp();
            Database.Backup earlier = rig.start().fill().backUp(rig.old);
            rig.old.alter(SEQUENCE);
            served(rig.amend(), DRAW);

            served(rig.restore(earlier.writtenAtOnce(SEQUENCE)), DRAW);
            served(rig.restore(earlier), DRAW);
            served(rig.restore(empty).verify().cutOver(), DRAW);
            assertEqual(rig);

            rig.rollBack().remove().old.write(DRAW);
            rig.release();
            assertThat(rig.old.texts("SELECT max_value FROM pg_sequences WHERE sequencename = 'tags'"))
                    .containsExactly(Long.toString(Long.MAX_VALUE));
            assertThat(rig.next.getFirst().texts("SELECT 1 FROM pg_sequences WHERE sequencename = 'tags'"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER SEQUENCE tags RENAME TO labels",
                "ALTER TABLE tag ALTER id ADD GENERATED BY DEFAULT AS IDENTITY"
            })
    void aRenamedSequenceOrAColumnsOwnIsNotTakenForSuchAOne(String change) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE tag (id bigint PRIMARY KEY);" + SEQUENCE)
                .start()
                .fill()) {
            rig.old.alter(change);

            assertThatThrownBy(rig::inspectAmendment).hasMessageContaining("begun to use the sequence");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP CONSTRAINT author, ADD CONSTRAINT author FOREIGN KEY (by) REFERENCES users ON DELETE CASCADE",
                "DROP CONSTRAINT author | ADD CONSTRAINT author FOREIGN KEY (by) REFERENCES users ON DELETE CASCADE NOT VALID | ADD more int",
                "ALTER CONSTRAINT author DEFERRABLE | DROP CONSTRAINT author, ADD CONSTRAINT author FOREIGN KEY (by) REFERENCES users ON DELETE CASCADE"
            })
    void aForeignKeyThatIsAddedAgainUnderItsNameIsCarried(String changes) throws Exception {
        String schema = """
                CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2), (3);
                CREATE TABLE posts (id int PRIMARY KEY, by int CONSTRAINT author REFERENCES users, editor int REFERENCES users);
                COMMENT ON CONSTRAINT author ON posts IS 'the first'; INSERT INTO posts VALUES (1, 1), (2, 2), (3, 3)""";
        try (Database twin = new Database(schema);
                MoveRig rig = MoveRig.ofGroup(schema).start().fill().cutOver()) {
            try (Connection reader = rig.next.getFirst().connectOwner()) {
                // It keeps the rollback from dropping the earlier key.
                reader.setAutoCommit(false);
                reader.createStatement().execute("LOCK posts IN ACCESS SHARE MODE");
                rig.rollBack();
            }
            for (String change : changes.split(" \\| ", -1)) {
                twin.alter("ALTER TABLE posts " + change);
                rig.old.alter("ALTER TABLE posts " + change);
                assertThat(rig.amend().faults()).isEmpty();
            }

            served(rig.cutOver(), "DELETE FROM users WHERE id = 1");
            served(rig.amend().rollBack().verify().cutOver(), "DELETE FROM users WHERE id = 2");
            assertEqual(rig);

            rig.contract().release();
            assertThat(rig.next.getFirst().texts("SELECT id FROM posts")).containsExactly("3");
            assertThat(rig.next.getFirst().dumpOfSchema()).isEqualTo(twin.dumpOfSchema());
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void theUniqueIndexByWhichATableMovesCanBeWidened() throws SQLException {
        assertAmendable(
                "CREATE TABLE tag (name text NOT NULL, tenant int NOT NULL); CREATE UNIQUE INDEX by_name ON tag (name)",
                "CREATE UNIQUE INDEX by_tenant ON tag (tenant, name); DROP INDEX by_name");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aNewMaterializedViewIsCarried() throws SQLException {
        assertAmendable(
                "CREATE TABLE tag (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM tag");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soIsAChangedAggregate() throws SQLException {
        assertAmendable(
                "CREATE TABLE tag (id int PRIMARY KEY); CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)",
                "CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = '0')");
    }

    private static void assertAmendable(String schema, String change) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(schema).start().fill()) {
            rig.old.alter(change);

            assertThatCode(rig::inspectAmendment).doesNotThrowAnyException();
        }
    }
}
