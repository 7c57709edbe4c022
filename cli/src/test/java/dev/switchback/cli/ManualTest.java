package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** What the command says about itself, and what the manual says about it. */
class ManualTest extends CliFixture {
    private static final Path DOCS = Path.of("../docs");

    @Test
    void everyVerbHasAPageThatTheIndexLinks() throws IOException {
        String index = Files.readString(DOCS.resolve("commands.md"));
        for (String verb : verbs().toList()) {
            assertThat(DOCS.resolve("commands/" + verb + ".md")).content().startsWith("# `switchback " + verb);
            assertThat(index).contains("(commands/" + verb + ".md)");
        }
    }

    @Test
    void theVersionIsTheBuilds() {
        assertThat(run("--version").out()).matches("switchback \\d+\\.\\d+\\.\\d+\\S*\n");
    }

    @Test
    void bashCompletesAVerbAndItsFlag() throws IOException {
        String script = file("completion.bash", run("completion").out());

        assertThat(completed(script, "switchback rollb")).isEqualTo("rollback");
        assertThat(completed(script, "switchback rollback --deta")).isEqualTo("--detach");
    }

    private static String completed(String script, String line) throws IOException {
        String typing = """
                source "$0"
                COMP_LINE=$1 COMP_WORDS=($1) COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
                _complete_switchback
                echo "${COMPREPLY[@]}"
                """;
        return new ProcessBuilder("bash", "-c", typing, script, line)
                .start()
                .inputReader()
                .readLine();
    }

    private static Stream<String> verbs() {
        return Stream.of(Switchback.class
                        .getAnnotation(CommandLine.Command.class)
                        .subcommands())
                .map(verb -> verb.getAnnotation(CommandLine.Command.class).name());
    }
}
