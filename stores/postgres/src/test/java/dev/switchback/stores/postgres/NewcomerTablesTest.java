package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until amend, anyone may write a moving group's new table, and its rows have two copies. */
class NewcomerTablesTest {
    private static final String MIGRATION = """
            CREATE TABLE payment (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, at timestamptz DEFAULT now(), note json,
                                  bare bool GENERATED ALWAYS AS (note IS NULL) STORED);
            CREATE TABLE refund (payment int REFERENCES payment ON DELETE CASCADE, why text) PARTITION BY LIST (payment);
            CREATE TABLE any_refund (why text, payment int); ALTER TABLE refund ATTACH PARTITION any_refund DEFAULT;
            CREATE FUNCTION count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.account SET paid = paid + 1; RETURN NULL; END';
            CREATE TRIGGER count AFTER INSERT ON payment FOR EACH ROW EXECUTE FUNCTION public.count();
            INSERT INTO payment (note) VALUES ('null'), ('{ }'); INSERT INTO refund VALUES (1, 'a'), (1, 'a'), (2, 'b')""";

    private MoveRig rig;
    private Database.Backup emptyNewStore;

    @BeforeEach
    void start() throws SQLException {
        rig = MoveRig.ofGroup("CREATE TABLE account (id int PRIMARY KEY, paid int); INSERT INTO account VALUES (1, 0)");
        rig.next.add(Database.newStore());
        emptyNewStore = rig.next.getFirst().backUp();
        rig.start().fill();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void everySessionsWritesOutlastTheOldDiskAndGoOnAfterAmend() throws SQLException {
        commit(MIGRATION + "; CREATE TABLE scratch AS SELECT 1 AS n");
        Database.Backup earlier = rig.backUp(rig.old);
        commit(
                "INSERT INTO payment DEFAULT VALUES; INSERT INTO refund VALUES (3, NULL); DELETE FROM payment WHERE id = 2");
        commit("UPDATE payment SET note = '1' WHERE id = 1; DELETE FROM refund WHERE ctid = '(0,1)'");
        commit("TRUNCATE scratch");
        List<String> rows = rows(rig.old);

        rig.restore(earlier);
        assertThat(rows(rig.old)).containsExactlyInAnyOrderElementsOf(rows);

        commit("INSERT INTO payment DEFAULT VALUES");
        assertThat(rig.amend().faults()).isEmpty();
        assertThat(rig.old.texts("SELECT id FROM payment WHERE id > 3")).hasSize(1);
        commit("INSERT INTO refund SELECT max(id), 'c' FROM payment");
        assertThat(rows(rig.next.getFirst())).containsExactlyInAnyOrderElementsOf(rows(rig.old));
        Rig.served(rig.cutOver().wrapped("DELETE FROM payment"));
        assertThat(rig.remove().old.texts("SELECT tgname FROM pg_trigger WHERE tgname ~ 'newcomer'"))
                .isEmpty();
    }

    @Test
    void noKeysActionRunsAsTheyAreFilledAgain() throws SQLException {
        commit("""
                CREATE TABLE team (id int PRIMARY KEY, code text NOT NULL UNIQUE);
                CREATE TABLE player (team text REFERENCES team (code) ON DELETE CASCADE);
                COMMENT ON CONSTRAINT player_team_fkey ON player IS 'kept';
                INSERT INTO team VALUES (1, 'ops'), (2, 'a'), (3, 'b')""");
        assertOutlastsTheDisk("""
                DELETE FROM team WHERE id = 1; INSERT INTO team VALUES (4, 'ops'); INSERT INTO player VALUES ('ops')""", "team", "player");
        assertOutlastsTheDisk(
                "UPDATE team SET code = id WHERE id < 4; UPDATE team SET code = chr(100 - id) WHERE id < 4",
                "team",
                "player");
        assertThat(
                        rig.old.texts(
                                "SELECT obj_description(oid) FROM pg_constraint WHERE conname = 'player_team_fkey' AND convalidated"))
                .containsExactly("kept");
    }

    @Test
    void aParentMayHaveNoKeyOrAnIdentityOutsideIt() throws SQLException {
        commit("""
                CREATE TABLE team (code text PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY); CREATE TABLE site (code text UNIQUE);
                CREATE TABLE desk (team text REFERENCES team, site text REFERENCES site (code) ON DELETE CASCADE);
                INSERT INTO team VALUES ('ops'); INSERT INTO site VALUES ('a'); INSERT INTO desk VALUES (NULL, 'a')""");
        assertOutlastsTheDisk(
                "DELETE FROM team; INSERT INTO team VALUES ('ops'); INSERT INTO site VALUES ('b')",
                "team",
                "site",
                "desk");
    }

    @Test
    void rowsMayReferBetweenThemAndMembers() throws SQLException {
        commit("""
                CREATE TABLE plan (id int PRIMARY KEY, author int REFERENCES account ON DELETE CASCADE); INSERT INTO plan VALUES (1, 1);
                ALTER TABLE account ADD plan int REFERENCES plan; UPDATE account SET plan = 1""");
        assertOutlastsTheDisk(
                "INSERT INTO plan VALUES (2, 1); UPDATE account SET plan = 2; DELETE FROM plan WHERE id = 1",
                "account",
                "plan");
        commit("ALTER TABLE account ALTER plan SET NOT NULL");
        assertOutlastsTheDisk(
                "INSERT INTO plan VALUES (3); INSERT INTO account VALUES (2, 0, 3); DELETE FROM account WHERE id = 1",
                "account",
                "plan");
        assertThat(rig.amend().faults()).isEmpty();
    }

    @Test
    void addedValuesMayBeTradedAndBelongToEqualRows() throws SQLException {
        commit("CREATE TABLE event (what text); INSERT INTO account VALUES (2, 0)");
        rig.amend();
        commit(
                "ALTER TABLE event ADD amount int; ALTER TABLE account ADD place int UNIQUE; UPDATE account SET place = id");
        assertOutlastsTheDisk("UPDATE account SET place = NULL; UPDATE account SET place = 3 - id", "account");
        assertOutlastsTheDisk(
                "UPDATE account SET place = NULL; UPDATE account SET place = id, paid = id - 1", "account");
        assertOutlastsTheDisk("INSERT INTO event VALUES ('paid', 1), ('paid', 2), (NULL, 3)", "event");
        assertThat(rig.old.texts(
                        "SELECT rows FROM " + Names.of(Fixtures.DATASET).state() + ".repairs"))
                .isEmpty();
        assertThat(rig.amend().faults()).isEmpty();
    }

    @Test
    void aNewSequenceGivesNoNumberTwice() throws SQLException {
        commit(
                "CREATE SEQUENCE numbers INCREMENT -2; CREATE TABLE job (id smallserial, number int DEFAULT nextval('numbers'))");
        commit("INSERT INTO job (number) VALUES (0)");
        assertOutlastsTheDisk("INSERT INTO job SELECT FROM generate_series(1, 3); DELETE FROM job", "job");
        assertThat(rig.old.texts("SELECT nextval('job_id_seq') > 4 AND nextval('numbers') < -5"))
                .containsExactly("t");

        commit("ALTER TABLE job DROP number; DROP SEQUENCE numbers; CREATE TABLE \"Order\" (id serial PRIMARY KEY)");
        assertThat(rig.amend().faults()).isEmpty();
        commit("INSERT INTO \"Order\" DEFAULT VALUES");
        assertThat(rig.old.texts(
                        "SELECT relation FROM " + Names.of(Fixtures.DATASET).move() + ".newcomers"))
                .containsOnly("public.job_id_seq");
    }

    @Test
    void aDeleteFromBeforeAmendDoesNotComeBack() throws SQLException {
        commit(
                "CREATE TABLE pass (id int PRIMARY KEY); INSERT INTO pass VALUES (1), (2); ALTER TABLE account ADD x int; UPDATE account SET x = 1");
        Database.Backup earlier = rig.backUp(rig.old);
        commit("DELETE FROM pass WHERE id = 1; ALTER TABLE account DROP x; ALTER TABLE account ADD x int");

        assertThat(rig.amend().restore(earlier).verify().faults()).isEmpty();
        assertThat(rig.old.texts("SELECT concat(pass.id, x) FROM pass, account"))
                .containsExactly("2");
    }

    @Test
    void norIfTheDiskIsLostBeforeAmendHasCarriedTheTable() throws SQLException {
        commit("""
                CREATE TABLE pass (id int PRIMARY KEY, note json); INSERT INTO pass VALUES (1), (2), (3);
                CREATE TABLE swipe (pass int REFERENCES pass); INSERT INTO swipe VALUES (1), (2), (2)""");
        Database.Backup earlier = rig.backUp(rig.old);
        commit("""
                DELETE FROM swipe WHERE pass = 1; DELETE FROM pass WHERE id = 1; UPDATE pass SET note = '{ }';
                INSERT INTO pass VALUES (4); INSERT INTO swipe VALUES (2), (4)""");
        List<String> tables = List.of("pass", "swipe");
        List<String> rows = rig.old.rowsOf(tables);
        rig.inspectAmendment().stopAgent();
        rig.refit(false);
        rig.refit(true);

        earlier.restore();

        assertThat(rig.startAgent().readmit().awaitRoutes().verify().faults()).isEmpty();
        assertThat(rig.old.rowsOf(tables)).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(rig.next.getFirst().rowsOf(tables)).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void norDoADroppedColumnsValuesIfNothingWasWrittenSince() throws SQLException {
        commit("ALTER TABLE account ADD x int; UPDATE account SET x = 1");
        Database.Backup earlier = rig.awaitMark().backUp(rig.old);
        commit("ALTER TABLE account DROP x; ALTER TABLE account ADD x int");

        assertThat(rig.amend().restore(earlier).verify().faults()).isEmpty();
        assertThat(rig.old.texts("SELECT count(x) FROM account")).containsExactly("0");
    }

    @Test
    void whatAProcedureCommitsThereOutlastsTheDisk() throws SQLException {
        rig.old.alter(
                "CREATE TABLE archive (id serial PRIMARY KEY); CREATE TABLE report AS SELECT repeat('x', 3 << 20); SELECT pg_stat_force_next_flush()");
        commit("CREATE TABLE queue AS SELECT 1 AS n");
        Database.Backup earlier = rig.backUp(rig.old);
        try (PortSession session = port()) {
            String before = session.call("before_commits()");
            session.run("""
                    DO $$ BEGIN
                      INSERT INTO archive SELECT FROM generate_series(1, 2000); COMMIT;
                      TRUNCATE queue; DELETE FROM archive WHERE id > 2;
                    END $$""");
            session.run("SELECT " + Names.of(Fixtures.DATASET).sql() + ".after_commits('" + before + "')");
            assertThat(session.notes()).isNotEmpty();
        }
        assertThat(rig.old.texts(
                        "SELECT relation FROM " + Names.of(Fixtures.DATASET).move() + ".newcomers"))
                .doesNotContain("public.report");
        rig.awaitEntries(0);

        assertThat(rig.restore(earlier).old.texts("SELECT id FROM archive UNION ALL TABLE queue"))
                .containsExactlyInAnyOrder("1", "2");
        assertThat(rig.old.texts("SELECT nextval('archive_id_seq') > 2000")).containsExactly("t");
    }

    @Test
    void theFirstWritersOfOneThatWasMadePastThePortDoNotWaitForEachOther() throws SQLException {
        rig.old.alter("CREATE TABLE event (id int PRIMARY KEY)");
        Database.Backup earlier = rig.backUp(rig.old);
        try (PortSession first = port();
                PortSession second = port()) {
            first.begin().run("SET LOCAL lock_timeout = '5s'; INSERT INTO event VALUES (1)");
            second.begin().run("INSERT INTO event VALUES (2)");
            first.run("SELECT " + Names.of(Fixtures.DATASET).sql() + ".before_commit(); COMMIT");
            second.run("SELECT " + Names.of(Fixtures.DATASET).sql() + ".before_commit(); COMMIT");
        }
        rig.awaitEntries(0);

        assertThat(rig.restore(earlier).old.texts("TABLE event")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void anAgentGivesItTheTriggerThatItsWritersCouldNot() throws SQLException {
        rig.old.alter("CREATE TABLE event (id int PRIMARY KEY)");
        try (PortSession other = port()) {
            other.begin().run("INSERT INTO event VALUES (2)");
            commit("SET LOCAL lock_timeout = '5s'; INSERT INTO event VALUES (1)");
        }
        awaitInOldStore(
                "SELECT count(*) FROM pg_trigger WHERE tgname = 'switchback_newcomer_' || 'event'::regclass::oid", "1");
    }

    @Test
    void whatIsWrittenOnlyPastThePortGetsItsSecondCopyToo() throws SQLException {
        rig.old.alter("CREATE TABLE seed (n int)");
        Database.Backup earlier = rig.backUp(rig.old);
        rig.old.alter("INSERT INTO seed VALUES (7); SELECT pg_stat_force_next_flush()");
        rig.verify().awaitEntries(0);

        assertThat(rig.restore(earlier).old.texts("TABLE seed")).containsExactly("7");
    }

    @Test
    void soDoesWhatPassesItsTrigger() throws SQLException {
        rig.old.alter("CREATE TABLE seed AS SELECT 1 AS n");
        awaitSecondCopy("public.seed (1)");
        rig.old.alter("TRUNCATE seed; INSERT INTO seed VALUES (2)");
        awaitSecondCopy("public.seed (2)");
        rig.old.alter(WayBackTest.load("seed", "n = 3"));
        awaitSecondCopy("public.seed (3)");
        rig.old.alterAsSuperuser("SET session_replication_role = replica; UPDATE seed SET n = 4");
        awaitSecondCopy("public.seed (4)");
        rig.old.alter("ALTER TABLE seed ADD m int DEFAULT 5");
        awaitSecondCopy("public.seed (4,5)");
        rig.old.alter("DROP TABLE seed");
        awaitSecondCopy("");
    }

    @Test
    void aLargeOneIsCopiedOnlyOnceItIsWritten() throws SQLException {
        rig.old.alter("CREATE TABLE scan AS SELECT repeat('x', 3 << 20) AS page");
        awaitInOldStore("SELECT count(*) FROM pg_trigger WHERE tgrelid = 'scan'::regclass", "1");
        assertThat(rig.old.texts(keptRows())).containsExactly("");

        rig.old.alter("UPDATE scan SET page = 'y'");

        awaitSecondCopy("public.scan (y)");
    }

    @Test
    void byDefaultDirectSqlIsRefusedOnceALookHasFoundIt() throws SQLException {
        try (MoveRig strict = MoveRig.ofGroup("CREATE TABLE account (id int PRIMARY KEY)")) {
            strict.refusingDirectSql().start().fill().old.alter("""
                    CREATE TABLE scan AS SELECT repeat('x', 3 << 20) AS page;
                    CREATE TABLE log (n int) PARTITION BY LIST (n); CREATE TABLE any_log PARTITION OF log DEFAULT""");
            await(strict, strict.old, "SELECT count(*) FROM pg_trigger WHERE tgname ~ 'newcomer_guard'", "3");

            for (String write : List.of(
                    "DELETE FROM scan",
                    "TRUNCATE scan",
                    "INSERT INTO log VALUES (1)",
                    "TRUNCATE any_log",
                    "SET session_replication_role = replica; INSERT INTO any_log VALUES (1)")) {
                assertThatThrownBy(() -> strict.old.alterAsSuperuser(write)).hasMessageContaining("one copy");
            }
        }
    }

    @Test
    void oneThatIsMadeInTheNewStoreAfterCutoverTakesNoWrite() throws SQLException {
        Database next = rig.cutOver().next.getFirst();
        next.alter("CREATE TABLE seed (n int); GRANT ALL ON seed TO PUBLIC");

        assertThatThrownBy(() -> Rig.served(rig.wrapped("INSERT INTO seed VALUES (1)")))
                .hasMessageContaining("switchback");
        await(rig, next, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'seed'::regclass", "1");
        assertThatThrownBy(() -> next.write("INSERT INTO seed VALUES (1)")).hasMessageContaining("through the port");
    }

    @Test
    void andTheRowsThatItCameWithStandAgainstARollback() throws SQLException {
        Database next = rig.cutOver().next.getFirst();
        next.alter("CREATE TABLE blank (n int); CREATE TABLE seed AS SELECT 1 AS n");
        await(rig, next, "SELECT count(*) FROM pg_trigger WHERE tgname ~ 'newcomer_guard'", "2");

        List<Blocker> leftBehind = rig.awaitFacts(
                        facts -> !facts.move().leftBehind().isEmpty())
                .report()
                .facts()
                .move()
                .leftBehind();

        assertThat(leftBehind)
                .singleElement()
                .satisfies(
                        rows -> assertThat(rows.message()).startsWith("the old store lacks the rows of public.seed"));
        next.alter(leftBehind.getFirst().next().replaceFirst(".*(COMMENT ON)", "$1"));
        rig.awaitFacts(facts -> facts.move().leftBehind().isEmpty());
    }

    @Test
    void forcedRowSecurityHidesNoRowFromTheCopy() throws SQLException {
        String hiding = "; ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY";
        commit("CREATE TABLE secret AS SELECT 1 AS n" + hiding.formatted("secret"));
        assertThat(rig.next.getFirst().texts(keptRows())).containsExactly("public.secret (1)");

        rig.old.alter("CREATE TABLE token AS SELECT 2 AS n" + hiding.formatted("token"));

        awaitSecondCopy("public.secret (1), public.token (2)");
        assertThat(rig.old.texts("TABLE secret UNION ALL TABLE token")).isEmpty();
    }

    @Test
    void aRenamePastThePortIsNoDeletionOfItsRows() throws SQLException {
        commit("CREATE TABLE draft AS SELECT 7 AS n");
        Database.Backup earlier = rig.backUp(rig.old);
        rig.old.alter("ALTER TABLE draft RENAME TO final");
        commit("CREATE TABLE other (n int)");
        awaitSecondCopy("public.final (7)");

        earlier.restore();
        rig.readmit().awaitWaiting("public.final (n integer)");
        assertThat(rig.old.texts("TABLE draft")).containsExactly("7");
        rig.old.alter("ALTER TABLE draft RENAME TO final");

        assertThat(rig.awaitRoutes().old.texts("TABLE final")).containsExactly("7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO note VALUES (2, 1)",
                "INSERT INTO account VALUES (2); INSERT INTO note VALUES (2, 2); DELETE FROM note WHERE id = 1; DELETE FROM account WHERE id = 1"
            })
    void aReaderDoesNotKeepTheRestoredStoreClosed(String write) throws SQLException {
        commit(
                "CREATE TABLE note (id int PRIMARY KEY, account int REFERENCES account); INSERT INTO note VALUES (1, 1)");
        Database.Backup earlier = rig.backUp(rig.old);
        commit(write);
        List<String> rows = rig.old.rowsOf(List.of("account", "note"));

        earlier.restore();
        try (PortSession reader = port()) {
            reader.run("BEGIN; LOCK account, note IN ACCESS SHARE MODE");
            assertThat(rig.readmit().awaitRoutes().old.rowsOf(List.of("account", "note")))
                    .containsExactlyInAnyOrderElementsOf(rows);
        }
    }

    @Test
    void aMembersNewTriggerDoesNotFireAgainForWhatComesBack() throws SQLException {
        commit("""
                ALTER TABLE account ADD updated timestamptz;
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated = now(); RETURN NEW; END';
                CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON account FOR EACH ROW EXECUTE FUNCTION touch()""");
        assertOutlastsTheDisk("UPDATE account SET paid = 1; INSERT INTO account VALUES (2, 0)", "account");

        commit("""
                CREATE FUNCTION tax() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.paid = NEW.paid + 1; RETURN NEW; END';
                CREATE TRIGGER tax BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tax()""");
        assertOutlastsTheDisk("UPDATE account SET paid = 5", "account");
        assertThat(rig.old.texts("SELECT tgenabled FROM pg_trigger WHERE tgname IN ('touch', 'tax')"))
                .containsExactly("O", "O");
        assertThat(rig.amend().faults()).isEmpty();
    }

    @Test
    void noneMayTakeAMembersName() throws SQLException {
        commit("CREATE TABLE successor (LIKE account)");

        assertThatThrownBy(
                        () -> commit("ALTER TABLE account RENAME TO former; ALTER TABLE successor RENAME TO account"))
                .hasMessageContaining("one copy");
    }

    private void assertOutlastsTheDisk(String write, String... tables) throws SQLException {
        Database.Backup earlier = rig.backUp(rig.old);
        commit(write);
        List<String> rows = rig.old.rowsOf(List.of(tables));
        assertThat(rig.restore(earlier).old.rowsOf(List.of(tables))).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void aDiskFromBeforeTheTableWaitsForItsLastForm() throws SQLException {
        Database.Backup earlier = rig.backUp(rig.old);
        commit("CREATE TABLE draft AS SELECT 7 AS n, 0 AS spare; CREATE TABLE dropped AS SELECT 1");
        commit("ALTER TABLE draft DROP spare, ALTER n TYPE text; ALTER TABLE draft RENAME TO final");
        commit("DROP TABLE dropped");

        earlier.restore();
        rig.readmit().awaitWaiting("public.final (n text)");
        rig.old.alter("CREATE TABLE final (n text)");

        assertThat(rig.awaitRoutes().old.texts("TABLE final")).containsExactly("7");
    }

    @Test
    void itMayBeGivenLaterMigrationsTogetherWithAnAmendedOne() throws SQLException {
        String amended = "CREATE TABLE first (id serial PRIMARY KEY);";
        String later = "CREATE TABLE second (id serial PRIMARY KEY); ALTER TABLE account ADD x int UNIQUE;";
        Database.Backup earlier = rig.backUp(rig.old);
        commit(amended);
        rig.amend();
        commit(later + "INSERT INTO first DEFAULT VALUES; INSERT INTO second DEFAULT VALUES; UPDATE account SET x = 7");
        List<String> tables = List.of("account", "first", "second");
        List<String> rows = rig.old.rowsOf(tables);

        assertThat(rig.restore(earlier.writtenAtOnce(amended + later)).old.rowsOf(tables))
                .containsExactlyInAnyOrderElementsOf(rows);
        assertThat(rig.awaitFault("schema_changed").faults().toString()).contains("public.second", "column x");

        commit("DROP TABLE second");
        assertThat(rig.amend().faults()).isEmpty();
        assertThat(rig.next.getFirst().texts("SELECT x FROM account")).containsExactly("7");
    }

    @Test
    void aNewStoreThatWasAwayOrLostItsDiskGetsThemAgain() throws SQLException {
        String kept = "SELECT content FROM " + Names.of(Fixtures.DATASET).move() + ".newcomers";
        commit("CREATE TABLE zone AS SELECT 1 AS n");
        rig.suspend();
        commit("UPDATE zone SET n = 2");
        assertThat(rig.catchUp().next.getFirst().texts(kept)).containsExactly("(2)");

        assertThat(rig.restore(emptyNewStore).next.getFirst().texts(kept)).containsExactly("(2)");
        assertThat(rig.amend().faults()).isEmpty();
    }

    @Test
    void aTableThatOurRoleCannotWatchTakesNoRow() throws SQLException {
        rig.old.alterAsSuperuser(
                "CREATE TABLE theirs (account int REFERENCES account ON DELETE CASCADE); GRANT INSERT ON theirs TO PUBLIC");

        assertThatThrownBy(() -> commit("INSERT INTO theirs VALUES (1)")).hasMessageContaining("one copy");
    }

    private static List<String> rows(Database store) throws SQLException {
        return store.rowsOf(List.of("account", "payment", "refund", "scratch"));
    }

    private static String keptRows() {
        return "SELECT concat(string_agg(relation || ' ' || content, ', ' ORDER BY relation, content)) FROM "
                + Names.of(Fixtures.DATASET).move() + ".newcomers";
    }

    private void awaitSecondCopy(String rows) {
        await(rig, rig.next.getFirst(), keptRows(), rows);
    }

    private void awaitInOldStore(String query, String wanted) {
        await(rig, rig.old, query, wanted);
    }

    private static void await(MoveRig rig, Database store, String query, String wanted) {
        rig.awaitUntil(() -> {
            try {
                return List.of(wanted).equals(store.texts(query));
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    private PortSession port() throws SQLException {
        return new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET);
    }

    private void commit(String sql) throws SQLException {
        try (PortSession session = port()) {
            session.begin().run("SET LOCAL timezone = 'Asia/Tokyo';" + sql).call("before_commit()");
            session.run("COMMIT");
        }
        rig.awaitEntries(0);
    }
}
