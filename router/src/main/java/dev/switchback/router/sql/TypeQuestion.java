package dev.switchback.router.sql;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Where SQL that reads the catalogs takes and gives types' numbers. It holds for every store.
 *
 * @param operands the literals and parameters that may be such numbers, in the text's order
 * @param isOnlyAboutTypes it reads no catalog of other objects, and no table
 * @param castsNumbers it may give a type's number as an integer or as text
 */
record TypeQuestion(boolean isAsked, List<Operand> operands, boolean isOnlyAboutTypes, boolean castsNumbers) {
    static final TypeQuestion NONE = new TypeQuestion(false, List.of(), false, false);

    /** The catalogs' columns that hold a type's number, but for pg_type's {@code oid}. */
    static final Set<String> COLUMNS = Set.of(
            "typelem",
            "typarray",
            "typbasetype",
            "atttypid",
            "enumtypid",
            "rngtypid",
            "rngsubtype",
            "rngmultitypid",
            "reltype",
            "reloftype",
            "contypid",
            "prorettype",
            "provariadic",
            "castsource",
            "casttarget",
            "oprleft",
            "oprright",
            "oprresult",
            "opcintype");

    private static final Pattern SIGN = Pattern.compile("(?i)pg_type|pg_enum|pg_range|regtype|format_type|atttypid"
            + "|reltype|reloftype|contypid|prorettype|proargtypes|castsource|casttarget");

    /**
     * @param parameter its place from 0, or {@link #LITERAL}
     * @param isSure or else the text does not tell what it is the number of, if of anything
     */
    record Operand(int start, int end, int parameter, boolean isSure) {
        static final int LITERAL = -1;
    }

    static TypeQuestion of(CharSequence sql) {
        return of(sql, List.of(), _ -> NONE);
    }

    /** @param executes the prepared statements that it runs */
    static TypeQuestion of(CharSequence sql, List<String> executes, Function<String, TypeQuestion> prepared) {
        boolean isAsked = (hasSign(sql) && !TableNumbers.isQuestion(sql))
                || executes.stream().map(prepared).anyMatch(TypeQuestion::isAsked);
        return isAsked ? new TypeQuestionScan(sql, prepared).read() : NONE;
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

    boolean takesNumberAs(int parameter) {
        return operands.stream().anyMatch(each -> each.parameter() == parameter && each.isSure());
    }

    boolean mayTakeNumberAs(int parameter) {
        return operands.stream().anyMatch(each -> each.parameter() == parameter);
    }
}
