package dev.switchback.router.sql.numbers;

import dev.switchback.router.sql.text.SqlTokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Finds the items of select lists that are a type's number and nothing else. What it cannot read to its end is none. */
final class SelectLists {
    static final Set<String> GIVE_TYPE = Set.of("to_regtype", "pg_typeof");

    private static final Set<String> AFTER_LIST = Set.of(
            "from",
            "into",
            "where",
            "group",
            "having",
            "window",
            "order",
            "limit",
            "offset",
            "fetch",
            "for",
            "union",
            "intersect",
            "except",
            "select",
            "returning");
    private static final Set<String> SET_OPERATIONS = Set.of("union", "intersect", "except");
    private static final Set<String> MAKE_PART_OF_ITEM = Set.of("as", "distinct", "within", ".");
    private static final Set<String> PASS_VALUES_ON =
            Set.of("min", "max", "array_agg", "unnest", "coalesce", "nullif", "array");
    private static final Set<String> INTEGERS = Set.of("oid", "int", "integer", "int4", "int8", "bigint");
    private static final Set<String> TEXTS = Set.of("text", "varchar");

    /** It bounds the depth of the reading too. */
    private static final int LONGEST_ITEM = 200;

    private enum Value {
        OTHER,
        NUMBER,
        /** As text it is the type's name. */
        REGTYPE
    }

    /** From the first token up to the second. */
    private record Span(int from, int to) {}

    private record Read(Value value, int next) {}

    private final SqlTokens tokens;
    private final IntPredicate isTypeColumn;
    private final IntPredicate isApplications;
    private final boolean readsApplication;
    private final Map<Integer, Integer> closings = new HashMap<>();
    private final List<Integer> innerSelects = new ArrayList<>();
    private Set<String> innerNumbers = Set.of();

    /** @param readsApplication a star may then stand for its columns */
    SelectLists(SqlTokens tokens, IntPredicate isTypeColumn, IntPredicate isApplications, boolean readsApplication) {
        this.isApplications = isApplications;
        this.readsApplication = readsApplication;
        this.tokens = tokens;
        this.isTypeColumn = isTypeColumn;
        Deque<Integer> open = new ArrayDeque<>();
        for (int at = 0; at < tokens.size(); at++) {
            if (tokens.nesting(at) > 0) {
                open.push(at);
            } else if (tokens.nesting(at) < 0 && !open.isEmpty()) {
                closings.put(open.pop(), at);
            } else if (tokens.is(at, "select") && !open.isEmpty()) {
                innerSelects.add(at);
            }
        }
        innerNumbers = namesOfInnerNumbers();
    }

    /** A name counts only if every item that is given it is a number. */
    private Set<String> namesOfInnerNumbers() {
        Map<String, Boolean> byName = new HashMap<>();
        for (int select : innerSelects) {
            for (Span item : itemsAfter(select)) {
                int last = item.to() - 1;
                int column = tokens.is(item.from() + 1, ".") ? item.from() + 2 : item.from();
                if (column != last || (tokens.isName(column) && isApplications.test(column))) {
                    boolean hasAlias = tokens.isName(last) && !tokens.followsCastSign(last);
                    byName.merge(tokens.word(hasAlias ? last : column), isNumber(item), Boolean::logicalAnd);
                }
            }
        }
        return byName.keySet().stream().filter(byName::get).collect(Collectors.toUnmodifiableSet());
    }

    /** Each statement's tokens, from its first. Empty ones are left out, as a server does. */
    List<Integer> statementStarts() {
        List<Integer> starts = new ArrayList<>();
        for (int at = 0; at < tokens.size(); at = past(at)) {
            if (tokens.is(at - 1, "begin") && tokens.is(at, "atomic")) {
                // The semicolons that follow may be its body's.
                break;
            }
            if (!tokens.is(at, ";") && (at == 0 || tokens.is(at - 1, ";"))) {
                starts.add(at);
            }
        }
        return starts;
    }

    NumberPlaces ofStatement(int start) {
        List<List<NumberPlaces.Item>> branches = new ArrayList<>(1);
        for (int at = start; at < tokens.size() && !tokens.is(at, ";"); at = past(at)) {
            if (tokens.is(at, "returning")) {
                branches.clear();
            }
            if (tokens.is(at, "select") || tokens.is(at, "returning")) {
                branches.add(itemsAfter(at).stream().map(this::kindOf).toList());
            } else if (isBranchWithNoList(at) || (branches.isEmpty() && SET_OPERATIONS.contains(tokens.word(at)))) {
                branches.add(List.of(NumberPlaces.Item.STAR));
            }
        }
        return new NumberPlaces(branches, readsApplication ? Set.of() : innerNumbers);
    }

    private boolean isBranchWithNoList(int at) {
        int first = tokens.is(at + 1, "all") || tokens.is(at + 1, "distinct") ? at + 2 : at + 1;
        return (tokens.is(at, "union") || tokens.is(at, "intersect")) && !tokens.is(first, "select");
    }

    private NumberPlaces.Item kindOf(Span item) {
        if (tokens.is(item.to() - 1, "*")) {
            return NumberPlaces.Item.STAR;
        }
        return isNumber(item) ? NumberPlaces.Item.NUMBER : NumberPlaces.Item.OTHER;
    }

    private List<Span> itemsAfter(int keyword) {
        int first = tokens.is(keyword + 1, "all") || tokens.is(keyword + 1, "distinct") ? keyword + 2 : keyword + 1;
        return listFrom(tokens.is(first, "on") ? past(first + 1) : first);
    }

    /** Up to its clause's end, or its closing bracket. */
    private List<Span> listFrom(int first) {
        List<Span> items = new ArrayList<>();
        int from = first;
        int at = first;
        for (; !endsList(at); at = past(at)) {
            if (tokens.is(at, ",")) {
                items.add(new Span(from, at));
                from = at + 1;
            }
        }
        items.add(new Span(from, at));
        return items;
    }

    private boolean endsList(int at) {
        return at >= tokens.size()
                || tokens.nesting(at) < 0
                || tokens.is(at, ";")
                || (AFTER_LIST.contains(tokens.word(at)) && !MAKE_PART_OF_ITEM.contains(tokens.word(at - 1)));
    }

    /** The next token that is not within this one's brackets. */
    private int past(int at) {
        return closings.getOrDefault(at, at) + 1;
    }

    private boolean isNumber(Span item) {
        return valueOf(item) != Value.OTHER;
    }

    /** Only its alias may follow. */
    private Value valueOf(Span item) {
        if (item.to() - item.from() > LONGEST_ITEM) {
            return Value.OTHER;
        }
        Read read = read(item.from());
        int alias = tokens.is(read.next(), "as") ? read.next() + 1 : read.next();
        return read.next() == item.to() || (alias + 1 == item.to() && tokens.isName(alias))
                ? read.value()
                : Value.OTHER;
    }

    private Read read(int at) {
        Read read = readUncast(at);
        while (tokens.followsCastSign(read.next() + 2)) {
            int type = read.next() + 2;
            read = new Read(cast(read.value(), type), tokens.is(type + 1, "[") ? past(type + 1) : type + 1);
        }
        return read;
    }

    private Read readUncast(int at) {
        if (tokens.is(at, "case")) {
            return readCase(at);
        }
        if (tokens.is(at, "(")) {
            return new Read(within(at), past(at));
        }
        if (tokens.isName(at) && tokens.nesting(at + 1) > 0) {
            return new Read(ofCall(tokens.word(at), at + 1), past(at + 1));
        }
        int column = tokens.is(at + 1, ".") ? at + 2 : at;
        boolean isNumber = tokens.isName(column)
                && (tokens.is(column, "null")
                        || (innerNumbers.contains(tokens.word(column)) && !isApplications.test(column))
                        || isTypeColumn.test(column));
        return new Read(isNumber ? Value.NUMBER : Value.OTHER, column + 1);
    }

    private Read readCase(int start) {
        Set<Value> values = new HashSet<>();
        int at = start + 1;
        for (; !tokens.is(at, "end"); at = past(at)) {
            if (tokens.is(at, "case") || at - start > LONGEST_ITEM) {
                return new Read(Value.OTHER, at);
            }
            if (tokens.is(at, "then") || tokens.is(at, "else")) {
                Read result = tokens.is(at + 1, "case") ? new Read(Value.OTHER, at) : read(at + 1);
                values.add(
                        Set.of("when", "else", "end").contains(tokens.word(result.next()))
                                ? result.value()
                                : Value.OTHER);
            }
        }
        return new Read(values.size() == 1 ? values.iterator().next() : Value.OTHER, at + 1);
    }

    private Value ofCall(String function, int opening) {
        if (function.equals("string_agg")) {
            return valueOf(listFrom(opening + 1).getFirst());
        }
        if (function.equals("cast")) {
            Read inner = read(opening + 1);
            return tokens.is(inner.next(), "as") ? cast(inner.value(), inner.next() + 1) : Value.OTHER;
        }
        if (GIVE_TYPE.contains(function)) {
            return Value.REGTYPE;
        }
        return PASS_VALUES_ON.contains(function) ? within(opening) : Value.OTHER;
    }

    /** Of a list or a subquery, in which a zero may stand for no type. */
    private Value within(int opening) {
        int first = opening + 1;
        List<Span> items = tokens.is(first, "select")
                ? itemsAfter(first)
                : listFrom(tokens.is(first, "distinct") ? first + 1 : first);
        for (int at = items.getLast().to(); at < past(opening); at = past(at)) {
            if (tokens.is(at, "union")) {
                return Value.OTHER;
            }
        }
        Set<Value> values =
                items.stream().filter(item -> !isZero(item)).map(this::valueOf).collect(Collectors.toSet());
        return values.size() == 1 ? values.iterator().next() : Value.OTHER;
    }

    /** No type of a user's has a number of one digit. */
    private boolean isZero(Span item) {
        SqlTokens.Token only = tokens.at(item.from());
        return item.to() == item.from() + 1 && tokens.isOperand(item.from()) && only.end() - only.start() == 1;
    }

    private Value cast(Value value, int type) {
        String name = tokens.word(type);
        if (name.equals("regtype")) {
            return Value.REGTYPE;
        }
        boolean staysNumber =
                INTEGERS.contains(name) ? value != Value.OTHER : TEXTS.contains(name) && value == Value.NUMBER;
        return staysNumber ? Value.NUMBER : Value.OTHER;
    }
}
