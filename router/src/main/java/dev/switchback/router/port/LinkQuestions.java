package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The questions about a link that are the same for all of its sessions. None of them fails. */
final class LinkQuestions {
    private final PortFleet cluster;
    private final SharedCalls<Boolean> calls = new SharedCalls<>();
    private final Map<Object, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();
    private final Map<NewShard, Pass> passes = new ConcurrentHashMap<>();

    /** Its links share one pass. */
    record NewShard(String dataset, int number) {}

    /** A new store that is built again has another. */
    private record Pass(String digest, String secret) {}

    LinkQuestions(PortFleet cluster) {
        this.cluster = cluster;
    }

    CompletableFuture<Boolean> vouch(Map<String, List<GateEntry.LinkState>> linksByDataset) {
        return linksByDataset.entrySet().stream()
                .flatMap(each -> each.getValue().stream().map(link -> vouch(each.getKey(), link)))
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    private CompletableFuture<Boolean> vouch(String dataset, GateEntry.LinkState link) {
        return isServed(new PortRequest(dataset, link.link(), link.epochs(), new PortRequest.Vouch()));
    }

    CompletableFuture<Boolean> confirm(String dataset, String shard, String run) {
        return isServed(new PortRequest(dataset, 0, List.of(), new PortRequest.Confirm(shard, run)));
    }

    private CompletableFuture<Boolean> isServed(PortRequest request) {
        return calls.call(request, () -> cluster.ask(request).handle((reply, _) -> reply instanceof DataReply.Served));
    }

    /** Takes in the routes as the stores have them, since the controllers hear of a handoff later, and may be down. */
    CompletableFuture<?> learnRoutes(NewShard shard, int link) {
        expectCutover(shard, link);
        PortRequest request = new PortRequest(shard.dataset(), link, List.of(), new PortRequest.Routes());
        return once(request, request, _ -> {});
    }

    /** Without its pass, the sessions would have to enter the new store again and again. */
    void expectCutover(NewShard shard, int link) {
        if (!passes.containsKey(shard)) {
            askForPass(shard, link, List.of());
        }
    }

    /** Null until an agent has given it, which this asks one to do. */
    @Nullable
    String pass(NewShard shard, GateEntry.LinkState link, @Nullable String digest) {
        Pass known = passes.get(shard);
        if (known != null && known.digest().equals(digest)) {
            return known.secret();
        }
        askForPass(shard, link.link(), link.epochs());
        return null;
    }

    private void askForPass(NewShard shard, int link, List<Epoch> epochs) {
        var _ = once(shard, new PortRequest(shard.dataset(), link, epochs, new PortRequest.Pass()), reply -> {
            if (reply instanceof DataReply.Pass(String secret)) {
                passes.put(shard, new Pass(Token.hashOf(secret), secret));
            }
        });
    }

    /** Asks nothing while a question on that subject is under way. {@code taking} gets null if no reply came. */
    private CompletableFuture<?> once(Object subject, PortRequest request, Consumer<@Nullable DataReply> taking) {
        CompletableFuture<Void> own = new CompletableFuture<>();
        CompletableFuture<?> earlier = underWay.putIfAbsent(subject, own);
        if (earlier != null) {
            return earlier;
        }
        var _ = cluster.ask(request).whenComplete((reply, _) -> {
            taking.accept(reply);
            underWay.remove(subject);
            own.complete(null);
        });
        return own;
    }
}
