package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void byAmendAndByVerificationAfterALoad() throws SQLException {
        try (MoveRig rig =
                new MoveRig(TABLE + "; INSERT INTO kept VALUES (1)", Json.MAPPER.readTree("{\"kept\": [\"id\"]}"))) {
            rig.start().fill().old.alter("ALTER TABLE kept ADD value tsquery; UPDATE kept SET value = " + NESTED);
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
