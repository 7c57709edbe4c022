package dev.switchback.cli.files;

import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A plan file for tables.
 *
 * @param store present where the file defines the store that it moves to, and does not just name it
 */
public record PlanFile(Plan plan, @Nullable StoreDefinition store) implements AnyPlanFile {
    public static final Duration DEFAULT_WINDOW = Duration.ofDays(14);

    @Override
    public String migration() {
        return plan.migration();
    }

    static PlanFile parse(YamlValue document) {
        if (!document.has("migration") && document.has("tables") && !document.has("to")) {
            throw document.error("this is a dataset, not a plan; give it to 'switchback adopt'");
        }
        Fields file = document.fields(
                "migration",
                "dataset",
                "reversible_for",
                "to",
                "normalize",
                "from",
                "detach_after",
                "when_down",
                "direct_sql",
                "direct_writers_gone",
                "old_database",
                "index");
        Fields to = file.required("to")
                .fields(
                        "store",
                        "keep",
                        "drop_at_contract",
                        "create",
                        "tables",
                        "record",
                        "normalize",
                        "from",
                        "placement");
        YamlValue store = to.required("store");
        StoreDefinition definition = StoreDefinition.in(store);
        Plan plan = new Plan(
                file.required("migration").name(Naming.USUAL, "a migration"),
                file.required("dataset").name(Naming.PLAIN, "a dataset"),
                window(file),
                definition == null ? store.text() : definition.spec().name(),
                to.optional("keep").map(YamlValue::names).orElse(List.of()),
                to.optional("drop_at_contract").map(YamlValue::names).orElse(List.of()),
                to.optional("create").map(YamlValue::sql).orElse(null),
                to.optional("tables").map(PlanFile::tables).orElse(List.of()),
                to.optional("record").map(YamlValue::query).orElse(null),
                inEither(file, to, "normalize").map(YamlValue::query).orElse(null),
                inEither(file, to, "from")
                        .map(from -> from.fields("add").required("add").sql())
                        .orElse(null),
                to.optional("placement").map(DatasetFile::placement).orElse(null),
                file.optional("detach_after")
                        .map(limit -> limit.parsed(Durations::parse))
                        .orElse(null),
                whenDown(file).orElse(null),
                directSql(file),
                file.optional("old_database")
                        .map(choice -> choice.oneOf(List.of("keep", "empty")).equals("keep"))
                        .filter(keeps -> keeps)
                        .orElse(null));
        return new PlanFile(plan, definition);
    }

    private static @Nullable DirectSql directSql(Fields file) {
        DirectSql terms = new DirectSql(
                file.optional("direct_sql")
                        .filter(choice ->
                                choice.oneOf(List.of("allow", "refuse")).equals("allow"))
                        .isPresent(),
                file.optional("direct_writers_gone").map(YamlValue::names).orElse(List.of()));
        return terms.equals(DirectSql.REFUSED) ? null : terms;
    }

    static Duration window(Fields file) {
        return file.optional("reversible_for")
                .map(window -> window.parsed(Durations::parse))
                .orElse(DEFAULT_WINDOW);
    }

    static Optional<WhenDown> whenDown(Fields file) {
        return file.optional("when_down")
                .map(choice -> WhenDown.valueOf(
                        choice.oneOf(List.of("suspend", "wait")).toUpperCase(Locale.ROOT)));
    }

    private static Optional<YamlValue> inEither(Fields file, Fields to, String field) {
        Optional<YamlValue> outer = file.optional(field);
        Optional<YamlValue> inner = to.optional(field);
        if (outer.isPresent() && inner.isPresent()) {
            throw inner.get().error("is also given at the top level; keep one of the two");
        }
        return outer.or(() -> inner);
    }

    private static List<TableSpec> tables(YamlValue mapping) {
        return Tables.entries(mapping).stream().map(PlanFile::table).toList();
    }

    private static TableSpec table(YamlValue.Entry entry) {
        Fields table = entry.value().fields("record_key", "rows");
        // An empty "rows" is a slip, and must not turn the table into another kind.
        String rows = table.has("rows") ? table.required("rows").query() : null;
        return new TableSpec(
                entry.key().text(),
                Tables.recordKey(table),
                rows == null ? TableSpec.Source.COLUMNS : TableSpec.Source.QUERY,
                rows);
    }
}
