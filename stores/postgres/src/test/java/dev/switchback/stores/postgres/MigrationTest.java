package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.AddedColumns;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** What the ladder cannot show, because here the migration is meant to make a difference. */
class MigrationTest {
    private static final String SPLIT = "json-to-table";
    private static final String WIDEN = "serial-to-bigint";
    private static final String TWO_MONTHS = "[{\"month\": \"02\", \"gross\": 2}, {\"month\": \"01\", \"gross\": 1}]";

    private Rig rig;

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    private void adopt(String name, String setup) throws SQLException {
        rig = Rig.ofCase(name);
        rig.database.alter(setup);
        rig.adopt();
    }

    /** A case's plan with other values for some fields, given as name, value, name, value. */
    private static Plan planOf(String name, String... changes) {
        ObjectNode to = Fixtures.yaml("cases/" + name + "/plan.yaml").get("to").asObject();
        for (int i = 0; i < changes.length; i += 2) {
            to.put(changes[i], changes[i + 1]);
        }
        return Fixtures.plan(to);
    }

    @Test
    void aMisfitFailsNoWriteAndClearsWhenCorrected() throws SQLException {
        adopt(
                SPLIT,
                "UPDATE staff SET pay = '{}' WHERE id = 1; UPDATE staff SET pay = '" + TWO_MONTHS + "' WHERE id = 2");
        rig.expand(planOf(SPLIT));
        rig.database.write("UPDATE staff SET pay = '[{\"month\": \"01\", \"gross\": \"lots\"}]' WHERE id = 3");
        rig.copy().verify().put("4", "{\"name\": \"n\", \"pay\": [{\"month\": \"01\"}]}");
        assertThat(rig.faultyKeys("misfits")).containsExactly("1", "2", "3", "4");
        assertThat(rig.database.texts("SELECT month FROM slips WHERE staff_id BETWEEN 1 AND 4"))
                .isEmpty();
        rig.database.write("UPDATE staff SET pay = '[]' WHERE id < 4; DELETE FROM staff WHERE id = 4");
        rig.cutOver();
    }

    @Test
    void verificationEndsThoughInsertsOutnumberItsChunks() throws SQLException {
        adopt(SPLIT, "");
        rig.expand(planOf(SPLIT)).copy();
        AtomicInteger lastId = new AtomicInteger(10_000);
        rig.repair(null, () -> {
            assertThat(lastId.get()).as("the round has ended").isLessThan(12_000);
            for (int i = 0; i < 5; i++) {
                rig.put(Integer.toString(lastId.incrementAndGet()), "{\"name\": \"n\", \"pay\": []}");
            }
        });
        assertThat(rig.mirror().faults()).isEmpty();
    }

    @Test
    void anErrorThatAUsersTriggerInventsIsARefusal() throws SQLException {
        adopt(SPLIT, """
     CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE 'U0001'; END $$;
     CREATE TRIGGER veto BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION veto()""");
        assertThatThrownBy(() -> rig.patch("1", "{\"name\": \"other\"}"))
                .hasFieldOrPropertyWithValue("kind", StoreException.Kind.REJECTED);
    }

    @Test
    void newTablesAreClosedBeforeMirroringStarts() throws Exception {
        adopt(SPLIT, "");
        // Expand's second transaction fails, as if its agent had died after the first.
        rig.database.alter("ALTER TABLE switchback_things.mirror ADD CONSTRAINT held CHECK (false)");
        assertThatThrownBy(() -> rig.expand(planOf(SPLIT))).hasMessageContaining("held");

        assertThatThrownBy(() -> rig.database.write("INSERT INTO slips (staff_id, month, gross) VALUES (1, '12', 1)"))
                .hasFieldOrPropertyWithValue("SQLState", "55000");

        assertThat(rig.discard().database.tables()).doesNotContain("public.slips");
    }

    @Test
    void aMisfitMayHoldJsonThatJsonbCannot() throws SQLException {
        adopt("vertical-split", "");
        rig.expand(planOf(
                "vertical-split",
                "create",
                "CREATE TABLE profiles (user_id uuid PRIMARY KEY, bio varchar(3), settings json)"));
        rig.database.write("UPDATE users SET bio = 'too long', settings = '\"\\u0000\"' WHERE email = '1@x'");
        assertThat(rig.faultyKeys("misfits")).hasSize(1);
    }

    @Test
    void rowsThatBreakANewKeyAreMisfits() throws SQLException {
        adopt(WIDEN, """
                ALTER TABLE orders DROP CONSTRAINT orders_customer_fkey;
                UPDATE orders SET customer = 9 WHERE id = 1; UPDATE orders SET note = 'n2' WHERE id = 3""");
        rig.expand(
                planOf(
                        WIDEN,
                        "create",
                        "CREATE TABLE purchases (id bigint PRIMARY KEY, customer integer REFERENCES customers, note text UNIQUE)"));
        rig.copy().verify().database.write("UPDATE orders SET customer = 8 WHERE id = 5");
        assertThat(rig.faultyKeys("misfits")).containsExactly("1", "3", "5");
        rig.database.write("INSERT INTO customers VALUES (8), (9); DELETE FROM orders WHERE id = 2");
        rig.repair(RepairSource.AUTHORITY).cutOver();
        assertThat(rig.database.rowsOf(List.of("purchases"))).hasSize(4);
    }

    @Test
    void oldRowsOfNoRecordBlockCutover() throws SQLException {
        adopt(
                "child-into-column",
                "ALTER TABLE tags DROP CONSTRAINT tags_slug_fkey; INSERT INTO tags VALUES ('gone', 'x')");
        assertThat(rig.expand(planOf("child-into-column")).copy().verify().faultyKeys("misfits"))
                .containsExactly("gone");
    }

    @Test
    void aJsonNullThatTheRecordWouldLoseIsAMisfit() throws SQLException {
        adopt("child-into-column", "ALTER TABLE tags ADD extra jsonb; UPDATE tags SET extra = 'null' WHERE slug = 'a'");
        rig.expand(Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE articles (slug text COLLATE \\"en-x-icu\\" PRIMARY KEY, title text, tags jsonb)",
                 "tables": {"articles": {"record_key": ["slug"]}}, "record": "TABLE articles"}""")));
        rig.copy().verify().database.write("UPDATE tags SET extra = 'null' WHERE slug = 'B'");
        assertThat(rig.faultyKeys("misfits")).containsExactly("a", "B");
    }

    @Test
    void theMirrorNeverCascadesIntoATableThatRefersToANewOne() throws SQLException {
        adopt(SPLIT, "");
        rig.expand(planOf(SPLIT)).copy().database.alter("""
                CREATE TABLE queries (staff_id bigint, month text, FOREIGN KEY (staff_id, month) REFERENCES slips ON DELETE CASCADE);
                INSERT INTO queries VALUES (1, '01')""");
        for (String write :
                List.of("UPDATE staff SET id = 70 WHERE id = 1", "UPDATE staff SET pay = '{}' WHERE id = 1")) {
            assertThatThrownBy(() -> rig.database.write(write)).hasMessageContaining("queries_staff_id_month_fkey");
        }
    }

    @Test
    void theNewTablesAreClosedUntilCutover() throws SQLException {
        adopt(SPLIT, "");
        rig.expand(planOf(SPLIT));
        assertThatThrownBy(() -> rig.database.write("INSERT INTO slips VALUES (1, '09', 1)"))
                .hasMessageContaining("closed");
        rig.copy().verify();
        for (String write :
                List.of("INSERT INTO slips VALUES (1, '09', 1)", "UPDATE slips SET gross = 0", "DELETE FROM slips")) {
            assertThatThrownBy(() -> rig.database.write(write)).hasMessageContaining("closed");
        }
    }

    @Test
    void verifyFindsWhatSlippedPastTheTriggersAndRepairMendsIt() throws SQLException {
        adopt(WIDEN, "");
        rig.expand(planOf(WIDEN)).copy().database.alter("""
                ALTER TABLE purchases DISABLE TRIGGER USER;
                UPDATE purchases SET note = 'x' WHERE id = 1; DELETE FROM purchases WHERE id = 2; INSERT INTO purchases VALUES (99)""");
        assertThat(rig.verify().faultyKeys("differences")).containsExactly("1", "2", "99");
        Map<List<String>, String> before = rig.records();
        assertThat(rig.repair(RepairSource.AUTHORITY).cutOver().records()).isEqualTo(before);
    }

    @Test
    void aWideKeyIsRefusedUntilContract() throws SQLException {
        adopt(WIDEN, "SELECT setval('orders_id_seq', 2147483647)");
        rig.migrate(planOf(WIDEN));
        assertThatThrownBy(() -> rig.put("2147483649", "{}")).hasMessageContaining("out of range");
        rig.verify().contract().put("2147483649", "{}");
        rig.database.write("INSERT INTO purchases (note) VALUES ('drawn')");
        assertThat(rig.get("2147483648").record()).contains("drawn");
        assertThat(rig.records()).containsKey(List.of("2147483649"));
    }

    @Test
    void anIdentityGoesPastItsOldLimitAfterContract() throws SQLException {
        adopt("identity-to-bigint", "SELECT setval('tickets_id_seq', 2147483646)");
        rig.migrate(planOf("identity-to-bigint"))
                .contract()
                .database
                .write("INSERT INTO cases (title) VALUES ('drawn')");
        assertThat(rig.get("2147483651").record()).contains("DRAWN");
    }

    @Test
    void normalizeLetsOrderAndNullDiffer() throws SQLException {
        adopt(
                SPLIT,
                "ALTER TABLE staff ALTER pay DROP NOT NULL, ALTER pay DROP DEFAULT; UPDATE staff SET pay = '"
                        + TWO_MONTHS + "'");
        rig.migrate(
                planOf(
                        SPLIT,
                        "normalize",
                        "SELECT id, name, (SELECT jsonb_agg(e ORDER BY e ->> 'month') FROM jsonb_array_elements(pay) e) AS pay FROM record"));
        rig.database.write("INSERT INTO staff (id, name) VALUES (50, 'new'); INSERT INTO slips VALUES (50, '01', 1)");
        rig.put("51", "{\"name\": \"routed\", \"pay\": " + TWO_MONTHS + "}");
        assertThat(rig.verify().mirror().faults()).isEmpty();
        rig.contract().put("52", "{\"name\": \"late\", \"pay\": " + TWO_MONTHS + "}");
        rig.put("53", "{\"name\": \"bare\"}");
        assertThat(rig.database.texts("SELECT count(*) FROM slips WHERE staff_id >= 50"))
                .containsExactly("5");
    }

    private static Plan withAddedColumns() {
        return planOf(
                WIDEN,
                "add",
                "ALTER TABLE orders ADD gift boolean NOT NULL DEFAULT false, ADD wish text",
                "create",
                "CREATE TABLE purchases (id bigint PRIMARY KEY, customer integer, note text, gift boolean NOT NULL, wish text)");
    }

    @Test
    void addedColumnsThatHoldNothingGoWithTheMigration() throws SQLException {
        rig = Rig.ofCase(WIDEN);
        List<String> found = rig.database.schema();
        rig.adopt().migrate(withAddedColumns()).database.write("UPDATE purchases SET note = 'changed'");
        assertThat(rig.discard().get("1").record()).contains("changed").doesNotContain("gift");
        assertThat(rig.release().database.schema()).isEqualTo(found);
    }

    @Test
    void anAddedColumnThatHoldsDataStays() throws SQLException {
        adopt(WIDEN, "");
        rig.migrate(withAddedColumns()).database.write("UPDATE purchases SET wish = 'blue' WHERE id = 1");
        assertThat(rig.discard().get("1").record()).contains("blue").doesNotContain("gift");
        assertThat(rig.patch("2", "{\"wish\": \"red\"}").record()).contains("red");
    }

    @Test
    void aRemovalThatWakesLateDoesNotSealTheColumnsOfTheNextMigration() throws SQLException {
        adopt(WIDEN, "");
        Installed first =
                rig.expand(withAddedColumns()).datasetShard().installed().orElseThrow();
        rig.discard().migrate(withAddedColumns());

        List<DropTarget> sealed = new AddedColumns(rig.datasetShard(), first, Rig.PATIENT)
                .sealUnused(first.expansion().addedColumns());

        assertThat(rig.patch("2", "{\"wish\": \"red\"}").record()).contains("red");
        assertThat(sealed).isEmpty();
    }

    @Test
    void aLookThatGetsNoReplyGivesUp() throws SQLException {
        adopt(WIDEN, "");
        rig.expand(planOf(WIDEN));
        rig.database.alter("BEGIN; LOCK TABLE " + rig.datasetShard().names().state() + ".fences");

        assertThatThrownBy(rig::mirror).hasMessageContaining("the connection to the shard broke");

        rig.database.alter("ROLLBACK");
        assertThat(rig.mirror().copied()).isFalse();
    }

    @Test
    void columnsCannotBeDroppedOrRetypedUnderAMigration() throws SQLException {
        adopt(WIDEN, "");
        rig.migrate(planOf(WIDEN));
        for (String change : List.of("orders ALTER note TYPE text", "orders DROP note", "purchases DROP note")) {
            assertThatThrownBy(() -> rig.database.alter("ALTER TABLE " + change))
                    .hasMessageContainingAll("reshape", "wait");
        }
    }

    @Test
    void aColumnAddedUnderAMigrationStopsContractAndNoWrite() throws SQLException {
        adopt(WIDEN, "");
        rig.migrate(planOf(WIDEN)).database.alter("ALTER TABLE orders ADD late text; UPDATE orders SET late = 'kept'");
        rig.database.write("UPDATE purchases SET note = 'changed'");
        assertThat(rig.mirror().faults()).extracting(Blocker::code).containsExactly("schema_changed");
        assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");
        assertThat(rig.discard().get("1").record()).contains("kept", "changed");
    }

    @Test
    void whatDependsOnTheOldTablesStopsContract() throws SQLException {
        adopt(
                WIDEN,
                "CREATE VIEW report AS TABLE orders; CREATE TABLE refunds (id integer REFERENCES orders ON DELETE CASCADE); INSERT INTO refunds VALUES (1)");
        rig.migrate(planOf(WIDEN));
        assertThatThrownBy(() -> rig.database.write("UPDATE purchases SET id = 70 WHERE id = 1"))
                .hasMessageContaining("refunds_id_fkey");
        assertThatThrownBy(rig::contract).hasMessageContainingAll("view report", "refunds_id_fkey");
        rig.database.alter(
                "DROP VIEW report; ALTER TABLE refunds DROP CONSTRAINT refunds_id_fkey, ADD FOREIGN KEY (id) REFERENCES purchases ON DELETE CASCADE");
        assertThatThrownBy(() -> rig.database.write("UPDATE orders SET id = 70 WHERE id = 1"))
                .hasMessageContaining("refunds_id_fkey");
        assertThat(rig.verify().contract().database.rowsOf(List.of("refunds"))).hasSize(1);
    }

    @Test
    void aTriggerOnTheNewTableMayWriteTheSharedOne() throws SQLException {
        adopt(SPLIT, "");
        rig.migrate(planOf(SPLIT)).database.alter("""
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN UPDATE staff SET name = 'touched' WHERE id = NEW.staff_id; RETURN NULL; END $$;
                CREATE TRIGGER touch AFTER INSERT ON slips FOR EACH ROW EXECUTE FUNCTION touch();
                CREATE TABLE inbox (id bigint);
                CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN INSERT INTO slips VALUES (NEW.id, '09', 99); RETURN NULL; END $$;
                CREATE TRIGGER pay AFTER INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION pay()""");
        rig.database.write("INSERT INTO slips VALUES (1, '09', 99)");
        rig.database.write("INSERT INTO inbox VALUES (2)");

        assertThat(rig.database.texts(
                        "SELECT id FROM staff WHERE name = 'touched' AND pay @> '[{\"gross\": 99}]' ORDER BY id"))
                .containsExactly("1", "2");
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    @Test
    void aTriggerOnAnOldChildMayWriteItsRoot() throws SQLException {
        adopt("child-into-column", """
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN UPDATE posts SET title = title WHERE slug = coalesce(NEW.slug, OLD.slug); RETURN NULL; END $$;
                CREATE TRIGGER touch AFTER INSERT OR DELETE ON tags FOR EACH ROW EXECUTE FUNCTION touch()""");
        rig.migrate(planOf("child-into-column"))
                .database
                .write("UPDATE articles SET labels = '{p,y}' WHERE slug = 'a'");
        rig.patch("B", "{\"tags\": [{\"tag\": \"p\"}]}");
        assertThat(rig.database.texts("SELECT slug || tag FROM tags WHERE slug IN ('a', 'B') ORDER BY slug, tag"))
                .containsExactly("ap", "ay", "Bp");
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    @Test
    void aRenamedColumnLeavesAWayOut() throws SQLException {
        adopt(WIDEN, "");
        rig.migrate(planOf(WIDEN)).database.alter("ALTER TABLE orders RENAME note TO remark");
        assertThat(rig.mirror().faults()).extracting(Blocker::code).containsExactly("schema_changed");
        assertThat(rig.discard().get("1").record()).contains("remark");
    }

    @Test
    void writersOfBothLayoutsLoseNoUpdateOfOneRow() throws Exception {
        adopt(SPLIT, "");
        rig.migrate(planOf(SPLIT));
        String oldSide =
                "UPDATE staff SET pay = jsonb_set(pay, '{0,gross}', to_jsonb((pay #> '{0,gross}')::numeric + 1)) WHERE id = 1";
        String newSide = "UPDATE slips SET gross = gross + 1 WHERE (staff_id, month) = (1, '01')";
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var writer : threads.invokeAll(
                    Stream.of(oldSide, newSide, newSide).map(this::tenTimes).toList())) {
                writer.get();
            }
        }
        assertThat(rig.get("1").record()).contains("31.10");
        assertThat(rig.verify().mirror().faults()).isEmpty();
    }

    private Callable<Void> tenTimes(String sql) {
        return () -> {
            try (Connection connection = rig.database.connectApplication()) {
                for (int done = 0; done < 10; ) {
                    try {
                        Database.execute(connection, sql);
                        done++;
                    } catch (SQLException e) {
                        assertThat(e.getSQLState()).isIn("40001", "40P01");
                    }
                }
            }
            return null;
        };
    }

    @Test
    void aRepeatableReadWriterCannotWritePastTheCopy() throws SQLException {
        adopt(SPLIT, "");
        rig.expand(planOf(SPLIT));
        try (Connection writer = rig.database.connectApplication()) {
            Database.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.copy();
            assertThatThrownBy(() -> Database.execute(writer, "UPDATE staff SET pay = '[]' WHERE id = 1"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
        }
    }
}
