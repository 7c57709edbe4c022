package dev.switchback.simulator.pace;

import dev.switchback.protocol.orders.Throttle;
import dev.switchback.simulator.fibers.Rewriter;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.stores.api.Mirror;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One copy under some {@link Conditions}, beside writes that arrive whether or not the earlier ones have ended. */
final class Trial {
    private static final Rewriter PRODUCT = new Rewriter("dev.switchback.agent");
    private static final double WARM_UP_MILLIS = 10_000;
    private static final double WINDOW_MILLIS = 10_000;
    private static final double LONGEST_MILLIS = 300_000;
    private static final double STEP_MILLIS = 2;
    private static final double DRIFT_MILLIS = 1_500;

    private static final double PROBE_PART_OF_A_WRITE = 0.7;

    /** Of the logarithm of a write's time. It puts the p99 at 2.3 times the median. */
    private static final double SPREAD = 0.36;

    /** The latencies are p99s in ms, but for the longest. {@code reasons} are those that status gave for being slow. */
    record Result(
            double seconds,
            double p99,
            double worstWindow,
            double worstWindowOfAnyLength,
            double worstLaterWindow,
            double worstShard,
            double longest,
            Set<String> reasons) {}

    private record Write(Shard shard, double beganMillis, double millis) {
        int window() {
            return (int) (beganMillis / WINDOW_MILLIS);
        }

        double endsMillis() {
            return beganMillis + millis;
        }
    }

    private final Conditions given;
    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final double startMillis;
    private final List<Write> writes = new ArrayList<>();
    private final Queue<Write> underWay = new PriorityQueue<>(Comparator.comparingDouble(Write::endsMillis));
    private final Set<String> reasons = new TreeSet<>();

    private Trial(Conditions given, long seed) {
        this.given = given;
        random = new SplittableRandom(seed);
        scheduler = new Scheduler(random.split());
        startMillis = WARM_UP_MILLIS + random.nextInt(3_000);
    }

    static Result run(Conditions given, long seed) {
        Trial trial = new Trial(given, seed);
        trial.scheduler.run(trial::copy).ifPresent(failure -> {
            throw new AssertionError("seed " + seed, failure);
        });
        return trial.result();
    }

    private void copy() {
        List<Processors> machines = IntStream.range(0, given.machines)
                .mapToDouble(i -> i == 0 ? given.firstMachinesPart : 1)
                .mapToObj(part -> new Processors(given.cores * part, given.coresOfTheLoad * part))
                .toList();
        List<PacedAgent> agents = Stream.generate(
                        () -> PRODUCT.create(PacedAgent.class, "dev.switchback.agent.SimulatedCopies"))
                .limit(given.agents)
                .toList();
        List<Shard> shards = IntStream.range(0, given.shards)
                .mapToObj(i -> new Shard(
                        machines.get(i % given.machines),
                        agents.get(i % given.agents),
                        (int) (given.records * (i == 0 ? given.firstShardsPart : 1)),
                        i == 0 ? given.hotShare : 0))
                .toList();
        while (now() < LONGEST_MILLIS && shards.stream().anyMatch(shard -> shard.copied < shard.records)) {
            double before = now();
            sleep(STEP_MILLIS);
            machines.forEach(machine -> machine.pass(now() - before));
            double after = now();
            shards.forEach(shard -> shard.pass(before, after));
            while (!underWay.isEmpty() && underWay.peek().endsMillis() <= now()) {
                Write write = underWay.remove();
                write.shard().copy.wrote((long) (write.millis() * 1e6));
            }
        }
    }

    private double noiseMillis() {
        boolean inASpell = given.noisyShare > 0 && now() > 0 && (int) (now() / 1000 / given.spellSeconds) % 2 == 0;
        return inASpell && random.nextDouble() < given.noisyShare ? given.stallMillis * random.nextExponential() : 0;
    }

    /** A last window of under half the length joins the one before it. */
    private Result result() {
        int lastWindow = Math.max(0, (int) Math.round(now() / WINDOW_MILLIS) - 1);
        return new Result(
                now() / 1000,
                p99(writes),
                worstP99By(writes, write -> Math.min(lastWindow, write.window())),
                worstP99By(writes, Write::window),
                worstP99By(
                        writes.stream().filter(write -> write.window() > 0).toList(),
                        write -> Math.min(lastWindow, write.window())),
                worstP99By(writes, Write::shard),
                writes.stream().mapToDouble(Write::millis).max().orElse(0),
                reasons);
    }

    private static double worstP99By(List<Write> writes, Function<Write, Object> group) {
        return writes.stream().collect(Collectors.groupingBy(group)).values().stream()
                .mapToDouble(Trial::p99)
                .max()
                .orElse(0);
    }

    private static double p99(Collection<Write> some) {
        return some.stream()
                .mapToDouble(Write::millis)
                .sorted()
                .skip(some.size() * 99L / 100)
                .findFirst()
                .orElse(0);
    }

    /** In ms from the copy's start. */
    private double now() {
        return scheduler.nanos() / 1e6 - startMillis;
    }

    private void sleep(double millis) {
        scheduler.sleep(Duration.ofNanos((long) (millis * 1e6)));
    }

    private final class Shard implements PacedAgent.Store {
        private final Processors machine;
        private final int records;
        private final double hotShare;
        private final PacedAgent.Copy copy;
        private int claimed;
        private int copied;
        private double writesDue;
        private double drifted;
        private double stalledUntil = -Double.MAX_VALUE;

        Shard(Processors machine, PacedAgent agent, int records, double hotShare) {
            this.hotShare = hotShare;
            this.machine = machine;
            this.records = records;
            copy = agent.add(this);
            copy.limit(given.throttle, given.shards);
        }

        void pass(double from, double to) {
            if (given.drift > 0) {
                double part = (to - from) / DRIFT_MILLIS;
                drifted += given.drift * Math.sqrt(2 * part) * random.nextGaussian() - drifted * part;
            }
            if (random.nextDouble() < given.foreignStallsPerSecond * (to - from) / 1000) {
                stall(given.stallMillis);
            }
            if (from < given.loneStallAtSeconds * 1000 && given.loneStallAtSeconds * 1000 <= to) {
                stall(given.loneStallMillis);
            }
            if (from < given.capLiftedAtSeconds * 1000 && given.capLiftedAtSeconds * 1000 <= to) {
                copy.limit(Throttle.DEFAULT, given.shards);
            }
            if ((int) (from / 250) != (int) (to / 250)) {
                copy.slowed().ifPresent(reasons::add);
            }
            for (writesDue += given.writesPerSecond * (to - from) / 1000; writesDue >= 1; writesDue--) {
                Write write = new Write(
                        this,
                        to,
                        (hotShare > 0 && random.nextDouble() < hotShare ? given.stallMillis : 0)
                                + timeOf(given.medianWriteMillis * Math.exp(drifted))
                                + noiseMillis()
                                + (to < 0 || to / 1000 > given.backlogForSeconds ? 0 : given.backlogMillis));
                if (to >= 0) {
                    writes.add(write);
                }
                if (!given.unrouted) {
                    underWay.add(write);
                }
            }
        }

        private void stall(double millis) {
            stalledUntil = Math.max(stalledUntil, now() + millis);
        }

        private double timeOf(double medianMillis) {
            return machine.stretch(medianMillis * Math.exp(SPREAD * random.nextGaussian()))
                    + Math.max(0, stalledUntil - now());
        }

        @Override
        public boolean hasWork() {
            return now() >= 0 && claimed < records;
        }

        @Override
        public int copy(int size) {
            int taken = Math.min(size, records - claimed);
            claimed += taken;
            sleep(given.tripsMillis);
            if (taken == 0) {
                return Mirror.NOTHING_FREE;
            }
            machine.addStreams(1);
            sleep(timeOf(taken * given.recordMillis));
            machine.addStreams(-1);
            if (copied / given.recordsForAStall != (copied + taken) / given.recordsForAStall) {
                stall(given.stallMillis);
            }
            copied += taken;
            return taken;
        }

        @Override
        public void probe() {
            sleep(timeOf(given.medianWriteMillis * PROBE_PART_OF_A_WRITE));
        }

        @Override
        public Duration replicaLag() {
            return Duration.ofSeconds(now() < given.replicaLagsForSeconds * 1000 ? 5 : 0);
        }
    }
}
