package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.assertLayoutsAgree;
import static dev.switchback.stores.postgres.CasesTest.replace;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What old schemas have, within one store and in a move. */
class RealSchemaTest {
    private static final String TYPES = """
            CREATE TYPE size AS ENUM ('small', 'large', 'huge');
            CREATE DOMAIN counted AS integer CHECK (VALUE > 0); CREATE DOMAIN ticket AS counted NOT NULL;
            CREATE COLLATION caseless (PROVIDER = icu, LOCALE = 'und-u-ks-level2', DETERMINISTIC = false);""";
    private static final String AUDIT = """
            CREATE TABLE audit (what text);
            CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.code); RETURN NEW; END $$;
            CREATE FUNCTION count_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.edits := NEW.edits + 1; RETURN NEW; END $$;
            CREATE TABLE items (id integer PRIMARY KEY, code text, edits integer NOT NULL DEFAULT 0, extra text);
            INSERT INTO items VALUES (1, 'a');
            CREATE TRIGGER log AFTER INSERT OR UPDATE OF code ON items FOR EACH ROW EXECUTE FUNCTION log();
            CREATE TRIGGER count_up BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION count_up();""";
    private static final String TENANTS = """
            CREATE TABLE items (id integer PRIMARY KEY, code text);
            INSERT INTO items VALUES (1, 'application'), (2, 'another');
            ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY own ON items USING (code = current_user);
            CREATE POLICY switchback ON items TO CURRENT_USER USING (true);""";

    static Stream<Arguments> keys() {
        return Stream.of(Way.values())
                .flatMap(way -> Stream.of(
                        Arguments.of(
                                way,
                                "uuid",
                                "{00000000-0000-0000-0000-000000000001, 80000000-0000-0000-0000-000000000000, ffffffff-0000-0000-0000-000000000000}"),
                        Arguments.of(way, "char(3)", "{a, \"a b\", B}"),
                        Arguments.of(way, "text COLLATE caseless", "{a, B, c}"),
                        Arguments.of(way, "numeric", "{1.10, -2, 1e30}"),
                        Arguments.of(way, "date", "{2026-02-01, \"0044-03-15 BC\", infinity}"),
                        Arguments.of(way, "bytea", "{\"\\\\x00\", \"\", \"\\\\xff2f\"}"),
                        Arguments.of(way, "size", "{small, large, huge}"),
                        Arguments.of(way, "ticket", "{1, 2, 3}")));
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("keys")
    void aKeyMayBeOfAnyType(Way way, String type, String values) throws SQLException {
        String columns = "id " + type + " PRIMARY KEY, code text";
        String schema = TYPES
                + "CREATE TABLE items (%s); INSERT INTO items SELECT unnest('%s'::%s[]), 'a'"
                        .formatted(columns, values, type.split(" ", -1)[0]);
        try (Migrating run = way.start(schema, replace("id", columns))) {
            run.copyChunk(1);
            run.write("UPDATE items SET code = 'b' WHERE id = (SELECT id FROM items ORDER BY id DESC LIMIT 1)");
            List<List<String>> keys = List.copyOf(run.fill().cutOver().records().keySet());
            Rig.served(run.send(Kind.PATCH, keys.getFirst().getFirst(), "{\"code\": \"c\"}"));
            Rig.served(run.send(Kind.DELETE, keys.get(1).getFirst(), null));
            assertLayoutsAgree(run);
            assertThat(run.old().texts("SELECT code FROM items ORDER BY id")).containsExactly("c", "b");
            assertThat(run.verify().contract().records()).hasSize(2);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aTableMayHaveHundredsOfColumnsNamedLikeOurVariables(Way way) throws IOException, SQLException {
        String columns = "id integer PRIMARY KEY, "
                + Sql.list(namesOfOurVariables(), name -> name + " integer DEFAULT 7")
                + ", " + Sql.each(", ", 200, i -> "c" + i + " integer DEFAULT " + i);
        try (Migrating run = way.start(
                "CREATE TABLE items (" + columns + "); INSERT INTO items VALUES (1), (2)", replace("id", columns))) {
            run.fill().write("UPDATE items SET _key = 1");
            run.cutOver().write("UPDATE goods SET _keys = 2 WHERE id = 1");
            Rig.served(run.send(Kind.PUT, "3", "{}"));
            assertLayoutsAgree(run);
            assertThat(run.verify().faultyKeys("differences")).isEmpty();
            assertThat(run.records()).hasSize(3);
        }
    }

    /** But for those that {@code adopt} refuses. */
    private static List<String> namesOfOurVariables() throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.walk(Path.of("src/main/resources/dev/switchback/stores/postgres"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                all.append(Files.readString(file));
            }
        }
        return Pattern.compile("\\b_[a-z]\\w*")
                .matcher(all)
                .results()
                .map(MatchResult::group)
                .distinct()
                .filter(name -> !name.matches("_(limit|link|partition|place|present|skip)"))
                .toList();
    }

    @Test
    void aTriggerThatBothLayoutsWouldFireIsRefused() throws SQLException {
        String plan = replace(
                "id",
                "id bigint PRIMARY KEY, code text, edits integer, extra text); CREATE TRIGGER again AFTER INSERT ON goods FOR EACH ROW EXECUTE FUNCTION log(");
        try (Migrating run = Way.SPLIT.adopt(AUDIT, plan)) {
            assertThatThrownBy(run::start)
                    .hasMessageContaining("again on goods runs the same function as log on items");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aValueThatARecordsArrayCannotShowIsAMisfit(Way way) throws SQLException {
        String schema = """
                CREATE TABLE items (id integer PRIMARY KEY);
                CREATE TYPE size AS (width float8, steps integer[]);
                CREATE TABLE parts (
                  item integer, n integer, ratio float8, steps integer[], size size, sizes size[], span int4range, PRIMARY KEY (item, n));
                INSERT INTO items SELECT generate_series(1, 9);
                INSERT INTO parts (item, n, size, sizes, span) VALUES
                  (5, 1, '(-0,)', NULL, NULL), (6, 1, NULL, ARRAY[NULL, ROW(1, '[0:0]={1}')::size], NULL),
                  (7, 1, '(1.5,{1})', ARRAY['(,)'::size], '(,5)');
                INSERT INTO parts VALUES (1, 1, '-0', NULL), (2, 1, 0, '[0:1]={1,2}'), (3, 1, 'NaN', '{{1},{2}}'), (4, 1, 1e-300, '{}')""";
        String plan = """
                dataset: {items: [id], parts: [item]}
                to:
                  create: CREATE TABLE goods (id integer PRIMARY KEY, parts jsonb)
                  tables: {goods: {record_key: [id]}}
                  record: TABLE goods""";
        try (Migrating run = way.start(schema, plan)) {
            assertThat(run.fill().faultyKeys("misfits")).containsExactly("1", "2", "5", "6");
        }
    }

    @ParameterizedTest
    @EnumSource
    void theTriggersOfAKeptTableFireOnceForEachWrite(Way way) throws SQLException {
        String plan = """
                dataset: {items: [id]}
                to:
                  keep: [items]
                  drop_at_contract: [items.extra]
                  create: CREATE TABLE extras (id integer PRIMARY KEY, extra text)
                  tables: {extras: {record_key: [id]}}
                  record: SELECT id, code, edits, extras.extra FROM items JOIN extras USING (id)""";
        try (Migrating run = way.start(AUDIT, plan).fill()) {
            run.write("UPDATE items SET code = 'b'");
            run.cutOver().write("UPDATE items SET code = 'c'");
            Rig.served(run.send(Kind.PATCH, "1", "{\"code\": \"d\"}"));
            assertThat(run.newTexts("SELECT edits FROM items")).containsExactly("3");
            assertThat(run.old().texts("SELECT edits FROM items")).containsExactly("3");
            assertThat(run.old().texts("TABLE audit")).containsExactly("b", "c", "d");
        }
    }

    @ParameterizedTest
    @EnumSource
    void forcedRowSecurityHidesNoRowFromTheCopyAndGoesOnBindingTheApplication(Way way) throws SQLException {
        String plan = """
                dataset: {items: [id]}
                to:
                  create: |
                    CREATE TABLE goods (id bigint PRIMARY KEY, code text);
                    ALTER TABLE goods ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                    CREATE POLICY own ON goods USING (code = current_user);
                    CREATE POLICY switchback ON goods TO CURRENT_USER USING (true);
                  tables: {goods: {record_key: [id]}}
                  record: TABLE goods""";
        try (Migrating run = way.start(TENANTS, plan).fill()) {
            run.write("UPDATE items SET id = id + 10");
            run.cutOver().write("UPDATE goods SET id = id + 100");
            assertThat(run.newTexts(CasesTest.NEW_ROWS)).containsExactly("(111,application)", "(2,another)");
            assertLayoutsAgree(run);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aNewTableMayNotShowRowsThatAPolicyHides(Way way) throws SQLException {
        try (Migrating run = way.adopt(TENANTS, replace("id", "id bigint PRIMARY KEY, code text"))) {
            assertThatThrownBy(run::start).hasMessageContainingAll("items has row-level security and goods has none");
        }
    }
}
