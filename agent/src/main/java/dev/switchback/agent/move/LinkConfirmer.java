package dev.switchback.agent.move;

import dev.switchback.agent.traffic.Confirmer;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Holds back one store's answers until they are settled and, if it is the new store, until the old one has vouched for it. */
final class LinkConfirmer implements Confirmer {

    private static final DataReply READ_AGAIN =
            DataReply.failed(503, "read_again", "what was read has since been replaced");

    /** Less than a router gives one try, so that the reason reaches the client. It may ask again. */
    private static final Duration SQL_PATIENCE = Duration.ofSeconds(2);

    private final Ends ends;
    private final End end;
    private final Slicing slicing;
    private final Outbox outbox;
    private final boolean detached;

    LinkConfirmer(Ends ends, End end, Slicing slicing, boolean detached) {
        this.slicing = slicing;
        this.ends = ends;
        this.end = end;
        this.outbox = end.side().outbox();
        this.detached = detached;
    }

    /** The new store refuses nothing, so what the old one has committed stands. */
    @Override
    public boolean mayUndo() {
        return end.equals(ends.next());
    }

    @Override
    public Optional<DataReply> refusalOfWrites() {
        return end.courier().trouble().map(LinkConfirmer::mirrorUnavailable);
    }

    @Override
    public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
        Answers.Mirrored mirrored = answers.mirrored();
        Supplier<DataReply> stale = once(this::stale);
        Supplier<List<Epoch>> vouched = once(this::vouchedEpochs);
        Supplier<CompletableFuture<Outbox.Taken>> round = once(() -> mirrored != null && mirrored.wroteMore()
                ? end.courier().settle(Pending.PATIENCE)
                : end.courier()
                        .settle(
                                group.stream()
                                        .flatMap(pending -> pending.operations().stream())
                                        .map(Operation::key)
                                        .toList(),
                                mirrored == null ? null : mirrored.own(),
                                Pending.PATIENCE));
        List<CompletableFuture<DataReply>> replies = new ArrayList<>();
        for (int i = 0; i < group.size(); i++) {
            Pending pending = group.get(i);
            DataReply reply = answers.replies().get(i);
            Operation first = pending.operations().getFirst();
            if (reply instanceof DataReply.Stale) {
                replies.add(now(stale.get()));
            } else if (mirrored == null) {
                replies.add(now(reply));
            } else if (pending.isWrite() && reply instanceof DataReply.Served served) {
                replies.add(round.get()
                        .thenApply(taken -> afterWrite(first, served, mirrored.mark(), taken))
                        .exceptionally(_ -> unknown("the other store has not confirmed it" + because())));
            } else if (end.equals(ends.next())
                    && !vouches(vouched.get(), slicing.sliceOf(first.key()).bucket(), first.epoch())) {
                replies.add(now(notVouched(vouched.get())));
            } else if (pending.isWrite() || (mirrored.unsettled().contains(i) && !hasLanded(first, reply))) {
                replies.add(whenSettled(
                        round, taken -> stands(taken, first.epoch(), mirrored.mark()) ? reply : READ_AGAIN));
            } else {
                replies.add(now(reply));
            }
        }
        return replies;
    }

    /** A rejection is a read. It stands if nothing has been undone between the round before it and the round after. */
    @Override
    public Function<DataReply, Optional<DataReply>> judgeOfRejections(Pending write) {
        if (!mayUndo()) {
            return Optional::of;
        }
        Operation first = write.operations().getFirst();
        AtomicLong markBefore = new AtomicLong();
        return rejection -> {
            Outbox.Taken taken;
            try {
                taken = end.courier().settle(SQL_PATIENCE).get();
            } catch (ExecutionException late) {
                return Optional.of(mirrorUnavailable("the other store has not confirmed what was read" + because()));
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
                return Optional.of(READ_AGAIN);
            }
            if (!stands(taken, first.epoch(), markBefore.getAndSet(taken.mark()))) {
                return Optional.empty();
            }
            return Optional.of(taken.alone() ? rejection : unlessUnvouched(first, rejection));
        };
    }

    private DataReply unlessUnvouched(Operation operation, DataReply reply) {
        List<Epoch> vouched = vouchedEpochs();
        return vouches(vouched, slicing.sliceOf(operation.key()).bucket(), operation.epoch())
                ? reply
                : notVouched(vouched);
    }

    /** The old store holds every settled version, so it can list a link whose slices are split between the stores. */
    @Override
    public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
        DataReply reply = answers.replies().getFirst();
        Answers.Mirrored mirrored = answers.mirrored();
        if (mirrored == null) {
            return now(reply);
        }
        return whenSettled(() -> end.courier().settle(Pending.PATIENCE), taken -> {
            if (!taken.epochs().equals(request.epochs())) {
                return stale();
            }
            // During a suspension only the new store is behind.
            boolean whole = !taken.reconciling() || end.courier().isSuspendedFrom(Collections.max(taken.epochs()));
            boolean complete = whole && (end.equals(ends.old()) || taken.alone());
            return complete && stands(taken, Collections.min(request.epochs()), mirrored.mark()) ? reply : READ_AGAIN;
        });
    }

    /** For an SQL transaction that has committed at this end. It may block. */
    DataReply settle(SettleRequest request) throws InterruptedException {
        List<Epoch> epochs = request.part().epochs();
        BooleanSupplier progress = end.courier().outage().progress();
        Outbox.Taken taken;
        try {
            taken = end.courier()
                    .settle(end.courier().trouble().isPresent() ? SQL_PATIENCE.dividedBy(8) : SQL_PATIENCE)
                    .get();
        } catch (ExecutionException late) {
            return progress.getAsBoolean()
                    ? BACKLOG
                    : mirrorUnavailable("the other store has not confirmed it" + because());
        }
        boolean wrote = request.transaction() != 0;
        if (epochs.stream()
                .anyMatch(
                        epoch -> epoch.isAfter(Epoch.NONE) && taken.admittedAt().isAfter(epoch))) {
            return wrote ? unknown(end.name() + " has restarted") : staleRead(end.name() + " has restarted");
        }
        if (taken.mark() > request.mark()) {
            Optional<String> why =
                    wrote ? outbox.whyUndone(taken, request.mark(), request.transaction()) : Optional.empty();
            if (why.isPresent() || !wrote) {
                return why.map(reason -> reason.equals(Outbox.BUSY) ? staleRead(reason) : undone(reason))
                        .orElseGet(() -> staleRead("a write that it may have seen was undone"));
            }
        }
        // A transaction's writes may be to other tables alone, so that it settled proves nothing about the fence.
        if (end.equals(ends.next()) && !oldStoreAgrees(epochs, taken)) {
            return mirrorUnavailable(ends.old().name() + " does not vouch for it yet");
        }
        return new DataReply.Served(List.of());
    }

    /** The old store is still the mirror at those epochs, or has come through the same handoffs since, with no detach. */
    private boolean oldStoreAgrees(List<Epoch> epochs, Outbox.Taken taken) {
        List<Integer> buckets = IntStream.range(0, epochs.size())
                .filter(bucket -> epochs.get(bucket).isAfter(Epoch.NONE))
                .boxed()
                .toList();
        List<Epoch> vouched = vouchedEpochs();
        return buckets.stream().allMatch(bucket -> vouches(vouched, bucket, epochs.get(bucket)))
                || ends.old()
                        .fences()
                        .read()
                        .filter(old -> old.valid() && !old.alone())
                        .filter(old -> buckets.stream()
                                .allMatch(bucket -> old.fences()
                                        .get(bucket)
                                        .epoch()
                                        .equals(taken.epochs().get(bucket))))
                        .isPresent();
    }

    private static boolean vouches(List<Epoch> vouched, int bucket, Epoch epoch) {
        return !vouched.isEmpty() && vouched.get(bucket).equals(epoch);
    }

    /** Never fails: the other writes of the group have committed, and their replies must say so. */
    DataReply stale() {
        try {
            Standing old = ends.old().fences().read().orElse(null);
            if (old == null) {
                return DataReply.failed(503, "stale_epoch", "the epoch is stale");
            }
            boolean askNew = !detached && !old.fences().stream().allMatch(Standing.Fence::authority);
            return new DataReply.Stale(
                    ends.routes(old, askNew ? ends.next().fences().read().orElse(null) : null));
        } catch (StoreException e) {
            return DataReply.failed(
                    503, "stale_epoch", "the epoch is stale, and the routes could not be read: " + e.getMessage());
        }
    }

    private DataReply afterWrite(Operation first, DataReply.Served served, long mark, Outbox.Taken taken) {
        if (taken.equals(Courier.NOTHING_TAKEN)) {
            return served;
        }
        if (taken.admittedAt().isAfter(first.epoch())) {
            return unknown(end.name() + " has restarted");
        }
        // A batch is undone whole, so its first write speaks for all.
        return taken.mark() == mark
                ? served
                : outbox.whyUndone(
                                taken,
                                mark,
                                first.key(),
                                served.results().getFirst().version())
                        .map(this::undone)
                        .orElse(served);
    }

    private boolean hasLanded(Operation read, DataReply reply) {
        return reply instanceof DataReply.Served served
                && end.courier()
                        .hasLanded(read.key(), served.results().getFirst().version());
    }

    private CompletableFuture<DataReply> whenSettled(
            Supplier<CompletableFuture<Outbox.Taken>> round, Function<Outbox.Taken, DataReply> reply) {
        return refusalOfWrites()
                .map(LinkConfirmer::now)
                .orElseGet(() -> round.get()
                        .thenApply(reply)
                        .exceptionally(
                                _ -> mirrorUnavailable("the other store has not confirmed what was read" + because())));
    }

    /** Whether what was read before the round is still what the store had: it has neither restarted nor undone anything. */
    private static boolean stands(Outbox.Taken taken, Epoch epoch, long mark) {
        return !taken.admittedAt().isAfter(epoch) && taken.mark() == mark;
    }

    private List<Epoch> vouchedEpochs() {
        try {
            return ends.old().fences().mirrorEpochs();
        } catch (StoreException e) {
            return List.of();
        }
    }

    private DataReply notVouched(List<Epoch> vouched) {
        return vouched.isEmpty()
                ? mirrorUnavailable(
                        ends.old().name() + " is down or waits for its readmit, and must vouch for each read")
                : stale();
    }

    private DataReply undone(String reason) {
        if (reason.equals(Outbox.BUSY)) {
            return DataReply.failed(503, "shard_busy", reason);
        }
        if (reason.startsWith(Outbox.PARTLY) || reason.equals(Outbox.UNCONFIRMED)) {
            return unknown(reason);
        }
        return DataReply.failed(
                422, "misfit", "the write does not fit the old store, which is kept until contract: " + reason);
    }

    private String because() {
        return end.courier().trouble().map(why -> ": " + why).orElse("");
    }

    private static DataReply mirrorUnavailable(String why) {
        return DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, why);
    }

    private static DataReply unknown(String why) {
        return DataReply.failed(504, "outcome_unknown", why);
    }

    private static DataReply staleRead(String why) {
        return DataReply.failed(409, "stale_read", why);
    }

    private static CompletableFuture<DataReply> now(DataReply reply) {
        return CompletableFuture.completedFuture(reply);
    }

    /** For one thread. */
    private static <T> Supplier<T> once(Supplier<T> source) {
        List<T> value = new ArrayList<>(1);
        return () -> {
            if (value.isEmpty()) {
                value.add(source.get());
            }
            return value.getFirst();
        };
    }
}
