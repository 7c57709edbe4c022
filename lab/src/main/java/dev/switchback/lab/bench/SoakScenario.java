package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.job.Quarter;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** What a window costs as it goes on. Rows are counted, since an old snapshot keeps the dead ones of any table. */
@CommandLine.Command(
        name = "soak",
        description = "What grows while all three migrations stay cut over, beside a backup.")
final class SoakScenario implements Callable<Integer> {
    /** The backup's snapshot is open in all but the first and the last. */
    private static final int PERIODS = 6;

    private static final int LEAVE_REQUESTS = 10_000;
    private static final int SEARCHES_PER_SECOND = 10;

    @CommandLine.Mixin
    private Setup setup = new Setup(50_000, 1_000, 2);

    @CommandLine.Option(
            names = "--minutes",
            converter = Setup.Positive.class,
            description = "How long they stay cut over. Default: ${DEFAULT-VALUE}.")
    private int minutes = 30;

    @CommandLine.Option(
            names = "--leave-rate",
            converter = Setup.Positive.class,
            description = "Writes a second on the leave route, with as many reads. Default: ${DEFAULT-VALUE}.")
    private int leaveRate = 100;

    private final List<Footprint> footprints = new ArrayList<>();

    @Override
    public Integer call() {
        try (Rig rig = setup.rigWithSearch(0, Map.of(LeaveTables.NEW_STORE, 1), 1);
                Quarter quarter = Quarter.adopt(rig, LEAVE_REQUESTS, SEARCHES_PER_SECOND)) {
            quarter.warmUp(setup.rate, leaveRate, Duration.ofSeconds(setup.warmUpSeconds));
            quarter.start(Commentary::new);
            quarter.step("cutover", Race.BETWEEN_STEPS);
            footprints.add(Footprint.of(rig));
            soak(rig, quarter);
            besideABackup(rig, () -> IntStream.range(2, PERIODS).forEach(_ -> soak(rig, quarter)));
            soak(rig, quarter);
            quarter.step("verify", Duration.ZERO);
            quarter.checkpoint();
            quarter.contract();
            int violations = Setup.show(quarter.check(), quarter.split().load());
            return Race.finish(report(quarter), violations);
        }
    }

    private void soak(Rig rig, Quarter quarter) {
        String period = period(footprints.size());
        quarter.mark(period);
        Waiting.sleep(Duration.ofMinutes(minutes).dividedBy(PERIODS));
        quarter.mark("counting");
        footprints.add(Footprint.of(rig));
        Bench.progress("  " + period + " of " + PERIODS + " has ended");
    }

    private static String period(int number) {
        return "period " + number;
    }

    private static void besideABackup(Rig rig, Runnable work) {
        DirectShards servers = new DirectShards(
                rig.fleet().stores().values().stream().flatMap(List::stream).toList());
        CompletableFuture<Boolean> worked = new CompletableFuture<>();
        CompletableFuture<?> backup = CompletableFuture.runAsync(() -> servers.inParallel(1, (connection, _, _) -> {
            DirectShards.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            return worked.join();
        }));
        try {
            work.run();
        } finally {
            worked.complete(true);
        }
        backup.join();
    }

    private BenchReport report(Quarter quarter) {
        Map<String, List<Long>> levels = new TreeMap<>();
        for (String name : footprints.getLast().levels().keySet()) {
            levels.put(
                    name,
                    footprints.stream()
                            .map(each -> each.levels().getOrDefault(name, 0L))
                            .toList());
        }
        levels.values().removeIf(amounts -> amounts.stream().distinct().count() == 1);
        Map<String, List<Long>> rates = new TreeMap<>();
        for (String name : footprints.getLast().counters().keySet()) {
            rates.put(
                    name,
                    IntStream.rangeClosed(1, PERIODS)
                            .mapToObj(period -> perSecond(name, period))
                            .toList());
        }
        rates.values().removeIf(amounts -> amounts.stream().allMatch(amount -> amount == 0));
        levels.forEach((name, amounts) -> Bench.progress("  %-64s %s".formatted(name, amounts)));
        rates.forEach((name, amounts) -> Bench.progress("  %-64s %s".formatted(name + " a second", amounts)));
        Predicate<String> all = _ -> true;
        return setup.report("soak")
                .put("minutes", minutes)
                .put("writes_per_second", setup.rate)
                .put("leave_writes_per_second", leaveRate)
                .put("levels", levels)
                .put("per_second", rates)
                .put("write_p50_ms", medians(quarter.split().load()))
                .put("leave_write_p50_ms", medians(quarter.extraction().load()))
                .put(
                        "failed_requests",
                        quarter.split().load().figures(all).failed()
                                + quarter.extraction().load().figures(all).failed()
                                + quarter.rebuild().searches().figures(all).failed());
    }

    private long perSecond(String counter, int period) {
        Footprint before = footprints.get(period - 1);
        Footprint after = footprints.get(period);
        long used =
                after.counters().getOrDefault(counter, 0L) - before.counters().getOrDefault(counter, 0L);
        return Math.round(used * 1e9 / (after.nanos() - before.nanos()));
    }

    private static List<Long> medians(Traffic load) {
        return IntStream.rangeClosed(1, PERIODS)
                .mapToObj(number -> load.figures(period(number)::equals))
                .map(Figures::writeP50)
                .map(Math::round)
                .toList();
    }
}
