package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new store has the foreign keys between records while it serves, and they act as the old store's do. */
class LateKeysTest {
    private static final String KEYS =
            "SELECT conname FROM pg_constraint WHERE contype = 'f' AND connamespace = 'public'::regnamespace";

    private static final String PEOPLE = """
                CREATE TABLE people (id integer PRIMARY KEY, mail text UNIQUE, boss text CONSTRAINT led REFERENCES people (mail) ON DELETE CASCADE ON UPDATE CASCADE);
                INSERT INTO people VALUES (1, 'a', NULL), (2, 'b', NULL), (3, 'c', 'a')""";

    private static MoveRig people() throws SQLException {
        return new MoveRig(PEOPLE, Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
    }

    private static void assertBothHave(MoveRig rig, String query, String... rows) throws SQLException {
        for (Database store : List.of(rig.next.getFirst(), rig.old)) {
            assertThat(store.texts(query)).containsExactlyInAnyOrder(rows);
        }
    }

    private static void assertRefused(MoveRig rig, String sql) {
        assertThatThrownBy(() -> rig.wrapped(sql)).hasFieldOrPropertyWithValue("SQLState", "23503");
    }

    /** In the dataset, only the cascade keeps within a record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOlderKeyActsFirst(boolean asAGroup) throws SQLException {
        String schema = """
                CREATE TABLE people (id integer PRIMARY KEY);
                CREATE TABLE claims (id integer PRIMARY KEY, signer integer REFERENCES people,
                  person integer NOT NULL REFERENCES people ON DELETE CASCADE, author integer REFERENCES people);
                INSERT INTO people VALUES (1), (2); INSERT INTO claims VALUES (1, 1, 1, NULL), (2, NULL, 2, 2)""";
        try (MoveRig rig = asAGroup
                ? MoveRig.ofGroup(schema)
                : new MoveRig(schema, Json.MAPPER.readTree("{\"people\": [\"id\"], \"claims\": [\"person\"]}"))) {
            rig.start().fill().cutOver();
            assertRefused(rig, "DELETE FROM people WHERE id = 1");

            rig.rollBack().cutOver();
            assertRefused(rig, "DELETE FROM people WHERE id = 1");
            Rig.served(rig.wrapped("DELETE FROM people WHERE id = 2"));
            assertBothHave(rig, "SELECT id FROM claims", "1");

            assertThatThrownBy(() -> rig.contract().next.getFirst().write("DELETE FROM people"))
                    .hasFieldOrPropertyWithValue("SQLState", "23503");
        }
    }

    @Test
    void aDeleteIsRefusedWhileAReaderKeepsTheKeysOutOfOrder() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE people (id integer PRIMARY KEY, name text);
                CREATE TABLE claims (id integer PRIMARY KEY, signer integer REFERENCES people,
                  person integer NOT NULL REFERENCES people ON DELETE CASCADE);
                INSERT INTO people VALUES (1); INSERT INTO claims VALUES (1, 1, 1)""", Json.MAPPER.readTree("{\"people\": [\"id\"], \"claims\": [\"person\"]}"))) {
            assertWaitsForAReader(rig, "DELETE FROM people");

            assertRefused(rig, "DELETE FROM people");
        }
    }

    @Test
    void soIsACascadeAcrossPartitionsThatEachHaveAKeyOfTheirOwn() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE people (id integer PRIMARY KEY, name text);
                CREATE TABLE claims (id integer, person integer REFERENCES people ON UPDATE CASCADE, PRIMARY KEY (id, person)) PARTITION BY LIST (person);
                CREATE TABLE first_claims PARTITION OF claims FOR VALUES IN (1); CREATE TABLE other_claims PARTITION OF claims DEFAULT;
                INSERT INTO people VALUES (1); INSERT INTO claims VALUES (1, 1)""")) {
            assertWaitsForAReader(rig, "UPDATE people SET id = 2");

            Rig.served(rig.wrapped("UPDATE people SET id = 2"));
            assertBothHave(rig, "SELECT person FROM claims", "2");
        }
    }

    /** Has the new store open beside a reader, on a disk that lacks the keys. Returns once they are finished. */
    private static void assertWaitsForAReader(MoveRig rig, String write) throws SQLException {
        Database next = rig.start().fill().next.getFirst();
        Database.Backup withoutKeys = rig.backUp(next);
        rig.cutOver().stopAgent();
        withoutKeys.restore();

        try (Connection report = next.connectApplication()) {
            Database.execute(report, "BEGIN; SELECT FROM people, claims");
            rig.startAgent().readmit().awaitRoutes().stopAgent();

            assertThatThrownBy(() -> rig.wrapped(write)).hasMessageContaining("cannot act as in the old store");
            Rig.served(rig.wrapped("UPDATE people SET name = 'c'; DELETE FROM claims WHERE id = 9"));
        }
        rig.side(false).fences().finishKeys(Rig.PATIENT);
    }

    @Test
    void contractValidatesThoseOfADataset() throws SQLException {
        try (MoveRig rig = people().start().fill().cutOver()) {
            rig.contract().release();

            assertThat(rig.next.getFirst().texts(KEYS + " AND convalidated")).containsExactly("led");
        }
    }

    @Test
    void partitionedTablesHaveThemToo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE tenants (id integer PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE all_tenants PARTITION OF tenants DEFAULT;
                CREATE TABLE events (tenant integer CONSTRAINT "it's" REFERENCES tenants ON UPDATE CASCADE ON DELETE CASCADE, id integer,
                  PRIMARY KEY (tenant, id)) PARTITION BY LIST (tenant);
                CREATE TABLE first_events PARTITION OF events FOR VALUES IN (1); CREATE TABLE other_events PARTITION OF events DEFAULT;
                INSERT INTO tenants VALUES (1), (2); INSERT INTO events VALUES (1, 1), (2, 1)""")) {
            rig.start().fill().cutOver().rollBack().cutOver();

            Rig.served(rig.wrapped("UPDATE tenants SET id = 3 WHERE id = 1; DELETE FROM tenants WHERE id = 2"));

            assertBothHave(rig, "SELECT tenant FROM events", "3");
            assertThat(rig.contract().next.getFirst().texts(KEYS + " AND conparentid = 0"))
                    .containsExactly("it's");
        }
    }

    @Test
    void aRollbackLeavesThemToAReaderAndTheyGoWhenALandingBreaksOne() throws SQLException {
        try (MoveRig rig = people().start().fill().cutOver()) {
            Database next = rig.next.getFirst();
            try (Connection dump = next.connectApplication()) {
                Database.execute(dump, "BEGIN; SELECT FROM people");
                Rig.served(rig.rollBack().wrapped("INSERT INTO people VALUES (4, 'd', 'c')"));
                assertThat(next.texts(KEYS)).containsExactly("led");
            }

            rig.old.alter("ALTER TABLE people DROP CONSTRAINT led");
            Rig.served(rig.wrapped("DELETE FROM people WHERE id = 1"));

            assertBothHave(rig, "SELECT id FROM people", "2", "3", "4");
            rig.amend().cutOver();
            assertThat(next.texts(KEYS)).isEmpty();
        }
    }

    @Test
    void aLostCascadeIsRolledForwardAndTheKeysOutlastAnAmendment() throws SQLException {
        try (MoveRig rig = people().start().fill().cutOver()) {
            rig.lose("UPDATE people SET mail = 'z' WHERE id = 1");
            rig.forgetTheOldRun();
            rig.readmit().awaitRoutes();
            assertBothHave(rig, "SELECT boss FROM people WHERE id = 3", "z");

            rig.next.getFirst().alter("ALTER TABLE people ADD note text");
            assertThat(rig.amend().faults()).isEmpty();
            assertRefused(rig, "INSERT INTO people VALUES (9, 'i', 'nobody')");

            assertThat(rig.rollBack().faults()).isEmpty();
            rig.awaitUntil(() -> hasNoKeys(rig.next.getFirst()));
            assertThat(MoveRig.isEmpty(rig.cutOver().remove().next.getFirst())).isTrue();
        }
    }

    @Test
    void oneThatIsDroppedInTheNewStoreIsNoticedAndAmendDropsItInTheOld() throws SQLException {
        try (MoveRig rig = people().start().fill().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE people DROP CONSTRAINT led");

            rig.awaitFault("schema_changed").amend().rollBack().cutOver();

            assertBothHave(rig, KEYS);
        }
    }

    @Test
    void aMergesRestartedNewStoreGoesWithoutThemUntilEveryLinkIsReconciled() throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, boss integer CONSTRAINT led REFERENCES people)";
        try (MoveRig rig = new MoveRig(
                List.of(schema, schema),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()))) {
            rig.start().fill().stopAgent();
            Database next = rig.next.getFirst();
            next.alter("UPDATE " + Names.of(Fixtures.DATASET).state() + ".boot SET token = 'again', admitted = false");

            assertThatThrownBy(() -> readmitToNewStore(rig, 0)).hasMessageContaining("has been reconciled");
            assertThat(next.texts(KEYS)).isEmpty();

            assertThat(readmitToNewStore(rig, 1).fences()).allMatch(Standing.Fence::authority);
            assertThat(readmitToNewStore(rig, 0).fences()).allMatch(Standing.Fence::authority);
            assertThat(next.texts(KEYS)).containsExactly("led");
        }
    }

    private static Standing readmitToNewStore(MoveRig rig, int link) {
        Standing ofOld = rig.side(link, true).fences().read().orElseThrow();
        Epoch epoch = ofOld.highestEpoch().next();
        Fences fences = rig.side(link, false).fences();
        fences.beginReadmit(epoch, "again", Rig.PATIENT);
        fences.endReadmit(epoch, ofOld);
        fences.giveKeys(Rig.PATIENT);
        return fences.open(Collections.nCopies(ofOld.fences().size(), epoch), Fences.Occasion.READMIT, Rig.PATIENT);
    }

    private static boolean hasNoKeys(Database store) {
        try {
            return store.texts(KEYS).isEmpty();
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void aTriggerThatWritesAfterOursJoinsNoTwoStatements() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE users (id integer PRIMARY KEY, mail text UNIQUE); INSERT INTO users VALUES (1, 'a'), (2, 'b');
                CREATE TABLE counts (id integer PRIMARY KEY, n integer); INSERT INTO counts VALUES (1, 0);
                CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; RETURN NULL; END';
                CREATE TRIGGER users_counted AFTER UPDATE ON users EXECUTE FUNCTION counted()""")) {
            rig.start().fill().cutOver();

            Rig.served(rig.wrapped("""
                    UPDATE users SET mail = 'c' WHERE id = 1; UPDATE users SET mail = 'd' WHERE id = 2;
                    UPDATE users SET mail = 'b' WHERE id = 1; INSERT INTO users VALUES (3, 'c')"""));

            assertBothHave(rig, "SELECT id || mail FROM users", "1b", "2d", "3c");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMirrorThatHasThemTakesASwapOfUniqueValues(boolean asAGroup) throws SQLException {
        try (MoveRig rig = (asAGroup ? MoveRig.ofGroup(PEOPLE) : people())
                        .start()
                        .fill()
                        .cutOver();
                Connection dump = rig.next.getFirst().connectApplication()) {
            Database.execute(dump, "BEGIN; SELECT FROM people");

            Rig.served(rig.rollBack().wrapped("""
                    UPDATE people SET mail = 'x' WHERE id = 1; UPDATE people SET mail = 'a' WHERE id = 2;
                    UPDATE people SET mail = 'b' WHERE id = 1"""));

            assertBothHave(rig, "SELECT concat(id, mail, boss) FROM people", "1b", "2a", "3cb");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aValueThatCascadedAndWasUsedAgainIsTakenBack(boolean asAGroup) throws SQLException {
        try (MoveRig rig =
                (asAGroup ? MoveRig.ofGroup(PEOPLE) : people()).start().fill()) {
            Database.Backup backup = rig.backUp(rig.old);
            Rig.served(rig.wrapped("""
                    UPDATE people SET mail = 'z' WHERE id = 1; INSERT INTO people VALUES (4, 'a');
                    UPDATE people SET boss = 'a' WHERE id = 3"""));

            rig.restore(backup);

            assertBothHave(rig, "SELECT concat(id, mail, boss) FROM people", "1z", "2b", "3ca", "4a");
        }
    }

    @Test
    void aRestoredNewStoreThatIsBeingReadTakesChildrenBeforeTheirParents() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE orders (id integer PRIMARY KEY);
                CREATE TABLE lines (id integer PRIMARY KEY, of_order integer REFERENCES orders)""")) {
            Database next = rig.start().fill().cutOver().next.getFirst();
            Database.Backup backup = rig.backUp(next);
            Rig.served(rig.wrapped(
                    "INSERT INTO orders SELECT generate_series(1, 510); INSERT INTO lines SELECT id, id FROM orders"));
            rig.stopAgent();
            backup.restore();

            try (Connection report = next.connectApplication()) {
                Database.execute(report, "BEGIN; SELECT FROM orders");
                rig.startAgent()
                        .readmit()
                        .awaitFacts(facts -> facts.routes().getFirst().epoch().isAfter(Epoch.NONE));

                assertThat(rig.side(false).fences().read().orElseThrow().fences())
                        .allMatch(Standing.Fence::authority);
                assertThat(next.texts("TABLE lines")).hasSize(510);
            }
        }
    }

    @Test
    void aPartitionedTableGetsItsKeyOnceAfterAnAmendment() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE teams (id integer PRIMARY KEY);
                CREATE TABLE games (id integer PRIMARY KEY, team integer REFERENCES teams) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF games FOR VALUES FROM (0) TO (10)""")) {
            rig.start().fill().cutOver().rollBack().old.alter("""
                    CREATE TABLE late PARTITION OF games FOR VALUES FROM (10) TO (20);
                    CREATE TABLE fans (id integer PRIMARY KEY, team integer REFERENCES teams)""");

            rig.amend().cutOver();

            assertRefused(rig, "INSERT INTO games VALUES (15, 1)");
            assertBothHave(rig, KEYS + " AND conparentid = 0", "games_team_fkey", "fans_team_fkey");
            assertThat(rig.contract().next.getFirst().texts(KEYS + " AND conparentid = 0"))
                    .hasSize(2);
        }
    }
}
