package dev.switchback.cli.files;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** As much of PostgreSQL's lexical rules as it takes to find where a query ends. */
final class SqlText {
    /** One token. A comment in another comment is not followed, so a semicolon before one stays for the store to name. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<filler> [\\s;]++ | --[^\\n]*+ | /\\*.*?\\*/ )
            | [eE]'(?:[^'\\\\]++|\\\\.|'')*+'
            | [\\p{L}_][\\p{L}\\p{N}_$]*+
            | '[^']*+' | "[^"]*+"
            | (?<tag>\\$[\\p{L}\\p{N}_]*+\\$) .*? (?:\\k<tag>|\\z)
            | /\\*.*+
            | .
            """, Pattern.COMMENTS | Pattern.DOTALL);

    /** No-break, thin and zero-width spaces, and curly quotes. */
    private static final Pattern TYPOGRAPHY = Pattern.compile("[\\p{Zs}\\x{200B}\\x{2018}\\x{2019}\\x{201C}\\x{201D}]");

    private SqlText() {}

    /** Where the SQL has, outside its strings and comments, a space or a quote that PostgreSQL would take for a letter. */
    static OptionalInt firstTypography(String sql) {
        Matcher token = TOKEN.matcher(sql);
        while (token.find()) {
            if (token.start("filler") < 0 && TYPOGRAPHY.matcher(token.group()).matches()) {
                return OptionalInt.of(token.start());
            }
        }
        return OptionalInt.empty();
    }

    /** The query up to its last token, without the semicolons and comments after it, fit to stand inside other SQL. */
    static String withoutEnding(String query) {
        Matcher token = TOKEN.matcher(query);
        int end = 0;
        while (token.find()) {
            if (token.start("filler") < 0) {
                end = token.end();
            }
        }
        return query.substring(0, end);
    }
}
