package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The races and odd records of a move, with a real agent between two databases. */
class MoveTest {
    private static final List<String> TABLES = List.of("boxes", "parts");
    private static final String SCHEMA = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text UNIQUE, note text);
            CREATE TABLE parts (box integer NOT NULL, n integer, spec json, extra jsonb, PRIMARY KEY (box, n));
            INSERT INTO boxes SELECT i, 'l' || i FROM generate_series(1, 5) i;
            INSERT INTO parts SELECT i, 1, '{"a": 1}' FROM generate_series(1, 5) i;
            """;
    private static final String OWN_KEY = "ALTER TABLE parts ADD FOREIGN KEY (box) REFERENCES boxes ON DELETE CASCADE;";
    private static final String STAYING_KEY = """
            CREATE TABLE notes (note text PRIMARY KEY);
            INSERT INTO notes VALUES ('known');
            ALTER TABLE boxes ADD FOREIGN KEY (note) REFERENCES notes DEFERRABLE INITIALLY DEFERRED""";
    private static final String SWAP = """
            UPDATE boxes SET note = label, label = NULL WHERE id < 3;
            UPDATE boxes b SET label = (SELECT note FROM boxes WHERE id = 3 - b.id) WHERE id < 3""";

    private MoveRig rig;

    private MoveRig adopt(String setup) throws SQLException {
        rig = new MoveRig(SCHEMA + setup, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"parts\": [\"box\"]}"));
        return rig;
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE boxes SET note = 'v8' WHERE id = 1; DELETE FROM parts WHERE box = 1",
                "DELETE FROM boxes WHERE id = 1",
                "DELETE FROM boxes WHERE id = 1; INSERT INTO boxes VALUES (1, 'again', 'v9')"
            })
    void aCopyThatIsHeldNeverLandsOverALaterWrite(String write) throws Exception {
        adopt(OWN_KEY + "UPDATE boxes SET note = 'v7'").start();
        Copies old = rig.side(true).copies();
        Ranges next = rig.side(false).ranges();
        next.divide(rig.side(false).fences().read().orElseThrow().readmit(), old.survey());
        Ranges.Range range = next.unfinished(Ranges.Pass.COPY).getFirst();
        Ranges.Chunk read = old.copyOut(range, 100);
        Database mirror = rig.next.getFirst();
        SqlTemplate template = Names.of(Fixtures.DATASET).template();
        mirror.alter(template.fill("SELECT pg_advisory_lock(${holdLock})"));
        CompletableFuture<Boolean> held = CompletableFuture.supplyAsync(
                () -> rig.side(false).copies().copyIn(range, read), Thread.ofVirtual()::start);
        while (!held.isDone()
                && mirror.texts(
                                "SELECT 1 FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND locktype = 'advisory' AND NOT granted")
                        .isEmpty()) {
            Thread.sleep(5);
        }

        Rig.served(rig.wrapped(write));
        mirror.alter(template.fill("SELECT pg_advisory_unlock(${holdLock})"));

        assertThatThrownBy(held::join).hasMessageContaining("a newer record has landed");
        while (!copies(rig.side(false).copies(), range, read)) {
            Thread.sleep(5);
        }
        assertStoresAgree();
        assertThat(rig.fill().faults()).isEmpty();
    }

    /** The test plays a chunk, which has inserted a record and has yet to take the link's lock. */
    @Test
    void aCourierThatMeetsAChunksRowLetsItCommitAndThenWritesOverIt() throws Exception {
        adopt(OWN_KEY).start();
        Database mirror = rig.next.getFirst();
        SqlTemplate template = Names.of(Fixtures.DATASET).template();
        mirror.alter("BEGIN; SET LOCAL switchback.storing = 0; INSERT INTO boxes VALUES (1, 'l1', 'v7')");
        CompletableFuture<DataReply> write = CompletableFuture.supplyAsync(
                () -> rig.send(Kind.PATCH, "1", "{\"note\": \"v8\"}"), Thread.ofVirtual()::start);
        while (!write.isDone()
                && mirror.texts(
                                "SELECT 1 FROM pg_locks WHERE transactionid = pg_current_xact_id()::xid AND NOT granted")
                        .isEmpty()) {
            Thread.sleep(1);
        }

        // Less than the server takes to find a deadlock.
        mirror.alter(template.fill("SET LOCAL lock_timeout = '900ms'; SELECT ${code}.lock_link(0); COMMIT"));

        Rig.served(write.join());
        assertThat(mirror.texts("SELECT note FROM boxes WHERE id = 1")).containsExactly("v8");
        assertThat(rig.fill().faults()).isEmpty();
        assertStoresAgree();
    }

    /** The agent passes over their errors, so nothing else would show one. */
    @Test
    void warmingSucceedsInBothStoresAndChangesNothing() throws SQLException {
        List<String> before = adopt(OWN_KEY).start().fill().old.rowsOf(TABLES);
        SqlTemplate template = Names.of(Fixtures.DATASET).template();
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            store.alter(template.fill("BEGIN; SELECT ${sql}.warm()"));
            assertThat(store.texts(
                            "SELECT locktype FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory'"))
                    .isEmpty();
            store.alter(template.fill("SELECT ${code}.warm_traffic(0), ${code}.warm_courier(0)"));
            assertThat(
                            store.texts(
                                    "SELECT relname FROM pg_stat_xact_user_tables WHERE n_tup_ins + n_tup_upd + n_tup_del > 0 AND schemaname <> 'public'"))
                    .isEmpty();
            store.alter("COMMIT");
            assertThat(store.rowsOf(TABLES)).isEqualTo(before);
        }
    }

    private static boolean copies(Copies into, Ranges.Range range, Ranges.Chunk chunk) {
        try {
            return into.copyIn(range, chunk);
        } catch (StoreException e) {
            assertThat(e.kind()).isEqualTo(StoreException.Kind.CONTENDED);
            return false;
        }
    }

    @Test
    void rowsThatARecordCannotTellAreMisfitsUntilTheyAreMended() throws SQLException {
        adopt(
                "UPDATE parts SET spec = '{\"a\":1}' WHERE box = 1; UPDATE parts SET extra = 'null' WHERE box = 2; DELETE FROM boxes WHERE id = 3");
        rig.designingWithout("whole_rows").start().fill().old.write("UPDATE parts SET spec = ' 1' WHERE box = 4");
        List<String> before = rig.old.rowsOf(TABLES);

        assertThat(rig.newRows(TABLES)).allMatch(row -> row.contains("(5,"));
        assertThat(rig.verify().faultyKeys("misfits")).containsExactly("1", "2", "3", "4");
        assertThat(rig.faultyKeys("differences")).isEmpty();
        assertThat(rig.repair(MigrationOrders.RepairSource.NEW).old.rowsOf(TABLES))
                .isEqualTo(before);

        rig.old.write("UPDATE parts SET spec = spec::jsonb, extra = NULL; DELETE FROM parts WHERE box = 3");
        assertStoresAgree();
        assertThat(rig.verify().faults()).isEmpty();
    }

    @Test
    void anEarlierDiskKeepsSuchRowsThoughTheMisfitsLackThem() throws SQLException {
        adopt("UPDATE parts SET spec = '{\"a\":1}' WHERE box = 1; DELETE FROM boxes WHERE id = 3");
        Database.Backup backup = rig.backUp(rig.old);
        List<String> before = rig.old.rowsOf(TABLES);
        rig.designingWithout("whole_rows").start().fill().awaitMark();
        assertThat(rig.verify().faultyKeys("misfits")).containsExactly("1", "3");

        assertThat(rig.restore(backup).old.rowsOf(TABLES)).isEqualTo(before);
    }

    @Test
    void rowsWithNoRootAreMisfitsUntilTheyAreMended() throws SQLException {
        adopt("DELETE FROM boxes WHERE id = 3");
        rig.start().fill().old.write("DELETE FROM boxes WHERE id = 4");
        List<String> before = rig.old.rowsOf(TABLES);

        assertThat(rig.verify().faultyKeys("misfits")).containsExactly("3", "4");
        assertThat(rig.faultyKeys("differences")).isEmpty();
        assertThat(rig.repair(MigrationOrders.RepairSource.NEW).old.rowsOf(TABLES))
                .isEqualTo(before);

        rig.old.write("DELETE FROM parts WHERE box IN (3, 4)");
        assertStoresAgree();
        assertThat(rig.verify().faults()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE parts SET spec = '{\"a\":1}' WHERE box = 1",
                "UPDATE parts SET extra = 'null' WHERE box = 1"
            })
    void afterCutoverValuesThatJsonbCannotTellAreRefusedWhereRowsTravelThatWay(String write) throws SQLException {
        adopt("").designingWithout("whole_rows");
        assertRefusedAfterCutover(write);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM boxes WHERE id = 1", SWAP + "; INSERT INTO parts VALUES (9, 1)"})
    void afterCutoverRowsWithNoRootAreRefused(String write) throws SQLException {
        adopt("");
        assertRefusedAfterCutover(write);
    }

    private void assertRefusedAfterCutover(String write) throws SQLException {
        List<String> before = rig.start().fill().cutOver().old.rowsOf(TABLES);

        assertThat(rig.wrapped(write).toString()).contains("422", "misfit");

        assertThat(rig.newRows(TABLES)).isEqualTo(before);
        assertStoresAgree();
    }

    @Test
    void uniqueValuesCanBeSwappedInEitherStore() throws SQLException {
        adopt(OWN_KEY).start().fill().old.write(SWAP);
        assertStoresAgree();

        Rig.served(rig.cutOver().wrapped(SWAP));

        assertStoresAgree();
        assertThat(rig.old.texts("SELECT label FROM boxes WHERE id = 1")).containsExactly("l1");
    }

    @Test
    void aSwapNeverSetsOffADeleteActionInATableThatStays() throws SQLException {
        adopt("""
                CREATE TABLE labels (box integer REFERENCES boxes ON DELETE CASCADE); INSERT INTO labels VALUES (1);
                CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
                CREATE TRIGGER swapping AFTER UPDATE ON boxes FOR EACH ROW WHEN (NEW.id = 5) EXECUTE FUNCTION swap()""".formatted(SWAP));

        // The old store goes through statements one by one, so only a swap within one needs the rows replaced.
        assertThat(rig.start()
                        .fill()
                        .cutOver()
                        .wrapped("UPDATE boxes SET note = '' WHERE id = 5")
                        .toString())
                .contains("422", "misfit");
        Rig.served(rig.wrapped(SWAP));

        assertStoresAgree();
        assertThat(rig.old.texts("TABLE labels")).containsExactly("1");
    }

    @Test
    void aMisfitThatOnlyCameTooEarlyClearsAtTheNextVerification() throws SQLException {
        adopt("").start().fill();
        rig.next.getFirst().alter("ALTER TABLE boxes ADD CONSTRAINT in_the_way CHECK (note IS NULL)");
        String version = Rig.served(rig.send(Kind.PATCH, "1", "{\"note\": \"x\"}"))
                .getFirst()
                .version()
                .toString();
        rig.awaitFault("misfits").next.getFirst().alter("ALTER TABLE boxes DROP CONSTRAINT in_the_way");

        assertThat(rig.verify().faults()).isEmpty();
        assertStoresAgree();
        assertThat(Rig.served(rig.send(Kind.GET, "1", null)).getFirst().version())
                .hasToString(version);
    }

    @Test
    void aChunkWithAMisfitKeepsItsOtherRecords() throws SQLException {
        adopt("UPDATE boxes SET note = 'bad' WHERE id = 2").start();
        rig.next.getFirst().alter("ALTER TABLE boxes ADD CHECK (note <> 'bad')");

        assertThat(rig.fill().faultyKeys("misfits")).containsExactly("2");
        assertThat(rig.newRows(TABLES)).hasSize(8);
    }

    @Test
    void aRoutedWriteGoesAheadOfABacklog() throws Exception {
        // A smaller transaction would travel whole.
        adopt("INSERT INTO boxes SELECT generate_series(6, 20001)").start().fill();
        // With its entries never cleared, the backlog never ends.
        String outbox = Names.of(Fixtures.DATASET).move() + ".outbox";
        rig.old.alter(
                "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER keep BEFORE DELETE ON "
                        + outbox + " FOR EACH ROW EXECUTE FUNCTION keep()");
        rig.old.write("UPDATE boxes SET note = 'bulk'");

        Rig.served(rig.send(Kind.PATCH, "3000", "{\"note\": \"routed\"}"));

        assertThat(rig.next.getFirst().texts("SELECT note FROM boxes WHERE id IN (2999, 3000) ORDER BY id"))
                .containsExactly(null, "routed");
        rig.old.alter("CREATE OR REPLACE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'");
        assertStoresAgree();
    }

    @Test
    void butOneWhoseTriggerWritesAnotherRecordWaitsForAllOfIt() throws Exception {
        adopt("""
                INSERT INTO boxes SELECT generate_series(6, 20000);
                CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE boxes SET note = NEW.note WHERE id = 19998; RETURN NULL; END';
                CREATE TRIGGER copy AFTER UPDATE ON boxes FOR EACH ROW WHEN (NEW.id = 19999) EXECUTE FUNCTION copy()""").start().fill();
        for (List<String> keys : List.of(List.of("19999"), List.of("19999", "20000"))) {
            rig.old.write("UPDATE boxes SET note = concat(note, '.') WHERE id < 19000");
            String note = "of " + keys.size();

            DataReply reply = rig.batch(keys.stream()
                    .map(key -> rig.operation(Kind.PATCH, List.of(key), "{\"note\": \"" + note + "\"}"))
                    .toList());

            if (reply instanceof DataReply.Served) {
                assertThat(rig.next.getFirst().texts("SELECT note FROM boxes WHERE id = 19998"))
                        .containsExactly(note);
            } else {
                assertThat(reply.toString()).contains("504");
            }
            rig.awaitEntries(0);
        }
    }

    @Test
    void largeValuesTravelInSmallParcels() throws SQLException {
        adopt(
                        "ALTER TABLE boxes ALTER note SET STORAGE EXTERNAL; INSERT INTO boxes SELECT i, i, repeat(md5(i::text), 10000) FROM generate_series(6, 45) i")
                .start();
        Ranges.Range all = new Ranges.Range(0, null, null, 0, 0, Epoch.NONE);

        assertThat(rig.side(true).copies().copyOut(all, 1000).parcel().size()).isBetween(6, 15);
        assertThat(rig.fill().faults()).isEmpty();
        rig.old.write("UPDATE boxes SET note = note || '.'");
        assertStoresAgree();
    }

    @ParameterizedTest
    @CsvSource({
        "false, OLD, l1",
        "false, NEW, tampered",
        "true, OLD, l1",
        "true, NEW, tampered",
        "true, AUTHORITY, tampered"
    })
    void aDisabledTriggerVoidsTheVerdictAndRepairMendsWhatItHid(
            boolean cutOver, MigrationOrders.RepairSource right, String label) throws SQLException {
        adopt("").start().fill();
        if (cutOver) {
            rig.cutOver();
        }
        rig.next
                .getFirst()
                .alter("ALTER TABLE boxes DISABLE TRIGGER USER; UPDATE boxes SET label = 'tampered' WHERE id = 1");

        assertThat(rig.awaitFault("verdict_void").verify().faultyKeys("differences"))
                .containsExactly("1");
        assertThat(rig.repair(right).faults()).isEmpty();
        assertStoresAgree();
        assertThat(rig.old.texts("SELECT label FROM boxes WHERE id = 1")).containsExactly(label);
    }

    @Test
    void aRepairThatTheOldStoreRefusesStaysADifferenceAndHoldsUpNoOther() throws SQLException {
        Database next = adopt(STAYING_KEY).start().fill().cutOver().next.getFirst();
        next.alter("""
                ALTER TABLE boxes DISABLE TRIGGER USER;
                UPDATE boxes SET note = CASE id WHEN 2 THEN 'unknown' ELSE 'known' END WHERE id <= 3""");
        rig.awaitFault("verdict_void").verify();

        assertThat(rig.repair(MigrationOrders.RepairSource.AUTHORITY).faultyKeys("differences"))
                .containsExactly("2");

        assertThat(rig.old.texts("SELECT id FROM boxes WHERE note = 'known' ORDER BY 1"))
                .containsExactly("1", "3");
    }

    @Test
    void awkwardTextsAreCopiedExactlyAndAnyChangeToThemIsFound() throws SQLException {
        adopt("""
                UPDATE boxes SET label = NULL, note = '' WHERE id = 1;
                UPDATE boxes SET label = ')"(', note = ')' WHERE id = 2;
                UPDATE boxes SET label = '(', note = ')""(\\' WHERE id = 3""");
        rig.start().fill();
        assertStoresAgree();

        for (String change : List.of("label = '', note = NULL", "label = NULL, note = NULL", "note = ' '")) {
            rig.next
                    .getFirst()
                    .alter("BEGIN; SET LOCAL switchback.storing = 0; UPDATE boxes SET " + change
                            + " WHERE id = 1; COMMIT");
            assertThat(rig.verify().faultyKeys("differences")).containsExactly("1");
        }
    }

    @Test
    void anAddedColumnIsNeverDropped() throws SQLException {
        adopt("").start().fill().cutOver();
        rig.old.alter("ALTER TABLE boxes ADD colour text DEFAULT 'red'");
        rig.awaitFault("schema_changed");

        // As if the column had come just after the gate.
        rig.beginContract().awaitWaiting("a column that the move does not know");

        rig.old.alter("SET switchback.stale_reads = on");
        assertThat(rig.old.texts("SELECT DISTINCT colour FROM boxes")).containsExactly("red");
        rig.old.alter("ALTER TABLE boxes DROP colour");
        assertThat(rig.contract().old.tables()).doesNotContain("boxes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
    void anOldSnapshotIsToldToRetryAndNeverWritesPastTheFence(String isolation) throws SQLException {
        adopt("");
        String begin = "ROLLBACK; BEGIN ISOLATION LEVEL " + isolation + "; SELECT 1";
        String write = "UPDATE boxes SET note = concat(note, 'x') WHERE id = 1; COMMIT";
        rig.old.write(begin);
        rig.start().fill();
        assertThatThrownBy(() -> rig.old.write(write)).hasFieldOrPropertyWithValue("SQLState", "40001");
        rig.old.write(begin + ";" + write);
        rig.old.write(begin);
        rig.cutOver();

        assertThatThrownBy(() -> rig.old.write(write)).hasFieldOrPropertyWithValue("SQLState", "40001");
        assertStoresAgree();
        assertThat(rig.old.texts("SELECT note FROM boxes WHERE id = 1")).containsExactly("x");
    }

    @Test
    void aDeferredKeyToATableThatStaysIsEnforcedAfterCutover() throws SQLException {
        adopt(STAYING_KEY).start().fill().cutOver();

        Rig.served(rig.send(Kind.PATCH, "1", "{\"note\": \"known\"}"));
        assertThat(rig.send(Kind.PATCH, "1", "{\"note\": \"unknown\"}").toString())
                .contains("422", "misfit");

        assertThat(Rig.served(rig.send(Kind.GET, "1", null)).getFirst().record())
                .contains("\"known\"");
        assertStoresAgree();
    }

    @Test
    void aWriteThatTheOldStoreWouldRejectLeavesNothingForItsReadmit() throws SQLException {
        writeAndRestartTheOldStore();
        assertThatThrownBy(() -> rig.wrapped("UPDATE boxes SET note = 'unknown' WHERE id = 1"))
                .hasMessageContaining("restarted");

        rig.readmit().awaitRoutes();

        assertStoresAgree();
        assertThat(rig.old.texts("SELECT note FROM boxes WHERE id = 1")).containsExactly("known");
    }

    @Test
    void aReadmitWaitsForAnOldStoreThatCannotTakeBackAnAcknowledgedWrite() throws SQLException {
        writeAndRestartTheOldStore();
        rig.old.alter(Names.of(Fixtures.DATASET).template().fill("""
                BEGIN; SET LOCAL switchback.storing = 0; UPDATE boxes SET note = NULL; DELETE FROM notes;
                DELETE FROM ${state}.versions; DELETE FROM ${move}.marks; COMMIT"""));

        rig.readmit().awaitWaiting("cannot take back record 1");
        rig.old.alter("INSERT INTO notes VALUES ('known')");

        rig.awaitRoutes();
        assertStoresAgree();
    }

    private void writeAndRestartTheOldStore() throws SQLException {
        adopt(STAYING_KEY).start().fill().cutOver();
        Rig.served(rig.send(Kind.PATCH, "1", "{\"note\": \"known\"}"));
        rig.forgetTheOldRun();
    }

    @Test
    void aWiderKeyAndANormalizedArrayMove() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE posts (id integer PRIMARY KEY, tags text[] NOT NULL); INSERT INTO posts VALUES (1, '{b,a}'), (2, '{}')",
                Json.MAPPER.readTree("{\"posts\": [\"id\"]}"));
        rig.start(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE articles (id bigint PRIMARY KEY); CREATE TABLE tags (id bigint REFERENCES articles, tag text, PRIMARY KEY (id, tag))",
                 "tables": {"articles": {"record_key": ["id"]}, "tags": {"record_key": ["id"], "rows": "SELECT id, unnest(tags) AS tag FROM record"}},
                 "record": "SELECT id, ARRAY(SELECT tag FROM tags WHERE id = a.id ORDER BY 1) AS tags FROM articles a",
                 "normalize": "SELECT id, ARRAY(SELECT unnest(tags) ORDER BY 1) AS tags FROM record"}"""), 1, null);
        rig.fill().cutOver();
        String wide = "2147483648";

        Rig.served(rig.send(Kind.PUT, "3", "{\"tags\": [\"z\", \"y\"]}"));
        assertThat(rig.send(Kind.PUT, wide, "{\"tags\": []}").toString()).contains("422");
        assertThat(rig.verify().faults()).isEmpty();
        Rig.served(rig.contract().send(Kind.PUT, wide, "{\"tags\": []}"));
    }

    private void assertStoresAgree() throws SQLException {
        assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
    }
}
