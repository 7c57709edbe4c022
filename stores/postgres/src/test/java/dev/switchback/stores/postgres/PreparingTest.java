package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a new store needs for the transactions that it must prepare, and what becomes of those that are left. */
class PreparingTest {
    private static final String SERIALIZABLE_WRITE =
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; UPDATE notes SET body = 'serial'";

    private static MoveRig adopted() throws SQLException {
        return new MoveRig(
                "CREATE TABLE notes (id integer PRIMARY KEY, body text); INSERT INTO notes VALUES (1, ''); GRANT ALL ON notes TO clerk",
                Json.MAPPER.readTree("{\"notes\": [\"id\"]}"));
    }

    @Test
    void cutoverNamesTheWritersWhoseTransactionsTheAgentsCouldNotFinish() throws SQLException {
        try (MoveRig rig = adopted().start().fill();
                PortSession session = new PortSession(rig.old, "main")) {
            session.begin().run("UPDATE notes SET body = 'plain'; COMMIT");
            Database next = rig.next.getFirst();
            next.alter("CREATE TABLE letters (body text); REVOKE ALL ON letters FROM application");
            assertThat(obstacles(rig)).isEmpty();

            next.alter("GRANT INSERT ON letters TO application");
            assertThat(obstacles(rig)).singleElement().asString().contains("GRANT application TO");

            next.alter("DROP TABLE letters");
            session.begin().run(SERIALIZABLE_WRITE + "; COMMIT");
            assertThat(obstacles(rig)).hasSize(1);
            rig.awaitFacts(facts -> !facts.mirror().cutoverBlockers().isEmpty());
        }
    }

    @Test
    void withoutTheSettingCutoverAsksForItAndWhatNeedsItIsRefusedBeforeItLands() throws Throwable {
        OwnServers.run(() -> {
            try (MoveRig rig = adopted()) {
                Database next = Database.newStoreThatCannotPrepare();
                rig.next.add(next);
                assertThat(obstacles(rig.start().fill())).isEmpty();
                assertThat(new ShardDoctor("next-0", next.url()).examine(List.of(), null))
                        .extracting(Finding::check)
                        .contains("max_prepared_transactions");

                next.alter("CREATE TABLE letters (body text); GRANT ALL ON letters TO application");
                try (PortSession session = new PortSession(rig.old, "main")) {
                    session.begin().run(SERIALIZABLE_WRITE + "; COMMIT");
                }
                assertThat(obstacles(rig).toString())
                        .contains("such as letters", "SERIALIZABLE writes of application", "max_prepared_transactions");

                rig.cutOver();
                Rig.served(rig.wrapped("UPDATE notes SET body = 'held'"));
                for (String write :
                        List.of(SERIALIZABLE_WRITE, "DELETE FROM notes; INSERT INTO letters DEFAULT VALUES")) {
                    assertThatThrownBy(() -> rig.wrapped(write))
                            .hasFieldOrPropertyWithValue("SQLState", "0A000")
                            .hasMessageContaining("max_prepared_transactions");
                }
                assertThat(rig.old.texts("SELECT body FROM notes")).containsExactly("held");
            }
        });
    }

    @Test
    void aLoneRoutedWriteIsPreparedOnlyIfAFunctionWritesAnotherTable() throws SQLException {
        try (MoveRig rig = adopted().start().fill().cutOver()) {
            Database next = rig.next.getFirst();
            rig.stopAgent();
            next.alter("""
                    CREATE TABLE letters (body text);
                    CREATE FUNCTION posted() RETURNS boolean LANGUAGE sql AS 'INSERT INTO letters DEFAULT VALUES RETURNING true';
                    ALTER TABLE notes ADD CHECK (CASE WHEN body LIKE 'post%' THEN posted() END)""");

            for (Operation.Kind kind : List.of(Operation.Kind.PUT, Operation.Kind.PATCH)) {
                for (String body : List.of("keep", "post")) {
                    rig.holding(held -> {
                                assertThat(
                                                texts(
                                                        next,
                                                        "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"))
                                        .hasSize(body.equals("post") ? 1 : 0);
                                rig.side(true).decisions().land(held.sealed());
                                held.commit();
                            })
                            .write(
                                    List.of(rig.operation(kind, List.of("1"), "{\"body\": \"" + body + "\"}")),
                                    Duration.ofSeconds(20));
                }
            }

            assertThat(next.texts("TABLE letters")).hasSize(2);
        }
    }

    @Test
    void behindAPoolerAPreparedWriteKeepsItsServerSession() throws Throwable {
        Hosting.POOLED.run(() -> {
            try (MoveRig rig = adopted().start().fill().cutOver()) {
                Database next = rig.next.getFirst();
                next.alter("""
                        CREATE TABLE sessions (pid integer);
                        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
                          'BEGIN INSERT INTO sessions VALUES (pg_backend_pid()); RETURN NULL; END';
                        CREATE TRIGGER note AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION note()""");
                rig.stopAgent();

                rig.holding(held -> {
                            assertThat(texts(next, """
                                    SELECT state FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
                                      AND query ~ 'BEGIN' AND EXISTS (SELECT FROM pg_prepared_xacts WHERE database = datname)""")).contains("idle in transaction");
                            rig.side(true).decisions().land(held.sealed());
                            held.commit();
                        })
                        .write(
                                List.of(rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"body\": \"new\"}")),
                                Duration.ofSeconds(20));

                assertThat(next.texts("TABLE sessions")).hasSize(1);
            }
        });
    }

    @Test
    void aRestoredNewStoreIsReadmittedWithNoSlotOfItsEarlierRun() throws SQLException {
        try (MoveRig rig = adopted().start().fill().cutOver()) {
            Database.Backup backup = rig.backUp(rig.next.getFirst());
            Rig.served(rig.wrapped("UPDATE notes SET body = 'later'"));

            rig.restore(
                    backup.writtenAtOnce(
                            Names.of(Fixtures.DATASET)
                                    .template()
                                    .fill(
                                            "SELECT nextval(${code}.slot(0)), setval(${code}.slot(1), ${code}.slot_entry(4000000000000, 0))")));

            Rig.served(rig.verify().cutOver().wrapped("UPDATE notes SET body = body || ' still'"));
            assertThat(rig.old.texts("SELECT body FROM notes")).containsExactly("later still");
        }
    }

    @Test
    void anOrphanKeepsNoNewStoreFromBeingEmptied() throws SQLException {
        try (MoveRig rig = adopted().start().fill().cutOver().rollBack()) {
            Database next = rig.next.getFirst();
            try (Connection clerk = next.connectClerk()) {
                // Of a link that no resolver looks after.
                Database.execute(
                        clerk,
                        "BEGIN; LOCK notes IN ACCESS SHARE MODE; PREPARE TRANSACTION 'switchback:%s:99:1:%d'"
                                .formatted(Fixtures.DATASET, System.nanoTime()));
            }

            rig.remove();

            assertThat(next.texts("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"))
                    .isEmpty();
        }
    }

    private static List<Blocker> obstacles(MoveRig rig) {
        return rig.side(false).obstaclesToCutover();
    }

    private static List<String> texts(Database store, String query) {
        try {
            return store.texts(query);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
