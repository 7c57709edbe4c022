package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** A mapping may depend on its record alone, and what it calls is part of its verdict. */
class HiddenDependencyTest {
    private static final String SCHEMA = """
            CREATE TYPE mood AS ENUM ('calm', 'wild');
            CREATE TABLE boxes (id integer PRIMARY KEY, label text, mood mood);
            INSERT INTO boxes SELECT i, 'l' || i, 'calm' FROM generate_series(1, 5) i;
            CREATE TABLE suffixes (suffix text);
            CREATE VIEW all_suffixes AS TABLE suffixes;
            CREATE FUNCTION looked_up(word text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT concat(word, min(suffix)) FROM suffixes';
            CREATE FUNCTION nested(word text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public."looked_up" (word); END';
            CREATE FUNCTION atomic(word text) RETURNS text LANGUAGE sql STABLE RETURN (SELECT concat(word, min(suffix)) FROM all_suffixes);
            CREATE FUNCTION listed(word text) RETURNS text LANGUAGE sql AS 'SELECT concat(word, min(suffix)) FROM generate_series(1, 1), suffixes';
            CREATE FUNCTION dynamic(word text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT $1' INTO word USING word; RETURN word; END $$;
            CREATE FUNCTION dated(word text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN current_date > ''2000-01-01'' THEN word END';
            CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = looked_up);
            CREATE FUNCTION weight(mood) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT count(*)::integer FROM suffixes';
            CREATE CAST (mood AS integer) WITH FUNCTION weight;
            CREATE FUNCTION innermost(suffixes text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT concat(suffixes, left('from suffixes', 0)) -- from suffixes
            $$;
            CREATE FUNCTION pure(word text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT innermost(word)';
            """;
    private static final Map<String, String> HIDING = Map.of(
            "looked_up(label)", "looked_up(text) reads table public.suffixes",
            "nested(label)", "looked_up(text) reads table public.suffixes",
            "atomic(label)", "atomic(text) reads view public.all_suffixes",
            "listed(label)", "listed(text) reads table public.suffixes",
            "dynamic(label)", "dynamic(text) uses execute",
            "dated(label)", "dated(text) uses current_date",
            "(### label)", "looked_up(text) reads table public.suffixes",
            "left(label, 9 + mood::int)", "weight(public.mood) reads table public.suffixes",
            "concat(label, (SELECT min(suffix) FROM all_suffixes))", "reads public.all_suffixes",
            "CASE WHEN now() > '2000-01-01' THEN label END", "uses now");

    @Test
    void everyMappingIsRefusedAtPlan() throws SQLException {
        try (Rig rig = adopted()) {
            HIDING.forEach((label, words) -> {
                for (Plan plan : List.of(
                        plan(label, "label", null), plan("label", label, null), plan("label", "label", label))) {
                    assertThatThrownBy(() -> rig.rehearse(plan), label).hasMessageContaining(words);
                }
                assertThatThrownBy(() -> sampleDocuments(rig, label), label).hasMessageContaining(words);
            });
            sampleDocuments(rig, "pure(label)");
        }
    }

    @Test
    void aFunctionThatComesToReadATableBlocksWhateverIsVerified() throws SQLException {
        try (Rig rig = adopted().migrate(plan("label", "pure(label)", null))) {
            rig.database.alter(
                    "CREATE OR REPLACE FUNCTION innermost(suffixes text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT looked_up($1)'");
            assertThat(rig.verify().mirror().faults()).extracting(Blocker::code).containsExactly("hidden_dependency");
            assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE OR REPLACE FUNCTION innermost(suffixes text) RETURNS text LANGUAGE sql AS 'SELECT $1' | the function public.innermost(pg_catalog.text) changed
            ALTER TYPE mood RENAME VALUE 'calm' TO 'still'                                               | the type public.mood changed
            VACUUM FULL boxes                                                                            | public.boxes was rewritten
            """)
    void whatCouldChangeRecordsWithNoWriteCostsAVerification(String change, String words) throws SQLException {
        try (Rig rig = adopted().migrate(plan("label", "pure(label)", null))) {
            rig.database.alter(change);
            assertThat(rig.readmitIfOwed().mirror().faults())
                    .extracting(Blocker::message)
                    .containsExactly("since verification began, " + words);
            assertThatThrownBy(rig::contract).hasMessageContaining("nothing was dropped");
            assertThat(rig.verify().contract().get("1").record()).contains("l1");
        }
    }

    private static Rig adopted() throws SQLException {
        return new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt();
    }

    /** Each argument is what that query gives for the label. */
    private static Plan plan(String rows, String record, String normalize) {
        ObjectNode to = Json.MAPPER
                .createObjectNode()
                .put("create", "CREATE TABLE crates (id integer PRIMARY KEY, label text, mood mood)")
                .put("record", "SELECT id, " + record + " AS label, mood FROM crates")
                .put("normalize", normalize == null ? null : "SELECT id, " + normalize + " AS label, mood FROM record");
        to.putObject("tables")
                .putObject("crates")
                .put("rows", "SELECT id, " + rows + " AS label, mood FROM record")
                .putArray("record_key")
                .add("id");
        return Fixtures.plan(to);
    }

    private static void sampleDocuments(Rig rig, String label) {
        Indexed.sample(rig, "SELECT " + label + " AS label FROM record");
    }
}
