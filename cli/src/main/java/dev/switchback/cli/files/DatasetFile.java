package dev.switchback.cli.files;

import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.TableSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A dataset file.
 *
 * @param store present where the file defines its store and does not just name it
 */
public record DatasetFile(DatasetSpec dataset, @Nullable StoreDefinition store) {
    /** A leading zero is refused, because {@code [1,000,000]} is a list of three to YAML. */
    private static final Pattern BOUND = Pattern.compile("[+-]?(?:0|[1-9][0-9_]*+)");

    /** Fails with an {@link InvalidFileException}. */
    public static DatasetFile read(Path path) {
        YamlValue document = YamlFile.read(path);
        if (document.has("migration")) {
            throw document.error("this is a plan, not a dataset; give it to 'switchback plan' or 'switchback start'");
        }
        Fields file = document.fields("dataset", "store", "tables", "group", "placement");
        YamlValue store = file.required("store");
        StoreDefinition definition = StoreDefinition.in(store);
        return new DatasetFile(
                dataset(
                        file,
                        definition == null ? store.text() : definition.spec().name()),
                definition);
    }

    private static DatasetSpec dataset(Fields file, String store) {
        return new DatasetSpec(
                file.required("dataset").name(Naming.PLAIN, "a dataset"),
                store,
                file.has("group") ? group(file) : tables(file.required("tables")),
                file.optional("placement").map(DatasetFile::placement).orElse(null));
    }

    private static List<TableSpec> group(Fields file) {
        YamlValue group = file.required("group");
        if (file.has("tables") || file.has("placement")) {
            throw group.error("a group takes the place of 'tables', and has no 'placement'");
        }
        List<String> names = group.names();
        if (names.isEmpty()) {
            throw group.error("needs the word all, or a list of tables");
        }
        return names.size() == 1 && names.getFirst().equalsIgnoreCase("all")
                ? List.of(TableSpec.EVERY_TABLE)
                : names.stream().map(TableSpec::inGroup).toList();
    }

    private static List<TableSpec> tables(YamlValue mapping) {
        List<TableSpec> tables = new ArrayList<>();
        for (YamlValue.Entry table : Tables.entries(mapping)) {
            tables.add(new TableSpec(
                    table.key().text(),
                    Tables.recordKey(table.value().fields("record_key")),
                    tables.isEmpty() ? TableSpec.Source.COLUMNS : TableSpec.Source.ARRAY,
                    null));
        }
        if (tables.isEmpty()) {
            throw mapping.error("needs at least the root table");
        }
        return List.copyOf(tables);
    }

    static Placement placement(YamlValue value) {
        Fields placement = value.fields("column", "rule", "bounds");
        String word = placement.required("rule").oneOf(List.of("modulo", "hash", "ranges"));
        Placement.Rule rule = Placement.Rule.valueOf(word.toUpperCase(Locale.ROOT));
        String column = placement.required("column").text();
        if (rule == Placement.Rule.RANGES) {
            return new Placement(column, rule, bounds(placement.required("bounds")));
        }
        placement.optional("bounds").ifPresent(bounds -> {
            throw bounds.error("only the rule 'ranges' has bounds");
        });
        return new Placement(column, rule, List.of());
    }

    private static List<Long> bounds(YamlValue list) {
        List<Long> bounds = new ArrayList<>();
        for (YamlValue item : list.items()) {
            long bound = item.parsed(DatasetFile::bound);
            if (!bounds.isEmpty() && bound <= bounds.getLast()) {
                throw item.error("bounds must rise, and " + bound + " follows " + bounds.getLast());
            }
            bounds.add(bound);
        }
        return List.copyOf(bounds);
    }

    private static long bound(String text) {
        if (!BOUND.matcher(text).matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a whole number like 1000000 or 1_000_000");
        }
        try {
            return Long.parseLong(text.replace("_", ""));
        } catch (NumberFormatException tooLarge) {
            throw new IllegalArgumentException("'" + text + "' does not fit in 64 bits", tooLarge);
        }
    }
}
