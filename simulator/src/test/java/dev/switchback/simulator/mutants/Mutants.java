package dev.switchback.simulator.mutants;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What bin/mutants runs, in a scratch copy that it has built. It prints a row of a table for each mutant. */
@Command(name = "bin/mutants", description = "Removes each safety rule in turn, and fails unless that is caught.")
public final class Mutants implements Callable<Integer> {
    private static final Pattern BROKEN = Pattern.compile("(?m)^seed (\\d+): (.+) is broken");
    private static final Pattern FAILED = Pattern.compile("Tests run: \\d+, Failures: (?!0, Errors: 0)");
    private static final String SURVIVED = "SURVIVED";

    @Parameters(description = "The mutants to run, by name (default: all).")
    List<String> names = List.of();

    @Option(names = "--seeds", description = "How many seeds may try to catch each (default: 3000).")
    int seeds = 3_000;

    @Option(names = "--jobs", description = "How many simulators run at once (default: a quarter of the cores).")
    int jobs = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

    @Option(
            names = "--minutes",
            description =
                    "How long each simulator or test may run. A mutant that outlasts that has survived (default: 10).")
    int minutes = 10;

    @Option(names = "--help", usageHelp = true, description = "Print this.")
    boolean help;

    private Checkout scratch;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Mutants()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        scratch = Checkout.at(Path.of("").toAbsolutePath());
        List<Mutant> chosen = Mutant.all(scratch).stream()
                .filter(mutant -> names.isEmpty() || names.contains(mutant.name()))
                .toList();
        if (chosen.size() < names.size()) {
            System.err.println("not all of " + names + " are names in simulator/mutants.yaml");
            return 2;
        }
        List<String> verdicts = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(jobs)) {
            List<Future<String>> simulated = chosen.stream()
                    .filter(mutant -> mutant.test() == null)
                    .map(mutant -> pool.submit(() -> report(mutant, simulate(mutant))))
                    .toList();
            for (Future<String> verdict : simulated) {
                verdicts.add(verdict.get());
            }
        }
        // One at a time and last, because each rebuilds the jars that the simulators run from.
        for (Mutant mutant : chosen) {
            if (mutant.test() != null) {
                verdicts.add(report(mutant, test(mutant)));
            }
        }
        return verdicts.stream().anyMatch(verdict -> verdict.startsWith(SURVIVED)) ? 1 : 0;
    }

    private static String report(Mutant mutant, String verdict) {
        System.out.printf("| `%s` | %s | %s |%n", mutant.name(), mutant.rule(), verdict);
        return verdict;
    }

    private String simulate(Mutant mutant) throws IOException, InterruptedException {
        String mutated = overlay(mutant) + ":";
        // A seed that is to fail on PostgreSQL too must have the schedule that it would have there.
        String stores = "--stores=" + (mutant.model() == null ? "memory" : "serial");
        String output = simulator(mutant, mutated, stores, "--seeds=" + seeds);
        Matcher broken = BROKEN.matcher(output);
        if (!broken.find()) {
            return survived(output);
        }
        String seed = broken.group(1);
        if (BROKEN.matcher(simulator(mutant, "", stores, "--seed=" + seed)).find()) {
            return SURVIVED + ": seed " + seed + " fails without it too";
        }
        if (mutant.model() == null) {
            return "Simulator, seed " + seed + ": " + broken.group(2);
        }
        output = simulator(mutant, mutated, "--stores=postgres", "--seed=" + seed);
        broken = BROKEN.matcher(output);
        return broken.find() ? "Simulator on PostgreSQL, seed " + seed + ": " + broken.group(2) : survived(output);
    }

    /** A folder with the changed files alone, to go first on the class path. That takes a second, and a build far longer. */
    private Path overlay(Mutant mutant) throws IOException {
        Path folder = scratch.root().resolve("target").resolve(mutant.name());
        for (Mutant.Edit edit : mutant.edits()) {
            Path changed =
                    folder.resolve(edit.target(scratch).toString().replaceFirst(".*/src/\\w+/(java|resources)/", ""));
            Files.createDirectories(changed.getParent());
            Files.writeString(changed, edit.applied(scratch));
            ByteArrayOutputStream errors = new ByteArrayOutputStream();
            String[] arguments = {"-proc:none", "-parameters", "-d", folder.toString(), changed.toString()};
            if (edit.file().endsWith(".java")
                    && ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments) != 0) {
                throw new IllegalStateException(errors.toString(StandardCharsets.UTF_8));
            }
        }
        return folder;
    }

    private String simulator(Mutant mutant, String overlay, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:+UseSerialGC",
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                overlay + System.getProperty("java.class.path"),
                "dev.switchback.simulator.Simulate"));
        command.add("--sequences=" + Boolean.TRUE.equals(mutant.sequences()));
        command.addAll(List.of(arguments));
        return run(command);
    }

    private String test(Mutant mutant) throws IOException, InterruptedException {
        Path file = mutant.product().target(scratch);
        String original = Files.readString(file);
        Files.writeString(file, mutant.product().applied(scratch));
        boolean onFleet = mutant.testClass().endsWith("IT");
        String output = run(List.of(
                "mvn",
                "-B",
                "-q",
                "-pl",
                mutant.testModule(),
                "-am",
                "verify",
                "-Dtest=" + (onFleet ? "NONE" : mutant.testName()),
                "-Dit.test=" + (onFleet ? mutant.testName() : "NONE"),
                "-Dsurefire.failIfNoSpecifiedTests=false",
                "-Dfailsafe.failIfNoSpecifiedTests=false"));
        Files.writeString(file, original);
        // So that a reader can see that it failed for the rule, and not for something else.
        output.lines()
                .dropWhile(line -> !line.matches(".*(Failures|Errors): *"))
                .limit(6)
                .forEach(System.err::println);
        return FAILED.matcher(output).find() ? "`" + mutant.testClass() + "`" : survived(output);
    }

    private static String survived(String output) {
        List<String> lines = output.lines().toList();
        return SURVIVED + ": " + String.join(" ", lines.subList(Math.max(0, lines.size() - 2), lines.size()));
    }

    private String run(List<String> command) throws IOException, InterruptedException {
        Path log = Files.createTempFile(scratch.root(), "mutant", ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor(minutes, TimeUnit.MINUTES)) {
            return new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
        }
        // Gently first, so that each stops the servers that it has started.
        List<ProcessHandle> all = Stream.concat(process.descendants(), Stream.of(process.toHandle()))
                .toList();
        all.forEach(ProcessHandle::destroy);
        process.waitFor(1, TimeUnit.MINUTES);
        all.forEach(ProcessHandle::destroyForcibly);
        return "it was stopped after " + minutes + " minutes";
    }
}
