package dev.switchback.client;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the statements that would begin or end a transaction behind the connection's back, and so skip settling. */
final class SqlText {
    private static final Pattern TOKEN = Pattern.compile(
            "--[^\\r\\n]*+|/\\*|[eE]'|'[^']*+'|\"[^\"]*+\"|\\$(?:[\\p{L}_][\\p{L}\\d_]*+)?+\\$|[\\p{L}_][\\p{L}\\d_$]*+|\\S");
    private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
    private static final Pattern ESCAPE_OR_QUOTE = Pattern.compile("\\\\.|''|'", Pattern.DOTALL);
    private static final Set<String> CONTROL = Set.of("begin", "start", "commit", "end", "abort");
    private static final Pattern SET_ISOLATION =
            Pattern.compile("(?i)\\s*+SET\\s++(?:LOCAL\\s++)?TRANSACTION\\s[^;]{0,40}?"
                    + "(ISOLATION\\s++LEVEL\\s++(?:SERIALIZABLE|REPEATABLE\\s++READ|READ\\s++(?:UN)?COMMITTED))");
    private static final int TELLING_WORDS = 3;

    private SqlText() {}

    static void refuseTransactionControl(String sql) throws SQLException {
        boolean several = sql.indexOf(';') >= 0;
        List<String> words = new ArrayList<>();
        Matcher token = TOKEN.matcher(sql);
        int at = 0;
        while ((several || words.size() < TELLING_WORDS) && token.find(at)) {
            String text = token.group();
            at = endOf(text, sql, token.end());
            if (text.equals(";")) {
                check(words);
                words.clear();
            } else if (words.size() < TELLING_WORDS && !text.startsWith("--") && !text.equals("/*")) {
                words.add(text.toLowerCase(Locale.ROOT));
            }
        }
        check(words);
    }

    /** The {@code ISOLATION LEVEL} clause of a leading {@code SET TRANSACTION}. */
    static @Nullable String isolationSetBy(String sql) {
        Matcher set = SET_ISOLATION.matcher(sql);
        return set.lookingAt() ? set.group(1) : null;
    }

    /** Skips the rest of a comment or a string that the token opens. */
    private static int endOf(String token, String sql, int from) {
        if (token.equals("/*")) {
            Matcher edge = COMMENT_EDGE.matcher(sql).region(from, sql.length());
            for (int depth = 1; edge.find(); ) {
                depth += edge.group().equals("/*") ? 1 : -1;
                if (depth == 0) {
                    return edge.end();
                }
            }
            return sql.length();
        }
        if (token.equalsIgnoreCase("e'")) {
            Matcher mark = ESCAPE_OR_QUOTE.matcher(sql).region(from, sql.length());
            while (mark.find()) {
                if (mark.group().equals("'")) {
                    return mark.end();
                }
            }
            return sql.length();
        }
        if (token.length() > 1 && token.startsWith("$")) {
            int close = sql.indexOf(token, from);
            return close < 0 ? sql.length() : close + token.length();
        }
        return from;
    }

    private static void check(List<String> words) throws SQLException {
        String first = words.isEmpty() ? "" : words.get(0);
        if (CONTROL.contains(first)
                || (first.equals("rollback") && !words.contains("to"))
                || (first.equals("prepare") && words.contains("transaction"))) {
            throw SqlFailures.unsupported(first.toUpperCase(Locale.ROOT)
                    + " cannot be sent as SQL; use the connection's setAutoCommit, commit and rollback");
        }
    }
}
