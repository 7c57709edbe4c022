package dev.switchback.lab.machines;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the status said of each shard of one migration, about twice a second. */
record ShardPhases(Map<Integer, List<Seen>> byShard) {

    /** @param reason why its work was slow or held up, with each number as N; empty if it was not */
    record Seen(long moment, int shard, String phase, String servedBy, String reason) {
        boolean isVerified() {
            return phase.equals("verified");
        }
    }

    /** When a shard was first seen to have finished. One that never did has {@link Long#MAX_VALUE}. */
    record Finish(int shard, long moment) {}

    static ShardPhases of(Machine operator, String migration) {
        return new ShardPhases(operator.rows("shards-" + migration).stream()
                .map(row -> new Seen(
                        Long.parseLong(row[0]),
                        Integer.parseInt(row[1].replaceFirst("\\D+(\\d+).*", "$1")),
                        row[2],
                        row[3],
                        row[6].replaceAll("\\d+", "N")))
                .collect(Collectors.groupingBy(Seen::shard)));
    }

    /** The earliest first. */
    List<Finish> finishes(long since, Predicate<Seen> finished) {
        return byShard.entrySet().stream()
                .map(shard -> new Finish(
                        shard.getKey(),
                        shard.getValue().stream()
                                .filter(seen -> seen.moment() >= since && finished.test(seen))
                                .mapToLong(Seen::moment)
                                .findFirst()
                                .orElse(Long.MAX_VALUE)))
                .sorted(Comparator.comparingLong(Finish::moment))
                .toList();
    }

    /** The share of the shards' time that went to each phase and reason. */
    Map<String, Double> shares(Span span, Predicate<Seen> wanted) {
        List<Seen> seen = byShard.values().stream()
                .flatMap(List::stream)
                .filter(each -> span.has(each.moment()) && wanted.test(each))
                .toList();
        return seen.stream()
                .collect(Collectors.groupingBy(
                        each -> each.reason().isEmpty() ? each.phase() : each.phase() + ": " + each.reason(),
                        Collectors.summingDouble(_ -> 1.0 / seen.size())));
    }
}
