package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run of SQL, in which whatever stands in parentheses is one term. That is enough to tell lists, clauses and subqueries apart, with no grammar.
 * Asking for a term beyond either end gives an empty one.
 */
public record Phrase(List<Term> terms) {
    private static final Term NOTHING = new Term("", new Phrase(List.of()));
    /** A word as the catalog would spell it, a string with its quotes, a sign, or {@code (} for all that is {@code inside}. */
    public record Term(String text, Phrase inside) {
        public boolean is(String... any) {
            return List.of(any).contains(text);
        }
    }

    public static List<Phrase> statements(String sql) {
        return SqlText.statements(sql).stream()
                .map(lexemes -> nested(lexemes.iterator(), false))
                .toList();
    }

    /** A name without its schema, as the catalog would spell it. */
    public static String lastName(String qualified) {
        return statements(qualified).getFirst().terms().getLast().text();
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

    public boolean is(String... texts) {
        return terms.stream().map(Term::text).toList().equals(List.of(texts));
    }

    public List<Phrase> items() {
        return parts(",");
    }

    public List<Phrase> parts(String separator) {
        return IntStream.concat(IntStream.of(-1), placesOf(separator))
                .mapToObj(place -> from(place + 1, separator))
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
}
