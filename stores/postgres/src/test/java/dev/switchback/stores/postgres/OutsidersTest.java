package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table that a moving group stands for, and does not carry, must not take rows that are then left behind. */
class OutsidersTest {
    private static final String ACCOUNT = "CREATE TABLE account (id int PRIMARY KEY);";
    private static final String EXTENSION = """
            CREATE EXTENSION citext; CREATE TABLE rate (id int PRIMARY KEY); GRANT ALL ON rate TO PUBLIC;
            ALTER EXTENSION citext ADD TABLE rate;
            UPDATE pg_extension SET extconfig = ARRAY['rate'::regclass], extcondition = '{WHERE id > 0}' WHERE extname = 'citext';""";

    @Test
    void thePortChecksEveryCommitAndACascadeIntoANewTableHasTwoCopies() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT + "INSERT INTO account VALUES (1), (2), (3)")
                .start()
                .fill()) {
            try (PortSession migration = new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET)) {
                assertThat(migration.enter().get("checks_reads").asBoolean()).isTrue();
                commit(migration, """
                        CREATE TABLE note (account int REFERENCES account ON DELETE CASCADE) PARTITION BY LIST (account);
                        CREATE TABLE any_note PARTITION OF note DEFAULT; INSERT INTO note VALUES (2), (3)""");
            }
            rig.awaitEntries(0);
            Database.Backup earlier = rig.backUp(rig.old);
            try (PortSession application = new PortSession(rig.old, "main")) {
                commit(application, "DELETE FROM account WHERE id = 1");
                commit(application, "DELETE FROM account WHERE id = 3");
            }
            rig.awaitEntries(0);
            assertThat(rig.next
                            .getFirst()
                            .texts("SELECT content FROM "
                                    + Names.of(Fixtures.DATASET).move() + ".newcomers"))
                    .containsExactly("(2)");

            assertThat(rig.restore(earlier).old.texts("TABLE account UNION ALL TABLE note"))
                    .containsExactly("2", "2");
            assertThat(rig.amend().next.getFirst().texts("TABLE note")).containsExactly("2");
        }
    }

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

    @Test
    void bothWaysOutCompareItsRowsAndItsSequences() throws SQLException {
        String extension = EXTENSION + """
                CREATE SEQUENCE rate_ids; GRANT ALL ON rate_ids TO PUBLIC; ALTER EXTENSION citext ADD SEQUENCE rate_ids;
                UPDATE pg_extension SET extconfig = extconfig || 'rate_ids'::regclass::oid, extcondition = extcondition || ''::text
                WHERE extname = 'citext';""";
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT)) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.alterAsSuperuser(extension);
            rig.old.alterAsSuperuser(extension);
            rig.start().fill().cutOver();

            rig.old.alter("INSERT INTO rate VALUES (1)");
            next.alter("SELECT nextval('rate_ids')");

            ShardFacts facts = rig.verify().report().facts();
            for (List<Blocker> gate :
                    List.of(facts.mirror().contractBlockers(), facts.move().leftBehind())) {
                assertThat(gate.toString()).contains("public.rate,", "public.rate_ids,");
            }
            next.alter("INSERT INTO rate VALUES (1)");
            rig.old.alter("SELECT nextval('rate_ids')");
            assertThat(rig.verify().report().facts().mirror().contractBlockers())
                    .isEmpty();
        }
    }

    @Test
    void aStoreThatIsRestoredWithoutThemStaysClosed() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT)) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.alterAsSuperuser(EXTENSION);
            rig.old.alterAsSuperuser(EXTENSION);
            Database.Backup earlier = rig.start().fill().backUp(next);
            rig.old.alter("INSERT INTO rate VALUES (1)");
            next.alter("INSERT INTO rate VALUES (1)");
            rig.verify().cutOver();

            earlier.restore();
            rig.readmit().awaitWaiting("public.rate");
            next.alter("INSERT INTO rate VALUES (1)");
            rig.awaitRoutes();

            // A difference from before a restart is no sign of a restore.
            next.alter("INSERT INTO rate VALUES (2)");
            rig.restore(rig.backUp(next));
        }
    }

    @Test
    void soMustThoseInALaterPartitionOfItsTable() throws SQLException {
        String queue = """
                CREATE EXTENSION citext; CREATE TABLE queue (id int) PARTITION BY RANGE (id); ALTER EXTENSION citext ADD TABLE queue;
                CREATE TABLE queue_rest PARTITION OF queue DEFAULT; GRANT ALL ON queue, queue_rest TO PUBLIC;""";
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT)) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.alterAsSuperuser(queue);
            rig.old.alterAsSuperuser(queue + "INSERT INTO queue VALUES (1)");
            assertThatThrownBy(rig::start).hasMessageContaining("public.queue_rest");
            next.alter("INSERT INTO queue VALUES (1)");
            rig.start().fill();

            try (PortSession application = new PortSession(rig.old, "main")) {
                assertThatThrownBy(() -> commit(application, "INSERT INTO queue VALUES (2)"))
                        .hasMessageContaining("extension");
            }
        }
    }

    @Test
    void theRightsOnAnExtensionsObjectsMustBeTheSame() throws SQLException {
        String revoke = "REVOKE EXECUTE ON ROUTINE public.citext_hash(public.citext) FROM PUBLIC;";
        String grant = "GRANT SELECT ON rate TO pg_monitor;";
        String extension =
                "CREATE EXTENSION citext; CREATE VIEW rate AS SELECT 1; ALTER EXTENSION citext ADD VIEW rate;";
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT)) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.alterAsSuperuser(extension + "GRANT EXECUTE ON FUNCTION citext_eq TO pg_monitor");
            rig.old.alterAsSuperuser(extension + revoke);
            assertThatThrownBy(rig::start).hasMessageContaining("citext_hash");
            next.alterAsSuperuser(revoke + grant);
            assertThatThrownBy(rig::start).hasMessageContaining("public.rate");
            rig.old.alterAsSuperuser(grant);
            rig.start();
        }
    }

    @Test
    void aRightThatOnlyTheMirrorHasLostIsNotTakenFromTheAuthority() throws SQLException {
        String grant = "GRANT SELECT ON TABLE public.account TO pg_monitor;";
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT + grant).start().fill()) {
            rig.next.getFirst().alter("REVOKE ALL ON account FROM pg_monitor");

            assertThatThrownBy(rig::amend).hasMessageContaining("only in the new store");
            rig.next.getFirst().alter(grant);
            assertThat(rig.verify().faults()).isEmpty();
        }
    }

    @Test
    void aPartitionedTablesForeignKeyIsNotTakenForANewOne() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(ACCOUNT + """
                CREATE TABLE note (account int PRIMARY KEY REFERENCES account) PARTITION BY LIST (account);
                CREATE TABLE any_note PARTITION OF note DEFAULT""").start().fill()) {
            rig.verify().cutOver();
            rig.old.alter("CREATE INDEX later ON account (id DESC)");

            rig.amend();

            assertThat(
                            rig.next
                                    .getFirst()
                                    .texts(
                                            "SELECT conrelid::regclass FROM pg_constraint WHERE confrelid = 'account'::regclass"))
                    .contains("any_note");
        }
    }

    private static void commit(PortSession session, String sql) throws SQLException {
        session.begin().run(sql).call("before_commit()");
        session.run("COMMIT");
    }
}
