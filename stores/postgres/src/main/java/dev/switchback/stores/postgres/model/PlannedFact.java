package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.Phrase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A definition as a move's design saw it. It has no {@code definition} if the shards differ in it, as their sequences may. */
public record PlannedFact(
        String holder,
        String kind,
        String name,
        @Nullable String definition,
        @Nullable String unmake,
        @Nullable String root) {

    public boolean isViewOfWholeDatabase() {
        return kind.equals("view") && unmake != null;
    }

    /** The columns of each table's primary key or, if it has none, of its unique rules. The tables have no schemas. */
    public static Map<String, List<String>> keysByTable(List<PlannedFact> facts) {
        Map<String, List<String>> keys = columnsOf(facts, "UNIQUE");
        keys.putAll(columnsOf(facts, "PRIMARY KEY"));
        return keys;
    }

    private static Map<String, List<String>> columnsOf(List<PlannedFact> facts, String rule) {
        Map<String, List<String>> columns = new HashMap<>();
        for (PlannedFact fact : facts) {
            String definition = Objects.toString(fact.definition(), "");
            if (List.of("constraint", "index").contains(fact.kind()) && definition.startsWith(rule)) {
                Phrase.statements(definition)
                        .getFirst()
                        .withInner()
                        .skip(1)
                        .limit(1)
                        .flatMap(list -> list.withInner())
                        .flatMap(part -> part.terms().stream())
                        .filter(term -> !term.is("(", ","))
                        .forEach(column -> columns.computeIfAbsent(fact.shortNameOfTable(), _ -> new ArrayList<>())
                                .add(column.text()));
            }
        }
        return columns;
    }

    private String shortNameOfTable() {
        return Phrase.lastName(Objects.toString(root, holder));
    }
}
