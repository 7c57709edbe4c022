package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A lone read or write has functions of its own, which must do just what those for a set do. */
class OneRecordTest {
    private static final String CODE = "switchbackfn_things.";
    private static final String DOCS = """
            CREATE TABLE docs (id integer PRIMARY KEY, title varchar(5) NOT NULL DEFAULT 'none', score numeric CHECK (score < 100),
                               meta jsonb, raw json, bytes bytea, seen timestamptz, twice numeric GENERATED ALWAYS AS (score * 2) STORED);
            INSERT INTO docs (id, raw) VALUES (1, '{"z":1,  "a":2}');
            """;
    private static final String SHOUT = """
            CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN UPDATE docs SET title = upper(title) WHERE id = NEW.id AND title <> upper(title); RETURN NULL; END $$;
            CREATE TRIGGER shout AFTER INSERT OR UPDATE ON docs FOR EACH ROW EXECUTE FUNCTION shout();
            """;
    private static final List<String> BODIES = List.of(
            "{}",
            "{\"title\": \"a\", \"score\": 1.0}",
            "{\"title\": \"a\", \"score\": 1.00, \"twice\": 7}",
            "{\"meta\": {\"a\": {\"b\": 1}}, \"seen\": \"2026-01-05 20:00\"}",
            "{\"meta\": {\"a\": {\"b\": null, \"c\": 2}}, \"bytes\": \"\\\\x00ff\"}",
            "{\"parts\": [{\"n\": 1}, {\"n\": 2, \"size\": 3}]}",
            "{\"parts\": [{\"n\": 2, \"size\": 4}]}",
            "{\"title\": \"too long\"}",
            "{\"score\": 100}",
            "{\"id\": 2}");

    enum Shape {
        ONE_ROW(DOCS, "{\"docs\": [\"id\"]}"),
        WITH_A_TRIGGER(DOCS + SHOUT, "{\"docs\": [\"id\"]}"),
        WITH_A_FURTHER_TABLE(
                DOCS
                        + "CREATE TABLE parts (doc integer REFERENCES docs, n integer, size integer DEFAULT 7, PRIMARY KEY (doc, n))",
                "{\"docs\": [\"id\"], \"parts\": [\"doc\"]}");

        private final String schema;
        private final String tables;

        Shape(String schema, String tables) {
            this.schema = schema;
            this.tables = tables;
        }

        Rig adopt() throws SQLException {
            return new Rig(schema, Json.MAPPER.readTree(tables)).adopt();
        }
    }

    @ParameterizedTest
    @EnumSource
    void itAnswersAndStoresAsTheFormForASetDoes(Shape shape) throws SQLException {
        try (Rig lone = shape.adopt();
                Rig set = shape.adopt()) {
            lone.database.alter("DROP FUNCTION " + CODE + "write, " + CODE + "read");
            // As an earlier release left it.
            set.database.alter("DROP FUNCTION " + CODE + "write_one, " + CODE + "read_one, " + CODE + "serve");
            Random random = new Random(shape.name().hashCode());
            Set<String> met = new TreeSet<>();
            for (int step = 0; step < 250; step++) {
                Operation write = someWrite(lone, random);
                String answer = outcome(() -> lone.group(write).getFirst());
                assertThat(answer)
                        .as("%s", write)
                        .isEqualTo(outcome(() -> set.group(write).getFirst()));
                Operation get = new Operation(Kind.GET, write.key(), write.epoch(), null, null, null);
                assertThat(outcome(() -> lone.read(get))).isEqualTo(outcome(() -> set.read(get)));
                met.add(answer);
            }
            List<String> tables = lone.database.tables();
            assertThat(lone.database.rowsOf(tables)).isEqualTo(set.database.rowsOf(tables));
            assertThat(met.toString())
                    .contains("CREATED", "UPDATED", "DELETED", "Stale", "not_found", "precondition_failed")
                    .contains("invalid_record", "bad_key");
        }
    }

    @Test
    void aRecordOfOneRowIsNotComparedOrReadBack() throws SQLException {
        try (Rig rig = Shape.ONE_ROW.adopt()) {
            rig.database.alter("DROP FUNCTION %sstore_old_one, %1$sstore_old, %1$srequire_kept".formatted(CODE));
            assertThat(rig.put("2", "{\"score\": 2}").record()).contains("\"twice\":4");
            rig.database.alter("DROP FUNCTION " + CODE + "decide");
            assertThat(rig.put("2", "{\"score\": 3}").record()).contains("\"twice\":6");
            assertThat(rig.patch("2", "{\"score\": 4}").record()).contains("\"twice\":8");
        }
    }

    @Test
    void aWriteThatChangesNothingLeavesItsRowAlone() throws SQLException {
        try (Rig rig = Shape.ONE_ROW.adopt()) {
            RecordResult first = rig.put("1", "{\"score\": 2}");
            List<String> place = rig.database.texts("SELECT ctid FROM docs");
            assertThat(rig.put("1", "{\"score\": 2}").version().counter())
                    .isEqualTo(first.version().counter() + 1);
            assertThat(rig.database.texts("SELECT ctid FROM docs")).isEqualTo(place);
        }
    }

    @Test
    void aSessionThatHasItsPlansNoticesANewTriggerOrRule() throws SQLException {
        try (Rig rig = Shape.ONE_ROW.adopt()) {
            assertThat(rig.put("1", "{\"title\": \"a\"}").record()).contains("\"title\":\"a\"");
            rig.database.alter(SHOUT);
            RecordResult shouted = rig.put("1", "{\"title\": \"b\"}");
            assertThat(shouted.record()).contains("\"title\":\"B\"");
            assertThat(shouted.version()).isEqualTo(rig.get("1").version());

            rig.database.alter("DROP TRIGGER shout ON docs");
            rig.put("1", "{\"title\": \"c\"}");
            rig.database.alter("CREATE RULE frozen AS ON UPDATE TO docs DO INSTEAD NOTHING");
            assertThat(outcome(() -> rig.group(rig.operation(Kind.PUT, List.of("1"), "{\"title\": \"d\"}"))
                            .getFirst()))
                    .contains("REJECTED", "cancelled the write");
            assertThat(rig.get("1").record()).contains("\"title\":\"c\"");
        }
    }

    @Test
    void aSettingThatATriggerLeftInTheSessionDoesNotReachTheNextCall() throws SQLException {
        try (Rig rig = Shape.ONE_ROW.adopt()) {
            String record = rig.put("1", "{\"bytes\": \"\\\\x00ff\", \"seen\": \"2026-01-05 20:00Z\"}")
                    .record();
            rig.database.alter("""
                    CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$
                      BEGIN SET bytea_output = escape; SET timezone = 'Asia/Tokyo'; RETURN NULL; END $$;
                    CREATE CONSTRAINT TRIGGER meddle AFTER INSERT ON docs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION meddle()""");
            rig.put("2", "{}");
            assertThat(rig.get("1").record()).isEqualTo(record);
        }
    }

    @Test
    void norDoesItReachTheTriggersOfATableWhoseOwnColumnsIgnoreIt() throws SQLException {
        String schema = """
                CREATE TABLE docs (id integer PRIMARY KEY, title text);
                CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN NEW.title := 'a'::bytea::text; SET bytea_output = escape; RETURN NEW; END $$;
                CREATE TRIGGER meddle BEFORE INSERT ON docs FOR EACH ROW EXECUTE FUNCTION meddle()""";
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree(Shape.ONE_ROW.tables)).adopt()) {
            rig.put("1", "{}");
            assertThat(rig.put("2", "{}").record()).contains("x61");
        }
    }

    @Test
    void aPatchOfTheRootsFieldsLeavesFurtherTablesUncompared() throws SQLException {
        try (Rig rig = Shape.WITH_A_FURTHER_TABLE.adopt()) {
            rig.put("1", "{\"parts\": [{\"n\": 1}]}");
            rig.database.alter("DROP FUNCTION " + CODE + "store_old_one");
            assertThat(rig.patch("1", "{\"score\": 2}"))
                    .extracting(RecordResult::record)
                    .isEqualTo(rig.get("1").record());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "POOLED"})
    void onlyASessionOfOurOwnKeepsTheSettings(Hosting hosting) throws Throwable {
        hosting.run(() -> {
            try (Rig rig = Shape.ONE_ROW.adopt();
                    Session session = rig.datasetShard().server().foreground()) {
                session.texts("SELECT " + CODE + "read_one('{1}', 1, 1000)");
                assertThat(session.texts("SELECT current_setting('enable_seqscan')"))
                        .containsExactly(hosting == Hosting.STOCK ? "off" : "on");
            }
        });
    }

    private static Operation someWrite(Rig rig, Random random) {
        Kind kind =
                List.of(Kind.PUT, Kind.PUT, Kind.PATCH, Kind.PATCH, Kind.DELETE).get(random.nextInt(5));
        String key = random.nextInt(30) == 0 ? "x" : String.valueOf(1 + random.nextInt(3));
        Operation plain = rig.operation(
                kind, List.of(key), kind == Kind.DELETE ? null : BODIES.get(random.nextInt(BODIES.size())));
        return new Operation(
                kind,
                plain.key(),
                random.nextInt(15) == 0 ? plain.epoch().next() : plain.epoch(),
                plain.body(),
                someTags(rig, key, random),
                someTags(rig, key, random));
    }

    static List<String> someTags(Rig rig, String key, Random random) {
        return switch (key.equals("x") ? -1 : random.nextInt(12)) {
            case 0 -> List.of("*");
            case 1 -> List.of("9.9");
            case 2 ->
                rig.read(rig.operation(Kind.GET, List.of(key), null)) instanceof DataReply.Served served
                        ? List.of("9.9", served.results().getFirst().version().toString())
                        : null;
            default -> null;
        };
    }

    private static String outcome(Supplier<DataReply> call) {
        try {
            return call.get().toString();
        } catch (StoreException e) {
            return e.kind() + " " + e.code() + " " + e.getMessage();
        }
    }
}
