package dev.switchback.agent.move;

import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.traffic.Serving;
import dev.switchback.agent.traffic.Traffic;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A link's requests. Each store has lanes of its own, so that one which hangs holds up only its own slices. */
public final class LinkTraffic implements Serving {

    private final Ends ends;

    private final Admission admission;
    private final Map<LayoutId, Gate> gates = new HashMap<>();

    private record Gate(Traffic traffic, LinkConfirmer confirmer) {}

    public LinkTraffic(Ends ends, DatasetOrders orders, Traffic.Shared shared) {
        this.ends = ends;
        boolean detached = LinkWork.stage(orders) == MigrationOrders.Stage.DETACHED;
        this.admission = shared.admission();
        for (End end : detached ? List.of(ends.old()) : ends.both()) {
            LinkConfirmer confirmer = new LinkConfirmer(ends, end, orders.slicing(), detached);
            gates.put(
                    end.layout(),
                    new Gate(
                            new Traffic(
                                    end.side().shard().authority(), confirmer, orders.slicing(), ends.link(), shared),
                            confirmer));
        }
    }

    @Override
    public CompletableFuture<DataReply> submit(DatasetOrders orders, DataRequest request) {
        Gate gate = gates.get(request.authority());
        return gate == null
                ? apart(gate(ends.old()).confirmer()::stale)
                : gate.traffic().submit(request.operations());
    }

    @Override
    public CompletableFuture<DataReply> list(DatasetOrders orders, ListRequest request) {
        boolean contracting = LinkWork.stage(orders) == MigrationOrders.Stage.CONTRACTING;
        return gate(contracting ? ends.next() : ends.old()).traffic().list(request);
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        Gate gate = gates.get(request.layout());
        return gate == null
                ? CompletableFuture.completedFuture(
                        request.transaction() == 0
                                ? DataReply.failed(409, "stale_read", "its store has been detached")
                                : DataReply.failed(504, "outcome_unknown", "its store has been detached"))
                : apart(() -> gate.confirmer().settle(request));
    }

    @Override
    public CompletableFuture<DataReply> answer(PortRequest request) {
        Commit commit = ends.commit();
        Callable<DataReply> routes = gate(ends.old()).confirmer()::stale;
        return switch (request.question()) {
            case PortRequest.Routes _ -> apart(routes);
            case PortRequest.Pass _ -> apart(() -> new DataReply.Pass(commit.pass()));
            case PortRequest.Vouch _ ->
                commit.vouch(request.epochs())
                        .thenCompose(vouched -> vouched
                                ? CompletableFuture.completedFuture(new DataReply.Served(List.of()))
                                : apart(routes));
            case PortRequest.Decide(var seal) -> apart(() -> new DataReply.Decided(commit.decide(seal)));
            // Not apart, whose 503 would have it sent again.
            case PortRequest.Land(var sealed) ->
                admission.admit(
                        sealed.parts().stream()
                                .filter(Objects::nonNull)
                                .mapToInt(String::length)
                                .sum(),
                        () -> Admission.onOwnThread(() -> new DataReply.Decided(commit.land(sealed))));
        };
    }

    @Override
    public void obey(DatasetOrders orders) {
        ShardOrders own = orders.shards().get(ends.link());
        if (own.suspension()) {
            String boot = ShardFacts.oldBootOf(Objects.requireNonNull(own.boot()));
            ends.old().courier().suspend(own.epoch(), () -> {
                Standing standing = ends.old().fences().beginSuspension(own.epoch(), boot);
                return standing.valid() && standing.readmit().equals(own.epoch());
            });
        }
    }

    @Override
    public void expire() {
        gates.values().forEach(gate -> gate.traffic().expire());
    }

    @Override
    public void retire() {
        gates.values().forEach(gate -> gate.traffic().retire());
        ends.both().forEach(end -> end.courier().retire());
    }

    private Gate gate(End end) {
        return Objects.requireNonNull(gates.get(end.layout()));
    }

    /** For a call that blocks, and that changes nothing if it fails. */
    private CompletableFuture<DataReply> apart(Callable<DataReply> call) {
        return admission.admit(
                0,
                () -> Admission.onOwnThread(call)
                        .exceptionally(
                                e -> DataReply.failed(503, "store_unreachable", String.valueOf(e.getMessage()))));
    }
}
