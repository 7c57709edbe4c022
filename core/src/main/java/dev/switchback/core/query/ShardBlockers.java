package dev.switchback.core.query;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Merges what several shards say into one blocker for each code, so that 64 shards do not print 64 lines. */
public final class ShardBlockers {
    private static final int KEYS_SHOWN = 100;
    private static final int SHARDS_SHOWN = 8;
    private static final int MESSAGES_SHOWN = 8;

    private static final Pattern COUNT = Pattern.compile("^(\\d{1,12})((?: or more)?) records?\\b");

    private ShardBlockers() {}

    private record Found(String shard, Blocker blocker) {}

    public static List<Blocker> where(Dataset dataset, Predicate<ShardRecord> shards, Blocker blocker) {
        return of(dataset, shards, _ -> List.of(blocker));
    }

    public static List<Blocker> of(
            Dataset dataset, Predicate<ShardRecord> shards, Function<ShardRecord, List<Blocker>> blockers) {
        return dataset.shards().stream()
                .filter(shards)
                .flatMap(shard ->
                        blockers.apply(shard).stream().map(blocker -> new Found(dataset.nameOf(shard), blocker)))
                .collect(
                        Collectors.groupingBy(found -> found.blocker().code(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(ShardBlockers::merge)
                .toList();
    }

    public static String names(List<String> shards) {
        return some(shards, ", ", SHARDS_SHOWN);
    }

    private static Blocker merge(List<Found> sameCode) {
        Map<String, List<String>> shardsByMessage = sameCode.stream()
                .collect(Collectors.groupingBy(
                        found -> found.blocker().message(),
                        LinkedHashMap::new,
                        Collectors.mapping(Found::shard, Collectors.toList())));
        List<String> messages = shardsByMessage.entrySet().stream()
                .map(entry -> names(entry.getValue()) + ": "
                        + summed(entry.getKey(), entry.getValue().size()))
                .toList();
        List<String> keys = sameCode.stream()
                .flatMap(found -> found.blocker().keys().stream())
                .distinct()
                .limit(KEYS_SHOWN)
                .toList();
        Blocker first = sameCode.getFirst().blocker();
        return new Blocker(first.code(), some(messages, "; ", MESSAGES_SHOWN), keys, first.next());
    }

    /** Each shard counts its own records. */
    private static String summed(String message, int shards) {
        return shards == 1
                ? message
                : COUNT.matcher(message).replaceFirst(count -> Long.parseLong(count.group(1)) * shards + "$2 records");
    }

    private static String some(List<String> items, String separator, int shown) {
        return items.size() <= shown
                ? String.join(separator, items)
                : String.join(separator, items.subList(0, shown)) + " and " + (items.size() - shown) + " more";
    }
}
