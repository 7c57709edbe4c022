package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move refuses a value that does not read back from its own text, whenever it comes, and carries the others of its type. */
class TextlessValuesTest {
    private static final String TABLE = "CREATE TABLE kept (id int PRIMARY KEY)";
    private static final String NESTED = "'a & (b & c)'::tsquery";

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            tsquery  ; 'a & (b & c)'::tsquery                     ; 'a'::tsquery && 'b:*'::tsquery && !! 'c'::tsquery
            seg      ; '1234567'::seg                             ; '1.5 .. 2'::seg
            search[] ; ARRAY[ROW('a & (b & c)', '{}')::search]    ; ARRAY[ROW('a & b', '{}')::search, NULL]
            """)
    void byPlanAndByBothStores(String type, String textless, String exact) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(TABLE)) {
            rig.next.add(Database.newStore());
            for (Database store : List.of(rig.old, rig.next.getFirst())) {
                store.alterAsSuperuser("CREATE EXTENSION seg");
            }
            rig.old.alter("""
                    CREATE TYPE search AS (query tsquery, options json); ALTER TABLE kept ADD value %s;
                    INSERT INTO kept VALUES (1, %s), (2, NULL)""".formatted(type, textless));
            assertThatThrownBy(rig::start).hasMessageContainingAll("public.kept.value", "reads back");

            rig.old.write("UPDATE kept SET value = " + exact + " WHERE id = 1");
            rig.start().fill();
            String write = "UPDATE kept SET value = " + textless;
            assertThatThrownBy(() -> rig.old.write(write)).hasMessageContaining("reads back");
            assertThatThrownBy(() -> rig.cutOver().wrapped(write)).hasMessageContaining("reads back");
            Rig.served(rig.wrapped("INSERT INTO kept VALUES (3, " + exact + ")"));

            assertThat(rig.old.rowsOf(List.of("kept")))
                    .hasSize(3)
                    .containsExactlyInAnyOrderElementsOf(rig.newRows(List.of("kept")));
            rig.contract().next.getFirst().write(write);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inAColumnThatHasJustBeenAdded(boolean isGroup) throws SQLException {
        try (MoveRig rig =
                isGroup ? MoveRig.ofGroup(TABLE) : new MoveRig(TABLE, Json.MAPPER.readTree("{\"kept\": [\"id\"]}"))) {
            rig.start().fill().old.alter("ALTER TABLE kept ADD value tsquery[]");

            rig.old.write("INSERT INTO kept VALUES (1, '{a & b}'), (2, NULL)");
            assertThatThrownBy(() -> rig.old.write("UPDATE kept SET value = ARRAY[" + NESTED + "] WHERE id = 2"))
                    .hasMessageContainingAll("kept.value", "reads back");

            if (!isGroup) {
                rig.old.alter("ALTER TABLE kept ALTER value SET DEFAULT ARRAY[" + NESTED + "]");
                assertThat(rig.send(Kind.PUT, "3", "{}").toString()).contains("reads back");
            }
            assertThat(rig.old.texts("SELECT id FROM kept ORDER BY 1")).containsExactly("1", "2");
        }
    }

    @Test
    void byAmendAndByVerificationAfterALoad() throws SQLException {
        try (MoveRig rig =
                new MoveRig(TABLE + "; INSERT INTO kept VALUES (1)", Json.MAPPER.readTree("{\"kept\": [\"id\"]}"))) {
            rig.start().fill().old.alter("ALTER TABLE kept ADD value tsquery DEFAULT " + NESTED);
            assertThatThrownBy(rig::amend).hasMessageContaining("reads back");

            rig.old.write("UPDATE kept SET value = value::text::tsquery");
            assertThat(rig.amend().faults()).isEmpty();
            assertThatThrownBy(() -> rig.old.write("UPDATE kept SET value = " + NESTED))
                    .hasMessageContaining("reads back");

            rig.old.alter(WayBackTest.load("kept", "value = " + NESTED));
            assertThatThrownBy(() -> rig.side(true).armTriggers(rig.orders(), Rig.PATIENT))
                    .hasMessageContaining("reads back");
        }
    }
}
