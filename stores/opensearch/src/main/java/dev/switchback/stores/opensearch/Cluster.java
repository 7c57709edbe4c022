package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gives work to whichever of a cluster's nodes can do it, beginning with the one that last could. */
final class Cluster {
    private static final List<Duration> PAUSES =
            Stream.of(5, 20, 75, 200, 400).map(Duration::ofMillis).toList();

    private final List<Node> nodes;
    private final boolean behindBalancer;
    private final Lookout lookout = new Lookout();
    private volatile Node preferred;

    Cluster(SearchStoreSpec store, Supplier<HttpClient> http, ClusterCredentials credentials) {
        this.nodes = store.urls().stream()
                .map(url -> new Node(URI.create(withoutEndSlash(url)), http, credentials, this::givesUpOn))
                .toList();
        this.behindBalancer = store.behindBalancer();
        this.preferred = nodes.getFirst();
    }

    static String withoutEndSlash(String url) {
        return url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
    }

    boolean isBehindBalancer() {
        return behindBalancer;
    }

    List<Node> nodes() {
        return nodes;
    }

    /** The reply may be an error. */
    Reply send(Call call) {
        return onAny(node -> node.send(call), call.repeatable());
    }

    /** For work that judges its replies: a node that is cut off answers 200, with failed items or missing shards. */
    <T> T onAny(Function<Node, T> work) {
        return onAny(work, true);
    }

    /** Waits before another try, or says that there have been enough. */
    static boolean pauseAfter(int tried) {
        if (tried >= PAUSES.size()) {
            return false;
        }
        try {
            Thread.sleep(PAUSES.get(tried));
            return true;
        } catch (InterruptedException stopped) {
            throw Node.interrupted(stopped);
        }
    }

    private <T> T onAny(Function<Node, T> work, boolean repeatable) {
        List<Node> untried = new ArrayList<>(nodes);
        StoreException failure = null;
        while (true) {
            Node node = untried.remove(Math.max(0, untried.indexOf(preferred)));
            try {
                T result = work.apply(node);
                if (failure != null) {
                    preferred = node;
                }
                return result;
            } catch (StoreException failed) {
                if (!mayBeTheNodes(failed)) {
                    throw failed;
                }
                failure = failure == null || weight(failed) > weight(failure) ? failed : failure;
            }
            boolean mayRepeat = repeatable || failure.kind() != Kind.LOST;
            if (untried.isEmpty() || !mayRepeat || Thread.currentThread().isInterrupted()) {
                throw failure;
            }
        }
    }

    /** A node that is behind its cluster lacks the latest aliases. */
    private static boolean mayBeTheNodes(StoreException failure) {
        return failure.kind() == Kind.LOST
                || failure.kind() == Kind.UNREACHABLE
                || failure.code().equals(ErrorReply.INCOMPLETE)
                || failure.code().equals(ErrorReply.INDEX_MISSING);
    }

    /** Once it may have taken effect, no later failure can say otherwise. And a dead node knows least. */
    private static int weight(StoreException failure) {
        return switch (failure.kind()) {
            case LOST -> 2;
            case UNREACHABLE -> 0;
            default -> 1;
        };
    }

    private boolean givesUpOn(Node suspect) {
        Optional<Node> better = lookout.betterThan(suspect, nodes);
        better.ifPresent(node -> preferred = node);
        return better.isPresent();
    }
}
