package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.OutboxDedupe;
import dev.switchback.agent.traffic.OutboxVacuum;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.agent.traffic.Rounds;
import dev.switchback.agent.traffic.SlowStoreLimit;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.WriteAliases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries one shard's writes to one layout of an index. */
public final class IndexCourier {

    private static final int DOCUMENTS_AT_ONCE = 1_000;

    /** Past this a suspended layout's outbox may be emptied, and the layout compared afresh with the records. */
    private static final int ENTRIES_KEPT = 100_000;

    /** Each try has the shard make documents, and nobody waits for a suspended layout. */
    private static final Duration REST_WHILE_SUSPENDED = Duration.ofMillis(400);

    private static final Duration RETRY_FOR = Duration.ofSeconds(1);

    private final ServedIndex index;
    private final Feed feed;
    private final SearchStore store;
    private final IndexLayout layout;
    private final Rounds<Done> rounds;
    private final IndexExcuses excuses;
    private final Outage outage;
    private final OutboxVacuum outboxVacuum;
    private final PendingDocuments pendingDocuments = new PendingDocuments(System::nanoTime);
    private final OutboxDedupe dedupe = new OutboxDedupe();
    private final SlowStoreLimit slowStoreLimit = new SlowStoreLimit(System::nanoTime);
    private volatile boolean detached;
    private final Backlog backlog = new Backlog(System::nanoTime);
    private volatile @Nullable Long drainedAsOfNanos;

    IndexCourier(ServedIndex index, int shard, IndexLayout layout, Executor threads) {
        this.index = index;
        this.feed = index.feed(shard);
        this.store = index.store();
        this.layout = layout;
        this.excuses = new IndexExcuses(index, shard, layout.id(), threads);
        this.outage = new Outage("the index " + layout.concreteIndex());
        this.outboxVacuum = new OutboxVacuum(feed::compact);
        this.rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, this::carry);
    }

    /**
     * Completes once each layout has all that is in its outbox now, or is suspended. If keys are given it may be for those alone, which
     * then go ahead of a backlog. For a layout whose documents the writer was {@code handed}, it is for those alone. It fails only by timing out.
     */
    static CompletableFuture<Void> settleAll(
            Stream<IndexCourier> couriers,
            List<List<String>> keys,
            Map<LayoutId, List<Feed.Entry>> handed,
            Duration patience) {
        return CompletableFuture.allOf(
                couriers.map(courier -> courier.settle(keys, handed.get(courier.layout.id()), patience))
                        .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Done> settle(
            List<List<String>> keys, @Nullable List<Feed.Entry> handed, Duration patience) {
        return excuses.cover(
                handed == null
                        ? rounds.next(keys, patience)
                        : pendingDocuments.add(handed, () -> rounds.next(keys, patience)));
    }

    /** The same, with no exception for a layout that is suspended. */
    static CompletableFuture<Void> drainAll(Stream<IndexCourier> couriers, Duration patience) {
        return CompletableFuture.allOf(
                couriers.map(courier -> courier.rounds.next(patience)).toArray(CompletableFuture<?>[]::new));
    }

    /** For a courier that nobody else uses. It fails once the layout has done so for as long as would suspend it. */
    void drainOnce() {
        retire();
        CompletableFuture<Done> drained = rounds.next(Backlog.LONGEST);
        while (!drained.isDone() && !keepsFailing()) {
            LockSupport.parkNanos(Patience.POLL.toNanos());
        }
        drained.cancel(false);
        if (drained.isCompletedExceptionally()) {
            throw StoreException.notReady(outage.lasting(Duration.ZERO).orElse("its backlog has not ended"));
        }
    }

    boolean keepsFailing() {
        return outage.hasFailed() && outage.lasting(WhenDown.SUSPEND_AFTER).isPresent();
    }

    /** Why writers are held up by the layout, if they are. */
    Optional<String> trouble() {
        return excuses.areGiven()
                ? Optional.empty()
                : rounds.trouble().or(() -> outage.lasting(WhenDown.SUSPEND_AFTER));
    }

    /** Writers wait for a suspension, and are turned away only once that is overdue. */
    Optional<String> refusal() {
        Optional<String> why = trouble()
                .filter(_ -> !index.orders().maySuspend(layout.id())
                        || outage.lasting(Pending.PATIENCE).isPresent());
        if (why.isPresent()) {
            // On an agent that does not tend this shard, nothing else would find that the documents can be made again.
            var _ = rounds.next(RETRY_FOR);
        }
        return why;
    }

    /** Why a layout that takes writes should be suspended all the same, which bounds its outbox. */
    Optional<String> overrun() {
        return backlog.isPastBound() && !index.orders().awaits(layout.id())
                ? Optional.of("the index " + layout.concreteIndex() + " does not keep up with the writes")
                : Optional.empty();
    }

    Outage outage() {
        return outage;
    }

    SlowStoreLimit slowStoreLimit() {
        return slowStoreLimit;
    }

    /** Whether the layout has all but the writes of the last {@code moment}. */
    boolean isCurrent(Duration moment) {
        Long asOf = drainedAsOfNanos;
        return asOf != null && System.nanoTime() - asOf < moment.toNanos() && !outage.hasFailed();
    }

    boolean isBehind() {
        return backlog.exists() || index.orders().suspends(layout.id());
    }

    void takeSuspension() {
        excuses.takeStep();
    }

    void ordersChanged() {
        excuses.ordersChanged();
    }

    void compactIfDue() {
        outboxVacuum.runIfDue();
        dedupe.runIfDue(outage.lasting(WhenDown.SUSPEND_AFTER).isPresent(), () -> {
            feed.thin(layout.id());
            if (feed.suspensions(layout.id()).overflow(ENTRIES_KEPT)) {
                feed.compact();
            }
        });
    }

    /** The layout is no longer attached, so those who wait for it need not. */
    void detach() {
        detached = true;
        retire();
    }

    void retire() {
        rounds.retire();
    }

    /**
     * Sends the documents, and records those that the layout cannot hold. Versions make any order of arrival safe.
     *
     * @return false if some met an outsider's version, and have been posted again above it
     */
    boolean send(List<Feed.Entry> entries) {
        return send(entries, false);
    }

    private boolean send(List<Feed.Entry> entries, boolean mayShareBulk) {
        if (entries.stream()
                .map(Feed.Entry::source)
                .anyMatch(source -> source != null && source.length() > SearchStore.SMALL_DOCUMENT_CHARS)) {
            feed.verification(layout.id()).noteLargeDocument();
        }
        boolean beingAdopted =
                layout.design().adopted() != null && index.orders().serving() == null;
        return write(beingAdopted ? sparing(entries) : entries, mayShareBulk, new HashMap<>());
    }

    /**
     * Makes a misfit of each that would erase a field, and gives the others. The plan was refused for any such field that the index
     * had then, but its own writers may have gone on.
     */
    private List<Feed.Entry> sparing(List<Feed.Entry> entries) {
        Map<String, Set<String>> erased =
                store.fieldsErasedBy(layout, documentsOf(entries), version -> Documents.isPacked(layout, version));
        List<Feed.Entry> harmless = new ArrayList<>();
        List<Feed.Entry> misfits = new ArrayList<>();
        for (Feed.Entry entry : entries) {
            Set<String> fields = erased.get(Documents.idOf(entry.key()));
            if (fields == null) {
                harmless.add(entry);
            } else {
                misfits.add(failed(
                        entry,
                        "its document in the index has been given " + String.join(", ", fields)
                                + ", which the plan would erase; take that out of the index, and repair"));
            }
        }
        if (!misfits.isEmpty()) {
            feed.noteMisfits(layout.id(), misfits);
        }
        return harmless;
    }

    private List<SearchStore.Document> documentsOf(List<Feed.Entry> entries) {
        return entries.stream().map(entry -> Documents.of(layout, entry)).toList();
    }

    /** A rejected document is sent again, shorter each time, and at last as a tombstone. */
    private boolean write(List<Feed.Entry> entries, boolean mayShareBulk, Map<Feed.Stamp, Shortening> shortenings) {
        long door = entries.stream().mapToLong(Feed.Entry::door).min().orElse(WriteAliases.FIRST);
        Map<Integer, SearchStore.Refusal> refusals = mayShareBulk
                ? index.bulks(layout).write(door, documentsOf(entries))
                : store.write(layout, door, documentsOf(entries));
        List<Feed.Entry> misfits = new ArrayList<>(
                entries.stream().filter(entry -> entry.failure() != null).toList());
        List<Feed.Entry> rejected = new ArrayList<>();
        Map<List<String>, Long> conflicts = new HashMap<>();
        refusals.forEach((place, refusal) -> {
            Feed.Entry entry = entries.get(place);
            switch (refusal) {
                case SearchStore.Refusal.Conflict(long held) -> conflicts.put(entry.key(), held);
                case SearchStore.Refusal.Rejected rejection ->
                    shortened(entry, rejection, shortenings).ifPresent(rejected::add);
            }
        });
        boolean landed;
        try (var _ = ByteBudget.besideTheLastRead()) {
            landed = conflicts.isEmpty() || overcome(conflicts, misfits);
        }
        if (!misfits.isEmpty()) {
            feed.noteMisfits(layout.id(), misfits);
        }
        return (rejected.isEmpty() || write(rejected, false, shortenings)) && landed;
    }

    /** Empty for a tombstone, whose key can be no id, and so has no document to hide. */
    private Optional<Feed.Entry> shortened(
            Feed.Entry entry, SearchStore.Refusal.Rejected rejection, Map<Feed.Stamp, Shortening> shortenings) {
        return Optional.ofNullable(entry.source()).map(source -> {
            Shortening shortening = shortenings.computeIfAbsent(
                    new Feed.Stamp(entry.key(), entry.version()),
                    _ -> new Shortening(source, rejection.reason(), part -> store.accepts(layout, entry.door(), part)));
            return new Feed.Entry(
                    entry.key(),
                    entry.version(),
                    shortening.after(rejection.field()),
                    shortening.reason(),
                    entry.door());
        });
    }

    /** A conflict is a success only if the version held is one that the shard has given out. */
    private boolean overcome(Map<List<String>, Long> conflicts, List<Feed.Entry> misfits) {
        // Each is kept only as the misfit that it may become, which has no document.
        List<Feed.Entry> current = new ArrayList<>();
        feed.forEachBatch(
                layout.id(),
                List.copyOf(conflicts.keySet()),
                batch -> batch.forEach(now -> current.add(failed(
                        now, "someone gave its document a version that is out of reach; delete that document"))));
        boolean landed = true;
        for (Feed.Entry now : current) {
            Long held = conflicts.get(now.key());
            if (held == null) {
                // The record's own spelling of a key that it had earlier.
                continue;
            }
            Version theirs = Documents.unpack(layout, held);
            if (Documents.pack(layout, now.version()) >= held) {
                landed &= Documents.pack(layout, theirs) == held;
            } else if (index.leap(feed, now.key(), theirs)) {
                landed = false;
            } else {
                misfits.removeIf(entry -> entry.key().equals(now.key()));
                misfits.add(now);
            }
        }
        return landed;
    }

    private void carry(Rounds<Done>.Round round) {
        if (outage.hasFailed() && index.orders().suspends(layout.id())) {
            LockSupport.parkNanos(REST_WHILE_SUSPENDED.toNanos());
        }
        PendingDocuments.Load load = pendingDocuments.unload();
        if (detached) {
            outage.end();
            round.answer(new Done());
        } else if (load.isEmpty() || outage.hasFailed() || round.hasOthersThan(load.writers())) {
            carryOutbox(round, load);
        } else {
            land(round, load, List.of(), System.nanoTime());
            if (pendingDocuments.isDueToClear()) {
                clear();
            }
        }
    }

    private void carryOutbox(Rounds<Done>.Round round, PendingDocuments.Load load) {
        long began = System.nanoTime();
        List<List<String>> awaited = backlog.exists() ? round.keys() : List.of();
        List<List<String>> first = awaited.stream().distinct().toList();
        int done = 0;
        while (done < first.size()) {
            List<List<String>> rest = first.subList(done, first.size());
            Feed.Batch ahead = read(() -> feed.documents(layout.id(), rest));
            if (!deliver(round, ahead.entries())) {
                break;
            }
            done += ahead.passed();
            round.answerForKeys(new Done(), done < first.size() ? awaited.indexOf(first.get(done)) : awaited.size());
        }
        Feed.Batch batch = read(() -> feed.take(layout.id(), DOCUMENTS_AT_ONCE, load.held()));
        List<Feed.Entry> taken = batch.entries();
        backlog.noteTake(batch.more());
        if (land(round, load, taken, began) && !batch.more()) {
            drainedAsOfNanos = began;
            round.answer(new Done());
        }
        clear();
    }

    /** Sends both in one bulk, and answers the writers of the load. False as for {@link #send}. */
    private boolean land(
            Rounds<Done>.Round round, PendingDocuments.Load load, List<Feed.Entry> taken, long beganNanos) {
        List<Feed.Entry> documents = load.with(taken);
        boolean landed = documents.isEmpty() || deliver(round, documents);
        outage.end();
        if (!documents.isEmpty()) {
            slowStoreLimit.noteCall(beganNanos);
        }
        pendingDocuments.noteSent(load, taken);
        if (landed) {
            load.writers().forEach(writer -> writer.complete(new Done()));
        }
        return landed;
    }

    private void clear() {
        List<Feed.Stamp> sent = pendingDocuments.takeSent();
        if (!sent.isEmpty()) {
            feed.clear(layout.id(), sent);
            outboxVacuum.noteCleared(sent.size());
        }
    }

    /** A query that can no longer run is the layout's outage. A shard that is down or locked is not. */
    private Feed.Batch read(Supplier<Feed.Batch> documents) {
        try {
            return documents.get();
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED) {
                outage.note("the documents of " + layout.concreteIndex() + " cannot be made: " + e.getMessage());
            }
            throw e;
        }
    }

    private boolean deliver(Rounds<Done>.Round round, List<Feed.Entry> documents) {
        // After a failure each goes alone, so that no shard goes on failing for another's documents.
        boolean mayShareBulk = !outage.hasFailed();
        boolean landed = round.deliver(() -> outage.during(() -> send(documents, mayShareBulk)));
        // A cluster that is slow to say how it is, and yet takes writes, is not down.
        index.pulse(layout).outage().end();
        return landed;
    }

    private static Feed.Entry failed(Feed.Entry entry, String reason) {
        return new Feed.Entry(entry.key(), entry.version(), null, reason, entry.door());
    }
}
