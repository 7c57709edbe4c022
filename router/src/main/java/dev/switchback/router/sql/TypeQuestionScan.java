package dev.switchback.router.sql;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.protocol.sql.SqlLexer.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads a {@link TypeQuestion} from SQL. A number means a type or a table by what it is compared with or given to, and never by
 * its value: one store's number for a type is often the next one's for a table.
 */
final class TypeQuestionScan {
    /** Past this the text is a load of data that happens to hold one of the words. */
    private static final int MOST_TOKENS = 200_000;

    private static final Pattern NUMBERS = Pattern.compile("\\d+|[eE]?'[\\d\\s{},\"]*+'");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");
    private static final Set<String> ABOUT_TYPES = Set.of("pg_type", "pg_range");
    private static final Set<String> OF_OTHERS_IN_PG_TYPE =
            Set.of("typnamespace", "typowner", "typrelid", "typcollation");
    private static final Set<String> WITHOUT_OID = Set.of("pg_range", "pg_attribute", "pg_description", "pg_depend");
    private static final Set<String> OF_ANY_OBJECT = Set.of("objid", "refobjid", "objoid");
    private static final Set<String> TAKE_TYPE_FIRST = Set.of("format_type", "pg_type_is_visible");
    private static final Set<String> PLAIN_TYPES =
            Set.of("int", "integer", "int4", "int8", "bigint", "text", "varchar", "numeric");
    private static final Set<String> IN_LISTS = Set.of(
            "(", ")", "[", "]", ",", ":", "any", "all", "array", "cast", "as", "select", "unnest", "values", "oid");

    private enum Meaning {
        TYPE,
        OTHER
    }

    /** @param word in lower case, and empty for a literal or a parameter that may be a number */
    private record Token(Kind kind, String word, int start, int end) {
        boolean isOperand() {
            return word.isEmpty() && kind != Kind.UNFINISHED;
        }

        boolean isName() {
            return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
        }
    }

    private static final Token END = new Token(Kind.UNFINISHED, "", 0, 0);

    private final CharSequence sql;
    private final Function<String, TypeQuestion> prepared;
    private final List<Token> tokens = new ArrayList<>();
    private final Map<Integer, Meaning> meanings = new HashMap<>();
    private final Map<String, String> relationsByAlias = new HashMap<>();

    /** For each open parenthesis, the relation that a bare {@code oid} there belongs to, or an empty name. */
    private final Deque<String> scopes = new ArrayDeque<>(List.of(""));

    private boolean namesCatalogOfTypes;
    private boolean isOnlyAboutTypes = true;
    private boolean castsNumbers;

    TypeQuestionScan(CharSequence sql, Function<String, TypeQuestion> prepared) {
        this.sql = sql;
        this.prepared = prepared;
    }

    TypeQuestion read() {
        SqlLexer lexer = new SqlLexer(sql);
        while (lexer.next()) {
            if (tokens.size() == MOST_TOKENS) {
                return TypeQuestion.NONE;
            }
            add(new Token(lexer.kind(), wordAt(lexer), lexer.start(), lexer.end()));
        }
        for (int at = 0; at < tokens.size(); at++) {
            followRelations(at);
            followUse(at);
        }
        List<TypeQuestion.Operand> operands = new ArrayList<>();
        for (int at = 0; at < tokens.size(); at++) {
            Token token = tokens.get(at);
            Meaning meaning = meanings.get(at);
            if (token.isOperand() && meaning != Meaning.OTHER) {
                boolean isSure = meaning == Meaning.TYPE
                        || (isOnlyAboutTypes && castsAfter(at).contains("oid"));
                int parameter = token.kind() == Kind.PARAMETER
                        ? Integer.parseInt(sql, token.start() + 1, token.end(), 10) - 1
                        : TypeQuestion.Operand.LITERAL;
                operands.add(new TypeQuestion.Operand(token.start(), token.end(), parameter, isSure));
            }
        }
        return new TypeQuestion(true, operands, isOnlyAboutTypes, castsNumbers);
    }

    private static String wordAt(SqlLexer lexer) {
        String text = lexer.text();
        return switch (lexer.kind()) {
            case NUMBER, STRING -> NUMBERS.matcher(text).matches() ? "" : text;
            case PARAMETER -> PARAMETER.matcher(text).matches() ? "" : text;
            case QUOTED_NAME -> text.length() > 2 ? text.substring(1, text.length() - 1) : text;
            case WORD, SIGN, DOLLAR_STRING, UNFINISHED -> lexer.lowerCase();
        };
    }

    /** Leaves out {@code pg_catalog.}, and the {@code OPERATOR()} around a sign. */
    private void add(Token token) {
        int last = tokens.size() - 1;
        namesCatalogOfTypes |= token.kind() == Kind.STRING && token.word().endsWith("pg_type'");
        if (token.word().equals(".") && is(last, "pg_catalog")) {
            tokens.removeLast();
        } else if (token.word().equals(")") && is(last - 2, "operator") && is(last - 1, "(")) {
            tokens.subList(last - 2, last).clear();
        } else {
            tokens.add(token);
        }
    }

    private void followRelations(int at) {
        String word = token(at).word();
        if (word.equals("(")) {
            scopes.push("");
        } else if (word.equals(")") && scopes.size() > 1) {
            noteAlias(at, scopes.pop());
        } else if (word.equals(";") || word.equals("union")) {
            scopes.pop();
            scopes.push("");
        } else if (token(at).isName() && !is(at + 1, "(") && isRelation(at)) {
            isOnlyAboutTypes &= ABOUT_TYPES.contains(word);
            relationsByAlias.put(word, word);
            noteAlias(at, word);
            if (scopes.element().isEmpty() && !WITHOUT_OID.contains(word)) {
                scopes.pop();
                scopes.push(word);
            }
        }
    }

    private boolean isRelation(int at) {
        boolean isCatalog = token(at).word().startsWith("pg_") && !is(at + 1, ".");
        return is(at - 1, "from") || is(at - 1, "join") || is(at - 1, "into") || is(at - 1, "update") || isCatalog;
    }

    /** A keyword that is taken for an alias does no harm, since no column is qualified by it. */
    private void noteAlias(int at, String relation) {
        Token alias = token(is(at + 1, "as") ? at + 2 : at + 1);
        if (alias.isName()) {
            relationsByAlias.put(alias.word(), relation);
        }
    }

    private void followUse(int at) {
        Token token = token(at);
        String word = token.word();
        if (token.isOperand()) {
            followOperand(at);
        } else if (word.equals("limit") || word.equals("offset")) {
            meanings.put(at + 1, Meaning.OTHER);
        } else if (word.equals("execute")) {
            followArguments(at + 2, prepared.apply(token(at + 1).word()));
        } else if (is(at + 1, "(") && (TAKE_TYPE_FIRST.contains(word) || word.equals("obj_description"))) {
            boolean isOfType = TAKE_TYPE_FIRST.contains(word) || namesCatalogOfTypes;
            meanings.put(at + 2, isOfType ? Meaning.TYPE : Meaning.OTHER);
        } else if (token.isName() && !is(at + 1, ".") && !is(at + 1, "(")) {
            isOnlyAboutTypes &=
                    !(word.startsWith("reg") && !word.equals("regtype")) && !OF_OTHERS_IN_PG_TYPE.contains(word);
            boolean mayBeNumber = word.equals("oid") || TypeQuestion.COLUMNS.contains(word);
            boolean isCast = castsAfter(at).stream().limit(1).anyMatch(PLAIN_TYPES::contains);
            castsNumbers |= mayBeNumber && isCast;
            followComparison(at);
        }
    }

    private void followOperand(int at) {
        List<String> casts = castsAfter(at);
        int after = afterCasts(at);
        if (casts.contains("regtype")) {
            meanings.put(at, Meaning.TYPE);
        } else if (casts.stream().anyMatch(type -> type.startsWith("reg"))) {
            meanings.put(at, Meaning.OTHER);
        } else if (is(after, "=") && token(after + 1).isName()) {
            meanings.putIfAbsent(at, meaningOf(is(after + 2, ".") ? after + 3 : after + 1));
        }
    }

    private void followComparison(int column) {
        int at = afterCasts(column);
        at += is(at, "not") ? 1 : 0;
        if ((is(at, "<") && is(at + 1, ">")) || (is(at, "!") && is(at + 1, "="))) {
            at++;
        } else if (!is(at, "=") && !is(at, "in")) {
            return;
        }
        if (is(column - 1, ":") && is(column - 2, ":")) {
            return;
        }
        Meaning meaning = meaningOf(column);
        int depth = 0;
        for (at++; isInList(at); at++) {
            depth += is(at, "(") || is(at, "[") ? 1 : is(at, ")") || is(at, "]") ? -1 : 0;
            if (token(at).isOperand()) {
                meanings.put(at, meaning);
            }
            if (depth <= 0 && !token(at).isName()) {
                return;
            }
        }
    }

    private boolean isInList(int at) {
        String word = token(at).word();
        return token(at).isOperand() || IN_LISTS.contains(word) || PLAIN_TYPES.contains(word) || word.equals("regtype");
    }

    private void followArguments(int opening, TypeQuestion statement) {
        isOnlyAboutTypes &= statement.isOnlyAboutTypes();
        castsNumbers |= statement.castsNumbers();
        int place = 0;
        int depth = 0;
        for (int at = opening; at < tokens.size() && (is(at, "(") || depth > 0); at++) {
            depth += is(at, "(") || is(at, "[") ? 1 : is(at, ")") || is(at, "]") ? -1 : 0;
            place += depth == 1 && is(at, ",") ? 1 : 0;
            if (statement.takesNumberAs(place) || !statement.mayTakeNumberAs(place)) {
                meanings.put(at, statement.takesNumberAs(place) ? Meaning.TYPE : Meaning.OTHER);
            }
        }
    }

    private Meaning meaningOf(int column) {
        String name = token(column).word();
        boolean isOfType = name.equals("oid")
                ? relationOf(column).equals("pg_type")
                : TypeQuestion.COLUMNS.contains(name) || (OF_ANY_OBJECT.contains(name) && namesCatalogOfTypes);
        return isOfType ? Meaning.TYPE : Meaning.OTHER;
    }

    private String relationOf(int column) {
        return is(column - 1, ".")
                ? relationsByAlias.getOrDefault(token(column - 2).word(), "")
                : scopes.stream().filter(each -> !each.isEmpty()).findFirst().orElse("");
    }

    private List<String> castsAfter(int at) {
        List<String> types = new ArrayList<>();
        for (int next = at + 1, end = afterCasts(at); next < end; next++) {
            if (token(next).isName() && !is(next, "as")) {
                types.add(token(next).word());
            }
        }
        return types;
    }

    /** Of either form. With {@code CAST}, that is past its closing parenthesis. */
    private int afterCasts(int at) {
        int first = is(at - 1, ".") ? at - 2 : at;
        boolean isInCast = is(first - 2, "cast") && is(first - 1, "(");
        int next = at + 1;
        while ((is(next, ":") && is(next + 1, ":")) || (isInCast && is(next, "as"))) {
            boolean closes = is(next, "as");
            next += closes ? 2 : 3;
            next += is(next, "[") ? 2 : 0;
            next += closes ? 1 : 0;
            isInCast &= !closes;
        }
        return next;
    }

    private Token token(int at) {
        return at >= 0 && at < tokens.size() ? tokens.get(at) : END;
    }

    private boolean is(int at, String word) {
        return token(at).word().equals(word);
    }
}
