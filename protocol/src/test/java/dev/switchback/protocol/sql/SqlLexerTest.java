package dev.switchback.protocol.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.sql.SqlLexer.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlLexerTest {
    private static final int ROUNDS = 3_000;
    private static final List<String> AWKWARD =
            List.of("'", "\"", "\\", "$", "$$", "$a$", "--", "/*", "*/", ";", "(", ")", "\n", " ", "e", "é", "commit");

    private record Token(Kind kind, String text) {}

    private final Random random = new Random(20_270_108);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tokensAreFoundWhateverTheyHoldAndWhateverIsBetweenThem(boolean standardStrings) {
        for (int round = 0; round < ROUNDS; round++) {
            List<Token> tokens = Stream.generate(() -> anyToken(standardStrings))
                    .limit(random.nextInt(8))
                    .toList();
            String sql = tokens.stream().map(token -> token.text() + filler()).collect(Collectors.joining());

            assertThat(tokens(sql, standardStrings)).as(sql).isEqualTo(tokens);
        }
    }

    @Test
    void anyTextIsReadToItsEndAndItsBytesGiveTheSameTokens() {
        for (int round = 0; round < ROUNDS; round++) {
            String sql = awkward() + awkward() + awkward();

            assertThat(tokens(asLatin1(sql), true))
                    .as(sql)
                    .isEqualTo(tokens(sql, true).stream()
                            .map(token -> new Token(token.kind(), asLatin1(token.text())))
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a; b", "e'a\\'; b", "\"a; b", "$t$a$$; b", "/* a /* b */ ; c", "/*/", "E'\\"})
    void whatIsNeverClosedIsOneToken(String rest) {
        assertThat(tokens("x " + rest, true))
                .containsExactly(new Token(Kind.WORD, "x"), new Token(Kind.UNFINISHED, rest));
    }

    @Test
    void tokensNeedNoSpaceBetweenThem() {
        assertThat(tokens("date'\\'a$b$-$1||$$;$$1$_$;$_$", true))
                .extracting(Token::text)
                .containsExactly("date", "'\\'", "a$b$", "-", "$1", "|", "|", "$$;$$", "1", "$_$;$_$");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE RULE r AS ON INSERT TO t DO (DELETE FROM a; DELETE FROM b)",
                "CREATE OR REPLACE FUNCTION f() RETURNS int Begin /* */ Atomic SELECT 1 AS end; SELECT 2 AS case; END",
                "CREATE PROCEDURE p() BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END",
                "CREATE PROCEDURE p() BEGIN ATOMIC END",
                "CREATE FUNCTION f(begin atomic) RETURNS int RETURN 1",
                "CREATE VIEW v AS SELECT begin atomic FROM t",
                "SELECT 1)",
                ""
            })
    void aStatementEndsAtItsOwnSemicolon(String statement) {
        List<Integer> ends = new ArrayList<>();
        for (SqlLexer lexer = new SqlLexer(statement + ";END;"); lexer.next(); ) {
            if (lexer.endsStatement()) {
                ends.add(lexer.start());
            }
        }
        assertThat(ends).containsExactly(statement.length(), statement.length() + 4);
    }

    @Test
    void aKeywordIsKnownInAnyCaseButNotInQuotes() {
        List<Boolean> found = new ArrayList<>();
        for (SqlLexer lexer = new SqlLexer("ComMit \"commit\" commits commİt"); lexer.next(); ) {
            found.add(lexer.is("commit"));
        }
        assertThat(found).containsExactly(true, false, false, false);
    }

    private Token anyToken(boolean standardStrings) {
        String escaped = awkward().replace("\\", "\\\\").replace("'", any("\\'", "''"));
        return switch (random.nextInt(9)) {
            case 0 -> new Token(Kind.WORD, any("commit", "E", "_a1", "a$$b", "né"));
            case 1 -> new Token(Kind.QUOTED_NAME, '"' + awkward().replace("\"", "\"\"") + '"');
            case 2 -> new Token(Kind.STRING, "'" + (standardStrings ? awkward().replace("'", "''") : escaped) + "'");
            case 3 -> new Token(Kind.STRING, any("e'", "E'") + escaped + "'");
            case 4 -> new Token(Kind.STRING, "E'a'" + any("\n", " -- '\r ") + "'" + escaped + "'");
            case 5 -> new Token(Kind.DOLLAR_STRING, "$Té1$" + awkward() + "$té1$$Té1$");
            case 6 -> new Token(Kind.NUMBER, any("1", "10e5", "0x1F", "1_000"));
            case 7 -> new Token(Kind.PARAMETER, any("$1", "$23"));
            default -> new Token(Kind.SIGN, any(";", "(", ")", "-", "/", "*", "$", "\\"));
        };
    }

    /** A line's end comes only behind a block comment, or it would join two strings. */
    private String filler() {
        String inside = awkward().replace("/", "/ ").replace("*", "* ");
        return any(" ", "\t\f", " /*" + inside + "/*" + inside + "*/ */", " /**/--" + inside.replace('\n', ' ') + "\r");
    }

    private String awkward() {
        return Stream.generate(() -> AWKWARD.get(random.nextInt(AWKWARD.size())))
                .limit(random.nextInt(6))
                .collect(Collectors.joining());
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String asLatin1(String text) {
        return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    }

    private static List<Token> tokens(String sql, boolean standardStrings) {
        List<Token> tokens = new ArrayList<>();
        for (SqlLexer lexer = new SqlLexer(sql, standardStrings); lexer.next(); ) {
            tokens.add(new Token(lexer.kind(), lexer.text()));
        }
        return tokens;
    }
}
