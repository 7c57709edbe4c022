package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run of SQL, in which whatever stands in parentheses is one term. That is enough to tell lists, clauses and subqueries apart, with no grammar.
 * Asking for a term beyond either end gives an empty one.
 */
public record Phrase(List<Term> terms) {
    private static final Term NOTHING = new Term("", new Phrase(List.of()));
    private static final Set<String> IN_EXPRESSIONS = Set.of(
            "case",
            "when",
            "then",
            "else",
            "end",
            "and",
            "or",
            "not",
            "is",
            "null",
            "true",
            "false",
            "distinct",
            "as",
            "order",
            "partition",
            "by",
            "asc",
            "desc",
            "array");

    /** A word as the catalog would spell it, a string with its quotes, a sign, or {@code (} for all that is {@code inside}. */
    public record Term(String text, Phrase inside) {
        public boolean is(String... any) {
            return List.of(any).contains(text);
        }

        public boolean isWord() {
            return !text.isEmpty() && (Character.isLetter(text.charAt(0)) || text.charAt(0) == '_');
        }
    }

    /** A column, a field or a variable. */
    public record Value(@Nullable String owner, String name) {}

    public static List<Phrase> statements(String sql) {
        return SqlText.statements(sql).stream()
                .map(lexemes -> nested(lexemes.iterator(), false))
                .toList();
    }

    private static Phrase nested(Iterator<Lexeme> lexemes, boolean isInside) {
        List<Term> terms = new ArrayList<>();
        while (lexemes.hasNext()) {
            String lexeme = lexemes.next().text();
            if (isInside && lexeme.equals(")")) {
                break;
            }
            terms.add(new Term(
                    lexeme.endsWith("'") ? lexeme : Table.spelled(lexeme),
                    lexeme.equals("(") ? nested(lexemes, true) : NOTHING.inside()));
        }
        return new Phrase(terms);
    }

    public int size() {
        return terms.size();
    }

    public Term at(int place) {
        return place >= 0 && place < size() ? terms.get(place) : NOTHING;
    }

    public IntStream placesOf(String... any) {
        return IntStream.range(0, size()).filter(place -> at(place).is(any));
    }

    /** From that place up to the first of these terms, or to the end. */
    public Phrase from(int start, String... ends) {
        int end = placesOf(ends).filter(place -> place >= start).findFirst().orElse(size());
        return new Phrase(terms.subList(Math.min(start, end), end));
    }

    /** What comes before that place, back to the last of these terms. */
    public Phrase before(int end, String... starts) {
        return new Phrase(terms.subList(
                placesOf(starts).filter(place -> place < end).max().orElse(-1) + 1, end));
    }

    /** The parts between its commas. */
    public List<Phrase> items() {
        return IntStream.concat(IntStream.of(-1), placesOf(","))
                .mapToObj(comma -> from(comma + 1, ","))
                .toList();
    }

    public boolean isQuery() {
        return at(0).is("select", "with", "insert", "update", "delete");
    }

    /** What each SELECT at this depth gives. */
    public List<Phrase> selected() {
        return placesOf("select")
                .mapToObj(select -> from(select + 1, "from", "where", "union", "loop"))
                .flatMap(list -> list.items().stream())
                .toList();
    }

    /** It, and all that it has in parentheses at any depth. */
    public Stream<Phrase> withInner() {
        return Stream.concat(
                Stream.of(this),
                terms.stream()
                        .filter(term -> term.is("("))
                        .flatMap(term -> term.inside().withInner()));
    }

    /** The expressions that it may come to: the branches of a CASE, the arguments of a coalesce, or else itself. */
    public Stream<Phrase> outcomes() {
        if (at(0).is("case")) {
            return placesOf("then", "else")
                    .mapToObj(place -> from(place + 1, "when", "else", "end"))
                    .flatMap(Phrase::outcomes);
        }
        if (at(0).is("coalesce")) {
            return at(1).inside().items().stream().flatMap(Phrase::outcomes);
        }
        Phrase inside = at(0).inside();
        return size() == 1
                        && at(0).is("(")
                        && !inside.isQuery()
                        && inside.items().size() == 1
                ? inside.outcomes()
                : Stream.of(this);
    }

    /** What an expression reads. Of a subquery that is what it gives, and of {@code item ->> 'n'} it is n. */
    public List<Value> values() {
        if (isQuery()) {
            return selected().stream().flatMap(item -> item.values().stream()).toList();
        }
        List<Value> values = new ArrayList<>();
        for (int place = 0; place < size(); place++) {
            Term term = at(place);
            if (term.is("(")) {
                values.addAll(term.inside().values());
            } else if (term.text().startsWith("'") && at(place - 1).is(">")) {
                values.add(new Value(null, term.text().replace("'", "")));
            } else if (isValue(place)) {
                values.add(new Value(at(place - 1).is(".") ? at(place - 2).text() : null, term.text()));
            }
        }
        return values;
    }

    private boolean isValue(int place) {
        Term next = at(place + 1);
        return at(place).isWord()
                && !IN_EXPRESSIONS.contains(at(place).text())
                && !at(place - 1).is(":", "as")
                && !next.is(".", "(")
                && !(next.is("-") && at(place + 2).is(">"));
    }
}
