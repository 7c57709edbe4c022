package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Confirmer;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.stores.api.Answers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Holds back an ordinary shard's acknowledgements until every index that they wait for has the writes, or is suspended. */
public record IndexConfirmer(Supplier<List<IndexCourier>> couriers) implements Confirmer {

    @Override
    public Optional<DataReply> refusalOfWrites() {
        return couriers.get().stream()
                .flatMap(courier -> courier.refusal().stream())
                .findFirst()
                .map(why -> DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, why));
    }

    /** A record that is written hundreds of times a second could not wait for the index between one write and the next. */
    @Override
    public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
        List<CompletableFuture<DataReply>> replies = IntStream.range(0, group.size())
                .mapToObj(i -> CompletableFuture.completedFuture(
                        outsideAMove(answers, i, group.get(i).isWrite())))
                .toList();
        List<IndexCourier> attached = group.getFirst().isWrite() ? couriers.get() : List.of();
        if (attached.isEmpty()) {
            return replies;
        }
        CompletableFuture<Void> settled = IndexCourier.settleAll(
                attached.stream(),
                group.stream().flatMap(pending -> pending.keys().stream()).toList(),
                answers.documents(),
                Pending.PATIENCE);
        return replies.stream()
                .map(reply -> reply.thenCompose(given -> once(settled, given)))
                .toList();
    }

    @Override
    public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
        return CompletableFuture.completedFuture(outsideAMove(answers, 0, false));
    }

    /** For an SQL transaction that has committed, or that asks first whether it should. A reader waits for no index. */
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        DataReply done = new DataReply.Served(List.of());
        if (!request.concernsWrites()) {
            return CompletableFuture.completedFuture(done);
        }
        if (request.probe()) {
            return CompletableFuture.completedFuture(refusalOfWrites().orElse(done));
        }
        List<BooleanSupplier> progress = couriers.get().stream()
                .map(courier -> courier.outage().progress())
                .toList();
        return IndexCourier.settleAll(couriers.get().stream(), List.of(), Map.of(), Pending.PATIENCE)
                .handle((_, late) -> {
                    if (late == null) {
                        return done;
                    }
                    return refusalOfWrites().isEmpty() && progress.stream().anyMatch(BooleanSupplier::getAsBoolean)
                            ? BACKLOG
                            : DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, unconfirmed());
                });
    }

    /** A store that speaks of a mirror is ahead of this agent's orders. */
    private static DataReply outsideAMove(Answers answers, int i, boolean write) {
        DataReply reply = answers.replies().get(i);
        return answers.mirrored() == null || reply instanceof DataReply.Stale
                ? reply
                : DataReply.failed(
                        write ? 504 : 503, write ? "outcome_unknown" : "no_orders", "the shard takes part in a move");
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
                    late == null ? given : DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, unconfirmed()));
        }
        return CompletableFuture.completedFuture(given);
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
