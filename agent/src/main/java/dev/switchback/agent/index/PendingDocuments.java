package dev.switchback.agent.index;

import dev.switchback.protocol.Done;
import dev.switchback.stores.api.Feed;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a courier has in hand: documents that writers were handed, and the versions that it has sent and has yet to clear.
 * All of it is in the outbox too, so to forget any only has it read and sent again. Whatever a failed call had is forgotten.
 */
@SuppressWarnings("UndefinedEquals") // A writer equals only itself.
final class PendingDocuments {
    /** Each take is told of them, and each holds a checkpoint back. */
    private static final int MOST_UNCLEARED = 200;

    private static final Duration LONGEST_UNCLEARED = Duration.ofSeconds(1);

    private final LongSupplier clockNanos;
    private Map<CompletableFuture<Done>, List<Feed.Entry>> handed = new LinkedHashMap<>();
    private List<Feed.Stamp> sent = List.of();
    private long firstSentNanos;

    /** One round's share. A document has one try, since its door may have closed. */
    record Load(Map<CompletableFuture<Done>, List<Feed.Entry>> handed, List<Feed.Stamp> sent) {

        boolean isEmpty() {
            return handed.isEmpty();
        }

        Set<CompletableFuture<Done>> writers() {
            return handed.keySet();
        }

        private Stream<Feed.Entry> documents() {
            return handed.values().stream().flatMap(List::stream);
        }

        /** The entries that a take may pass over, if the round sends this load before it answers anyone. */
        List<Feed.Stamp> held() {
            return Stream.concat(sent.stream(), documents().map(Feed.Entry::stamp))
                    .toList();
        }

        /** The latest document of each record. An earlier one could only meet a conflict. */
        List<Feed.Entry> with(List<Feed.Entry> taken) {
            return List.copyOf(Stream.concat(taken.stream(), documents())
                    .collect(Collectors.toMap(
                            Feed.Entry::key,
                            entry -> entry,
                            BinaryOperator.maxBy(Comparator.comparing(Feed.Entry::version)),
                            LinkedHashMap::new))
                    .values());
        }
    }

    PendingDocuments(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** The writer joins a round under the lock, so that the round cannot find it without its documents. */
    synchronized CompletableFuture<Done> add(List<Feed.Entry> documents, Supplier<CompletableFuture<Done>> joinRound) {
        CompletableFuture<Done> writer = joinRound.get();
        handed.put(writer, documents);
        return writer;
    }

    synchronized Load unload() {
        // A writer that has given up may have left its document long ago, and a closed door would fail the whole bulk.
        handed.keySet().removeIf(CompletableFuture::isDone);
        Load load = new Load(handed, takeSent());
        handed = new LinkedHashMap<>();
        return load;
    }

    synchronized void noteSent(Load load, List<Feed.Entry> taken) {
        if (load.sent().isEmpty()) {
            firstSentNanos = clockNanos.getAsLong();
        }
        sent = Stream.concat(load.held().stream(), taken.stream().map(Feed.Entry::stamp))
                .toList();
    }

    synchronized boolean isDueToClear() {
        return sent.size() >= MOST_UNCLEARED || clockNanos.getAsLong() - firstSentNanos >= LONGEST_UNCLEARED.toNanos();
    }

    synchronized List<Feed.Stamp> takeSent() {
        List<Feed.Stamp> all = sent;
        sent = List.of();
        return all;
    }
}
