package dev.switchback.cli.files;

import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A plan file for a search index.
 *
 * @param store present where the file defines its store, and does not just name it
 */
public record IndexPlanFile(IndexPlan plan, @Nullable SearchStoreDefinition store) implements AnyPlanFile {
    private static final List<String> OF_THE_INDEX =
            List.of("name", "store", "alias", "existing", "settings", "mappings", "document");

    @Override
    public String migration() {
        return plan.migration();
    }

    static IndexPlanFile parse(YamlValue document) {
        refuseMisplaced(document);
        Fields file = document.fields("migration", "dataset", "reversible_for", "when_down", "acknowledge", "index");
        Fields index = new Fields(file.required("index"), OF_THE_INDEX);
        YamlValue store = index.required("store");
        SearchStoreDefinition definition = SearchStoreDefinition.in(store);
        String name = index.required("name").text();
        // An empty "existing" is a slip, and must not build a new index in place of adopting one.
        String existing = index.has("existing") ? index.required("existing").text() : null;
        IndexPlan plan = new IndexPlan(
                file.required("migration").name(Naming.USUAL, "a migration"),
                file.required("dataset").name(Naming.PLAIN, "a dataset"),
                PlanFile.window(file),
                name,
                index.optional("alias").map(YamlValue::text).orElse(name),
                definition == null ? store.text() : definition.spec().name(),
                existing,
                json(index, "settings", existing),
                json(index, "mappings", existing),
                index.required("document").query(),
                PlanFile.whenDown(file).orElse(WhenDown.SUSPEND),
                acknowledge(file));
        return new IndexPlanFile(plan, definition);
    }

    private static Acknowledge acknowledge(Fields file) {
        Optional<YamlValue> queued = file.optional("acknowledge")
                .filter(choice -> choice.oneOf(List.of("indexed", "queued")).equals("queued"));
        if (queued.isPresent() && PlanFile.whenDown(file).equals(Optional.of(WhenDown.WAIT))) {
            throw queued.get().error("when_down: wait has every write wait for the index; keep one of the two");
        }
        return queued.isPresent() ? Acknowledge.QUEUED : Acknowledge.INDEXED;
    }

    private static void refuseMisplaced(YamlValue document) {
        for (YamlValue.Entry entry : document.entries()) {
            String field = entry.key().text();
            if (field.equalsIgnoreCase("to")) {
                throw entry.key()
                        .error("a plan changes either tables ('to') or an index ('index'); give each its own file");
            }
            if (field.equalsIgnoreCase("index") && !entry.value().isMapping()) {
                throw entry.value().error("expected the index's name, store and document, indented under 'index:'");
            }
            if (Spelling.same(field, OF_THE_INDEX).isPresent()) {
                throw entry.key().error("'" + field + "' belongs under 'index'; indent it");
            }
        }
    }

    /** In one compact form, so that the same plan typed in another way is the same plan. */
    private static @Nullable String json(Fields index, String field, @Nullable String existing) {
        Optional<YamlValue> value = index.optional(field);
        if (existing == null) {
            return value.map(JsonValues::object)
                    .map(JsonValues.EXACT::writeValueAsString)
                    .orElse("{}");
        }
        if (value.isPresent()) {
            throw value.get()
                    .error("an existing index keeps its own " + field
                            + "; adopt it first, and then rebuild it with a second plan");
        }
        return null;
    }
}
