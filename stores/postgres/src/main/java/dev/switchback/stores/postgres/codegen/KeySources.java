package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Phrase;
import java.util.ArrayList;
import java.util.Collection;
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
        List<Phrase> readers = Phrase.statements(record).stream()
                .flatMap(Phrase::withInner)
                .filter(query -> places(query).findAny().isPresent())
                .toList();
        List<String> words = readers.stream().flatMap(this::wordsThatCount).toList();
        return table.storedNames().stream()
                .filter(column -> readers.isEmpty() || words.contains(EVERYTHING) || words.contains(column))
                .toList();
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
