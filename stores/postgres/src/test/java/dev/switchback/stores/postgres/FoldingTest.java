package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A group's writes to one record are stored as one, and nobody can tell. */
class FoldingTest {
    private static final Duration ROW_WAIT = Duration.ofSeconds(20);
    private static final String STAFF = """
            CREATE TABLE teams (id integer PRIMARY KEY);
            INSERT INTO teams VALUES (1), (2);
            CREATE TABLE staff (id bigint PRIMARY KEY, name text NOT NULL DEFAULT 'none', code varchar(4), team integer,
                                notes json, pay jsonb NOT NULL DEFAULT '[]');
            INSERT INTO staff (id, name, pay) SELECT i, 'n' || i, '[{"month": "01", "gross": 1.10}]' FROM generate_series(1, 9) i;
            UPDATE staff SET code = 'mine' WHERE id = 9;
            """;
    private static final String RULES = """
            ALTER TABLE staff ADD UNIQUE (code), ADD FOREIGN KEY (team) REFERENCES teams, ADD CHECK (team <> 2);
            CREATE UNIQUE INDEX ON staff (lower(code));
            CREATE TABLE badges (staff bigint REFERENCES staff);
            INSERT INTO badges VALUES (2);
            """;
    private static final String TOO_LONG_FOR_AN_INDEX = new Random(1)
            .ints(6_000, 'a', 'z')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();

    /** Each is refused by some shape, or comes back changed. */
    private static final List<String> ODD_BODIES = List.of(
            "{\"name\": null}",
            "{\"name\": \"" + TOO_LONG_FOR_AN_INDEX + "\"}",
            "{\"code\": \"mine\"}",
            "{\"code\": \"MINE\"}",
            "{\"code\": \"too long\"}",
            "{\"team\": 2}",
            "{\"team\": 3}",
            "{\"id\": 77}",
            "{\"pay\": null}",
            "{\"pay\": 7}",
            "{\"pay\": [{\"month\": \"01\"}]}",
            "{\"pay\": [{\"month\": \"01\", \"gross\": -1}]}",
            "{\"pay\": [{\"month\": \"01\", \"gross\": 1}, {\"month\": \"01\", \"gross\": 1}]}",
            "{\"pay\": [{\"month\": \"02\", \"gross\": 1}, {\"month\": \"01\", \"gross\": 1}]}",
            "{\"pay\": [{\"month\": \"01\", \"gross\": 1, \"tip\": 2}]}",
            "{\"pay\": [{\"month\": \"" + TOO_LONG_FOR_AN_INDEX + "\", \"gross\": 1}]}");

    private static final List<String> BODIES = List.of(
            "{}",
            "{\"name\": \"a\", \"team\": 1}",
            "{\"name\": \"b\", \"notes\": {\"z\": 1, \"a\": null}}",
            "{\"notes\": {\"a\": {\"b\": 2}}}",
            "{\"notes\": null}",
            "{\"pay\": []}",
            "{\"pay\": [{\"month\": \"01\", \"gross\": 2.50}]}",
            "{\"name\": \"c\", \"pay\": [{\"month\": \"01\", \"gross\": 2.5}, {\"month\": \"03\", \"gross\": 4}]}");

    @SuppressWarnings("ImmutableEnumChecker") // The steps keep nothing.
    enum Shape {
        ADOPTED("", _ -> {}),
        // The extension brings operators for arrays that rival the server's own.
        WITH_A_PLAIN_INDEX("CREATE EXTENSION intarray; CREATE INDEX ON staff (name)", _ -> {}),
        WITH_RULES(RULES, _ -> {}),
        WITH_AN_INDEX_FED("", Indexed::feed),
        MIRRORED("", rig -> rig.expand(split(""))),
        CUT_OVER("", rig -> rig.migrate(split(""))),
        CUT_OVER_TO_A_CHECK(RULES, rig -> rig.migrate(split(" CHECK (gross >= 0)"))),
        CUT_OVER_TO_ANOTHER_TYPE(
                "",
                rig -> rig.migrate(rig.draft("ALTER TABLE staff ALTER name TYPE varchar(20), ALTER team TYPE bigint"))),
        CONTRACTED("", rig -> rig.migrate(split("")).contract());

        private final String furtherSchema;
        private final Consumer<Rig> steps;

        Shape(String furtherSchema, Consumer<Rig> steps) {
            this.furtherSchema = furtherSchema;
            this.steps = steps;
        }

        Rig reach() throws SQLException {
            Rig rig = new Rig(STAFF + furtherSchema, Json.MAPPER.readTree("{\"staff\": [\"id\"]}")).adopt();
            steps.accept(rig);
            return rig;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aGroupIsAnsweredAndStoredAsItsRequestsWouldBeOneByOne(Shape shape) throws SQLException {
        try (Rig folding = shape.reach();
                Rig single = shape.reach()) {
            Random random = new Random(shape.name().hashCode());
            Set<String> met = new TreeSet<>();
            for (int group = 0; group < 60; group++) {
                List<Operation> gets = Stream.generate(() -> single.operation(Kind.GET, someKey(random), null))
                        .limit(random.nextInt(3))
                        .toList();
                List<String> read =
                        gets.stream().map(get -> single.read(get).toString()).toList();
                List<Operation> writes = new ArrayList<>();
                List<String> expected = new ArrayList<>();
                for (int left = 2 + random.nextInt(12); left > 0; left--) {
                    writes.add(someWrite(single, random));
                    expected.addAll(together(single, List.of(writes.getLast())));
                }

                assertThat(served(folding, writes, gets, read)).as("%s", writes).isEqualTo(expected);
                List<String> tables = single.database.tables();
                assertThat(folding.database.rowsOf(tables)).isEqualTo(single.database.rowsOf(tables));
                met.addAll(expected);
            }
            for (String table : List.of("versions", "misfits")) {
                String rows = "SELECT t::text FROM switchback_things." + table + " t ORDER BY k1";
                assertThat(folding.database.texts(rows)).isEqualTo(single.database.texts(rows));
            }
            assertThat(met.toString())
                    .contains("CREATED", "UPDATED", "DELETED", "Stale", "not_found", "precondition_failed", "REJECTED");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aHotRecordIsFolded(Shape shape) throws SQLException {
        try (Rig rig = shape.reach()) {
            assertThat(folds(rig)).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aStateThatIsRefusedAloneIsRefusedThoughTheNextWriteReplacesIt(Shape shape) throws SQLException {
        try (Rig folding = shape.reach();
                Rig single = shape.reach()) {
            for (String body : ODD_BODIES) {
                List<Operation> writes = List.of(
                        single.operation(Kind.PUT, List.of("1"), body), single.operation(Kind.PUT, List.of("1"), "{}"));
                assertThat(together(folding, writes))
                        .as(body)
                        .isEqualTo(writes.stream()
                                .flatMap(write -> together(single, List.of(write)).stream())
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE staff ADD CHECK (name <> 'x')",
                "ALTER TABLE staff ADD CHECK (team > 0) NOT VALID",
                "CREATE UNIQUE INDEX ON staff (name)",
                "CREATE INDEX ON staff (lower(name))",
                "REVOKE DELETE ON staff FROM CURRENT_USER",
                "ALTER TABLE staff ALTER name SET STORAGE PLAIN",
                """
                CREATE TABLE everyone (LIKE staff) PARTITION BY LIST (team);
                ALTER TABLE everyone ATTACH PARTITION staff FOR VALUES IN (1, NULL)""",
                "CREATE PUBLICATION everyone FOR TABLE staff",
                """
                CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                CREATE TRIGGER keep BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION keep()"""
            })
    void aSessionThatHasItsPlansNoticesWhatCouldTell(String change) throws SQLException {
        try (Rig rig = Shape.ADOPTED.reach()) {
            assertThat(folds(rig)).isTrue();
            rig.database.alter(change);
            assertThat(folds(rig)).isFalse();
        }
    }

    @Test
    void aRowThatNoPageHoldsIsRefusedThoughTheNextWriteReplacesIt() throws SQLException {
        List<String> columns = IntStream.range(0, 400).mapToObj(i -> "c" + i).toList();
        String schema = "CREATE TABLE wide (id integer PRIMARY KEY, " + String.join(" text, ", columns) + " text)";
        ObjectNode full = Json.MAPPER.createObjectNode();
        columns.forEach(column -> full.put(column, "x".repeat(22)));
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree("{\"wide\": [\"id\"]}")).adopt()) {
            expectRefusedBeforeAnotherWrite(rig, full.toString());
        }
    }

    @Test
    void soAreRowsInAnOrderThatThePlansQueryWouldNotGiveBack() throws SQLException {
        Plan plan = Json.read(Json.text(split("")).replace(" ORDER BY month", ""), Plan.class);
        try (Rig rig = Shape.ADOPTED.reach().migrate(plan)) {
            expectRefusedBeforeAnotherWrite(
                    rig, "{\"pay\": [{\"month\": \"02\", \"gross\": 1}, {\"month\": \"01\", \"gross\": 1}]}");
        }
    }

    private static void expectRefusedBeforeAnotherWrite(Rig rig, String body) {
        Operation refused = rig.operation(Kind.PUT, List.of("1"), body);
        assertThat(together(rig, List.of(refused)).getFirst()).startsWith("REJECTED");
        assertThat(together(rig, List.of(refused, rig.operation(Kind.PUT, List.of("1"), "{}")))
                        .getFirst())
                .startsWith("REJECTED");
    }

    /** A key with several spellings leaves the group to routed.sql. */
    @ParameterizedTest
    @ValueSource(strings = {"integer", "numeric"})
    void twoClientsCannotTradeAUniqueValue(String key) throws SQLException {
        String schema = """
                CREATE TABLE bookings (id %s PRIMARY KEY); INSERT INTO bookings VALUES (1), (2);
                CREATE TABLE seats (no integer PRIMARY KEY, booking %<s NOT NULL REFERENCES bookings ON DELETE CASCADE);
                CREATE INDEX ON seats (booking); INSERT INTO seats VALUES (1, 1), (2, 2)""".formatted(key);
        try (Rig rig =
                new Rig(schema, Json.MAPPER.readTree("{\"bookings\": [\"id\"], \"seats\": [\"booking\"]}")).adopt()) {
            List<Operation> trade = List.of(
                    rig.operation(Kind.PATCH, List.of("1"), "{\"seats\": [{\"no\": 2}]}"),
                    rig.operation(Kind.PATCH, List.of("2"), "{\"seats\": [{\"no\": 1}]}"));

            assertThat(together(rig, trade)).allMatch(reply -> reply.startsWith("REJECTED"));
            assertThat(rig.database.texts("SELECT booking FROM seats ORDER BY no"))
                    .containsExactly("1", "2");
        }
    }

    @Test
    void aRecordWhoseRowsHoldMoreThanItShowsLosesThatWhenItIsDeletedAndMadeAgain() throws SQLException {
        try (Rig rig = Shape.ADOPTED.reach()) {
            rig.migrate(split("", " AND month <> 'hidden'", "")).contract();
            rig.database.write("INSERT INTO slips VALUES (1, 'hidden', 1)");

            rig.group(rig.operation(Kind.DELETE, List.of("1"), null), rig.operation(Kind.PUT, List.of("1"), "{}"));

            assertThat(rig.database.texts("SELECT month FROM slips WHERE staff_id = 1"))
                    .isEmpty();
        }
    }

    @Test
    void aValueThatIsSentBackIsComparedWithTheStateBeforeItAndNotWithTheStoredOne() throws SQLException {
        try (Rig rig = Shape.ADOPTED.reach()) {
            rig.database.write("UPDATE staff SET notes = '[1,    2]' WHERE id = 1");

            rig.group(
                    rig.operation(Kind.PUT, List.of("1"), "{\"notes\": []}"),
                    rig.operation(Kind.PUT, List.of("1"), "{\"notes\": [1, 2]}"));

            assertThat(rig.database.texts("SELECT notes FROM staff WHERE id = 1"))
                    .containsExactly("[1, 2]");
        }
    }

    /** Under an old snapshot, each look-up of a hot record walks thousands of dead rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "serve(array_fill('PUT'::text, '{N}'), array_fill('1'::text, ARRAY[2 * N]), array_fill(epoch, ARRAY[2 * N]),"
                        + " array_fill('{}'::text, '{N}'), '{}', '{}', 1000, 1000000)",
                "read(array_fill('1'::text, '{N}'), array_fill(epoch, '{N}'))"
            })
    void aRecordIsLookedUpNoMoreOftenForManyRequestsThanForTwo(String call) throws SQLException {
        for (Shape shape : List.of(Shape.CUT_OVER, Shape.CUT_OVER_TO_A_CHECK)) {
            try (Rig rig = shape.reach()) {
                rig.put("1", "{}");
                assertThat(lookUps(rig, call, 40)).as("%s", shape).isPositive().isEqualTo(lookUps(rig, call, 2));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WITH_RULES", "CUT_OVER_TO_A_CHECK"})
    void deletesAreFoldedIfNothingRefersToTheRecord(Shape shape) throws SQLException {
        try (Rig rig = shape.reach()) {
            Authority authority = new PostgresShard(rig.datasetShard()).authority();

            authority.write(deletedAndMadeAgain(rig, "1", 8), ROW_WAIT);

            assertThat(authority.foldsWrites()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO badges VALUES (3)",
                "INSERT INTO badges VALUES (3); REVOKE SELECT ON badges FROM CURRENT_USER; GRANT SELECT (staff) ON badges TO CURRENT_USER",
                "INSERT INTO badges VALUES (3); ALTER TABLE badges ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
                "UPDATE staff SET code = 'c' WHERE id = 3; CREATE TABLE desks (code text REFERENCES staff (code)); INSERT INTO desks VALUES ('c')",
                """
                CREATE TABLE keys (staff integer REFERENCES staff) PARTITION BY LIST (staff);
                CREATE TABLE keys_3 PARTITION OF keys FOR VALUES IN (3);
                INSERT INTO keys VALUES (3)"""
            })
    void aDeleteIsRefusedIfARowRefersToTheRecordThoughTheNextWriteMakesItAgain(String referring) throws SQLException {
        try (Rig rig = Shape.WITH_RULES.reach()) {
            rig.database.alter(referring);
            String same = rig.get("3").record();

            List<String> replies = together(
                    rig,
                    List.of(
                            rig.operation(Kind.DELETE, List.of("3"), null),
                            rig.operation(Kind.PUT, List.of("3"), same)));

            assertThat(replies.getFirst()).startsWith("REJECTED");
        }
    }

    @Test
    void aDeleteWaitsForARowThatIsBeingAddedAndRefersToTheRecord() throws SQLException {
        try (Rig rig = Shape.WITH_RULES.reach();
                Connection adding = rig.database.connectApplication()) {
            rig.database.alter("GRANT INSERT ON badges TO application");
            Database.execute(adding, "BEGIN; INSERT INTO badges VALUES (3)");
            List<Operation> writes = deletedAndMadeAgain(rig, "3", 1);

            assertThatThrownBy(() ->
                            new PostgresShard(rig.datasetShard()).authority().write(writes, Duration.ofMillis(50)))
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            held -> assertThat(held.kind()).isEqualTo(StoreException.Kind.CONTENDED));

            Database.execute(adding, "COMMIT");
            assertThat(together(rig, writes).getFirst()).startsWith("REJECTED");
        }
    }

    /** A state is checked on rows in memory, and each of these would read the stored ones. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "count_slips(s.id)",
                "count_by_text(s.id)",
                "(### s.id)",
                "(SELECT count(*) FROM all_slips WHERE staff_id = s.id)",
                "length(query_to_xml('SELECT FROM slips WHERE staff_id = ' || s.id, true, true, '')::text)"
            })
    void noPlanMayReadItsTablesIndirectly(String slipsOfRecord) throws SQLException {
        try (Rig rig = Shape.ADOPTED.reach()) {
            Plan plan = split("", " AND " + slipsOfRecord + " < 2", """
                    ; CREATE VIEW all_slips AS TABLE slips;
                    CREATE FUNCTION count_slips(bigint) RETURNS bigint STABLE RETURN (SELECT count(*) FROM slips WHERE staff_id = $1);
                    CREATE OPERATOR ### (RIGHTARG = bigint, FUNCTION = count_slips);
                    CREATE FUNCTION count_by_text(id bigint, OUT n bigint) STABLE LANGUAGE plpgsql
                      AS 'BEGIN EXECUTE ''SELECT count(*) FROM sl'' || ''ips WHERE staff_id = $1'' INTO n USING id; END'""");

            assertThatThrownBy(() -> rig.migrate(plan)).hasMessageContaining("compute it from the record alone");
        }
    }

    private static List<Operation> deletedAndMadeAgain(Rig rig, String key, int times) {
        String record = rig.get(key).record();
        return Stream.generate(() -> List.of(
                        rig.operation(Kind.DELETE, List.of(key), null), rig.operation(Kind.PUT, List.of(key), record)))
                .limit(times)
                .flatMap(List::stream)
                .toList();
    }

    private static long lookUps(Rig rig, String call, int requests) {
        String scans = """
                SELECT sum(pg_stat_get_xact_numscans(id))
                FROM unnest('{staff_pkey,slips_pkey,switchback_things.versions_pkey}'::regclass[]) id""";
        String query =
                "SELECT count(*) FROM (SELECT max(epoch) AS epoch FROM switchback_things.fences) f, switchbackfn_things."
                        + call.replaceAll("\\bN\\b", String.valueOf(requests));
        try (Session session = rig.datasetShard().server().foreground()) {
            session.begin("");
            // Planning looks into indexes too.
            session.number(query);
            long before = session.number(scans);
            session.number(query);
            return session.number(scans) - before;
        }
    }

    private static boolean folds(Rig rig) {
        Authority authority = new PostgresShard(rig.datasetShard()).authority();
        List<RecordResult> results = authority
                .write(
                        IntStream.range(0, 12)
                                .mapToObj(i -> rig.operation(Kind.PATCH, List.of("1"), "{\"name\": \"m" + i + "\"}"))
                                .toList(),
                        ROW_WAIT)
                .replies()
                .stream()
                .map(reply -> Rig.served(reply).getFirst())
                .toList();
        assertThat(results).extracting(RecordResult::version).doesNotHaveDuplicates();
        assertThat(rig.get("1").version()).isEqualTo(results.getLast().version());
        return authority.foldsWrites();
    }

    /** The replies to the writes. The reads go along, and must give what was there before. */
    private static List<String> served(Rig rig, List<Operation> writes, List<Operation> gets, List<String> read) {
        try {
            List<String> replies = new PostgresShard(rig.datasetShard())
                    .authority().serve(writes, gets, ROW_WAIT).orElseThrow().replies().stream()
                            .map(DataReply::toString)
                            .toList();
            assertThat(replies.subList(writes.size(), replies.size())).isEqualTo(read);
            return replies.subList(0, writes.size());
        } catch (StoreException _) {
            return together(rig, writes);
        }
    }

    /** As an agent does it: a group that is refused is halved. */
    private static List<String> together(Rig rig, List<Operation> writes) {
        try {
            return rig.group(writes.toArray(Operation[]::new)).stream()
                    .map(DataReply::toString)
                    .toList();
        } catch (StoreException e) {
            assertThat(e.kind()).as(e.getMessage()).isEqualTo(StoreException.Kind.REJECTED);
            int half = writes.size() / 2;
            return half == 0
                    ? List.of(e.kind() + " " + e.code())
                    : Stream.of(writes.subList(0, half), writes.subList(half, writes.size()))
                            .flatMap(part -> together(rig, part).stream())
                            .toList();
        }
    }

    private static Operation someWrite(Rig rig, Random random) {
        Kind kind = List.of(Kind.PUT, Kind.PUT, Kind.PUT, Kind.PATCH, Kind.PATCH, Kind.DELETE)
                .get(random.nextInt(6));
        List<String> bodies = random.nextInt(12) == 0 ? ODD_BODIES : BODIES;
        Operation plain = rig.operation(
                kind, someKey(random), kind == Kind.DELETE ? null : bodies.get(random.nextInt(bodies.size())));
        String key = plain.key().getFirst();
        return new Operation(
                kind,
                plain.key(),
                random.nextInt(20) == 0 ? plain.epoch().next() : plain.epoch(),
                plain.body(),
                OneRecordTest.someTags(rig, key, random),
                OneRecordTest.someTags(rig, key, random));
    }

    private static List<String> someKey(Random random) {
        return List.of(String.valueOf(random.nextBoolean() ? 1 : 1 + random.nextInt(8)));
    }

    private static Plan split(String ruleOnGross) {
        return split(ruleOnGross, "", "");
    }

    private static Plan split(String ruleOnGross, String shownOnly, String furtherSql) {
        var to = Json.MAPPER.createObjectNode().put("create", """
            CREATE TABLE slips (staff_id bigint REFERENCES staff ON DELETE CASCADE, month text, gross numeric NOT NULL%s,
                                PRIMARY KEY (staff_id, month))""".formatted(ruleOnGross) + furtherSql);
        to.put("record", """
                SELECT s.id, s.name, s.code, s.team, s.notes,
                       to_jsonb(ARRAY(SELECT p FROM (SELECT month, gross FROM slips WHERE staff_id = s.id%s) p ORDER BY month)) AS pay
                FROM staff s""".formatted(shownOnly));
        to.putArray("keep").add("staff");
        to.putArray("drop_at_contract").add("staff.pay");
        to.putObject("tables")
                .putObject("slips")
                .put(
                        "rows",
                        "SELECT r.id AS staff_id, p.* FROM record r, jsonb_to_recordset(r.pay) p(month text, gross numeric)")
                .putArray("record_key")
                .add("staff_id");
        return Fixtures.plan(to);
    }
}
