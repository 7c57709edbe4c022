package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Values that point into their own database. */
class BoundValuesTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing\"]}");
    private static final String SCHEMA = """
            CREATE TABLE things (id integer PRIMARY KEY, name text);
            CREATE TABLE parts (thing integer, n integer, PRIMARY KEY (thing, n));
            INSERT INTO things VALUES (1, 'one'); INSERT INTO parts VALUES (1, 1);
            """;

    @Test
    void aPlanNamesEveryColumnThatHoldsOneAtAnyDepth() throws SQLException {
        List<String> types =
                new ArrayList<>(List.of("oid[]", "lo", "lo[]", "attachment", "attachments", "oidmultirange"));
        AwkwardValues.FILE.get("bound_to_a_database").forEach(type -> types.add(type.asString()));
        String schema = SCHEMA + """
                CREATE EXTENSION lo;
                CREATE TYPE attachment AS (name text, body lo);
                CREATE DOMAIN attachments AS attachment[];
                CREATE TYPE oidrange AS RANGE (subtype = oid);
                ALTER TABLE things ADD scan oid;
                """
                + Sql.each("", types.size(), i -> "ALTER TABLE parts ADD c" + i + " " + types.get(i) + ";");
        try (MoveRig rig = new MoveRig(schema, TABLES)) {
            List<String> refused = refusedColumns(rig::start);
            assertThat(refused)
                    .hasSize(types.size() + 1)
                    .doesNotHaveDuplicates()
                    .contains("public.things.scan");
        }
    }

    @Test
    void xmlIsRefusedOnlyInsideAComposite() throws SQLException {
        String schema = SCHEMA + """
                CREATE TYPE filing AS (office text, body xml);
                ALTER TABLE things ADD filing filing, ADD page xml;
                ALTER TABLE parts ADD filings filing[], ADD pages xml[]""";
        try (MoveRig rig = new MoveRig(schema, TABLES)) {
            assertThat(refusedColumns(rig::start)).containsExactly("public.parts.filings", "public.things.filing");
        }
    }

    @Test
    void aLargeObjectIsFoundBehindTextTooAndMovesOnceItIsBytes() throws SQLException {
        String schema = SCHEMA + "ALTER TABLE things ADD body text; UPDATE things SET body = lo_from_bytea(0, 'scan')";
        try (MoveRig rig = new MoveRig(schema, TABLES)) {
            assertThat(refusedColumns(rig::start)).containsExactly("public.things.body");
        }
        try (MoveRig rig =
                new MoveRig(schema + "; ALTER TABLE things ALTER body TYPE bytea USING lo_get(body::oid)", TABLES)) {
            rig.start().fill().cutOver().contract();
            assertThat(rig.next.getFirst().texts("SELECT encode(body, 'escape') FROM things"))
                    .containsExactly("scan");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAmendmentRefusesOneThatEitherStoreHasGained(boolean inOld) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill()) {
            (inOld ? rig.old : rig.next.getFirst())
                    .alter("ALTER TABLE parts ADD scan oid, ADD source regclass[], ADD size integer");
            assertThat(refusedColumns(rig::amend)).containsExactly("public.parts.scan", "public.parts.source");
        }
    }

    @Test
    void aMigrationWithinOneStoreKeepsThem() throws SQLException {
        String schema = SCHEMA + "ALTER TABLE parts ADD scan oid, ADD source regclass;"
                + "UPDATE parts SET scan = lo_from_bytea(0, 'scan'), source = 'pg_class'";
        try (Rig rig = new Rig(schema, TABLES).adopt()) {
            rig.migrate(rig.draft("ALTER TABLE parts ALTER n TYPE bigint")).contract();
            assertThat(rig.database.texts("SELECT encode(lo_get(scan), 'escape') || ' ' || source FROM parts"))
                    .containsExactly("scan pg_class");
        }
    }

    private static List<String> refusedColumns(ThrowingCallable step) {
        List<Blocker> blockers =
                catchThrowableOfType(ProblemException.class, step).problem().blockers();
        assertThat(blockers).extracting(Blocker::code).containsOnly("bound_value");
        return blockers.stream()
                .map(blocker -> blocker.message().replaceFirst(".*?(public\\.\\S+).*", "$1"))
                .toList();
    }
}
