package dev.switchback.router.sql.numbers;

import dev.switchback.protocol.sql.SqlLexer.Kind;
import dev.switchback.router.sql.text.SqlTokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link TypeQuestion} from SQL. A number means a type or a table by what it is compared with or given to, and never by
 * its value: one store's number for a type is often the next one's for a table. A column counts only if it is a catalog's.
 */
final class TypeQuestionScan {
    private static final String PG_TYPE = "pg_type";
    private static final String REGTYPE = "regtype";
    private static final Set<String> ABOUT_TYPES = Set.of(PG_TYPE, "pg_range", Relations.UNKNOWN);
    private static final Set<String> OF_OTHERS_IN_PG_TYPE =
            Set.of("typnamespace", "typowner", "typrelid", "typcollation");
    private static final Set<String> WITHOUT_OID = Set.of("pg_range", "pg_attribute", "pg_description", "pg_depend");
    private static final Map<String, String> OF_ANY_OBJECT =
            Map.of("objid", "pg_depend", "refobjid", "pg_depend", "objoid", "pg_description");
    private static final Set<String> TAKE_TYPE_FIRST = Set.of("format_type", "pg_type_is_visible");
    private static final String OF_PRIVILEGE = "has_type_privilege";

    /** With the place of the object's number among their arguments. */
    private static final Map<String, Integer> TAKE_ANY_OBJECT =
            Map.of("obj_description", 0, "pg_describe_object", 1, "pg_identify_object", 1);

    private static final Set<String> PLAIN_TYPES =
            Set.of("int", "integer", "int4", "int8", "bigint", "text", "varchar", "numeric");
    private static final Set<String> IN_LISTS = Set.of(
            "(", ")", "[", "]", ",", ":", "any", "all", "array", "cast", "as", "select", "unnest", "values", "oid");

    /** A longer item of a select list is not read to its end. */
    private static final int LONGEST_ITEM = 200;

    private enum Meaning {
        TYPE,
        OTHER
    }

    private final CharSequence sql;
    private final SqlTokens tokens;
    private final Relations relations;
    private final Function<String, TypeQuestion> prepared;
    private final Map<Integer, @Nullable Meaning> meanings = new HashMap<>();
    private final boolean namesCatalogOfTypes;
    private final boolean namesAnyCatalog;

    private boolean isAsked;
    private boolean takesTypes;
    private boolean isOnlyAboutTypes;
    private boolean readsApplication;

    TypeQuestionScan(CharSequence sql, SqlTokens tokens, Function<String, TypeQuestion> prepared) {
        this.sql = sql;
        this.tokens = tokens;
        this.prepared = prepared;
        this.relations = new Relations(tokens);
        List<String> strings = IntStream.range(0, tokens.size())
                .filter(at -> tokens.at(at).kind() == Kind.STRING)
                .mapToObj(tokens::word)
                .toList();
        this.namesCatalogOfTypes = strings.stream().anyMatch(string -> string.endsWith("pg_type'"));
        this.namesAnyCatalog = strings.stream().anyMatch(string -> string.startsWith("'pg_"));
        this.isAsked = relations.all().stream().anyMatch(Relations::isCatalog);
        this.isOnlyAboutTypes = ABOUT_TYPES.containsAll(relations.all());
        this.readsApplication = relations.all().contains(Relations.APPLICATIONS)
                // The keys of advisory locks.
                || relations.all().contains("pg_locks");
    }

    TypeQuestion read() {
        boolean readsCatalog = isAsked;
        IntStream.range(0, tokens.size()).forEach(this::follow);
        List<TypeQuestion.Operand> operands = new ArrayList<>();
        for (int at = 0; at < tokens.size(); at++) {
            Meaning meaning = meanings.get(at);
            if (!tokens.isOperand(at) || meaning == Meaning.OTHER) {
                continue;
            }
            boolean isSure = meaning == Meaning.TYPE || (isOnlyAboutTypes && isFreeNumber(at));
            if (isSure || readsCatalog || (takesTypes && !readsApplication)) {
                SqlTokens.Token token = tokens.at(at);
                int parameter = token.kind() == Kind.PARAMETER
                        ? Integer.parseInt(sql, token.start() + 1, token.end(), 10) - 1
                        : TypeQuestion.Operand.LITERAL;
                operands.add(new TypeQuestion.Operand(token.start(), token.end(), parameter, isSure));
            }
        }
        return isAsked
                ? new TypeQuestion(true, operands, isOnlyAboutTypes, readsApplication, results())
                : TypeQuestion.NONE;
    }

    private List<NumberPlaces> results() {
        SelectLists lists = new SelectLists(
                tokens,
                column -> meaningOf(column) == Meaning.TYPE,
                column -> relations.of(column, _ -> false).equals(Relations.APPLICATIONS),
                readsApplication);
        return lists.statementStarts().stream()
                .map(start -> tokens.is(start, "execute")
                        ? prepared.apply(tokens.word(start + 1)).resultOf(0)
                        : lists.ofStatement(start))
                .toList();
    }

    /** Cast to oid in a list of values, as psql does it. A function's argument may be a large object's. */
    private boolean isFreeNumber(int at) {
        return tokens.castsAfter(at).contains("oid") && isInValues(at);
    }

    private boolean isInValues(int at) {
        int depth = 0;
        for (int before = at - 1; before >= Math.max(0, at - LONGEST_ITEM); before--) {
            depth += tokens.nesting(before);
            if (depth > 0) {
                return tokens.is(before - 1, "unnest")
                        || relations.clauseAt(Math.max(0, before - 1)).equals("values");
            }
        }
        return false;
    }

    private void follow(int at) {
        String word = tokens.word(at);
        if (tokens.isOperand(at)) {
            followOperand(at);
        } else if (word.equals("limit") || word.equals("offset")) {
            meanings.put(at + 1, Meaning.OTHER);
        } else if (word.equals("execute")) {
            followArguments(at + 2, prepared.apply(tokens.word(at + 1)));
        } else if (tokens.isName(at) && tokens.is(at + 1, "(")) {
            followCall(at);
        } else if (tokens.followsCastSign(at) || tokens.is(at - 1, "as")) {
            isOnlyAboutTypes &= word.equals(REGTYPE) || !word.startsWith("reg");
            isAsked |= word.equals(REGTYPE);
            takesTypes |= word.equals(REGTYPE);
        } else if (tokens.isName(at) && !tokens.is(at + 1, ".")) {
            isOnlyAboutTypes &= !OF_OTHERS_IN_PG_TYPE.contains(word);
            Meaning meaning = meaningOf(at);
            isAsked |= meaning == Meaning.TYPE;
            followComparison(at, meaning);
        }
    }

    private void followCall(int at) {
        String function = tokens.word(at);
        if (tokens.is(at - 1, ".") || tokens.is(at - 1, "into")) {
            return;
        }
        isAsked |= SelectLists.GIVE_TYPE.contains(function);
        boolean takesType = TAKE_TYPE_FIRST.contains(function) || function.equals(OF_PRIVILEGE);
        if (takesType || TAKE_ANY_OBJECT.containsKey(function)) {
            boolean isOfType = takesType || namesCatalogOfTypes;
            isAsked |= isOfType;
            takesTypes |= isOfType;
            List<Integer> arguments = argumentsAfter(at + 1);
            int place =
                    function.equals(OF_PRIVILEGE) ? arguments.size() - 2 : TAKE_ANY_OBJECT.getOrDefault(function, 0);
            for (int each = 0; each < arguments.size(); each++) {
                meanings.put(arguments.get(each), isOfType && each == place ? Meaning.TYPE : Meaning.OTHER);
            }
        }
    }

    /** The first token of each. */
    private List<Integer> argumentsAfter(int opening) {
        List<Integer> firsts = new ArrayList<>(List.of(opening + 1));
        for (int at = opening + 1, depth = 1; depth > 0 && at < opening + LONGEST_ITEM; at++) {
            depth += tokens.nesting(at);
            if (depth == 1 && tokens.is(at, ",")) {
                firsts.add(at + 1);
            }
        }
        return firsts;
    }

    private void followOperand(int at) {
        List<String> casts = tokens.castsAfter(at);
        int after = tokens.afterCasts(at);
        if (casts.contains(REGTYPE)) {
            meanings.put(at, Meaning.TYPE);
        } else if (casts.stream().anyMatch(type -> type.startsWith("reg"))) {
            meanings.put(at, Meaning.OTHER);
        } else if (tokens.is(after, "=") && tokens.isName(after + 1)) {
            int column = tokens.is(after + 2, ".") ? after + 3 : after + 1;
            meanings.putIfAbsent(at, tokens.isName(column) ? meaningOf(column) : null);
        }
    }

    private void followComparison(int column, @Nullable Meaning meaning) {
        int at = tokens.afterCasts(column);
        at += tokens.is(at, "not") ? 1 : 0;
        if ((tokens.is(at, "<") && tokens.is(at + 1, ">")) || (tokens.is(at, "!") && tokens.is(at + 1, "="))) {
            at++;
        } else if (!tokens.is(at, "=") && !tokens.is(at, "in")) {
            return;
        }
        int depth = 0;
        for (at++; isInList(at); at++) {
            depth += tokens.nesting(at);
            if (tokens.isOperand(at)) {
                meanings.put(at, meaning);
            }
            if (depth <= 0 && !tokens.isName(at)) {
                return;
            }
        }
    }

    private boolean isInList(int at) {
        String word = tokens.word(at);
        return tokens.isOperand(at) || IN_LISTS.contains(word) || PLAIN_TYPES.contains(word) || word.equals(REGTYPE);
    }

    private void followArguments(int opening, TypeQuestion statement) {
        isAsked |= statement.isAsked();
        isOnlyAboutTypes &= statement.isOnlyAboutTypes();
        readsApplication |= statement.readsApplication();
        int place = 0;
        int depth = 0;
        for (int at = opening; at < tokens.size() && (tokens.is(at, "(") || depth > 0); at++) {
            depth += tokens.nesting(at);
            place += depth == 1 && tokens.is(at, ",") ? 1 : 0;
            meanings.put(at, statement.takesNumberAs(place) ? Meaning.TYPE : Meaning.OTHER);
        }
    }

    /** Null if the text does not tell. */
    private @Nullable Meaning meaningOf(int column) {
        String name = tokens.word(column);
        boolean isOid = name.equals("oid");
        boolean isOfAnyObject = OF_ANY_OBJECT.containsKey(name) && (namesCatalogOfTypes || !namesAnyCatalog);
        String catalog = isOfAnyObject ? OF_ANY_OBJECT.get(name) : TypeQuestion.COLUMNS.get(name);
        if (!isOid && catalog == null) {
            return Meaning.OTHER;
        }
        String relation = relations.of(column, each -> isOid ? !WITHOUT_OID.contains(each) : each.equals(catalog));
        if (relation.equals(Relations.UNKNOWN)
                || (isOfAnyObject && !namesCatalogOfTypes && Relations.isCatalog(relation))) {
            return null;
        }
        return (isOid ? relation.equals(PG_TYPE) : Relations.isCatalog(relation)) ? Meaning.TYPE : Meaning.OTHER;
    }
}
