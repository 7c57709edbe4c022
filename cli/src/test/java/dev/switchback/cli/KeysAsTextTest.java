package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.Misfits;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A record's key is its writer's text, and is run by neither a terminal nor a spreadsheet. */
class KeysAsTextTest extends CliFixture {
    private static final String KEY = "k\033[2J\nnext: contract";
    private static final String SHOWN = "k\\x1b[2J\\x0anext: contract";
    private static final String QUOTED = "k\\x1b[2J; next: contract";

    @Test
    void aTableShowsControlCharacters() {
        misfits(KEY);

        assertThat(run("misfits split").out()).contains("k\\x1b[2J next: contract");
        assertThat(run("misfits split --output json").field("/misfits/0/key")).isEqualTo(KEY);
    }

    @Test
    void soDoBlockersAndErrors() {
        controller.on(CommandRequest.PATH, Problem.refused(List.of(new Blocker("misfits", KEY, List.of(KEY), KEY))));
        assertThat(run("pause split").err().lines())
                .satisfiesExactly(
                        message -> assertThat(message).endsWith(QUOTED),
                        keys -> assertThat(keys).endsWith(SHOWN),
                        next -> assertThat(next).endsWith(QUOTED));

        controller.on(CommandRequest.PATH, Problem.of(400, "bad_key", KEY));
        assertThat(run("pause split").err()).doesNotContain("\033");
    }

    @Test
    void csvHasNoFormulaButKeepsNumbers() {
        misfits("=1+1", "+A1", "-2+3", "@SUM(A1)", " =1", "-7", "-1.5", "a=b");

        assertThat(run("misfits split --csv").out().lines().skip(1).map(line -> line.split("\"", -1)[1]))
                .containsExactly("'=1+1", "'+A1", "'-2+3", "'@SUM(A1)", "' =1", "-7", "-1.5", "a=b");
    }

    private void misfits(String... keys) {
        controller.on(
                Misfits.PATH + "/split",
                new Misfits(
                        Stream.of(keys)
                                .map(key -> new Misfits.Entry(key, "main-0", "a null"))
                                .toList(),
                        null,
                        null));
    }
}
