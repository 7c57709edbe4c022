package dev.switchback.protocol.sql;

/**
 * A cursor over the tokens of SQL, which passes white space and comments. It allocates nothing unless asked for a
 * token's text, and reads any text in one pass.
 *
 * <p>As in the server, every character beyond ASCII is a letter. So the bytes of UTF-8 may be given as Latin-1, and the
 * offsets are then those of the bytes.
 */
public final class SqlLexer {
    public enum Kind {
        /** A keyword, or a name without quotes. */
        WORD,
        QUOTED_NAME,
        /** With its {@code E}, if it has one, and the parts that continue it on further lines. */
        STRING,
        DOLLAR_STRING,
        /** Up to a point or a sign, if it has one. */
        NUMBER,
        /** Such as {@code $1}. */
        PARAMETER,
        /** One character, so an operator may be several tokens. */
        SIGN,
        /** A string, quoted name or comment that the text ends in. */
        UNFINISHED
    }

    /** How much of {@code CREATE FUNCTION ... BEGIN ATOMIC ...; END} has been read. */
    private enum Place {
        START,
        AFTER_CREATE,
        IN_ROUTINE,
        AFTER_BEGIN,
        BETWEEN_BODY_STATEMENTS,
        IN_BODY_STATEMENT,
        ELSEWHERE
    }

    private static final int NOT_FOUND = -1;

    private final CharSequence sql;
    private final int length;
    private final boolean standardStrings;
    private Kind kind = Kind.UNFINISHED;
    private int start;
    private int end;
    private int parentheses;
    private Place place = Place.START;

    public SqlLexer(CharSequence sql) {
        this(sql, true);
    }

    /** @param standardStrings the session's {@code standard_conforming_strings} */
    public SqlLexer(CharSequence sql, boolean standardStrings) {
        this.sql = sql;
        this.length = sql.length();
        this.standardStrings = standardStrings;
    }

    /** Goes to the next token, if there is one. */
    public boolean next() {
        start = afterFiller(end);
        if (start == length) {
            end = length;
            return false;
        }
        read(sql.charAt(start));
        follow();
        return true;
    }

    public Kind kind() {
        return kind;
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    public String text() {
        return sql.subSequence(start, end).toString();
    }

    public String lowerCase() {
        return folded(text());
    }

    /** As the server folds a name: beyond ASCII, a character may be one byte of several. */
    public static String folded(String name) {
        char[] letters = name.toCharArray();
        for (int i = 0; i < letters.length; i++) {
            letters[i] = folded(letters[i]);
        }
        return new String(letters);
    }

    private static char folded(char c) {
        return c >= 'A' && c <= 'Z' ? (char) (c - 'A' + 'a') : c;
    }

    /** Whether the token is this keyword, which is given in lower case. */
    public boolean is(String keyword) {
        if (kind != Kind.WORD || end - start != keyword.length()) {
            return false;
        }
        for (int i = 0; i < keyword.length(); i++) {
            if (folded(sql.charAt(start + i)) != keyword.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    public boolean is(char sign) {
        return kind == Kind.SIGN && at(start) == sign;
    }

    /** A semicolon ends none among a rule's actions, which are in parentheses, or in a routine's atomic body. */
    public boolean endsStatement() {
        return place == Place.START;
    }

    private void read(char first) {
        if (first == '\'') {
            take(Kind.STRING, afterString(start, !standardStrings));
        } else if ((first == 'e' || first == 'E') && at(start + 1) == '\'') {
            take(Kind.STRING, afterString(start + 1, true));
        } else if (isLetter(first)) {
            take(Kind.WORD, afterWord(start, true));
        } else if (isDigit(first)) {
            take(Kind.NUMBER, afterWord(start, false));
        } else if (first == '"') {
            take(Kind.QUOTED_NAME, afterQuotes(start, false));
        } else if (first == '$' && isDigit(at(start + 1))) {
            take(Kind.PARAMETER, afterWord(start + 1, false));
        } else if (first == '$' && at(afterWord(start + 1, false)) == '$') {
            take(Kind.DOLLAR_STRING, afterDollarString());
        } else {
            take(Kind.SIGN, first == '/' && at(start + 1) == '*' ? NOT_FOUND : start + 1);
        }
    }

    private void take(Kind found, int after) {
        kind = after == NOT_FOUND ? Kind.UNFINISHED : found;
        end = after == NOT_FOUND ? length : after;
    }

    private void follow() {
        parentheses = Math.max(0, parentheses + (is('(') ? 1 : is(')') ? -1 : 0));
        boolean inBody = place == Place.BETWEEN_BODY_STATEMENTS || place == Place.IN_BODY_STATEMENT;
        if (parentheses == 0 && is(';')) {
            place = inBody ? Place.BETWEEN_BODY_STATEMENTS : Place.START;
            return;
        }
        place = switch (place) {
            case START -> is("create") ? Place.AFTER_CREATE : Place.ELSEWHERE;
            case AFTER_CREATE ->
                is("function") || is("procedure")
                        ? Place.IN_ROUTINE
                        : is("or") || is("replace") ? place : Place.ELSEWHERE;
            case IN_ROUTINE, AFTER_BEGIN ->
                place == Place.AFTER_BEGIN && is("atomic")
                        ? Place.BETWEEN_BODY_STATEMENTS
                        : parentheses == 0 && is("begin") ? Place.AFTER_BEGIN : Place.IN_ROUTINE;
            case BETWEEN_BODY_STATEMENTS -> is("end") ? Place.ELSEWHERE : Place.IN_BODY_STATEMENT;
            case IN_BODY_STATEMENT, ELSEWHERE -> place;
        };
    }

    /** Stops at a comment that does not end. */
    private int afterFiller(int from) {
        int at = afterSpace(from);
        while (at(at) == '/' && at(at + 1) == '*') {
            int after = afterComment(at);
            if (after == NOT_FOUND) {
                break;
            }
            at = afterSpace(after);
        }
        return at;
    }

    /** A comment to the end of the line counts as space. */
    private int afterSpace(int from) {
        int at = from;
        for (boolean inComment = false; at < length; at++) {
            char c = sql.charAt(at);
            inComment = inComment ? !isLineEnd(c) : c == '-' && at(at + 1) == '-';
            if (!inComment && c != ' ' && (c < '\t' || c > '\r')) {
                break;
            }
        }
        return at;
    }

    private int afterComment(int from) {
        int depth = 0;
        for (int at = from; at < length; ) {
            int step = at(at) == '/' && at(at + 1) == '*' ? 1 : at(at) == '*' && at(at + 1) == '/' ? -1 : 0;
            depth += step;
            at += step == 0 ? 1 : 2;
            if (depth == 0) {
                return at;
            }
        }
        return NOT_FOUND;
    }

    private int afterWord(int from, boolean withDollars) {
        int at = from;
        for (char c = at(at); isLetter(c) || isDigit(c) || (withDollars && c == '$'); c = at(at)) {
            at++;
        }
        return at;
    }

    /** A part on a later line keeps the first part's rule for backslashes. */
    private int afterString(int quote, boolean backslashes) {
        int after = afterQuotes(quote, backslashes);
        while (after != NOT_FOUND) {
            int next = afterSpace(after);
            if (at(next) != '\'' || !hasLineEnd(after, next)) {
                break;
            }
            after = afterQuotes(next, backslashes);
        }
        return after;
    }

    private int afterQuotes(int opening, boolean backslashes) {
        char quote = sql.charAt(opening);
        for (int at = opening + 1; at < length; ) {
            char c = sql.charAt(at);
            if (c == quote && at(at + 1) != quote) {
                return at + 1;
            }
            at += c == quote || (backslashes && c == '\\') ? 2 : 1;
        }
        return NOT_FOUND;
    }

    /** A tag has no dollar inside, so no character is compared more than twice. */
    private int afterDollarString() {
        int tagLength = afterWord(start + 1, false) + 1 - start;
        for (int at = start + tagLength; at + tagLength <= length; at++) {
            int same = 0;
            while (same < tagLength && sql.charAt(at + same) == sql.charAt(start + same)) {
                same++;
            }
            if (same == tagLength) {
                return at + tagLength;
            }
        }
        return NOT_FOUND;
    }

    private boolean hasLineEnd(int from, int to) {
        for (int at = from; at < to; at++) {
            if (isLineEnd(sql.charAt(at))) {
                return true;
            }
        }
        return false;
    }

    private char at(int offset) {
        return offset < length ? sql.charAt(offset) : '\0';
    }

    private static boolean isLetter(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isLineEnd(char c) {
        return c == '\n' || c == '\r';
    }
}
