package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Confirmer;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds back the new store's answers until the old one has vouched for it. Whatever the new store shows is in the old one, but the
 * old one may have gone on alone. A write that was applied needs no vouch, since its landing was one.
 */
record NewStoreConfirmer(StorePair ends, Slicing slicing) implements Confirmer {

    @Override
    public Optional<DataReply> refusalOfWrites() {

        return Optional.empty();
    }

    @Override
    public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
        Supplier<DataReply> stale = Once.of(() -> ends.stale(false));
        Supplier<CompletableFuture<List<Epoch>>> vouched = Once.of(ends.commit()::mirrorEpochs);
        List<CompletableFuture<DataReply>> replies = new ArrayList<>();
        for (int i = 0; i < group.size(); i++) {
            Pending pending = group.get(i);
            DataReply reply = answers.replies().get(i);
            if (reply instanceof DataReply.Stale) {
                replies.add(CompletableFuture.completedFuture(stale.get()));
            } else if (answers.mirrored() == null || (pending.isWrite() && reply instanceof DataReply.Served)) {
                replies.add(CompletableFuture.completedFuture(reply));
            } else {
                replies.add(vouched.get().thenApply(epochs -> ifVouched(pending, reply, epochs, stale)));
            }
        }
        return replies;
    }

    /** A rejection tells of what the store holds, and so is a read. A landing at a stale fence may mean that there are later routes. */
    @Override
    public CompletableFuture<DataReply> confirmFailure(Pending write, StoreException cause, DataReply reply) {
        boolean needsVouch = cause.kind() == StoreException.Kind.REJECTED
                ? servingAlone().isEmpty()
                : cause.code().equals(RoutedHolder.STALE);
        return needsVouch
                ? ends.commit()
                        .mirrorEpochs()
                        .thenApply(epochs -> ifVouched(write, reply, epochs, () -> ends.stale(false)))
                : CompletableFuture.completedFuture(reply);
    }

    /** It lists only at contract, and then only once it serves the whole link. */
    @Override
    public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
        DataReply reply = answers.replies().getFirst();
        if (answers.mirrored() == null) {
            return CompletableFuture.completedFuture(reply);
        }
        Standing own = ends.next().fences().read().filter(Standing::valid).orElse(null);
        if (own != null
                && !own.fences().stream().map(Standing.Fence::epoch).toList().equals(request.epochs())) {
            return CompletableFuture.completedFuture(ends.stale(false));
        }
        return CompletableFuture.completedFuture(own != null && own.alone() ? reply : LinkConfirmer.READ_AGAIN);
    }

    private Optional<Standing> servingAlone() {
        try {
            return ends.next().fences().read().filter(Standing::alone);
        } catch (StoreException e) {
            return Optional.empty();
        }
    }

    private DataReply ifVouched(Pending pending, DataReply reply, List<Epoch> vouched, Supplier<DataReply> stale) {
        if (vouched.isEmpty()) {
            return DataReply.failed(
                    503,
                    Blocker.MIRROR_UNAVAILABLE,
                    ends.old().name() + " is down or waits for its readmit, and must vouch for each read");
        }
        Operation first = pending.operations().getFirst();
        return Commit.vouches(vouched, slicing.sliceOf(first.key()).bucket(), first.epoch()) ? reply : stale.get();
    }
}
