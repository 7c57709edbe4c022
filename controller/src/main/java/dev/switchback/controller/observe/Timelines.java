package dev.switchback.controller.observe;

import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.Overview.Sample;
import dev.switchback.protocol.orders.ShardProgress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Each migration's rate and p99 over the last half hour, in memory, so that a console opened now shows how it came to this. */
public final class Timelines {
    private static final int SAMPLES_KEPT = 1800;
    private static final int POINTS_SHOWN = 240;

    private Map<String, Deque<Sample>> byName = Map.of();

    public synchronized void add(Observer.Picture picture) {
        Map<String, Deque<Sample>> next = new HashMap<>();
        for (MigrationDetail detail : picture.details()) {
            Deque<Sample> samples = byName.getOrDefault(detail.status().name(), new ArrayDeque<>());
            samples.addLast(sample(picture.at().getEpochSecond(), detail));
            if (samples.size() > SAMPLES_KEPT) {
                samples.removeFirst();
            }
            next.put(detail.status().name(), samples);
        }
        byName = next;
    }

    /** Neighbours are merged by the clock, so that a point keeps its value from one poll to the next. */
    public synchronized List<Sample> of(String name) {
        Deque<Sample> samples = byName.getOrDefault(name, new ArrayDeque<>());
        int seconds = Math.ceilDiv(samples.size(), POINTS_SHOWN);
        return samples.stream()
                .collect(Collectors.groupingBy(
                        sample -> sample.epochSecond() / seconds, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Timelines::merged)
                .toList();
    }

    /** The slowest shard keeps its peak, and the others take the mean. */
    private static Sample merged(List<Sample> samples) {
        return new Sample(
                samples.getLast().epochSecond(),
                Math.round(samples.stream()
                        .mapToLong(Sample::recordsPerSecond)
                        .average()
                        .orElse(0)),
                samples.stream()
                        .mapToDouble(Sample::medianP99Millis)
                        .filter(millis -> millis > 0)
                        .average()
                        .orElse(0),
                samples.stream().mapToDouble(Sample::worstP99Millis).max().orElse(0));
    }

    private static Sample sample(long epochSecond, MigrationDetail detail) {
        double[] p99s = detail.shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.figures()))
                .mapToDouble(ShardProgress::writeP99Millis)
                .filter(millis -> millis > 0)
                .sorted()
                .toArray();
        return new Sample(
                epochSecond,
                detail.status().recordsPerSecond(),
                p99s.length == 0 ? 0 : p99s[(p99s.length - 1) / 2],
                p99s.length == 0 ? 0 : p99s[p99s.length - 1]);
    }
}
