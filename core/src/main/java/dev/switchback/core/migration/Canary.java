package dev.switchback.core.migration;

import dev.switchback.core.gates.PortGate;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.SliceId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which slices a cutover hands over. A new shard that takes several links gets them together, or SQL there would also read its copies of
 * records that the old stores serve.
 */
record Canary(Dataset dataset, boolean keepsLinksWhole) {
    private static final String ALL_AT_ONCE = "cut over all at once, without --percent";

    /** How many slices the new store gets, if these are wanted. This rounds up, but a canary never becomes the whole cutover. */
    int rounded(int wanted) {
        if (!goesByLinks() || wanted == dataset.slices()) {
            return wanted;
        }
        int units = units().size();
        if (units == 1) {
            throw merges()
                    ? ProblemException.refused(
                            "no_canary",
                            "all old shards go to one new shard, where SQL would also read the records that they still serve",
                            ALL_AT_ONCE)
                    : ProblemException.refused(
                            PortGate.NOT_READY,
                            "the SQL port has sessions, which need all of a link's slices in one store, and this move has only one link",
                            ALL_AT_ONCE);
        }
        int perUnit = dataset.slices() / units;
        return Math.min(Math.ceilDiv(wanted, perUnit), units - 1) * perUnit;
    }

    /** The buckets by shard that bring the new layout to so many slices. What an earlier canary began is finished first. */
    Map<Integer, Set<Integer>> pick(int slices) {
        if (!goesByLinks()) {
            return next(slices - dataset.slicesIntendedFor(dataset.running().layoutId()));
        }
        Map<Integer, Set<Integer>> left = next(dataset.slices());
        List<List<Integer>> units = units();
        return units.stream()
                .sorted(Comparator.comparingInt(unit -> unit.stream()
                        .mapToInt(link -> left.getOrDefault(link, Set.of()).size())
                        .sum()))
                .limit(slices / (dataset.slices() / units.size()))
                .flatMap(List::stream)
                .filter(left::containsKey)
                .collect(Collectors.toMap(link -> link, link -> left.getOrDefault(link, Set.of())));
    }

    private boolean goesByLinks() {
        return keepsLinksWhole || merges();
    }

    private boolean merges() {
        return dataset.moving() && units().size() < dataset.shards().size();
    }

    /** The links of each new shard. All have equally many. */
    private List<List<Integer>> units() {
        return List.copyOf(dataset.shards().stream()
                .map(ShardRecord::number)
                .collect(Collectors.groupingBy(
                        link -> dataset.slicing().link(link).to(), TreeMap::new, Collectors.toList()))
                .values());
    }

    /** The next slices by shard, taken bucket by bucket across the shards so that a canary is spread over them. */
    private Map<Integer, Set<Integer>> next(int count) {
        return IntStream.range(0, dataset.slicing().bucketsPerShard())
                .boxed()
                .flatMap(bucket -> dataset.shards().stream()
                        .filter(shard -> shard.intent()
                                .routes()
                                .get(bucket)
                                .authority()
                                .equals(dataset.layout().id()))
                        .map(shard -> new SliceId(shard.number(), bucket)))
                .limit(count)
                .collect(
                        Collectors.groupingBy(SliceId::shard, Collectors.mapping(SliceId::bucket, Collectors.toSet())));
    }
}
