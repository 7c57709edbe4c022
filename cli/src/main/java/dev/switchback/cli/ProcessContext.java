package dev.switchback.cli;

import java.io.BufferedReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that one run takes from its process.
 *
 * @param terminal a person is watching, so progress can be redrawn in place
 */
record ProcessContext(
        BufferedReader in,
        PrintWriter out,
        PrintWriter err,
        Map<String, String> variables,
        boolean terminal,
        Patience patience) {

    /**
     * How long to keep trying the controllers.
     *
     * @param unreachable while none accepts a connection
     * @param election while they answer but cannot commit
     * @param watching while either lasts during a wait, when there is more to lose by giving up
     */
    record Patience(Duration unreachable, Duration election, Duration watching) {
        static final Patience DEFAULT =
                new Patience(Duration.ofSeconds(3), Duration.ofSeconds(15), Duration.ofMinutes(2));
    }

    /** A flag's file, or else the variable's. */
    Optional<Path> file(@Nullable Path flag, String variable) {
        return Optional.ofNullable(flag).or(() -> variable(variable).map(Path::of));
    }

    Optional<String> variable(String name) {
        return Optional.ofNullable(variables.get(name)).map(String::strip).filter(value -> !value.isEmpty());
    }
}
