package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A view or a policy is made again from the text that the server prints for it, which has the casts that the server had put in for a
 * column's old type. With the new type they can round a number, or make a comparison heed case.
 */
record KeptCasts(Session session, Replacement replacement) {
    private static final Pattern OPERATOR = Pattern.compile("[-+*/<>=~|!&^%@]");

    /** {@code type} may have been put in for the old type, and does not serve the new one. Operators fall {@code back} to the old type. */
    record Use(String label, String definition, String column, String type, boolean back) {}

    /** Each in words. */
    List<String> find() {
        return session
                .records(
                        Replacement.SCOPE.render("shard/replace#harmful_casts"),
                        Use.class,
                        replacement.table(),
                        replacement.staged(),
                        new String[] {replacement.table()})
                .stream()
                .filter(use -> SqlText.statements(use.definition()).stream()
                        .anyMatch(lexemes -> casts(lexemes, use) || (use.back() && isOperand(lexemes, use.column()))))
                .map(use -> "the " + use.label() + " casts " + use.column() + " to " + use.type())
                .distinct()
                .toList();
    }

    /** The server prints each cast as {@code (operand)::type}. */
    private static boolean casts(List<MatchResult> lexemes, Use use) {
        Pattern cast = Pattern.compile("::" + Pattern.quote(use.type()) + "(?![\\w\\[])");
        Deque<Integer> opened = new ArrayDeque<>();
        int lastMention = -1;
        for (int i = 0; i < lexemes.size(); i++) {
            MatchResult lexeme = lexemes.get(i);
            if (lexeme.group().equals("(")) {
                opened.push(i);
            } else if (!lexeme.group().equals(")")) {
                lastMention = names(lexeme, use.column()) ? i : lastMention;
            } else if (opened.pop() < lastMention
                    && cast.matcher(use.definition())
                            .region(lexeme.end(), use.definition().length())
                            .lookingAt()) {
                return true;
            }
        }
        return false;
    }

    private static boolean isOperand(List<MatchResult> lexemes, String column) {
        for (int i = 1; i + 1 < lexemes.size(); i++) {
            int before = lexemes.get(i - 1).group().equals(".") ? i - 3 : i - 1;
            if (names(lexemes.get(i), column)
                    && Stream.of(before, i + 1)
                            .anyMatch(at -> OPERATOR.matcher(
                                            lexemes.get(Math.max(at, 0)).group())
                                    .matches())) {
                return true;
            }
        }
        return false;
    }

    private static boolean names(MatchResult lexeme, String column) {
        return Table.spelled(lexeme.group()).equals(column);
    }
}
