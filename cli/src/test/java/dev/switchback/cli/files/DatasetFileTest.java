package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetFileTest {
    private static final String ORDERS = """
            dataset: orders
            store: main
            tables:
              sales.orders: {record_key: [shop, no]}
              '"Größen"': {record_key: [shop, Order No]}
            placement: {column: shop, rule: ranges, bounds: [-5, 1_000]}
            """;

    private static final DatasetSpec SPEC = new DatasetSpec(
            "orders",
            "main",
            List.of(
                    new TableSpec("sales.orders", List.of("shop", "no"), TableSpec.Source.COLUMNS, null),
                    new TableSpec("\"Größen\"", List.of("shop", "Order No"), TableSpec.Source.ARRAY, null)),
            new Placement("shop", Placement.Rule.RANGES, List.of(-5L, 1000L)));

    @TempDir
    Path dir;

    @Test
    void theFirstTableIsTheRootAndNamesStayAsTyped() throws IOException {
        assertThat(read(ORDERS)).isEqualTo(new DatasetFile(SPEC, null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsAFileSavedOnWindows(Charset charset) throws IOException {
        assertThat(read(("\uFEFF" + ORDERS.replace("\n", "\r\n\r\n")).getBytes(charset))
                        .dataset())
                .isEqualTo(SPEC);
    }

    @Test
    void aGroupIsAllTablesOrAList() throws IOException {
        String head = "dataset: shop\nstore: main\n";
        assertThat(read(head + "Group: ALL").dataset().tables()).containsExactly(TableSpec.EVERY_TABLE);
        assertThat(read(head + "group: [city, billing.*]").dataset().tables())
                .containsExactly(TableSpec.inGroup("city"), TableSpec.inGroup("billing.*"));
        assertThatThrownBy(() -> read(ORDERS + "group: all")).hasMessageContaining("takes the place of 'tables'");
    }

    @Test
    void readsAFileTypedLoosely() throws IOException {
        assertThat(read("""
                ---
                Dataset: orders   # a comment
                STORE: "main"

                tables:
                  sales.orders:
                    recordKey: shop, no
                  '"Größen"':
                    Record-Key:
                      - shop
                      - Order No
                placement: {Column: shop, rule: Ranges, bounds: ["-5", 1000]}
                ---
                """).dataset()).isEqualTo(SPEC);
    }

    @Test
    void aStoreDefinitionLosesItsPasswords() throws IOException {
        DatasetFile file = read("""
                dataset: orders
                store: {name: shop, kind: PostgreSQL, shards: "postgresql://app:secret@db/shop"}
                tables: {orders: {record_key: id}}
                """);

        assertThat(file.store().spec()).isEqualTo(new StoreSpec("shop", List.of("postgresql://app@db/shop")));
        assertThat(file.store().hadPasswords()).isTrue();
        assertThat(file.dataset().store()).isEqualTo("shop");
        assertThat(file.dataset().placement()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            store: main | stor: main | :2:1: unknown field 'stor'; did you mean 'store'?
            store: main | colour: main | :2:1: unknown field 'colour'; expected one of: dataset, store, tables, group, placement
            store: main | Dataset: again | :2:1: 'dataset' is given twice
            store: main | # none | :1:1: the field 'store' is missing
            store: main | store: [main] | :2:8: store: expected a single value, found a list
            store: main | store: postgresql://app:secret@db | :2:8: store: expected a store's name
            store: main | store: {name: a, shards:postgresql://app:secret@db} | :2:18: store: put a space after 'shards:'
            store: main | store: {name: a, shards: ["postgresql://app:secret@db} | not valid YAML
            store: main | store: {name: a, kind: mysql} | :2:24: store.kind: unknown value 'mysql'
            store: main | store: {name: a, shards: ["postgres://db", "postgres://db"]} | this shard is listed twice
            {record_key: [shop, no]} | {key: id} | :4:18: tables.sales.orders: unknown field 'key'; did you mean 'record_key'?
            {record_key: [shop, no]} | {record_key: []} | :4:30: tables.sales.orders.record_key: needs at least one column
            {record_key: [shop, no]} | {record_key: [id, id]} | 'id' is listed twice
            {record_key: [shop, no]} | [id] | :4:17: tables.sales.orders: expected 'name: value' entries, found a list
            '"Größen"' | sales.orders | :5:3: tables: 'sales.orders' is given twice
            ranges | range | :6:33: placement.rule: unknown value 'range'; did you mean 'ranges'?
            ranges | hash | only the rule 'ranges' has bounds
            1_000 | 1,000 | '000' is not a whole number
            1_000 | -5 | bounds must rise
            1_000 | 9223372036854775808 | does not fit in 64 bits
            dataset: orders | migration: split | this is a plan, not a dataset
            """)
    void namesThePlaceAndTheCauseOfAMistake(String right, String wrong, String message) {
        assertThatThrownBy(() -> read(ORDERS.replace(right, wrong)))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageStartingWith(dir.resolve("dataset.yaml").toString())
                .hasMessageContaining(message)
                .hasMessageNotContaining("secret");
    }

    @Test
    void refusesWhatIsNotOneYamlDocument() {
        assertThatThrownBy(() -> read("# nothing\n")).hasMessageEndingWith("is empty");
        assertThatThrownBy(() -> read(ORDERS + "---\n" + ORDERS)).hasMessageContaining(":8:1: a second YAML document");
        assertThatThrownBy(() -> read(ORDERS.replace("  ", "\t"))).hasMessageContainingAll(":4:1:", "with spaces");
        assertThatThrownBy(() -> read(ORDERS.getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageEndingWith("save it as UTF-8");
        assertThatThrownBy(() -> read("```yaml\n" + ORDERS + "```")).hasMessageContaining("Markdown");
        assertThatThrownBy(() -> read(ORDERS.replace("store: ", "store:\u00A0")))
                .hasMessageContaining(":2:7: a no-break space");
        assertThatThrownBy(() -> read("tables:\n\u00A0 orders: {}")).hasMessageContaining(":2:1: a no-break space");
        assertThatThrownBy(() -> read("dataset: \0")).hasMessageContaining("is not text");
        assertThatThrownBy(() -> DatasetFile.read(dir.resolve("absent"))).hasMessageEndingWith("no such file");
        assertThatThrownBy(() -> DatasetFile.read(dir)).isInstanceOf(InvalidFileException.class);
    }

    @Test
    void refusesAFilePastItsLimits() {
        assertThatThrownBy(() -> read(ORDERS + "#".repeat(YamlFile.MAX_BYTES))).hasMessageContaining("limit of 1 MiB");
        assertThatThrownBy(() -> read("[".repeat(YamlFile.MAX_BYTES))).hasMessageContaining("limit of 64 levels");
        assertThatThrownBy(() -> read("[&a x" + ", *a".repeat(YamlFile.MAX_ALIASES + 1) + "]"))
                .hasMessageContaining("limit of 50 aliases");
    }

    private DatasetFile read(String text) throws IOException {
        return read(text.getBytes(StandardCharsets.UTF_8));
    }

    private DatasetFile read(byte[] bytes) throws IOException {
        return DatasetFile.read(Files.write(dir.resolve("dataset.yaml"), bytes));
    }
}
