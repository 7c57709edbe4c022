package dev.switchback.router.sql.text;

import dev.switchback.protocol.sql.SqlLexer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One {@code PREPARE name ... AS body} in SQL. */
public record SqlPrepare(String name, String text, int bodyStart) {
    /** A server cuts a name to 63 bytes, and then to a whole character. */
    private static final int SHORTEST_CUT_NAME = 60;

    /**
     * The last in the text, or the last that a server would list under this name.
     *
     * @param lexer over the same text, or one with the same offsets
     */
    public static Optional<SqlPrepare> in(CharSequence sql, SqlLexer lexer, @Nullable String listedName) {
        SqlPrepare found = null;
        while (lexer.next()) {
            int start = lexer.start();
            String name = lexer.is("prepare") && lexer.next() ? StatementCutter.nameAt(lexer) : null;
            int bodyStart = 0;
            int end = lexer.end();
            while (!lexer.endsStatement() && lexer.next()) {
                bodyStart = bodyStart == 0 && lexer.is("as") ? lexer.end() - start : bodyStart;
                end = lexer.end();
            }
            if (name != null && bodyStart > 0 && (listedName == null || isListedAs(name, listedName))) {
                found = new SqlPrepare(name, sql.subSequence(start, end).toString(), bodyStart);
            }
        }
        return Optional.ofNullable(found);
    }

    private static boolean isListedAs(String name, String listed) {
        return listed.length() < SHORTEST_CUT_NAME ? name.equals(listed) : name.startsWith(listed);
    }

    public String body() {
        return text.substring(bodyStart);
    }

    /** The two may be in different encodings. */
    public boolean readsAs(SqlPrepare other) {
        return Arrays.equals(ascii(), other.ascii());
    }

    private int[] ascii() {
        return text.chars().filter(each -> each <= Byte.MAX_VALUE).toArray();
    }
}
