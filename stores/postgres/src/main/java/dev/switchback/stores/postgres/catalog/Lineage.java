package dev.switchback.stores.postgres.catalog;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which names a mapping computes each of its names from, as far as its text tells: {@code place - 1 AS n}, or {@code 'n', place} in an object. */
public final class Lineage {
    private final Map<String, Set<String>> sources = new HashMap<>();

    public Lineage(List<String> queries) {
        queries.stream()
                .flatMap(query -> Phrase.statements(query).stream())
                .flatMap(Phrase::withInner)
                .forEach(this::read);
    }

    /** These names, and all that they come from. */
    public Set<String> behind(Collection<String> names) {
        Set<String> reached = new HashSet<>(names);
        Deque<String> unread = new ArrayDeque<>(names);
        while (!unread.isEmpty()) {
            sources.getOrDefault(unread.remove(), Set.of()).stream()
                    .filter(reached::add)
                    .forEach(unread::add);
        }
        return reached;
    }

    private void read(Phrase phrase) {
        phrase.selected().forEach(item -> add(item.at(item.size() - 1).text(), item));
        phrase.placesOf("json_build_object", "jsonb_build_object").forEach(call -> {
            List<Phrase> pairs = phrase.at(call + 1).inside().items();
            for (int i = 0; i + 1 < pairs.size(); i += 2) {
                add(pairs.get(i).at(0).text().replace("'", ""), pairs.get(i + 1));
            }
        });
    }

    /** A list is made of all its rows' columns, so it tells nothing about any one. */
    private void add(String name, Phrase expression) {
        if (expression
                .withInner()
                .flatMap(part -> part.terms().stream())
                .noneMatch(term -> term.text().endsWith("_agg") || term.is("array"))) {
            expression
                    .values()
                    .forEach(value ->
                            sources.computeIfAbsent(name, _ -> new HashSet<>()).add(value.name()));
        }
    }
}
