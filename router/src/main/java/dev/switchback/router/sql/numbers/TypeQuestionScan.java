package dev.switchback.router.sql.numbers;

import dev.switchback.protocol.sql.SqlLexer.Kind;
import dev.switchback.router.sql.text.SqlTokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
    private static final Set<String> GIVE_TYPE = Set.of("to_regtype", "pg_typeof");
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
    private final Set<String> numberNames = new HashSet<>();
    private final Set<String> castNames = new HashSet<>();
    private final boolean namesCatalogOfTypes;

    private boolean isAsked;
    private boolean isOnlyAboutTypes;
    private boolean readsApplication;

    TypeQuestionScan(CharSequence sql, SqlTokens tokens, Function<String, TypeQuestion> prepared) {
        this.sql = sql;
        this.tokens = tokens;
        this.prepared = prepared;
        this.relations = new Relations(tokens);
        this.namesCatalogOfTypes = IntStream.range(0, tokens.size())
                .anyMatch(at ->
                        tokens.at(at).kind() == Kind.STRING && tokens.word(at).endsWith("pg_type'"));
        this.isAsked = relations.all().stream().anyMatch(Relations::isCatalog);
        this.isOnlyAboutTypes = ABOUT_TYPES.containsAll(relations.all());
        this.readsApplication = relations.all().contains(Relations.APPLICATIONS);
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
            if (isSure || readsCatalog) {
                SqlTokens.Token token = tokens.at(at);
                int parameter = token.kind() == Kind.PARAMETER
                        ? Integer.parseInt(sql, token.start() + 1, token.end(), 10) - 1
                        : TypeQuestion.Operand.LITERAL;
                operands.add(new TypeQuestion.Operand(token.start(), token.end(), parameter, isSure));
            }
        }
        return isAsked
                ? new TypeQuestion(true, operands, isOnlyAboutTypes, readsApplication, numberNames, castNames)
                : TypeQuestion.NONE;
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
            if (word.equals(REGTYPE)) {
                noteNumber(at, tokens.is(at + 1, ")") && tokens.is(at - 1, "as") ? at + 1 : at);
            }
        } else if (tokens.isName(at) && !tokens.is(at + 1, ".")) {
            isOnlyAboutTypes &= !OF_OTHERS_IN_PG_TYPE.contains(word);
            Meaning meaning = meaningOf(at);
            if (meaning == Meaning.TYPE) {
                noteNumber(at, at);
            }
            followComparison(at, meaning);
        }
    }

    private void followCall(int at) {
        String function = tokens.word(at);
        if (tokens.is(at - 1, ".") || tokens.is(at - 1, "into")) {
            return;
        }
        if (GIVE_TYPE.contains(function)) {
            int closing = at + 1;
            for (int depth = 1; depth > 0 && closing < at + LONGEST_ITEM; ) {
                depth += tokens.nesting(++closing);
            }
            noteNumber(at, closing);
        } else if (TAKE_TYPE_FIRST.contains(function) || function.equals("obj_description")) {
            boolean isOfType = TAKE_TYPE_FIRST.contains(function) || namesCatalogOfTypes;
            isAsked |= isOfType;
            meanings.put(at + 2, isOfType ? Meaning.TYPE : Meaning.OTHER);
        }
    }

    /** Between these two tokens stands a type's number. A column of the result that has it is named by one of the words around it. */
    private void noteNumber(int first, int last) {
        isAsked = true;
        Set<String> names = new HashSet<>();
        for (int step : new int[] {-1, 1}) {
            int depth = 0;
            for (int at = first; Math.abs(at - first) < LONGEST_ITEM && at >= 0 && at < tokens.size(); at += step) {
                depth += step * tokens.nesting(at);
                boolean isListed = depth <= 0
                        && tokens.is(at, ",")
                        && relations.clauseAt(at).equals("select");
                if (isListed || tokens.is(at, ";") || (depth <= 0 && tokens.is(at, step < 0 ? "select" : "from"))) {
                    break;
                }
                if (tokens.isName(at)) {
                    // The server names a column after a type by that one's own name.
                    names.add(
                            tokens.is(at, "bigint")
                                    ? "int8"
                                    : tokens.word(at).matches("int|integer") ? "int4" : tokens.word(at));
                }
            }
        }
        if (isSelected(first)) {
            numberNames.addAll(names);
            if (tokens.castsAfter(last).stream().anyMatch(PLAIN_TYPES::contains)) {
                castNames.addAll(names);
            }
        }
    }

    private boolean isSelected(int at) {
        return Set.of("", "select", "returning").contains(relations.clauseAt(at));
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
        numberNames.addAll(statement.numberNames());
        castNames.addAll(statement.castNames());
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
        String catalog = TypeQuestion.COLUMNS.getOrDefault(name, namesCatalogOfTypes ? OF_ANY_OBJECT.get(name) : null);
        if (!isOid && catalog == null) {
            return Meaning.OTHER;
        }
        String relation = relations.of(column, each -> isOid ? !WITHOUT_OID.contains(each) : each.equals(catalog));
        if (relation.equals(Relations.UNKNOWN)) {
            return null;
        }
        return (isOid ? relation.equals(PG_TYPE) : Relations.isCatalog(relation)) ? Meaning.TYPE : Meaning.OTHER;
    }
}
