package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;

/** Sends calls to whichever of a cluster's nodes answers, beginning with the one that last did. */
final class Cluster {
    private static final List<Duration> PAUSES =
            Stream.of(5, 20, 75, 200, 400).map(Duration::ofMillis).toList();

    private final List<URI> nodes;
    private final Supplier<HttpClient> http;
    private final Credentials credentials;
    private final AtomicInteger preferred = new AtomicInteger();

    Cluster(SearchStoreSpec store, Supplier<HttpClient> http, Credentials credentials) {
        this.nodes = store.urls().stream()
                .map(Cluster::withoutEndSlash)
                .map(URI::create)
                .toList();
        this.http = http;
        this.credentials = credentials;
    }

    static String withoutEndSlash(String url) {
        return url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
    }

    /** The reply may be an error. A cluster that is too busy has been given a moment first. */
    Reply send(Call call) {
        for (int tried = 0; ; tried++) {
            Reply reply = sendToAny(call);
            if (reply.status() != 429 || !call.repeatable() || !reply.fault().isPassing() || !pauseAfter(tried)) {
                return reply;
            }
        }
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
            throw interrupted(stopped);
        }
    }

    private Reply sendToAny(Call call) {
        int first = preferred.get();
        StoreException failure = null;
        for (int tried = 1; ; tried++) {
            int node = (first + tried - 1) % nodes.size();
            try {
                Reply reply = sendTo(nodes.get(node), call);
                // 502 and 504 are a proxy's, and a node that is cut off from its cluster answers 503.
                if (reply.status() < 502) {
                    return reply;
                }
                failure = reply.fault().exception();
            } catch (StoreException failed) {
                // Once it may have taken effect, no later failure can say otherwise.
                failure = failure != null && failure.kind() == Kind.LOST ? failure : failed;
            }
            preferred.compareAndSet(node, (node + 1) % nodes.size());
            boolean mayRepeat = call.repeatable() || failure.kind() != Kind.LOST;
            if (tried == nodes.size() || !mayRepeat || Thread.currentThread().isInterrupted()) {
                throw failure;
            }
        }
    }

    private Reply sendTo(URI node, Call call) {
        // The client's own time limit ends with the headers, and a node can hang after those.
        CompletableFuture<HttpResponse<byte[]>> pending = http.get().sendAsync(request(node, call), call.reader());
        try {
            HttpResponse<byte[]> response = pending.get(call.limit().toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() == 401) {
                credentials.forget(node);
            }
            return new Reply(response.statusCode(), response.body());
        } catch (ExecutionException failed) {
            throw broken(node, Objects.requireNonNullElse(failed.getCause(), failed));
        } catch (TimeoutException late) {
            throw new StoreException(
                    Kind.LOST,
                    "search_unavailable",
                    node + " did not answer within " + call.limit().toSeconds() + " s",
                    late);
        } catch (InterruptedException stopped) {
            throw interrupted(stopped);
        } finally {
            if (!pending.isDone()) {
                pending.cancel(true);
            }
        }
    }

    private HttpRequest request(URI node, Call call) {
        String address = node.getRawAuthority().substring(node.getRawAuthority().indexOf('@') + 1);
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(node.getScheme() + "://" + address + node.getRawPath() + call.path()))
                .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
                .header("Content-Type", call.mediaType());
        if (node.getUserInfo() != null) {
            request.header("Authorization", credentials.authorization(node));
        }
        return request.build();
    }

    private static StoreException broken(URI node, Throwable cause) {
        return switch (cause) {
            case SSLHandshakeException _ ->
                new StoreException(
                        Kind.UNREACHABLE,
                        "search_credentials",
                        "TLS with " + node + " failed: " + cause.getMessage()
                                + "; an agent trusts the certificates in the file that " + Credentials.CERTIFICATES
                                + " names",
                        cause);
            case ConnectException _, HttpConnectTimeoutException _ ->
                new StoreException(Kind.UNREACHABLE, "search_unavailable", "cannot connect to " + node, cause);
            default ->
                new StoreException(
                        Kind.LOST, "search_unavailable", "the connection to " + node + " broke: " + cause, cause);
        };
    }

    private static StoreException interrupted(InterruptedException stopped) {
        Thread.currentThread().interrupt();
        return new StoreException(
                Kind.LOST, "interrupted", "interrupted while waiting for the search cluster", stopped);
    }
}
