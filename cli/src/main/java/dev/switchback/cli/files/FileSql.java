package dev.switchback.cli.files;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.protocol.sql.SqlLexer.Kind;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What is checked and trimmed in the SQL of a file. */
final class FileSql {
    /** No-break, thin and zero-width spaces, and curly quotes. */
    private static final Pattern TYPOGRAPHY = Pattern.compile("[\\p{Zs}\\x{200B}\\x{2018}\\x{2019}\\x{201C}\\x{201D}]");

    private FileSql() {}

    /** Where the SQL has, outside its strings and comments, a space or a quote that PostgreSQL would take for a letter. */
    static OptionalInt firstTypography(String sql) {
        Matcher typography = TYPOGRAPHY.matcher(sql);
        for (SqlLexer lexer = new SqlLexer(sql); lexer.next(); ) {
            boolean isBare = lexer.kind() == Kind.WORD || lexer.kind() == Kind.NUMBER;
            if (isBare && typography.region(lexer.start(), lexer.end()).find()) {
                return OptionalInt.of(typography.start());
            }
        }
        return OptionalInt.empty();
    }

    /** The query up to its last token, without the semicolons and comments after it, fit to stand inside other SQL. */
    static String withoutEnding(String query) {
        int end = 0;
        for (SqlLexer lexer = new SqlLexer(query); lexer.next(); ) {
            end = lexer.is(';') ? end : lexer.end();
        }
        return query.substring(0, end);
    }
}
