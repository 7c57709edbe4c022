package dev.switchback.agent.move.stream;

import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.traffic.Confirmer;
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
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A link's requests. Each store has lanes of its own, so that one which hangs holds up only its own slices. */
public final class LinkTraffic implements Serving {

    private final StorePair ends;

    private final Admission admission;
    private final WriteLatency latency;
    private final LinkConfirmer ofOld;
    private final Map<LayoutId, Traffic> traffic = new HashMap<>();

    public LinkTraffic(StorePair ends, DatasetOrders orders, Traffic.Shared shared) {
        this.ends = ends;
        boolean detached = Ordered.stage(orders) == MigrationOrders.Stage.DETACHED;
        this.admission = shared.admission();
        this.latency = shared.latency();
        this.ofOld = new LinkConfirmer(
                ends,
                detached,
                Objects.requireNonNull(orders.migration()).plan().whenDown() == WhenDown.SUSPEND);
        for (End end : detached ? List.of(ends.old()) : ends.both()) {
            Confirmer confirmer = end.equals(ends.old()) ? ofOld : new NewStoreConfirmer(ends, orders.slicing());
            traffic.put(
                    end.layout(),
                    new Traffic(
                            end.side().shard().authority(),
                            confirmer,
                            orders.slicing(),
                            ends.link(),
                            shared,
                            end.equals(ends.old())
                                    ? orders.slicing().linksPerShard()
                                    : StorePair.linksPerNewShard(orders),
                            end.equals(ends.old()) ? () -> 0 : ends.distance()::furtherCalls));
        }
    }

    @Override
    public CompletableFuture<DataReply> submit(DatasetOrders orders, DataRequest request) {
        Traffic routed = traffic.get(request.authority());
        if (request.authority().equals(ends.next().layout())) {
            resolveOrphans();
        }
        return routed == null ? apart(ofOld::stale) : routed.submit(request.operations());
    }

    @Override
    public CompletableFuture<DataReply> list(DatasetOrders orders, ListRequest request) {
        boolean contracting = Ordered.stage(orders) == MigrationOrders.Stage.CONTRACTING;
        Traffic listing = Objects.requireNonNull(traffic.get((contracting ? ends.next() : ends.old()).layout()));
        if (contracting
                || orders.shards().get(ends.link()).routes().stream()
                        .allMatch(route -> route.authority().equals(ends.old().layout()))) {
            return listing.list(request);
        }
        return apart(() -> ofOld.refusalBetweenAmendments().orElseGet(() -> new DataReply.Served(List.of())))
                .thenCompose(reply -> reply instanceof DataReply.Served
                        ? listing.list(request)
                        : CompletableFuture.completedFuture(reply));
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        if (request.layout().equals(ends.old().layout())) {
            CompletableFuture<DataReply> reply = apart(() -> ofOld.settle(request));
            return request.transaction() == 0 ? reply : timed(reply);
        }
        String why = "a transaction of the new store must go through a router's SQL port";
        return CompletableFuture.completedFuture(
                request.transaction() == 0
                        ? DataReply.failed(409, "stale_read", why)
                        : DataReply.failed(504, "outcome_unknown", why));
    }

    @Override
    public CompletableFuture<DataReply> answer(PortRequest request) {
        Commit commit = ends.commit();
        Callable<DataReply> routes = ofOld::stale;
        return switch (request.question()) {
            case PortRequest.Routes _ -> {
                resolveOrphans();
                yield apart(routes);
            }
            case PortRequest.Pass _ -> apart(() -> new DataReply.Pass(commit.pass()));
            case PortRequest.Vouch _ ->
                commit.vouch(request.epochs())
                        .thenCompose(vouched -> vouched
                                ? CompletableFuture.completedFuture(new DataReply.Served(List.of()))
                                : apart(routes));
            case PortRequest.Decide(var seal) -> apart(() -> new DataReply.Decided(commit.decide(seal)));
            case PortRequest.Confirm _ -> throw new IllegalArgumentException("it is no question for a link");
            case PortRequest.Outlast _ -> apart(ofOld::outlastHolders);
            // Not apart, whose 503 would have it sent again.
            case PortRequest.Land(var sealed) ->
                timed(admission.admit(
                        sealed.chars(), () -> Admission.onOwnThread(() -> new DataReply.Decided(commit.land(sealed)))));
        };
    }

    @Override
    public void obey(DatasetOrders orders) {
        ShardOrders own = orders.shards().get(ends.link());
        if (own.suspension()) {
            String boot = ShardFacts.oldBootOf(Objects.requireNonNull(own.boot()));
            ends.courier().suspend(own.epoch(), () -> {
                Standing standing = ends.old().fences().beginSuspension(own.epoch(), boot);
                return standing.valid() && standing.readmit().equals(own.epoch());
            });
        }
    }

    @Override
    public void expire() {
        traffic.values().forEach(Traffic::expire);
    }

    @Override
    public void retire() {
        traffic.values().forEach(Traffic::retire);
        ends.retire();
    }

    /** The agent that lost a commit may be dead, and its links not yet given to another. */
    private void resolveOrphans() {
        if (traffic.containsKey(ends.next().layout())) {
            ends.resolver().keepRunning();
        }
    }

    /** An SQL client waits for its commit to reach the other store, as a routed write does. */
    private CompletableFuture<DataReply> timed(CompletableFuture<DataReply> reply) {
        long began = System.nanoTime();
        var _ = reply.thenRun(() -> latency.record(System.nanoTime() - began));
        return reply;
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
