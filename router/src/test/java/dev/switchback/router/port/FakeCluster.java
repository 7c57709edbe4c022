package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The dataset {@code orders} moves from the one shard of {@code main} to the two of {@code wide}. The test answers each call. */
final class FakeCluster implements PortFleet {
    static final LayoutId OLD = new LayoutId(1);
    static final LayoutId NEW = new LayoutId(2);

    final Deque<Call> calls = new ArrayDeque<>();
    List<List<Route>> links = List.of(servedBy(OLD), servedBy(OLD));
    Slicing slicing = slicing(1).towards(slicing(2));
    final List<Runnable> watchers = new ArrayList<>();
    boolean abandoned;
    Epoch epoch = new Epoch(5);

    record Call(Object request, CompletableFuture<DataReply> reply) {}

    static List<Route> servedBy(LayoutId layout) {
        return Collections.nCopies(Slicing.BUCKETS, new Route(new Epoch(5), layout));
    }

    Object answer(DataReply reply) {
        Call call = calls.removeFirst();
        call.reply().complete(reply);
        return call.request();
    }

    Object serve() {
        return answer(new DataReply.Served(List.of()));
    }

    void fail(int status, String code) {
        calls.removeFirst().reply().completeExceptionally(new ProblemException(status, code, code));
    }

    @Override
    public RoutingTable routes() {
        DatasetRoutes orders = new DatasetRoutes(
                epoch,
                slicing,
                List.of(
                        new DatasetRoutes.LayoutName(OLD, "original", "main"),
                        new DatasetRoutes.LayoutName(NEW, "widen", "wide", abandoned)),
                links.stream()
                        .map(routes -> new DatasetRoutes.ShardRoutes(List.of(), routes))
                        .toList(),
                new Epoch(2));
        Map<String, StoreSpec> stores = Map.of(
                "main",
                        new StoreSpec(
                                "main",
                                List.of(
                                        "postgresql://sb@one,[::1]:6432/my%20shop?sslmode=require&sslrootcert=/ca.pem")),
                "wide",
                        new StoreSpec(
                                "wide",
                                Stream.of("a", "b")
                                        .map(host ->
                                                "postgresql://sb@pooler/" + host + "?direct=" + host + ":5433/shop")
                                        .toList()));
        return new RoutingTable(1, Map.of("orders", orders), Map.of(), Map.of(), List.of(), stores, null);
    }

    @Override
    public void watch(Runnable routesChanged) {
        watchers.add(routesChanged);
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        return call(request);
    }

    @Override
    public CompletableFuture<DataReply> ask(PortRequest request) {
        return call(request);
    }

    private CompletableFuture<DataReply> call(Object request) {
        calls.add(new Call(request, new CompletableFuture<>()));
        return calls.getLast().reply();
    }

    static Slicing slicing(int shards) {
        return new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, null);
    }
}
