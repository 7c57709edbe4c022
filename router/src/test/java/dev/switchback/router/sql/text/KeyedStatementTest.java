package dev.switchback.router.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedStatementTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT a FROM T WHERE id = 5;                                      | t id 5 0 [a, id] false
            select t1_0.id,t1_0.a from s.t t1_0 where t1_0.id=$2 for update    | s.t id  2 [id, a] false
            SELECT "T"."A" AS b FROM "T" WHERE ("T"."Id" = 'x'::uuid) LIMIT 21 | "T" Id x 0 [A, Id] false
            UPDATE t SET a = a + -1, b = NULL WHERE id = $1 RETURNING *, c     | t id  1 [a, b, c, id] true
            """)
    void tellsTheRowAndEveryName(String sql, String expected) {
        KeyedStatement read = KeyedStatement.of(sql, true).orElseThrow();

        assertThat("%s %s %s %d %s %b"
                        .formatted(
                                read.table(),
                                read.column(),
                                read.value(),
                                read.parameter(),
                                read.names(),
                                read.writes()))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "SELECT a FROM t",
                "SELECT a FROM t WHERE id =",
                "SELECT a FROM t WHERE id = 5 OR true",
                "SELECT a FROM t WHERE id = 5 + 1",
                "SELECT a FROM t WHERE id = 5.5::int",
                "SELECT a FROM t WHERE id = 05",
                "SELECT a FROM t WHERE id >= 5",
                "SELECT a FROM t WHERE id = other",
                "SELECT a FROM t WHERE id = 'ab'::char",
                "SELECT a FROM t WHERE id = 'a''b'",
                "SELECT a FROM t WHERE id = 'a'\n'b'",
                "SELECT a FROM t WHERE id = E'\\x41'",
                "SELECT a FROM t WHERE id = 5; TABLE u",
                "SELECT a FROM t WHERE id = 5 UNION TABLE u",
                "SELECT a FROM t, u WHERE id = 5",
                "SELECT a FROM t JOIN u USING (a) WHERE id = 5",
                "SELECT a FROM t x(b, id) WHERE id = 5",
                "SELECT f(a) FROM t WHERE id = 5",
                "SELECT (TABLE u) FROM t WHERE id = 5",
                "SELECT a::checked FROM t WHERE id = 5",
                "SELECT a INTO u FROM t WHERE id = 5",
                "SELECT \"a,b\" FROM t WHERE id = 5",
                "UPDATE t SET a = b FROM u WHERE id = 5",
                "UPDATE t SET a = DEFAULT WHERE id = 5",
                "UPDATE t SET a = 1 WHERE id = 5 RETURNING f(a)",
                "DELETE FROM t WHERE id = 5"
            })
    void anythingElseMayReadAnyRow(String sql) {
        assertThat(KeyedStatement.of(sql, true)).isEmpty();
    }
}
