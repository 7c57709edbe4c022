package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.postgres.RoutedEffectsTest.Form;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A routed write stores and checks a value as plain SQL would. */
class RoutedValuesTest {
    private static final String NEW_YORK = """
            DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = %L', current_database(), 'America/New_York'); END $$;
            """;

    @ParameterizedTest
    @EnumSource
    void aNotNullDomainChecksOnlyWhatIsStored(Form form) throws SQLException {
        try (Rig rig = unadopted("""
                CREATE DOMAIN address AS varchar(5) NOT NULL;
                CREATE TABLE items (id int PRIMARY KEY, n int, email address)""", "{\"items\": [\"id\"]}").adopt()) {
            rig.put("1", "{\"email\": \"a\"}");
            rig.put("1", "{\"email\": \"a\"}");
            form.patch(rig, "{\"n\": null}");
            assertThatThrownBy(() -> form.patch(rig, "{\"email\": null}")).hasMessageContaining("does not allow null");
            assertThatThrownBy(() -> form.patch(rig, "{\"email\": \"too long\"}"))
                    .hasMessageContaining("too long");
            Rig.served(rig.group(rig.operation(Operation.Kind.DELETE, List.of("1"), null))
                    .getFirst());
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDomainsCheckSeesTheDatabasesZoneAndOnlyAChangedValue(Form form) throws SQLException {
        try (Rig rig = items(
                NEW_YORK + "CREATE DOMAIN office AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 9 AND 17);",
                "at office")) {
            String late = "\"at\": \"2026-03-02T16:00:00-05:00\"";
            rig.put("1", "{" + late + ", \"parts\": [{\"k\": 1, " + late + "}]}");
            assertThatThrownBy(() -> form.patch(rig, "{\"at\": \"2026-03-02T05:00:00-05:00\"}"))
                    .hasMessageContaining("office_check");
            rig.database.alter("ALTER DOMAIN office ADD CHECK (VALUE > '2030-01-01') NOT VALID");
            form.patch(rig, "{\"n\": 1, \"parts\": [{\"k\": 1, \"n\": 1, " + late + "}]}");
        }
    }

    @ParameterizedTest
    @EnumSource
    void soDoesThatOfADomainInAnArray(Form form) throws SQLException {
        try (Rig rig = items(
                NEW_YORK + "CREATE DOMAIN office AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 9 AND 17);",
                "at office[]")) {
            String late = "\"at\": [\"2026-03-02T16:00:00-05:00\"]";
            rig.put("1", "{" + late + ", \"parts\": [{\"k\": 1, " + late + "}]}");
            form.patch(rig, "{\"n\": 1, \"parts\": [{\"k\": 1, \"n\": 1, " + late + "}]}");
            assertThatThrownBy(() -> form.patch(rig, "{\"at\": [\"2026-03-02T05:00:00-05:00\"]}"))
                    .hasMessageContaining("office_check");
        }
    }

    @Test
    void tablesWithArraysOfDomainsCanBeRetyped() throws SQLException {
        try (Rig rig = items("CREATE DOMAIN price AS numeric(6, 2) CHECK (VALUE > 0);", "prices price[]")) {
            rig.put("1", "{\"prices\": [1.5], \"parts\": [{\"k\": 1, \"prices\": [2]}]}");
            rig.migrate(rig.draft("ALTER TABLE items ALTER n TYPE bigint; ALTER TABLE parts ALTER n TYPE bigint"));
            rig.database.write("UPDATE parts SET prices = '{3}'; UPDATE items SET n = 1");
            rig.put("2", "{\"prices\": [1]}");
            assertThat(rig.verify().contract().get("1").record()).contains("[1.50]", "[3.00]");
        }
    }

    @Test
    void tablesWithDomainsCanBeRetyped() throws SQLException {
        try (Rig rig = items("CREATE DOMAIN price AS numeric(6, 2) NOT NULL CHECK (VALUE > 0);", "price price")) {
            rig.put("1", "{\"price\": 1.5, \"parts\": [{\"k\": 1, \"price\": 2}]}");
            rig.migrate(rig.draft("ALTER TABLE items ALTER n TYPE bigint; ALTER TABLE parts ALTER n TYPE bigint"));
            rig.database.write("UPDATE parts SET price = 3; UPDATE items SET n = 1");
            rig.put("2", "{\"price\": 1}");
            assertThat(rig.verify().contract().get("1").record()).contains("1.50", "3.00");
        }
    }

    @ParameterizedTest
    @EnumSource
    void triggersAndDefaultsSeeTheDatabasesStyles(Form form) throws SQLException {
        try (Rig rig =
                items("""
                DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET datestyle = ''SQL, DMY''; ALTER DATABASE %1$I SET intervalstyle = iso_8601',
                                           current_database()); END $$;
                CREATE FUNCTION read_day() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN NEW.day := '03/04/25'::text::date; NEW.said := NEW.span; RETURN NEW; END $$;
                """, "day date, span interval, said text, noted text DEFAULT make_date(2025, 4, 3)::text")) {
            rig.put("1", "{}");
            rig.database.alter(
                    "CREATE TRIGGER read_day BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION read_day()");
            form.patch(rig, "{\"span\": \"1 day\"}");
            assertThat(rig.get("1").record())
                    .contains("\"day\":\"2025-04-03\",\"span\":\"1 day\",\"said\":\"P1D\",\"noted\":\"03/04/2025\"");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aNullClearsAMemberOfAComposite(Form form) throws SQLException {
        try (Rig rig = items("CREATE TYPE address AS (street text, flat text, town text);", "home address")) {
            rig.database.write(
                    "INSERT INTO items VALUES (1, 0, '(a,b,c)'); INSERT INTO parts VALUES (1, 1, 0, '(a,b,c)')");
            form.patch(
                    rig,
                    "{\"home\": {\"street\": \"x\", \"flat\": null}, \"parts\": [{\"k\": 1, \"home\": {\"street\": \"x\"}}]}");
            assertThat(rig.database.texts("SELECT concat(i.home, p.home) FROM items i, parts p"))
                    .containsExactly("(x,,c)(x,,)");
        }
    }

    @ParameterizedTest
    @EnumSource
    void anHstoreIsWrittenAsItIsShown(Form form) throws SQLException {
        try (Rig rig = items("CREATE EXTENSION hstore;", "tags hstore, many hstore[]")) {
            String values = "\"tags\": {\"a \\\"b\\\\\": \"c\", \"d\": null}, \"many\": [{\"e\": \"f\"}, null, {}]";
            String record = rig.put("1", "{" + values + ", \"parts\": [{\"k\": 1, " + values + "}]}")
                    .record();
            assertThat(rig.put("1", record).record()).isEqualTo(record);
            form.patch(rig, "{\"tags\": {\"g\": 1}}");
            rig.migrate(rig.draft("ALTER TABLE parts ALTER n TYPE bigint")).contract();
            assertThat(rig.database.texts("SELECT concat(i.tags, ' ', p.many) FROM items i, parts p"))
                    .containsExactly(
                            "\"d\"=>NULL, \"g\"=>\"1\", \"a \\\"b\\\\\"=>\"c\" {\"\\\"e\\\"=>\\\"f\\\"\",NULL,\"\"}");
        }
    }

    @Test
    void aRecordThatIsPutBackStaysAsItWas() throws SQLException {
        try (Rig rig = items(
                "", "answer jsonb NOT NULL DEFAULT 'null', draft jsonb, raw json, points jsonb[], shifted int[]")) {
            rig.database.write("""
                    INSERT INTO items VALUES (1, 0, DEFAULT, 'null', '{"z":1,  "a":2}', ARRAY['[1]', '[2, 3]']::jsonb[], '[0:1]={1,2}')""");
            List<String> before = rig.database.rowsOf(List.of("items"));
            rig.put("1", rig.get("1").record());
            Rig.served(rig.batch(
                    rig.operation(Operation.Kind.PUT, List.of("1"), rig.get("1").record())));
            assertThat(rig.database.rowsOf(List.of("items"))).isEqualTo(before);

            rig.put("2", "{}");
            rig.put("3", "{\"answer\": null}");
            rig.patch("1", "{\"draft\": null}");
            assertThat(rig.database.texts("SELECT concat(answer, draft) FROM items"))
                    .containsExactly("null", "null", "null");
        }
    }

    private static Rig items(String before, String columns) throws SQLException {
        return unadopted(before + """
                CREATE TABLE items (id int PRIMARY KEY, n int, %s);
                CREATE TABLE parts (item int REFERENCES items, k int, n int, %1$s, PRIMARY KEY (item, k));
                """.formatted(columns), "{\"items\": [\"id\"], \"parts\": [\"item\"]}")
                .adopt();
    }

    private static Rig unadopted(String schema, String tables) throws SQLException {
        return new Rig(schema, Json.MAPPER.readTree(tables));
    }
}
