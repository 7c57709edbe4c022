package dev.switchback.agent;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.stores.api.Answers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Holds back an ordinary shard's acknowledgements until every attached index has the writes. */
record IndexConfirmer(Supplier<List<IndexCourier>> couriers) implements Confirmer {

    @Override
    public Optional<DataReply> refusalOfWrites() {
        return trouble().map(why -> DataReply.failed(503, LinkWork.MIRROR_UNAVAILABLE, why));
    }

    @Override
    public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
        List<CompletableFuture<DataReply>> replies = Confirmer.NONE.confirm(group, answers);
        List<IndexCourier> attached = group.getFirst().isWrite() ? couriers.get() : List.of();
        if (attached.isEmpty()) {
            return replies;
        }
        CompletableFuture<Void> settled = settle(
                attached,
                group.stream().flatMap(pending -> pending.keys().stream()).toList());
        return replies.stream()
                .map(reply -> reply.thenCompose(given -> once(settled, given)))
                .toList();
    }

    @Override
    public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
        return Confirmer.NONE.confirm(request, answers);
    }

    /** For an SQL transaction that has committed. One that wrote nothing only learns whether a write could be settled. */
    CompletableFuture<DataReply> settle(SettleRequest request) {
        DataReply done = new DataReply.Served(List.of());
        return request.transaction() == 0
                ? CompletableFuture.completedFuture(done)
                : settle(couriers.get(), List.of())
                        .handle((_, late) -> late == null
                                ? done
                                : DataReply.failed(503, LinkWork.MIRROR_UNAVAILABLE, unconfirmed()));
    }

    /** A 404 or 412 waits too: it may be how a client that retries learns that its first try took effect. */
    private CompletableFuture<DataReply> once(CompletableFuture<Void> settled, DataReply given) {
        if (given instanceof DataReply.Served) {
            return settled.handle(
                    (_, late) -> late == null ? given : DataReply.failed(504, "outcome_unknown", unconfirmed()));
        }
        if (given instanceof DataReply.Failed(Problem problem)
                && (problem.status() == 404 || problem.status() == 412)) {
            return settled.handle((_, late) ->
                    late == null ? given : DataReply.failed(503, LinkWork.MIRROR_UNAVAILABLE, unconfirmed()));
        }
        return CompletableFuture.completedFuture(given);
    }

    /** With no keys, it waits for all that has been committed. */
    private static CompletableFuture<Void> settle(List<IndexCourier> attached, List<List<String>> keys) {
        return CompletableFuture.allOf(attached.stream()
                .map(courier -> courier.settle(keys, Pending.PATIENCE))
                .toArray(CompletableFuture<?>[]::new));
    }

    private Optional<String> trouble() {
        return couriers.get().stream()
                .flatMap(courier -> courier.trouble().stream())
                .findFirst();
    }

    private String unconfirmed() {
        return "a search index has not confirmed it"
                + trouble().map(why -> ": " + why).orElse("");
    }
}
