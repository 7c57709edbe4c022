package dev.switchback.router.port;

import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The questions about a link that are the same for all of its sessions. None of them fails. */
final class LinkQuestions {
    private final PortFleet cluster;
    private final SharedCalls<Boolean> calls = new SharedCalls<>();
    private final Map<PortRequest, CompletableFuture<?>> looks = new ConcurrentHashMap<>();
    private final Map<LinkOf, Pass> passes = new ConcurrentHashMap<>();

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
        PortRequest request = new PortRequest(dataset, link.link(), link.epochs(), new PortRequest.Vouch());
        return calls.call(request, () -> cluster.ask(request).handle((reply, _) -> reply instanceof DataReply.Served));
    }

    /** Takes in the routes as the stores have them, since the controllers hear of a handoff later, and may be down. */
    CompletableFuture<?> learnRoutes(String dataset, int link) {
        if (!passes.containsKey(new LinkOf(dataset, link))) {
            // If this is a cutover, the sessions would otherwise have to enter the new store twice.
            var _ = once(new PortRequest(dataset, link, List.of(), new PortRequest.Pass()));
        }
        return once(new PortRequest(dataset, link, List.of(), new PortRequest.Routes()));
    }

    /** Null until an agent has given it, which this asks one to do. */
    @Nullable
    String pass(String dataset, GateEntry.LinkState link, @Nullable String digest) {
        Pass known = passes.get(new LinkOf(dataset, link.link()));
        if (known != null && known.digest().equals(digest)) {
            return known.secret();
        }
        var _ = once(new PortRequest(dataset, link.link(), link.epochs(), new PortRequest.Pass()));
        return null;
    }

    private CompletableFuture<?> once(PortRequest request) {
        CompletableFuture<Void> own = new CompletableFuture<>();
        CompletableFuture<?> underWay = looks.putIfAbsent(request, own);
        if (underWay != null) {
            return underWay;
        }
        var _ = cluster.ask(request).whenComplete((reply, _) -> {
            if (reply instanceof DataReply.Pass(String secret)) {
                passes.put(new LinkOf(request.dataset(), request.link()), new Pass(Token.hashOf(secret), secret));
            }
            looks.remove(request);
            own.complete(null);
        });
        return own;
    }
}
