package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Phrase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of a list's table that the other layout's keys may be computed from. All of them count, but those that the
 * query {@code record} provably puts only into other fields of the list's elements.
 *
 * @param keys the names of the other layout's key columns
 */
record KeySources(MappedTable table, Collection<String> keys) {
    private static final String EVERYTHING = "*";

    List<String> in(String record) {
        List<Phrase> all =
                Phrase.statements(record).stream().flatMap(Phrase::withInner).toList();
        IdentityHashMap<Phrase, Phrase> narrowed = new IdentityHashMap<>();
        all.stream()
                .flatMap(KeySources::arraysOfRows)
                .forEach(array -> narrowed.put(array.at(3).inside(), withoutOtherFields(array)));
        List<Phrase> readers = all.stream()
                .map(query -> narrowed.getOrDefault(query, query))
                .filter(query -> places(query).findAny().isPresent())
                .toList();
        List<String> words = readers.stream().flatMap(this::wordsThatCount).toList();
        return table.storedNames().stream()
                .filter(column -> readers.isEmpty() || words.contains(EVERYTHING) || words.contains(column))
                .toList();
    }

    /** The queries in {@code to_jsonb(ARRAY(SELECT p FROM (SELECT ...) p ORDER BY ...))}. */
    private static Stream<Phrase> arraysOfRows(Phrase phrase) {
        return phrase.placesOf("to_jsonb", "to_json")
                .mapToObj(place -> phrase.at(place + 1).inside())
                .filter(argument -> argument.is("array", "("))
                .map(argument -> argument.at(1).inside())
                .filter(query -> query.from(0, "order")
                        .is(
                                "select",
                                query.at(1).text(),
                                "from",
                                "(",
                                query.at(1).text()))
                .filter(query -> query.at(3).inside().at(0).is("select"));
    }

    /** Its inner query, less the columns that are only passed on as fields other than the keys. */
    private Phrase withoutOtherFields(Phrase array) {
        Phrase inner = array.at(3).inside();
        List<String> ordering = array.from(5)
                .withInner()
                .flatMap(each -> each.terms().stream())
                .map(Phrase.Term::text)
                .toList();
        if (ordering.contains(array.at(1).text())
                || inner.placesOf("distinct", "group", "order", "union", "except", "intersect")
                        .findAny()
                        .isPresent()) {
            return inner;
        }
        Phrase selected = inner.from(1, "from");
        List<Phrase.Term> terms = new ArrayList<>(inner.terms().subList(0, 1));
        for (Phrase item : selected.items()) {
            String field = item.at(item.size() - 1).text();
            boolean isNamed = table.storedNames().contains(field)
                    && (item.size() == 1 || item.is(item.at(0).text(), ".", field));
            if (!(isNamed || item.at(item.size() - 2).is("as")) || keys.contains(field) || ordering.contains(field)) {
                terms.addAll(item.terms());
                terms.add(new Phrase.Term(",", new Phrase(List.of())));
            }
        }
        terms.addAll(inner.from(1 + selected.size()).terms());
        return new Phrase(terms);
    }

    private IntStream places(Phrase query) {
        return query.placesOf(table.table().shortName())
                .filter(place -> query.at(query.at(place - 1).is(".") ? place - 3 : place - 1)
                                .is("from", "join", ",", "table", "only")
                        && !query.at(place + 1).is("."));
    }

    /** A list of aliases gives the columns other names. */
    private Stream<String> wordsThatCount(Phrase query) {
        List<String> rows = new ArrayList<>(List.of(table.table().shortName()));
        for (int place : places(query).toArray()) {
            int alias = query.at(place + 1).is("as") ? place + 2 : place + 1;
            if (!query.at(alias).is("where", "on", "using", "order", "group", "join", "left", ",", "")) {
                rows.add(query.at(alias).text());
                if (query.at(alias + 1).is("(")) {
                    return Stream.of(EVERYTHING);
                }
            }
        }
        return query.at(0).is("table") ? Stream.of(EVERYTHING) : words(query, rows, false);
    }

    /** The whole row, by a star or by a name in {@code rows}, is every column. */
    private Stream<String> words(Phrase phrase, List<String> rows, boolean isAggregated) {
        List<Stream<String>> found = new ArrayList<>();
        int start = 0;
        if (isAggregated && phrase.at(0).is("jsonb_build_object", "json_build_object")) {
            List<Phrase> pairs = phrase.at(1).inside().items();
            for (int i = 0; i + 1 < pairs.size(); i += 2) {
                String name = pairs.get(i).at(0).text();
                if (pairs.get(i).size() > 1 || !name.startsWith("'") || keys.contains(name.replace("'", ""))) {
                    found.add(words(pairs.get(i + 1), rows, false));
                }
            }
            start = 2;
        } else if (isAggregated
                && phrase.at(0).is("to_jsonb", "to_json")
                && rows.stream().anyMatch(phrase.at(1).inside()::is)) {
            found.add(keys.stream());
            start = 2;
        }
        for (int place = start; place < phrase.size(); place++) {
            Phrase.Term term = phrase.at(place);
            boolean isRow = rows.contains(term.text())
                    && !phrase.at(place + 1).is(".")
                    && !phrase.at(place - 1)
                            .is("from", "join", "as", ".", table.table().shortName());
            boolean isStar = term.is(EVERYTHING) && phrase.at(place - 1).is("select", "distinct", ",", ".");
            found.add(
                    term.is("(")
                            ? words(term.inside(), rows, phrase.at(place - 1).is("jsonb_agg", "json_agg"))
                            : isRow || isStar
                                    ? Stream.of(EVERYTHING)
                                    : Stream.of(term.text()).filter(word -> !word.equals(EVERYTHING)));
        }
        return found.stream().flatMap(each -> each);
    }
}
