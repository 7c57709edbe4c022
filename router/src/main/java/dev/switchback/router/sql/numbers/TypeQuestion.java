package dev.switchback.router.sql.numbers;

import dev.switchback.router.sql.text.SqlTokens;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Where SQL that reads the catalogs takes and gives types' numbers. It holds for every store.
 *
 * @param operands the literals and parameters that may be such numbers, in the text's order
 * @param isOnlyAboutTypes it reads no catalog of other objects, and no table
 * @param readsApplication it names a table or a view of the application's, whose values are never changed
 * @param results what each of its statements gives
 */
public record TypeQuestion(
        boolean isAsked,
        List<Operand> operands,
        boolean isOnlyAboutTypes,
        boolean readsApplication,
        List<NumberPlaces> results) {
    public static final TypeQuestion NONE = new TypeQuestion(false, List.of(), false, false, List.of());

    /** The columns that hold a type's number, with their catalogs, but for pg_type's {@code oid}. */
    static final Map<String, String> COLUMNS = Map.ofEntries(
            Map.entry("typelem", "pg_type"),
            Map.entry("typarray", "pg_type"),
            Map.entry("typbasetype", "pg_type"),
            Map.entry("atttypid", "pg_attribute"),
            Map.entry("enumtypid", "pg_enum"),
            Map.entry("rngtypid", "pg_range"),
            Map.entry("rngsubtype", "pg_range"),
            Map.entry("rngmultitypid", "pg_range"),
            Map.entry("reltype", "pg_class"),
            Map.entry("reloftype", "pg_class"),
            Map.entry("contypid", "pg_constraint"),
            Map.entry("prorettype", "pg_proc"),
            Map.entry("provariadic", "pg_proc"),
            Map.entry("castsource", "pg_cast"),
            Map.entry("casttarget", "pg_cast"),
            Map.entry("oprleft", "pg_operator"),
            Map.entry("oprright", "pg_operator"),
            Map.entry("oprresult", "pg_operator"),
            Map.entry("opcintype", "pg_opclass"));

    private static final Pattern SIGN = Pattern.compile("(?i)pg_type|pg_enum|pg_range|regtype|format_type|atttypid"
            + "|reltype|reloftype|contypid|prorettype|proargtypes|castsource|casttarget"
            + "|pg_depend|pg_description|has_type_privilege");

    /**
     * @param parameter its place from 0, or {@link #LITERAL}
     * @param isSure or else the text does not tell what it is the number of, if of anything
     */
    record Operand(int start, int end, int parameter, boolean isSure) {
        static final int LITERAL = -1;
    }

    public static TypeQuestion of(CharSequence sql) {
        return of(sql, List.of(), _ -> NONE);
    }

    /** It also asks what the prepared statements that it {@code executes} do. */
    public static TypeQuestion of(CharSequence sql, List<String> executes, Function<String, TypeQuestion> prepared) {
        boolean mayBeAsked = (hasSign(sql) && !TableNumbers.isQuestion(sql))
                || executes.stream().map(prepared).anyMatch(TypeQuestion::isAsked);
        return mayBeAsked
                ? SqlTokens.of(sql)
                        .map(tokens -> new TypeQuestionScan(sql, tokens, prepared).read())
                        .orElse(NONE)
                : NONE;
    }

    /** Every statement passes here, so the pattern is tried only on those that have a part of one of its words. */
    private static boolean hasSign(CharSequence sql) {
        int lastThree = 0;
        for (int at = 0; at < sql.length(); at++) {
            lastThree = (lastThree << Byte.SIZE | ((sql.charAt(at) | ' ') & 0xff)) & 0xffffff;
            if (lastThree == ('t' << 16 | 'y' << 8 | 'p') || lastThree == ('p' << 16 | 'g' << 8 | ('_' | ' '))) {
                return SIGN.matcher(sql).find();
            }
        }
        return false;
    }

    /** @param statement counted from 0 */
    NumberPlaces resultOf(int statement) {
        return statement < results.size() ? results.get(statement) : NumberPlaces.NONE;
    }

    boolean takesNumberAs(int parameter) {
        return operands.stream().anyMatch(each -> each.parameter() == parameter && each.isSure());
    }

    boolean mayTakeNumberAs(int parameter) {
        return operands.stream().anyMatch(each -> each.parameter() == parameter);
    }
}
