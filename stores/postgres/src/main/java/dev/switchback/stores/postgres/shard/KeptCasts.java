package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A view or a policy is made again from the text that the server prints for it, which has the casts that the server had put in for a
 * column's old type. With the new type they can round a number, or make a comparison heed case.
 */
record KeptCasts(Session session, Replacement replacement) {
    private static final Pattern OPERATOR = Pattern.compile("[-+*/<>=~|!&^%@]");

    /** {@code type} may have been put in for the old type, and does not serve the new one. Operators fall {@code back} to the old type. */
    record Use(String label, String definition, String column, String type, boolean back, List<String> aliases) {}

    /** Each in words. */
    List<String> find() {
        List<Use> uses = session.records(
                Replacement.SCOPE.render("shard/replace#harmful_casts"),
                Use.class,
                replacement.table(),
                replacement.staged(),
                new String[] {replacement.table()});
        return uses.stream()
                .collect(Collectors.groupingBy(Use::column, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(KeptCasts::ofOneColumn)
                .distinct()
                .toList();
    }

    private static Stream<String> ofOneColumn(List<Use> uses) {
        Set<String> names = namesInViews(uses);
        return uses.stream()
                .flatMap(use -> names.stream()
                        .filter(name -> SqlText.statements(use.definition()).stream()
                                .anyMatch(lexemes ->
                                        casts(lexemes, use, name) || (use.back() && isOperand(lexemes, name))))
                        .map(name -> "the " + use.label() + " casts " + name + " to " + use.type()));
    }

    /** The column's own name, and that of each view's column which has its type and is made from it. */
    private static Set<String> namesInViews(List<Use> uses) {
        Use first = uses.getFirst();
        List<List<Lexeme>> definitions = uses.stream()
                .map(Use::definition)
                .distinct()
                .flatMap(definition -> SqlText.statements(definition).stream())
                .toList();
        Set<String> names = new LinkedHashSet<>(List.of(first.column()));
        while (names.addAll(first.aliases().stream()
                .filter(alias -> definitions.stream().anyMatch(lexemes -> selectsAs(lexemes, names, alias)))
                .toList())) {
            // A further view may rename it again.
        }
        return names;
    }

    /** Whether an item of a select list has one of the names in it, and ends with {@code AS alias}. */
    private static boolean selectsAs(List<Lexeme> lexemes, Set<String> names, String alias) {
        for (int as = 0; as + 1 < lexemes.size(); as++) {
            if (lexemes.get(as).text().equals("AS") && names(lexemes.get(as + 1), alias)) {
                for (int at = as - 1, depth = 0; at >= 0 && depth >= 0; at--) {
                    String lexeme = lexemes.get(at).text();
                    if (names.contains(Table.spelled(lexeme))) {
                        return true;
                    }
                    depth += lexeme.equals(")")
                            ? 1
                            : lexeme.equals("(") || (depth == 0 && lexeme.matches(",|SELECT")) ? -1 : 0;
                }
            }
        }
        return false;
    }

    /** The server prints each cast as {@code (operand)::type}. */
    private static boolean casts(List<Lexeme> lexemes, Use use, String column) {
        Pattern cast = Pattern.compile("::" + Pattern.quote(use.type()) + "(?![\\w\\[])");
        Deque<Integer> opened = new ArrayDeque<>();
        int lastMention = -1;
        for (int i = 0; i < lexemes.size(); i++) {
            Lexeme lexeme = lexemes.get(i);
            if (lexeme.text().equals("(")) {
                opened.push(i);
            } else if (!lexeme.text().equals(")")) {
                lastMention = names(lexeme, column) ? i : lastMention;
            } else if (opened.pop() < lastMention
                    && cast.matcher(use.definition())
                            .region(lexeme.end(), use.definition().length())
                            .lookingAt()) {
                return true;
            }
        }
        return false;
    }

    private static boolean isOperand(List<Lexeme> lexemes, String column) {
        for (int i = 1; i + 1 < lexemes.size(); i++) {
            int before = lexemes.get(i - 1).text().equals(".") ? i - 3 : i - 1;
            if (names(lexemes.get(i), column)
                    && Stream.of(before, i + 1)
                            .anyMatch(at -> OPERATOR.matcher(
                                            lexemes.get(Math.max(at, 0)).text())
                                    .matches())) {
                return true;
            }
        }
        return false;
    }

    private static boolean names(Lexeme lexeme, String column) {
        return Table.spelled(lexeme.text()).equals(column);
    }
}
