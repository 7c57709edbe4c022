package dev.switchback.router.sql.numbers;

import dev.switchback.router.sql.text.SqlTokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which relation each column of some SQL is of, as far as the text tells. A catalog goes by its name, and all the application's alike. */
final class Relations {
    static final String APPLICATIONS = "an application's";

    /** Such as a function's result, or a query that has been given a name. */
    static final String UNKNOWN = "";

    private static final Set<String> CLAUSES = Set.of(
            "select", "from", "where", "group", "having", "order", "limit", "set", "values", "returning", "with");
    private static final Set<String> BEFORE_RELATION =
            Set.of("from", "join", "into", "update", "using", "only", "table");
    private static final Set<String> NO_RELATIONS = Set.of("only", "lateral", "set");
    private static final Set<String> BETWEEN_QUERIES = Set.of(";", "union", "intersect", "except");

    /** A query, or whatever else stands in parentheses. */
    private static final class Scope {
        final @Nullable Scope outer;
        final List<String> relations = new ArrayList<>(0);
        final Map<String, String> byAlias = new HashMap<>(0);
        String clause = "";

        Scope(@Nullable Scope outer) {
            this.outer = outer;
        }
    }

    /** Deeper than a server parses. */
    private static final int MOST_SCOPES_ASKED = 100;

    private final SqlTokens tokens;
    private final List<Scope> scopes = new ArrayList<>();
    private final List<String> clauses = new ArrayList<>();
    private final Set<String> namedQueries = new HashSet<>();
    private final Set<String> all = new HashSet<>();

    Relations(SqlTokens tokens) {
        this.tokens = tokens;
        Scope scope = new Scope(null);
        for (int at = 0; at < tokens.size(); at++) {
            scope = follow(at, scope);
            scopes.add(scope);
            clauses.add(scope.clause);
        }
    }

    private Scope follow(int at, Scope scope) {
        String word = tokens.word(at);
        Scope outer = scope.outer;
        if (word.equals("(")) {
            return new Scope(scope);
        } else if (word.equals(")") && outer != null) {
            if (outer.clause.equals("from") && !scope.clause.isEmpty()) {
                boolean isOfCatalogs = !scope.relations.isEmpty() && !scope.relations.contains(APPLICATIONS);
                add(outer, at, isOfCatalogs ? scope.relations.getFirst() : UNKNOWN);
            }
            return outer;
        } else if (BETWEEN_QUERIES.contains(word)) {
            return new Scope(outer);
        } else if (CLAUSES.contains(word) && !tokens.is(at - 1, "distinct")) {
            scope.clause = word;
        } else if (tokens.isName(at)
                && scope.clause.equals("with")
                && (tokens.is(at + 1, "as") || tokens.is(at + 1, "("))) {
            namedQueries.add(word);
        } else if (isRelation(at, scope)) {
            boolean isQualified = tokens.is(at + 1, ".");
            String relation = !isQualified && word.startsWith("pg_")
                    ? word
                    : !isQualified && namedQueries.contains(word) ? UNKNOWN : APPLICATIONS;
            int last = isQualified ? at + 2 : at;
            scope.byAlias.put(tokens.word(last), relation);
            add(scope, last, relation);
        }
        return scope;
    }

    private boolean isRelation(int at, Scope scope) {
        boolean isListed = tokens.is(at - 1, ",") && scope.clause.equals("from");
        boolean isCall = tokens.is(at + 1, "(") && !tokens.is(at - 1, "into");
        return tokens.isName(at)
                && !NO_RELATIONS.contains(tokens.word(at))
                && (isListed || (BEFORE_RELATION.contains(tokens.word(at - 1)) && !tokens.is(at - 2, "distinct")))
                && !isCall;
    }

    /** A keyword that is taken for an alias does no harm, since no column is qualified by it. */
    private void add(Scope scope, int last, String relation) {
        all.add(relation);
        scope.relations.add(relation);
        int alias = tokens.is(last + 1, "as") ? last + 2 : last + 1;
        if (tokens.isName(alias)) {
            scope.byAlias.put(tokens.word(alias), relation);
        }
    }

    Set<String> all() {
        return all;
    }

    /** The last of such words as {@code select} and {@code where} within the token's own parentheses. */
    String clauseAt(int at) {
        return clauses.get(at);
    }

    /** @param hasIt whether a catalog has a column of that name */
    String of(int column, Predicate<String> hasIt) {
        if (clauseAt(column).equals("set") && tokens.is(column + 1, "=")) {
            return APPLICATIONS;
        }
        boolean isQualified = tokens.is(column - 1, ".");
        Scope scope = scopes.get(column);
        for (int asked = 0; scope != null && asked < MOST_SCOPES_ASKED; asked++, scope = scope.outer) {
            String found = isQualified ? scope.byAlias.get(tokens.word(column - 2)) : holderIn(scope, hasIt);
            if (found != null) {
                return found;
            }
        }
        return UNKNOWN;
    }

    /** If two of them had the column, the server would refuse the statement. */
    private static @Nullable String holderIn(Scope scope, Predicate<String> hasIt) {
        return scope.relations.stream()
                .filter(relation -> isCatalog(relation) && hasIt.test(relation))
                .findFirst()
                .or(() -> scope.relations.stream()
                        .filter(relation -> !isCatalog(relation))
                        .findFirst())
                .orElse(null);
    }

    static boolean isCatalog(String relation) {
        return relation.startsWith("pg_");
    }
}
