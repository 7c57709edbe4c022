package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanFileTest {
    private static final String MOVE = """
            migration: split
            dataset: orders
            to:
              store: main
            """;

    private static final String SPLIT = """
            migration: split
            dataset: orders
            reversible_for: 90 min
            to:
              store: main
              keep: orders
              drop_at_contract: [orders.lines]
              create: |
                CREATE TABLE lines (order_id bigint); -- one for each item
                CREATE TABLE heads (id bigint);
              tables:
                lines:
                  record_key: [order_id]
                  rows: SELECT id AS order_id FROM record;
                heads: {record_key: id}
              record: |
                SELECT id -- the key
                FROM heads;
            """;

    @TempDir
    Path dir;

    @Test
    void readsEveryFieldInOrderWhateverTheLineEnds() throws IOException {
        Plan expected = new Plan(
                "split",
                "orders",
                Duration.ofMinutes(90),
                "main",
                List.of("orders"),
                List.of("orders.lines"),
                "CREATE TABLE lines (order_id bigint); -- one for each item\nCREATE TABLE heads (id bigint);",
                List.of(
                        new TableSpec(
                                "lines",
                                List.of("order_id"),
                                TableSpec.Source.QUERY,
                                "SELECT id AS order_id FROM record"),
                        new TableSpec("heads", List.of("id"), TableSpec.Source.COLUMNS, null)),
                "SELECT id -- the key\nFROM heads",
                null,
                null,
                null,
                null,
                null);

        assertThat(read(SPLIT)).isEqualTo(expected);
        assertThat(read("\uFEFF" + SPLIT.replace("\n", "\r\n"))).isEqualTo(expected);
    }

    @Test
    void aStoreAloneIsAWholePlan() throws IOException {
        assertThat(read(MOVE + "  keep:\n"))
                .isEqualTo(new Plan(
                        "split",
                        "orders",
                        Duration.ofDays(14),
                        "main",
                        List.of(),
                        List.of(),
                        null,
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        null,
                        null));
    }

    @Test
    void normalizeAndFromMayStandAtEitherLevelButNotBoth() throws IOException {
        String fields = "normalize: SELECT * FROM record;\nfrom: {add: ALTER TABLE orders ADD note text}\n";
        Plan plan = read(MOVE + fields);

        assertThat(plan.normalize()).isEqualTo("SELECT * FROM record");
        assertThat(plan.addToOld()).isEqualTo("ALTER TABLE orders ADD note text");
        assertThat(read(MOVE + fields.indent(2))).isEqualTo(plan);
        assertThatThrownBy(() -> read(MOVE + fields.indent(2) + fields))
                .hasMessageContaining(":5:14: to.normalize: is also given at the top level");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 ; ; | SELECT 1
            SELECT 1; -- that is all; really | SELECT 1
            SELECT 1; -- the shop's orders | SELECT 1
            SELECT ';' | SELECT ';'
            SELECT 'a; -- b' | SELECT 'a; -- b'
            SELECT 'it''s; -- b'; | SELECT 'it''s; -- b'
            SELECT E'\\'; -- b' | SELECT E'\\'; -- b'
            SELECT 1 AS "a;" | SELECT 1 AS "a;"
            SELECT $x$; -- $x$ | SELECT $x$; -- $x$
            SELECT 1 /* it's */; /* done */ | SELECT 1
            """)
    void dropsOnlyTheSemicolonsThatEndAQuery(String typed, String sent) throws IOException {
        assertThat(read(MOVE + "  record: |\n    " + typed + "\n").record()).isEqualTo(sent);
    }

    @Test
    void refusesSqlThatYamlWouldSilentlyChange() throws IOException {
        assertThatThrownBy(() -> read(MOVE + "  record: SELECT doc #>> '{id}' AS id FROM orders\n"))
                .hasMessageContaining(":5:11: to.record: YAML takes the SQL from ' #' onwards for a comment");
        assertThatThrownBy(() -> read(MOVE + "  record: >\n    SELECT id FROM orders -- all\n    WHERE live\n"))
                .hasMessageContaining("'--' would hide the SQL after it");
        assertThat(read(MOVE + "  record: >\n    SELECT id\n    FROM orders\n").record())
                .isEqualTo("SELECT id FROM orders");
        assertThat(read(MOVE + "  record: SELECT id FROM orders # all\n").record())
                .isEqualTo("SELECT id FROM orders");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            90 min | 14 | :3:17: reversible_for: '14' is ambiguous without a unit
            reversible_for | reversable_for | :3:1: unknown field 'reversable_for'; did you mean 'reversible_for'?
            store: main | # none | :6:3: to: the field 'store' is missing
            store: main | store: | to.store: needs a value
            SELECT id AS order_id FROM record; | '' | to.tables.lines.rows: needs a value
            rows: | row: | :14:7: to.tables.lines: unknown field 'row'; did you mean 'rows'?
            {record_key: id} | '' | to.tables.heads: the field 'record_key' is missing
            dataset: orders | dataset: Orders | :2:10: dataset: 'Orders' cannot name a dataset
            '  keep' | keep | not valid YAML
            FROM heads | FROM\u00A0heads | :18:9: to.record: a no-break space
            SELECT id AS | SELECT \u2018x\u2019 AS | :14:20: to.tables.lines.rows: a left single quotation mark
            """)
    void namesThePlaceAndTheCauseOfAMistake(String right, String wrong, String message) {
        assertThatThrownBy(() -> read(SPLIT.replace(right, wrong)))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageContaining(message);
    }

    @Test
    void typographyInAStringOrACommentIsTheUsersOwn() throws IOException {
        String query = "SELECT 'it\u2019s\u00A0so' -- it\u2019s fine";
        assertThat(read(SPLIT.replace("SELECT id -- the key", query)).record()).startsWith(query);
    }

    @Test
    void saysWhereADatasetFileBelongs() {
        assertThatThrownBy(() -> read("dataset: orders\nstore: main\ntables: {}\n"))
                .hasMessageContaining("give it to 'switchback adopt'");
    }

    private Plan read(String text) throws IOException {
        return ((PlanFile) AnyPlanFile.read(Files.writeString(dir.resolve("plan.yaml"), text))).plan();
    }
}
