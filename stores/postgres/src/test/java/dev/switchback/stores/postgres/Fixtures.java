package dev.switchback.stores.postgres;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;

/** Reads the suite's files. The command's own parser cannot be used, because its module depends on this one. */
final class Fixtures {
    static final String DATASET = "things";

    private Fixtures() {}

    static Path path(String name) {
        try {
            return Path.of(Fixtures.class.getResource("/" + name).toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }

    static String text(String name) {
        try {
            return Files.readString(path(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonNode yaml(String name) {
        return Json.MAPPER.valueToTree(new Load(LoadSettings.builder().build()).loadFromString(text(name)));
    }

    /** From a mapping of each table to its record_key. */
    static DatasetSpec dataset(JsonNode tables) {
        List<TableSpec> specs = new ArrayList<>();
        tables.forEachEntry((name, key) -> specs.add(new TableSpec(
                name, names(key), specs.isEmpty() ? TableSpec.Source.COLUMNS : TableSpec.Source.ARRAY, null)));
        return new DatasetSpec(DATASET, "main", specs, null);
    }

    /** From the fields of a plan's {@code to}, with {@code add} for {@code from.add}. */
    static Plan plan(JsonNode to) {
        return plan(to, "main", null);
    }

    static Plan plan(JsonNode to, String store, Placement placement) {
        List<TableSpec> tables = new ArrayList<>();
        to.path("tables")
                .forEachEntry((name, table) -> tables.add(new TableSpec(
                        name,
                        names(table.path("record_key")),
                        table.has("rows") ? TableSpec.Source.QUERY : TableSpec.Source.COLUMNS,
                        optional(table, "rows"))));
        return new Plan(
                "reshape",
                DATASET,
                Duration.ZERO,
                store,
                names(to.path("keep")),
                names(to.path("drop_at_contract")),
                optional(to, "create"),
                tables,
                optional(to, "record"),
                optional(to, "normalize"),
                optional(to, "add"),
                placement,
                null,
                WhenDown.SUSPEND,
                DirectSql.ALLOWED,
                null);
    }

    private static List<String> names(JsonNode list) {
        return list.valueStream().map(JsonNode::asString).toList();
    }

    private static String optional(JsonNode mapping, String field) {
        return mapping.hasNonNull(field) ? mapping.get(field).asString() : null;
    }
}
