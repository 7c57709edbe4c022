package dev.switchback.lab.machines;

import dev.switchback.lab.machines.Machine.Use;
import dev.switchback.lab.machines.ShardPhases.Finish;
import dev.switchback.lab.machines.ShardPhases.Seen;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Prints the tables, in Markdown. */
@CommandLine.Command(name = "table", description = "Says where the time went in a run of bin/machine.")
public final class TimeTable implements Callable<Integer> {
    private static final long MILLIS_BEFORE_START = 30_000;
    private static final int MOST_SHOWN = 5;

    @CommandLine.Parameters(paramLabel = "DIR", description = "Holds each machine's folder of logs.")
    private Path logs;

    private List<Machine> machines = List.of();

    private record Step(String name, Span span, boolean succeeded) {}

    @Override
    public Integer call() throws IOException {
        try (Stream<Path> folders = Files.list(logs)) {
            machines = folders.map(Machine::in)
                    .sorted(Comparator.comparingInt(Machine::number))
                    .toList();
        }
        printLimit();
        print("split-pay-history", Latencies.of(withRole("load")));
        print("extract-leave", Latencies.of(withRole("operator")));
        return 0;
    }

    private void printLimit() {
        double[] seconds = machines.stream()
                .flatMap(machine -> machine.rows("limit").stream())
                .mapToDouble(row -> Double.parseDouble(row[1]))
                .sorted()
                .toArray();
        if (seconds.length > 0) {
            System.out.printf(
                    "Offline, the split took the median shard %.1f s, and the slowest %.1f s.%n",
                    seconds[seconds.length / 2], seconds[seconds.length - 1]);
        }
    }

    private void print(String migration, Latencies requests) {
        Machine operator = withRole("operator").getFirst();
        ShardPhases shards = ShardPhases.of(operator, migration);
        List<Step> steps = operator.rows("steps").stream()
                .filter(row -> row[0].equals(migration))
                .map(row ->
                        new Step(row[1], new Span(Long.parseLong(row[2]), Long.parseLong(row[3])), row[4].equals("0")))
                .toList();
        long began = steps.getFirst().span().from();
        List<Finish> verified = shards.finishes(began, Seen::isVerified);
        Span bulk = new Span(began, at(verified, 0.9).moment());
        System.out.printf("%n### %s%n", migration);
        printSteps(steps, shards, requests);
        printUse(bulk, shards);
        printLast(began, verified, shards, requests);
    }

    private static void printSteps(List<Step> steps, ShardPhases shards, Latencies requests) {
        head(
                "Seconds from the command",
                "Half of the shards",
                "90%",
                "The last",
                "It returned",
                "Write p50, ms",
                "p99",
                "Longest",
                "Failed");
        long began = steps.getFirst().span().from();
        row(
                "Before `start`",
                "",
                "",
                "",
                "",
                figures(requests.in(new Span(began - MILLIS_BEFORE_START, began - 1000))));
        for (Step step : steps) {
            String returned = "%.1f%s".formatted(step.span().seconds(), step.succeeded() ? "" : ", **failed**");
            Map<String, Predicate<Seen>> ends = endsOf(step.name());
            int left = ends.size();
            for (var end : ends.entrySet()) {
                List<Finish> finishes = shards.finishes(step.span().from(), end.getValue());
                boolean isLast = --left == 0;
                row(
                        end.getKey(),
                        seconds(step.span().from(), at(finishes, 0.5)),
                        seconds(step.span().from(), at(finishes, 0.9)),
                        seconds(step.span().from(), finishes.getLast()),
                        isLast ? returned : "",
                        isLast ? figures(requests.in(step.span())) : " |  |  | ");
            }
            if (ends.isEmpty()) {
                row(step.name(), "", "", "", returned, figures(requests.in(step.span())));
            }
        }
    }

    /** What the status shows of a shard that has finished each part of a step. */
    private static Map<String, Predicate<Seen>> endsOf(String step) {
        Map<String, Predicate<Seen>> ends = new LinkedHashMap<>();
        switch (step) {
            case "start" -> {
                ends.put("start: expanded", seen -> !seen.phase().equals("expand"));
                ends.put("start: copied", seen -> !Set.of("expand", "backfill").contains(seen.phase()));
                ends.put("start: verified", Seen::isVerified);
            }
            case "cutover", "second cutover" ->
                ends.put(step, seen -> seen.servedBy().equals("new"));
            case "rollback" -> ends.put(step, seen -> seen.servedBy().equals("old"));
            default -> {}
        }
        return ends;
    }

    private void printUse(Span bulk, ShardPhases shards) {
        head(
                "Until 90% were verified",
                "Computing",
                "in PostgreSQL",
                "in Java",
                "On disk",
                "Taken by the host",
                "Idle",
                "A task queued",
                "MB/s sent");
        for (String role : List.of("shard", "leave", "routers", "controller", "load")) {
            List<Use> uses = withRole(role).stream().map(each -> each.use(bulk)).toList();
            row(
                    uses.size() + " × " + role,
                    percent(mean(uses, Use::busy)),
                    percent(mean(uses, Use::postgres)),
                    percent(mean(uses, Use::java)),
                    percent(mean(uses, Use::onDisk)),
                    percent(mean(uses, Use::stolen)),
                    percent(mean(uses, Use::idle)),
                    percent(mean(uses, Use::queued)),
                    "%.1f".formatted(mean(uses, Use::megabytesSent)));
        }
        System.out.printf(
                "%n- The shards' time, by their status: %s.%n",
                largest(shards.shares(bulk, _ -> true), 100, "%.0f%% %s"));
        for (String role : List.of("shard", "leave")) {
            Map<String, Double> sessions = new HashMap<>();
            withRole(role)
                    .forEach(each -> each.sessions(bulk).forEach((doing, n) -> sessions.merge(doing, n, Double::sum)));
            System.out.printf(
                    "- A %s server's sessions, on average: %s.%n",
                    role, largest(sessions, 1.0 / withRole(role).size(), "%.2f %s"));
        }
    }

    private void printLast(long began, List<Finish> verified, ShardPhases shards, Latencies requests) {
        head("Shard", "Verified, s", "Writes a second", "Write p99, ms", "Computing", "Taken by the host", "Its time");
        Stream.concat(verified.reversed().stream().limit(MOST_SHOWN), Stream.of(at(verified, 0.5)))
                .filter(finish -> finish.moment() != Long.MAX_VALUE)
                .forEach(finish -> {
                    Span span = new Span(began, finish.moment());
                    Use use = withRole("shard").get(finish.shard()).use(span);
                    Latencies own =
                            requests.ofShards(shard -> shard == finish.shard()).in(span);
                    row(
                            finish.shard() + (finish.equals(at(verified, 0.5)) ? ", the median" : ""),
                            seconds(began, finish),
                            "%.0f".formatted(own.writes() / span.seconds()),
                            millis(own.writeMillis(0.99)),
                            percent(use.busy()),
                            percent(use.stolen()),
                            largest(shards.shares(span, seen -> seen.shard() == finish.shard()), 100, "%.0f%% %s"));
                });
    }

    private List<Machine> withRole(String role) {
        return machines.stream().filter(each -> each.role().equals(role)).toList();
    }

    private static Finish at(List<Finish> finishes, double share) {
        return finishes.get((int) Math.ceil(finishes.size() * share) - 1);
    }

    private static String seconds(long since, Finish finish) {
        return finish.moment() == Long.MAX_VALUE
                ? "Never"
                : "%.1f".formatted(new Span(since, finish.moment()).seconds());
    }

    private static String figures(Latencies requests) {
        return String.join(
                " | ",
                millis(requests.writeMillis(0.5)),
                millis(requests.writeMillis(0.99)),
                millis(requests.longestMillis()),
                "%,d".formatted(requests.failed()));
    }

    private static String millis(double millis) {
        return Double.isFinite(millis) ? "%,.0f".formatted(millis) : "Failed";
    }

    private static String percent(double share) {
        return "%.0f%%".formatted(100 * share);
    }

    private static double mean(List<Use> uses, ToDoubleFunction<Use> figure) {
        return uses.stream().mapToDouble(figure).average().orElse(0);
    }

    private static String largest(Map<String, Double> amounts, double factor, String format) {
        return amounts.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(MOST_SHOWN)
                .map(each -> format.formatted(each.getValue() * factor, each.getKey()))
                .collect(Collectors.joining(", "));
    }

    private static void head(String... titles) {
        System.out.println();
        row(titles);
        System.out.println("|---".repeat(titles.length) + "|");
    }

    private static void row(String... cells) {
        System.out.println("| " + String.join(" | ", cells) + " |");
    }
}
