package dev.switchback.router.sql.text;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.protocol.sql.SqlLexer.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The tokens of SQL by their places, without {@code pg_catalog.} and without the {@code OPERATOR()} around a sign. Any place may be asked for. */
public final class SqlTokens {
    /** Past this the text is a load of data. */
    private static final int MOST = 200_000;

    private static final Pattern NUMBERS = Pattern.compile("\\d+|[eE]?'[\\d\\s{},\"]*+'");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");
    private static final Token END = new Token(Kind.UNFINISHED, "", 0, 0);

    /** Its word is in lower case, and empty for a literal or a parameter that may be a number */
    public record Token(Kind kind, String word, int start, int end) {}

    private final List<Token> tokens = new ArrayList<>();

    private SqlTokens() {}

    public static Optional<SqlTokens> of(CharSequence sql) {
        SqlTokens all = new SqlTokens();
        for (SqlLexer lexer = new SqlLexer(sql); lexer.next(); ) {
            if (all.size() == MOST) {
                return Optional.empty();
            }
            all.add(new Token(lexer.kind(), wordAt(lexer), lexer.start(), lexer.end()));
        }
        return Optional.of(all);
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

    private void add(Token token) {
        int last = tokens.size() - 1;
        if (token.word().equals(".") && is(last, "pg_catalog")) {
            tokens.removeLast();
        } else if (token.word().equals(")") && is(last - 2, "operator") && is(last - 1, "(")) {
            tokens.subList(last - 2, last).clear();
        } else {
            tokens.add(token);
        }
    }

    public int size() {
        return tokens.size();
    }

    public Token at(int place) {
        return place >= 0 && place < tokens.size() ? tokens.get(place) : END;
    }

    public String word(int place) {
        return at(place).word();
    }

    public boolean is(int place, String word) {
        return word(place).equals(word);
    }

    public boolean isName(int place) {
        return at(place).kind() == Kind.WORD || at(place).kind() == Kind.QUOTED_NAME;
    }

    public boolean isOperand(int place) {
        return word(place).isEmpty() && at(place).kind() != Kind.UNFINISHED;
    }

    /** 1 for an opening parenthesis or bracket, and -1 for a closing one. */
    public int nesting(int place) {
        return is(place, "(") || is(place, "[") ? 1 : is(place, ")") || is(place, "]") ? -1 : 0;
    }

    public boolean followsCastSign(int place) {
        return is(place - 1, ":") && is(place - 2, ":");
    }

    /** The types that this token is cast to, in turn. */
    public List<String> castsAfter(int place) {
        List<String> types = new ArrayList<>();
        for (int next = place + 1, end = afterCasts(place); next < end; next++) {
            if (isName(next) && !is(next, "as")) {
                types.add(word(next));
            }
        }
        return types;
    }

    /** Of either form. With {@code CAST}, that is past its closing parenthesis. */
    public int afterCasts(int place) {
        int first = is(place - 1, ".") ? place - 2 : place;
        boolean isInCast = is(first - 2, "cast") && is(first - 1, "(");
        int next = place + 1;
        while (followsCastSign(next + 2) || (isInCast && is(next, "as"))) {
            boolean closes = is(next, "as");
            next += closes ? 2 : 3;
            next += is(next, "[") ? 2 : 0;
            next += closes ? 1 : 0;
            isInCast &= !closes;
        }
        return next;
    }
}
