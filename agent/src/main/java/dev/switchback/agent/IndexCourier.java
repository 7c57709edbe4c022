package dev.switchback.agent;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Doors;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Carries one shard's writes to one layout of an index. */
final class IndexCourier {

    private static final int DOCUMENTS_AT_ONCE = 1_000;

    private final Feed feed;
    private final SearchStore store;
    private final IndexLayout layout;
    private final Rounds<Done> rounds;
    private final Compaction compaction;
    private final Thinning thinning = new Thinning();
    private volatile boolean detached;
    private volatile boolean backlog;

    IndexCourier(Feed feed, SearchStore store, IndexLayout layout, Executor threads) {
        this.feed = feed;
        this.store = store;
        this.layout = layout;
        this.compaction = new Compaction(feed::compact);
        this.rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, this::carry);
    }

    /**
     * Completes once each layout has all that is in its outbox now. If keys are given it may be for those alone, which
     * then go ahead of a backlog. It fails only by timing out.
     */
    static CompletableFuture<Void> settleAll(
            Stream<IndexCourier> couriers, List<List<String>> keys, Duration patience) {
        return CompletableFuture.allOf(
                couriers.map(courier -> courier.rounds.next(keys, patience)).toArray(CompletableFuture<?>[]::new));
    }

    Optional<String> trouble() {
        return rounds.trouble();
    }

    void compactIfDue() {
        compaction.runIfDue();
        thinning.runIfDue(trouble().isPresent(), () -> feed.thin(layout.id()));
    }

    /** The layout is no longer attached, so those who wait for it need not. */
    void detach() {
        detached = true;
        rounds.retire();
    }

    /**
     * Sends the documents, and records those that the layout cannot hold. Versions make any order of arrival safe.
     *
     * @return false if some met an outsider's version, and have been posted again above it
     */
    boolean send(List<Feed.Entry> entries) {
        Map<Integer, SearchStore.Refusal> refusals = store.write(
                layout,
                entries.stream().mapToLong(Feed.Entry::door).min().orElse(Doors.FIRST),
                entries.stream().map(entry -> Documents.of(layout, entry)).toList());
        List<Feed.Entry> misfits = new ArrayList<>(
                entries.stream().filter(entry -> entry.failure() != null).toList());
        List<Feed.Entry> rejected = new ArrayList<>();
        Map<List<String>, Long> conflicts = new HashMap<>();
        refusals.forEach((place, refusal) -> {
            Feed.Entry entry = entries.get(place);
            switch (refusal) {
                case SearchStore.Refusal.Conflict(long held) -> conflicts.put(entry.key(), held);
                // A key that can be no id has no document to hide.
                case SearchStore.Refusal.Rejected(String reason)
                when entry.source() != null -> rejected.add(failed(entry, reason));
                case SearchStore.Refusal.Rejected _ -> {}
            }
        });
        boolean landed = conflicts.isEmpty() || overcome(conflicts, misfits);
        if (!misfits.isEmpty()) {
            feed.noteMisfits(layout.id(), misfits);
        }
        return (rejected.isEmpty() || send(rejected)) && landed;
    }

    /** A conflict is a success only if the version held is one that the shard has given out. */
    private boolean overcome(Map<List<String>, Long> conflicts, List<Feed.Entry> misfits) {
        boolean landed = true;
        for (Feed.Entry now : feed.documents(layout.id(), List.copyOf(conflicts.keySet()))) {
            long held = Objects.requireNonNull(conflicts.get(now.key()));
            Version theirs = Documents.unpack(layout, held);
            if (Documents.pack(layout, now.version()) >= held) {
                landed &= Documents.pack(layout, theirs) == held;
            } else if (feed.leap(now.key(), theirs)) {
                landed = false;
            } else {
                misfits.removeIf(entry -> entry.key().equals(now.key()));
                misfits.add(
                        failed(now, "someone gave its document a version that is out of reach; delete that document"));
            }
        }
        return landed;
    }

    private void carry(Rounds<Done>.Round round) {
        List<List<String>> first =
                backlog && !detached ? round.keys().stream().distinct().toList() : List.of();
        if (!first.isEmpty()) {
            List<Feed.Entry> documents = feed.documents(layout.id(), first);
            if (round.deliver(() -> send(documents))) {
                round.answerForKeys(new Done());
            }
        }
        List<Feed.Entry> taken = detached ? List.of() : feed.take(layout.id(), DOCUMENTS_AT_ONCE);
        backlog = taken.size() == DOCUMENTS_AT_ONCE;
        if ((taken.isEmpty() || round.deliver(() -> send(taken))) && !backlog) {
            round.answer(new Done());
        }
        if (!taken.isEmpty()) {
            feed.clear(layout.id(), taken);
            compaction.noteCleared(taken.size());
        }
    }

    private static Feed.Entry failed(Feed.Entry entry, String reason) {
        return new Feed.Entry(entry.key(), entry.version(), null, reason, entry.door());
    }
}
