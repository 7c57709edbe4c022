package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.router.sql.handoff.HeldCursors;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor WITH HOLD goes on after a handoff as it does on a server that has had none. */
class HeldCursorsTest extends PortFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NO SCROLL | 0 | FORWARD ALL
            NO SCROLL | 2 | NEXT
            NO SCROLL | 9 | NEXT
            SCROLL    | 0 | RELATIVE 0
            SCROLL    | 1 | RELATIVE 0
            SCROLL    | 3 | PRIOR
            SCROLL    | 5 | BACKWARD ALL
            SCROLL    | 9 | PRIOR
            BINARY    | 2 | ABSOLUTE 4""")
    void itKeepsItsPlace(String options, int passed, String direction) {
        assertAlike(
                "DECLARE \"My cursor\" " + options + " CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 5);"
                        + " MOVE " + passed + " IN \"My cursor\"",
                "FETCH " + direction + " FROM \"My cursor\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NULL::int",
                "'a'::char(3)",
                "B'101'",
                "ARRAY['a\"b', NULL]",
                "0.1::float8 / 3",
                "'é'",
                "'2020-02-03 04:05+01'::timestamptz",
                "'\\x00ff'::bytea",
                "true",
                "'10.0.0.1'::inet",
                "ROW(1, 'x')::notes"
            })
    void andItsValues(String value) {
        assertAlike(
                "SET DateStyle = German; DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT " + value + " AS v, n AS v"
                        + " FROM generate_series(1, 4500) n",
                "FETCH 2200 FROM c");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DateStyle = 'SQL, DMY'  | '2020-02-03 04:05Z'::timestamptz
            DateStyle = 'SQL, YMD'  | '2020-02-03'::date
            extra_float_digits = -5 | 1::float8 / 3
            array_nulls = off       | ARRAY['a', NULL]""")
    void alsoWhereTheSessionWouldNotReadItsOwnTextBack(String setting, String value) {
        assertAlike(
                "SET " + setting + "; DECLARE c BINARY CURSOR WITH HOLD FOR SELECT " + value
                        + " FROM generate_series(1, 5)",
                "FETCH c; SHOW DateStyle");
    }

    private void assertAlike(String declaring, String fetching) {
        try (RawClient client = client();
                RawClient direct = new RawClient(StandInStore.PORT, store.name)) {
            for (String sql :
                    List.of("SET TimeZone = 'Asia/Kolkata'", declaring, fetching, fetching, fetching, "CLOSE ALL")) {
                assertThat(client.ask(sql)).isEqualTo(direct.ask(sql));
                handOff("NEW");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            repeat('x', 1000000) | NEXT
            ROW(n, n)            | NEXT
            n                    | ABSOLUTE 5""")
    void whatWouldNotBeTheSameEndsTheSession(String value, String direction) throws InterruptedException {
        try (RawClient client = client()) {
            client.ask("DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT " + value
                    + " FROM generate_series(1, 20) n; MOVE c");
            await(() -> HeldCursors.DOUBT.equals(port.sessions().getFirst().anchor()));
            handOff("NEW");

            assertThat(client.ask("FETCH " + direction + " FROM c")).isEqualTo("E:57P01 closed");
        }
    }
}
