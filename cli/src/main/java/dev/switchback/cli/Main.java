package dev.switchback.cli;

import dev.switchback.cli.files.Durations;
import dev.switchback.cli.files.InvalidFileException;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import java.io.BufferedReader;
import java.io.Console;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Reader;
import java.lang.invoke.MethodHandles;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.databind.node.ObjectNode;

/** The entry point, and the one place where a failure becomes a message and an exit code. */
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        preload(Json.class);
        int exitCode = run(
                args,
                new ProcessContext(
                        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)),
                        new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                        new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                        System.getenv(),
                        isTerminal(),
                        ProcessContext.Patience.DEFAULT));
        System.exit(exitCode);
    }

    /** Runs one command inside the caller's process, with no input, and returns its exit code. */
    public static int run(String[] args, PrintWriter out, PrintWriter err) {
        BufferedReader noInput = new BufferedReader(Reader.nullReader());
        return run(
                args, new ProcessContext(noInput, out, err, System.getenv(), false, ProcessContext.Patience.DEFAULT));
    }

    static int run(String[] args, ProcessContext surroundings) {
        Output output = new Output(surroundings, Switchback.asksForJson(args, surroundings));
        CommandLine commandLine = new CommandLine(new Switchback(surroundings, output))
                .setOut(surroundings.out())
                .setErr(surroundings.err())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .setUsageHelpWidth(100)
                .registerConverter(Duration.class, Main::duration)
                .setParameterExceptionHandler((misuse, _) -> usage(misuse, output).number)
                .setExecutionExceptionHandler((failure, _, _) -> failed(failure, output).number);
        try {
            return commandLine.execute(withHelpAsAFlag(args));
        } finally {
            surroundings.out().flush();
            surroundings.err().flush();
        }
    }

    /** Setting up JSON and the argument parser takes most of a command's time, so they do it side by side. */
    private static void preload(Class<?> type) {
        Thread.ofPlatform().daemon().name("preload").start(() -> {
            try {
                MethodHandles.lookup().ensureInitialized(type);
            } catch (IllegalAccessException impossible) {
                throw new IllegalStateException(impossible);
            }
        });
    }

    private static boolean isTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()
                && !"dumb".equals(System.getenv("TERM"));
    }

    /** Reads {@code help start} as {@code start --help}. Picocli's own help verb clashes with the inherited flag. */
    private static String[] withHelpAsAFlag(String[] args) {
        return args.length > 0 && args[0].equals("help")
                ? Stream.concat(Stream.of(args).skip(1), Stream.of("--help")).toArray(String[]::new)
                : args;
    }

    private static Duration duration(String text) {
        try {
            return Durations.parse(text);
        } catch (IllegalArgumentException refused) {
            throw new TypeConversionException(refused.getMessage());
        }
    }

    private static ExitCode usage(ParameterException misuse, Output output) {
        output.failure(Problem.of(400, "usage", String.valueOf(misuse.getMessage())));
        if (misuse instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            output.note("Did you mean " + unmatched.getSuggestions().getFirst() + "?");
        }
        output.note("See '" + misuse.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.USAGE;
    }

    private static ExitCode failed(Exception failure, Output output) {
        switch (failure) {
            case ProblemException known -> {
                output.failure(known.problem());
                return ExitCode.of(known.problem());
            }
            case InvalidFileException invalid -> {
                Problem problem = Problem.of(400, "invalid_file", String.valueOf(invalid.getMessage()));
                ObjectNode place = Json.MAPPER.createObjectNode().put("file", invalid.file());
                if (invalid.line() > 0) {
                    place.put("line", invalid.line()).put("column", invalid.column());
                }
                output.failure(problem, place);
            }
            default -> output.failure(Problem.of(500, "failed", causes(failure)));
        }
        return ExitCode.ERROR;
    }

    /** The chain's messages, without those that only repeat another. */
    private static String causes(Throwable failure) {
        StringBuilder text = new StringBuilder();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            if (text.indexOf(message) < 0) {
                text.append(text.isEmpty() ? "" : ": ").append(message);
            }
        }
        return text.toString();
    }
}
