package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Confirmer;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Holds back the old store's answers until the new one has what they show. */
final class LinkConfirmer implements Confirmer {

    static final DataReply READ_AGAIN = DataReply.failed(503, "read_again", "what was read has since been replaced");

    private static final DataReply SETTLED = new DataReply.Served(List.of());

    /** Less than a router gives one try, so that the reason reaches the client. It may ask again. */
    private static final Duration ONE_TRY = Duration.ofSeconds(2);

    /** A failure that is over sooner, such as one broken connection, is no outage to a reader. */
    private static final Duration HICCUP = Duration.ofMillis(250);

    private final StorePair ends;
    private final Courier courier;
    private final boolean detached;
    private final boolean maySuspend;

    /** The last epochs at which the old store was seen to have every slice. It keeps them until the epochs rise. */
    private volatile List<Epoch> allOpenAt = List.of();

    LinkConfirmer(StorePair ends, boolean detached, boolean maySuspend) {
        this.maySuspend = maySuspend;
        this.ends = ends;
        this.courier = ends.courier();
        this.detached = detached;
    }

    @Override
    public Optional<DataReply> refusalOfWrites() {
        return courier.trouble().map(LinkConfirmer::mirrorUnavailable);
    }

    @Override
    public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
        Answers.Mirrored mirrored = answers.mirrored();
        Supplier<DataReply> stale = Once.of(this::stale);
        Supplier<CompletableFuture<Outbox.Taken>> round = Once.of(() -> mirrored != null && mirrored.wroteMore()
                ? courier.settle(Pending.PATIENCE)
                : courier.settle(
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
            } else if (pending.isWrite() && reply instanceof DataReply.Served) {
                replies.add(round.get()
                        .thenApply(taken -> hasRestarted(taken, first.epoch()) ? unknown(restarted()) : reply)
                        .exceptionally(_ -> unknown("the other store has not confirmed it" + because())));
            } else if (pending.isWrite() || (mirrored.unsettled().contains(i) && !hasLanded(first, reply))) {
                replies.add(whenSettled(round, taken -> hasRestarted(taken, first.epoch()) ? READ_AGAIN : reply));
            } else {
                replies.add(now(reply));
            }
        }
        return replies;
    }

    /** The old store holds every version that anyone has seen, so it can list a link whose slices are split between the stores. */
    @Override
    public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
        DataReply reply = answers.replies().getFirst();
        if (answers.mirrored() == null) {
            return now(reply);
        }
        Optional<DataReply> ahead = awaitWhatHasLanded();
        if (ahead.isPresent()) {
            return now(ahead.get());
        }
        // The round comes last, so that it also tells whether the old store has restarted or gone on alone meanwhile.
        return whenSettled(() -> courier.settle(Pending.PATIENCE), taken -> {
            if (!taken.epochs().equals(request.epochs())) {
                return stale();
            }
            // During a suspension only the new store is behind.
            boolean whole = !taken.reconciling() || courier.isSuspendedFrom(Collections.max(taken.epochs()));
            return whole ? reply : READ_AGAIN;
        });
    }

    /** A page may show a write that the new store has yet to commit, and that a read by key would then miss. */
    private Optional<DataReply> awaitWhatHasLanded() {
        List<Epoch> mirrored = ends.old().fences().mirrorEpochs();
        if (mirrored.isEmpty()) {
            return Optional.of(READ_AGAIN);
        }
        if (mirrored.stream().allMatch(Epoch.NONE::equals)) {
            return Optional.empty();
        }
        try {
            List<Epoch> drained =
                    ends.resolver().drain(ONE_TRY).map(Seals.InFlight::epochs).orElse(List.of());
            boolean inStep = IntStream.range(0, mirrored.size())
                    .allMatch(bucket -> mirrored.get(bucket).equals(Epoch.NONE)
                            || Commit.vouches(drained, bucket, mirrored.get(bucket)));
            return inStep ? refusalBetweenAmendments() : Optional.of(READ_AGAIN);
        } catch (StoreException e) {
            return Optional.of(mirrorUnavailable(e.about(ends.next().name()).getMessage()));
        }
    }

    /**
     * An amendment may raise every version, so a page must not come from a store that has had more or fewer than the one which answers
     * by key. It is asked before the page is read, and after. It blocks.
     */
    Optional<DataReply> refusalBetweenAmendments() {
        int ofOld = ends.old().amendment();
        try {
            return ofOld == ends.next().amendment()
                    ? Optional.empty()
                    : Optional.of(DataReply.failed(503, "shard_not_ready", StorePair.BETWEEN_AMENDMENTS));
        } catch (StoreException e) {
            return Optional.of(mirrorUnavailable(e.about(ends.next().name()).getMessage()));
        }
    }

    /** For a router that is about to say that an outcome is unknown. It blocks. */
    DataReply outlastHolders() {
        return detached || ends.resolver().drain(ONE_TRY).isPresent()
                ? SETTLED
                : mirrorUnavailable(ends.next().name() + " has a commit that has yet to end");
    }

    /** For an SQL transaction that has read or committed in the old store. It may block. A reader waits for no store that is down. */
    DataReply settle(SettleRequest request) throws InterruptedException {
        boolean isOfReader = !request.concernsWrites();
        boolean failing = !isOfReader && courier.trouble().isPresent() && !courier.awaitsAmendment();
        BooleanSupplier progress = courier.outage().progress();
        Outbox.Taken taken;
        try {
            Duration patience = failing ? ONE_TRY.dividedBy(8) : ONE_TRY;
            CompletableFuture<Outbox.Taken> round =
                    request.mayPass() ? courier.settleOrPass(patience) : courier.settle(patience);
            if (isOfReader && !endsWithMirrorUp(round)) {
                return DataReply.failed(
                        409,
                        maySuspend ? SettleRequest.AWAITS_SUSPENSION : SettleRequest.MIRROR_DOWN,
                        "the other store is down" + because());
            }
            taken = round.get();
        } catch (ExecutionException late) {
            return progress.getAsBoolean() || courier.awaitsAmendment()
                    ? BACKLOG
                    : mirrorUnavailable("the other store has not confirmed it" + because());
        }
        if (request.part().epochs().stream()
                .anyMatch(epoch -> epoch.isAfter(Epoch.NONE) && hasRestarted(taken, epoch))) {
            return request.transaction() != 0 ? unknown(restarted()) : DataReply.failed(409, "stale_read", restarted());
        }
        if (!taken.deposited().isEmpty()) {
            return SettleRequest.allBut(taken.deposited());
        }
        return isOfReader && !taken.alone() && !taken.epochs().equals(allOpenAt)
                ? outlastWhatWasRead(taken.epochs())
                : SETTLED;
    }

    /** A session that names the old store reads it as a mirror too, and may then see a write that has yet to be committed. */
    private DataReply outlastWhatWasRead(List<Epoch> epochs) {
        List<Epoch> mirrored = ends.old().fences().mirrorEpochs();
        if (!mirrored.isEmpty() && mirrored.stream().allMatch(Epoch.NONE::equals)) {
            allOpenAt = epochs;
            return SETTLED;
        }
        try {
            return outlastHolders();
        } catch (StoreException down) {
            // It may only be cut off from the agents, and go on serving reads that lack such a write.
            return DataReply.failed(409, SettleRequest.MIRROR_DOWN, ends.next().name() + " does not answer");
        }
    }

    private boolean endsWithMirrorUp(CompletableFuture<?> round) throws InterruptedException, ExecutionException {
        while (courier.trouble().isEmpty() || courier.outage().lasting(HICCUP).isEmpty() || courier.awaitsAmendment()) {
            try {
                round.get(HICCUP.toMillis() / 4, TimeUnit.MILLISECONDS);
                return true;
            } catch (TimeoutException stillUnderWay) {
                // The outage may have begun since.
            }
        }
        return false;
    }

    DataReply stale() {
        return ends.stale(detached);
    }

    private boolean hasLanded(Operation read, DataReply reply) {
        return reply instanceof DataReply.Served served
                && courier.hasLanded(read.key(), served.results().getFirst().version());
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

    /** If so, the round may have carried the outbox of an earlier disk. */
    private static boolean hasRestarted(Outbox.Taken taken, Epoch since) {
        return taken.admittedAt().isAfter(since);
    }

    private String restarted() {
        return ends.old().name() + " has restarted";
    }

    private String because() {
        return courier.trouble().map(why -> ": " + why).orElse("");
    }

    private static DataReply mirrorUnavailable(String why) {
        return DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, why);
    }

    private static DataReply unknown(String why) {
        return DataReply.failed(504, "outcome_unknown", why);
    }

    private static CompletableFuture<DataReply> now(DataReply reply) {
        return CompletableFuture.completedFuture(reply);
    }
}
