package dev.switchback.agent.move;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.traffic.Admission;
import dev.switchback.agent.traffic.Serving;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.concurrent.CompletableFuture;

/**
 * The requests of a {@link LoneLink}. Those that would need the old shard are refused at once. If that hangs, their transactions would
 * otherwise stand in the way of the step that ends the outage.
 */
public record LoneTraffic(StorePair ends, Serving served) implements Serving {

    @Override
    public CompletableFuture<DataReply> submit(DatasetOrders orders, DataRequest request) {
        Epoch alone = orders.shards().get(ends.link()).epoch();
        return request.operations().stream().allMatch(each -> each.epoch().equals(alone))
                ? served.submit(orders, request)
                : routes();
    }

    @Override
    public CompletableFuture<DataReply> list(DatasetOrders orders, ListRequest request) {
        return request.epochs().stream()
                        .allMatch(orders.shards().get(ends.link()).epoch()::equals)
                ? served.list(orders, request)
                : routes();
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        return CompletableFuture.completedFuture(notYet());
    }

    @Override
    public CompletableFuture<DataReply> answer(PortRequest request) {
        return switch (request.question()) {
            case PortRequest.Land _ -> decided(new Verdict.No(Verdict.Cause.UNAVAILABLE, "40001", why()));
            case PortRequest.Decide _ -> decided(new Verdict.Unknown(why()));
            case PortRequest.Routes _, PortRequest.Vouch _ -> routes();
            default -> served.answer(request);
        };
    }

    @Override
    public void obey(DatasetOrders orders) {
        served.obey(orders);
    }

    @Override
    public void expire() {
        served.expire();
    }

    @Override
    public void retire() {
        served.retire();
    }

    private CompletableFuture<DataReply> routes() {
        return Admission.onOwnThread(() -> ends.next()
                        .fences()
                        .read()
                        .filter(standing -> standing.valid() && standing.alone())
                        .<DataReply>map(standing -> new DataReply.Stale(ends.routes(null, standing)))
                        .orElseGet(this::notYet))
                .exceptionally(_ -> notYet());
    }

    private static CompletableFuture<DataReply> decided(Verdict verdict) {
        return CompletableFuture.completedFuture(new DataReply.Decided(verdict));
    }

    private DataReply notYet() {
        return DataReply.failed(503, Blocker.MIRROR_UNAVAILABLE, why());
    }

    private String why() {
        return ends.old().name() + " has been given up, and " + ends.next().name() + " is about to go on alone";
    }
}
