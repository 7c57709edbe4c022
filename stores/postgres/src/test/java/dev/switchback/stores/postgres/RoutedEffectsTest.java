package dev.switchback.stores.postgres;

import static dev.switchback.protocol.data.Operation.Kind.DELETE;
import static dev.switchback.protocol.data.Operation.Kind.PATCH;
import static dev.switchback.protocol.data.Operation.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The user's triggers and keys do to a routed write what they would do to the SQL that one would write by hand. */
class RoutedEffectsTest {
    private static final String ORDERS = """
            CREATE TABLE orders (id int PRIMARY KEY, note text, total int NOT NULL DEFAULT 0, follows int);
            CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE, n int, price int, place int, PRIMARY KEY (order_id, n));
            INSERT INTO orders VALUES (1, 'a', 30, NULL), (2, 'b', 0, 1);
            INSERT INTO lines VALUES (1, 1, 10, 1), (1, 2, 20, 2);
            CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            """;
    private static final String ADD_UP = """
            CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              UPDATE orders SET total = (SELECT coalesce(sum(price), 0) FROM lines WHERE order_id = orders.id)
              WHERE id = coalesce(NEW.order_id, OLD.order_id);
              RETURN NULL; END $$;
            CREATE TRIGGER add_up AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION add_up();
            """;
    private static final String MARK_NOTE = """
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := NEW.note || '!'; RETURN NEW; END $$;
            CREATE TRIGGER mark BEFORE UPDATE OF note ON orders FOR EACH ROW EXECUTE FUNCTION mark();
            """;
    private static final String FIRST_LINE = "\"lines\": [{\"n\": 1, \"price\": 10, \"place\": 1}]";

    /** The functions for one record, and those for a set. */
    enum Form {
        LONE,
        BATCH;

        void patch(Rig rig, String body) {
            Operation patch = write(rig, PATCH, 1, body);
            Rig.served(this == LONE ? rig.group(patch).getFirst() : rig.batch(patch));
        }
    }

    @ParameterizedTest
    @EnumSource
    void whatATriggerWroteStaysUnlessTheRequestChangesThatField(Form form) throws SQLException {
        try (Rig rig = orders(ADD_UP)) {
            form.patch(rig, "{\"note\": \"c\", \"total\": 30, " + FIRST_LINE + "}");
            assertThat(rig.database.texts("SELECT note || total FROM orders WHERE id = 1"))
                    .containsExactly("c10");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aTriggerOnAColumnFiresOnlyIfThatChanges(Form form) throws SQLException {
        try (Rig rig = orders("")) {
            form.patch(rig, "{\"total\": 1, " + FIRST_LINE + "}");
            rig.database.alter(MARK_NOTE);
            form.patch(rig, "{\"total\": 2}");
            assertThat(rig.get("1").record()).contains("\"note\":\"a\"");
            form.patch(rig, "{\"note\": \"c\"}");
            assertThat(rig.get("1").record()).contains("\"note\":\"c!\"");
        }
    }

    @Test
    void soItDoesForTheMirrorOfAWriteToANewTable() throws SQLException {
        try (Rig rig = orders(MARK_NOTE).migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"keep": ["orders", "lines"], "drop_at_contract": ["orders.follows"],
                 "create": "CREATE TABLE links (id int PRIMARY KEY, follows int)",
                 "tables": {"links": {"record_key": ["id"], "rows": "SELECT id, follows FROM record WHERE follows IS NOT NULL"}},
                 "record": "SELECT id, note, total, l.follows FROM orders LEFT JOIN links l USING (id)"}""")))) {
            rig.database.write("INSERT INTO links VALUES (1, 2)");
            rig.database.write("UPDATE links SET follows = 7");
            assertThat(rig.database.texts("SELECT note || follows FROM orders ORDER BY id"))
                    .containsExactly("a7", "b7");
        }
    }

    @ParameterizedTest
    @EnumSource
    void rowsThatChangeInDifferentColumnsAreCheckedTogether(Form form) throws SQLException {
        try (Rig rig = orders(ADD_UP + "ALTER TABLE lines ADD UNIQUE (order_id, place) DEFERRABLE")) {
            form.patch(
                    rig,
                    "{\"lines\": [{\"n\": 1, \"price\": 10, \"place\": 2}, {\"n\": 2, \"price\": 5, \"place\": 1}]}");
            assertThat(
                            rig.database.texts(
                                    "SELECT concat_ws(' ', price, place, total) FROM lines JOIN orders ON id = order_id ORDER BY n"))
                    .containsExactly("10 2 15", "5 1 15");
        }
    }

    @Test
    void aGroupDoesNotUndoWhatOneOfItsWritesSetsOff() throws SQLException {
        try (Rig rig = orders("""
                CREATE FUNCTION count_down() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN UPDATE orders SET total = total - 1 WHERE id = OLD.follows; RETURN NULL; END $$;
                CREATE TRIGGER count_down AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_down()""")) {
            rig.group(write(rig, DELETE, 2, null), write(rig, PATCH, 1, "{\"note\": \"c\"}"));
            assertThat(rig.database.texts("SELECT note || total FROM orders")).containsExactly("c29");
        }
    }

    @Test
    void norDoesItLoseAWriteToAnotherOnesCascade() throws SQLException {
        try (Rig rig = orders("ALTER TABLE orders ADD FOREIGN KEY (follows) REFERENCES orders ON DELETE CASCADE")) {
            rig.group(write(rig, PATCH, 2, "{\"follows\": null}"), write(rig, DELETE, 1, null))
                    .forEach(Rig::served);
            assertThat(rig.database.texts("SELECT id FROM orders")).containsExactly("2");
        }
    }

    @Test
    void aBatchThatIsValidOnlyInAnotherOrderIsRefusedWhole() throws SQLException {
        try (Rig rig = orders("ALTER TABLE orders ADD UNIQUE (note)")) {
            var before = rig.records();
            assertThatThrownBy(() -> Rig.served(rig.batch(
                            write(rig, PUT, 3, "{}"),
                            write(rig, PATCH, 1, "{\"note\": \"b\"}"),
                            write(rig, PATCH, 2, "{\"note\": \"c\"}"))))
                    .hasMessageContaining("orders_note_key");
            assertThat(rig.records()).isEqualTo(before);
        }
    }

    @Test
    void aBatchAppliesInOrder() throws SQLException {
        try (Rig rig = orders("ALTER TABLE orders ADD UNIQUE (note)")) {
            Rig.served(rig.batch(write(rig, PATCH, 2, "{\"note\": \"c\"}"), write(rig, PATCH, 1, "{\"note\": \"b\"}")));
            rig.database.alter("ALTER TABLE orders ADD FOREIGN KEY (follows) REFERENCES orders ON DELETE CASCADE");
            Rig.served(rig.batch(
                    write(rig, PATCH, 1, "{}"),
                    write(rig, DELETE, 1, null),
                    write(rig, PUT, 1, "{}"),
                    write(rig, PUT, 3, "{\"follows\": 1}")));
            assertThat(rig.database.texts("SELECT id FROM orders ORDER BY 1")).containsExactly("1", "3");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWriteOfWhichATriggerCancelsAPartIsRefused(Form form) throws SQLException {
        try (Rig rig = orders("""
                CREATE TRIGGER veto BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION veto();
                CREATE TRIGGER veto BEFORE INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION veto()""")) {
            String both = "{\"n\": 1, \"price\": 10, \"place\": 1}, {\"n\": 2, \"price\": 20, \"place\": 2}";
            for (String body : List.of(
                    "{\"note\": \"c\"}",
                    "{" + FIRST_LINE + "}",
                    "{\"lines\": [" + both + ", {\"n\": 3}]}",
                    "{\"lines\": [{\"n\": 1}, {\"n\": 2}]}")) {
                assertThatThrownBy(() -> form.patch(rig, body), "%s", body)
                        .isInstanceOfSatisfying(
                                StoreException.class, e -> assertThat(e.code()).isEqualTo("invalid_record"));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void anUpdateThatIsDroppedBecauseItsValueIsAlreadyThereIsNotRefused(Form form) throws SQLException {
        try (Rig rig = orders(
                ADD_UP
                        + "CREATE TRIGGER lean BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()")) {
            form.patch(rig, "{\"total\": 10, " + FIRST_LINE + "}");
            assertThat(rig.get("1").record()).contains("\"total\":10");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aTriggerMayAddRowsToItsOwnRecord(Form form) throws SQLException {
        try (Rig rig = orders("""
                CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN INSERT INTO lines VALUES (NEW.id, 9, 1); RETURN NULL; END $$;
                CREATE TRIGGER add_fee AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_fee()""")) {
            form.patch(rig, "{\"note\": \"c\"}");
            assertThat(rig.database.texts("SELECT n FROM lines ORDER BY 1")).containsExactly("1", "2", "9");
        }
    }

    @Test
    void theReplyShowsWhatADeferredTriggerWrote() throws SQLException {
        try (Rig rig = orders(ADD_UP.replace("CREATE TRIGGER", "CREATE CONSTRAINT TRIGGER")
                .replace("FOR EACH ROW", "INITIALLY DEFERRED FOR EACH ROW"))) {
            assertThat(rig.patch("1", "{" + FIRST_LINE + "}")).matches(reply -> isAsStored(reply, rig.get("1")));

            Operation[] emptied = {write(rig, PATCH, 1, "{\"lines\": []}"), write(rig, PATCH, 2, "{" + FIRST_LINE + "}")
            };
            assertThat(Rig.served(rig.batch(emptied)))
                    .satisfiesExactly(
                            first -> assertThat(isAsStored(first, rig.get("1"))).isTrue(),
                            second ->
                                    assertThat(isAsStored(second, rig.get("2"))).isTrue());

            assertThat(rig.group(write(rig, PATCH, 1, "{" + FIRST_LINE + "}"), write(rig, PATCH, 1, "{\"lines\": []}")))
                    .extracting(reply -> Rig.served(reply).getFirst().record())
                    .satisfiesExactly(
                            first -> assertThat(first).contains("\"total\":10"),
                            second -> assertThat(second).contains("\"total\":0"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aStatementTriggerOnAColumnFiresWhateverElseChanges(Form form) throws SQLException {
        try (Rig rig = orders("""
                ALTER TABLE orders ADD FOREIGN KEY (follows) REFERENCES orders;
                ALTER TABLE lines ADD part_of int, ADD FOREIGN KEY (order_id, part_of) REFERENCES lines;
                CREATE TABLE fired (name text);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired VALUES (TG_NAME); RETURN NULL; END';
                CREATE TRIGGER before_price BEFORE UPDATE OF price ON lines EXECUTE FUNCTION note();
                CREATE TRIGGER after_price AFTER UPDATE OF price ON lines EXECUTE FUNCTION note();
                CREATE TRIGGER before_place BEFORE UPDATE OF place ON lines EXECUTE FUNCTION note();
                CREATE TRIGGER after_place AFTER UPDATE OF place ON lines EXECUTE FUNCTION note()""")) {
            form.patch(
                    rig,
                    "{\"lines\": [{\"n\": 1, \"price\": 11, \"place\": 1}, {\"n\": 2, \"price\": 20, \"place\": 3}]}");
            assertThat(rig.database.texts("TABLE fired"))
                    .containsExactlyInAnyOrder("before_price", "after_price", "before_place", "after_place");
        }
    }

    @ParameterizedTest
    @EnumSource
    void anUpdateThatATriggerMakesRedundantIsNotTakenForACancelledOne(Form form) throws SQLException {
        try (Rig rig = orders("""
                CREATE FUNCTION fold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := lower(NEW.note); RETURN NEW; END';
                CREATE TRIGGER fold BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION fold();
                CREATE TRIGGER lean BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""")) {
            form.patch(rig, "{\"note\": \"A\"}");
            rig.database.alter("CREATE TRIGGER veto BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION veto()");
            assertThatThrownBy(() -> form.patch(rig, "{\"note\": \"c\"}")).hasMessageContaining("cancelled");
        }
    }

    @Test
    void theReplyShowsWhatAnotherTablesDeferredTriggerWrote() throws SQLException {
        try (Rig rig = orders("""
                CREATE TABLE events (order_id int);
                CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO events VALUES (NEW.id); RETURN NULL; END';
                CREATE TRIGGER log AFTER UPDATE OF note ON orders FOR EACH ROW EXECUTE FUNCTION log();
                CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET total = total + 1 WHERE id = NEW.order_id; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER veto AFTER DELETE ON events INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION veto();
                ALTER TABLE lines ADD CONSTRAINT veto CHECK (n > 0)""")) {
            rig.patch("1", "{\"note\": \"planned\"}");
            rig.database.alter(
                    "CREATE CONSTRAINT TRIGGER tally AFTER INSERT ON events INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tally()");
            assertThat(rig.patch("1", "{\"note\": \"c\"}")).matches(reply -> isAsStored(reply, rig.get("1")));
            assertThat(Rig.served(rig.batch(write(rig, PATCH, 1, "{\"note\": \"d\"}"))))
                    .allMatch(reply -> isAsStored(reply, rig.get("1")));

            rig.database.alter("DROP TRIGGER tally ON events");
            assertThat(rig.patch("1", "{\"note\": \"e\"}").record()).contains("\"total\":32");
        }
    }

    @ParameterizedTest
    @EnumSource
    void renumberingAListNeitherTakesNorRepointsAnotherTablesRows(Form form) throws SQLException {
        try (Rig rig = orders("""
                ALTER TABLE lines ADD UNIQUE (place);
                CREATE TABLE parcels (place int REFERENCES lines (place) ON DELETE CASCADE ON UPDATE CASCADE, label text)""")) {
            String renumbered = "{\"lines\": [{\"n\": 1, \"price\": 20, \"place\": 2}]}";
            for (int place : List.of(1, 2)) {
                rig.database.alter("DELETE FROM parcels; INSERT INTO parcels VALUES (" + place + ", 'kept')");
                assertThatThrownBy(() -> form.patch(rig, renumbered)).hasMessageContaining("parcels_place_fkey");
            }

            form.patch(rig, "{\"lines\": [{\"n\": 2, \"price\": 20, \"place\": 7}]}");
            assertThat(rig.database.texts("SELECT place || label FROM parcels")).containsExactly("7kept");

            rig.database.alter("DELETE FROM parcels");
            form.patch(rig, "{\"lines\": [{\"n\": 1, \"price\": 20, \"place\": 7}]}");
        }
    }

    private static boolean isAsStored(RecordResult reply, RecordResult read) {
        return reply.version().equals(read.version()) && reply.record().equals(read.record());
    }

    private static Rig orders(String more) throws SQLException {
        return new Rig(ORDERS + more, Json.MAPPER.readTree("{\"orders\": [\"id\"], \"lines\": [\"order_id\"]}"))
                .adopt();
    }

    private static Operation write(Rig rig, Operation.Kind kind, int key, String body) {
        return rig.operation(kind, List.of(String.valueOf(key)), body);
    }
}
