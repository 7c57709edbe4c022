package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Someone alters a migrating table. No agent runs between the change and the writes that follow it. */
class AlteredTablesTest {
    private static final String SPLIT = "json-to-table";
    private static final String BOXES = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text);
            CREATE TABLE parts (box integer NOT NULL, n integer, size integer, PRIMARY KEY (box, n));
            INSERT INTO boxes SELECT i, 'l' || i FROM generate_series(1, 5) i;
            INSERT INTO parts SELECT i, 1, i FROM generate_series(1, 5) i;
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE staff RENAME pay TO wages                      | public.staff.pay was renamed to wages
            ALTER TABLE staff RENAME id TO number                      | public.staff.id was renamed to number
            ALTER TABLE staff RENAME name TO was; ALTER TABLE staff ADD name text | public.staff gained the column name; public.staff.name was renamed to was
            ALTER TABLE slips RENAME gross TO amount                   | public.slips.gross was renamed to amount
            ALTER TABLE slips RENAME staff_id TO owner                 | public.slips.staff_id was renamed to owner
            ALTER TABLE slips ADD bonus integer NOT NULL DEFAULT 0     | public.slips gained the column bonus
            ALTER TABLE staff ADD CONSTRAINT sane CHECK (pay <> 'null') | public.staff gained the constraint sane
            CREATE INDEX by_pay ON staff USING gin (pay)               | public.staff gained the index by_pay
            """)
    void aSplitGoesOnAndSaysWhatChanged(String change, String words) throws SQLException {
        try (Rig rig = migrated(SPLIT)) {
            rig.database.write("INSERT INTO staff VALUES (20, 'warm', '[]'); INSERT INTO slips VALUES (20, '01', 1)");
            rig.database.alter(change);

            rig.database.write("INSERT INTO staff VALUES (21, 'old', '[{\"month\": \"01\", \"gross\": 21}]')");
            rig.database.write(
                    "INSERT INTO slips VALUES (21, '02', 22); UPDATE slips SET month = '03' WHERE month = '02'");
            rig.database.write("DELETE FROM staff s WHERE s::text LIKE '(20,%'");
            rig.patch("1", "{\"name\": \"routed\", \"pay\": [{\"month\": \"09\", \"gross\": 9}]}");

            assertThat(rig.get("21").record()).contains("21", "22", "03");
            assertThat(rig.records()).doesNotContainKey(List.of("20"));
            assertThat(rig.mirror().faults()).extracting(Blocker::message).containsExactly(words);
            assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");
            assertThat(rig.database.rowsOf(List.of("staff")))
                    .anyMatch(row -> row.matches(".*routed.*09.*"))
                    .anyMatch(row -> row.matches(".*\\(21,old.*22.*"));
        }
    }

    @Test
    void takingTheChangeBackLeavesNoDifference() throws SQLException {
        try (Rig rig = migrated("kept-child-and-fill")) {
            rig.database.alter(
                    "ALTER TABLE shifts RENAME crew TO team; ALTER TABLE members RENAME name TO who; ALTER TABLE notes RENAME body TO text");
            rig.database.write("""
                    INSERT INTO shifts (site, day) VALUES ('w', '2026-01-01');
                    INSERT INTO members VALUES ('w', '2026-01-01', 1, 'cy');
                    INSERT INTO notes VALUES (9, 'w', '2026-01-01', '9')""");
            rig.database.alter(
                    "ALTER TABLE shifts RENAME team TO crew; ALTER TABLE members RENAME who TO name; ALTER TABLE notes RENAME text TO body");

            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(rig.database.texts("SELECT crew FROM shifts WHERE site = 'w'"))
                    .containsExactly("cy");
        }
    }

    @Test
    void aCascadeDropsNoColumnUntilTheMigrationHasEnded() throws SQLException {
        try (Rig rig = migrated(SPLIT)) {
            assertThatThrownBy(() -> rig.database.alter("ALTER TABLE staff DROP name CASCADE"))
                    .hasMessageContaining("wait_until_the_migration_ends");
            rig.database.write("UPDATE staff SET pay = pay");
            rig.database.alter("ALTER TABLE staff ADD extra text; ALTER TABLE staff DROP extra CASCADE");
            rig.database.alter("BEGIN; DROP TABLE staff CASCADE; ROLLBACK");

            rig.discard().database.alter("ALTER TABLE staff DROP name CASCADE");
        }
    }

    @Test
    void norInARestoredDump() throws Exception {
        try (Rig rig = migrated(SPLIT)) {
            rig.database.dumpFor("").restore();
            rig.reconnect().mirror();

            assertThatThrownBy(() -> rig.database.alter("ALTER TABLE staff DROP name CASCADE"))
                    .hasMessageContaining("wait_until_the_migration_ends");
            rig.database.alter("BEGIN; DROP TABLE staff CASCADE; ROLLBACK");
        }
    }

    @Test
    void oneThatGetsThroughStopsWritesRatherThanMirrorTheWrongColumns() throws SQLException {
        try (Rig rig = migrated(SPLIT)) {
            rig.database.write("UPDATE staff SET pay = pay");
            rig.database.alter(PinnedViews.lettingCascadesThrough(Names.of(Fixtures.DATASET)));
            rig.database.alter("ALTER TABLE staff DROP name CASCADE");

            assertThatThrownBy(() -> rig.database.write("UPDATE staff SET pay = '[]'"))
                    .hasMessageContaining("switchback");
            assertThat(rig.mirror().faults())
                    .extracting(Blocker::message)
                    .containsExactly("public.staff lost the column name");
            assertThat(rig.mirror().faults().getFirst().next()).startsWith("run rollback --all");
            rig.database.alter("ALTER TABLE staff ADD name text");
            assertThat(rig.mirror().faults().getFirst().next()).startsWith("run rollback --all");
            rig.database.alter("ALTER TABLE staff DROP name");
            assertThat(rig.discard().get("1").record()).contains("1.10");
        }
    }

    @Test
    void aDisabledTriggerIsNamed() throws SQLException {
        try (Rig rig = migrated(SPLIT)) {
            rig.database.alter("ALTER TABLE staff DISABLE TRIGGER switchback_update");
            assertThat(rig.mirror().faults())
                    .singleElement()
                    .asString()
                    .contains("disabled: switchback_update on staff");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE boxes RENAME label TO title | public.boxes.label was renamed to title
            ALTER TABLE parts RENAME box TO holder  | public.parts.box was renamed to holder
            ALTER TABLE parts RENAME size TO width  | public.parts.size was renamed to width
            ALTER TABLE parts ADD colour text       | public.parts gained the column colour
            CREATE UNIQUE INDEX one ON boxes (label) | public.boxes gained the index one
            """)
    void aMoveGoesOnInBothDirections(String change, String words) throws SQLException {
        try (MoveRig rig = new MoveRig(BOXES, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"parts\": [\"box\"]}"))) {
            rig.start().fill().cutOver().old.alter(change);

            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (6, 'new'); INSERT INTO parts VALUES (6, 1, 60)"));
            rig.rollBack();
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (7, 'old'); INSERT INTO parts VALUES (7, 1, 70)"));

            assertThat(rig.awaitFault("schema_changed").faults())
                    .extracting(Blocker::message)
                    .containsExactly(words);
            assertThat(rig.newRows(List.of("parts"))).contains("parts(6,1,60)", "parts(7,1,70)");
            assertThat(rig.old.rowsOf(List.of("parts"))).anyMatch(row -> row.contains("(6,1,60"));
        }
    }

    @Test
    void twoColumnsThatSwapTheirNamesAreNamedToo() throws SQLException {
        String schema = "CREATE TABLE boxes (id integer PRIMARY KEY, label text, note text)";
        String swap =
                "ALTER TABLE boxes RENAME label TO x; ALTER TABLE boxes RENAME note TO label; ALTER TABLE boxes RENAME x TO note";
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"))) {
            rig.start().fill().old.alter(swap);
            assertThat(rig.verify().faults())
                    .extracting(Blocker::message)
                    .containsExactly("public.boxes.label was renamed to note; public.boxes.note was renamed to label");
            rig.old.alter(swap);
            // The last round read the columns under each other's names.
            assertThat(rig.awaitFault("verdict_void").verify().faults()).isEmpty();
        }
    }

    private static Rig migrated(String name) throws SQLException {
        return Rig.ofCase(name)
                .adopt()
                .migrate(Fixtures.plan(
                        Fixtures.yaml("cases/" + name + "/plan.yaml").get("to")));
    }
}
