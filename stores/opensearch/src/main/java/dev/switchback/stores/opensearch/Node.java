package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;

/** One of a cluster's URLs. */
final class Node {
    private static final Duration SUSPECT_AFTER = Duration.ofMillis(300);

    /** To give up on a call that cannot be repeated costs more. */
    private static final Duration SUSPECT_LAST_TRY_AFTER = Duration.ofSeconds(5);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);

    private final URI url;
    private final Supplier<HttpClient> http;
    private final ClusterCredentials credentials;
    private final Predicate<Node> isGivenUp;

    /** @param isGivenUp is asked again and again while a call is slow */
    Node(URI url, Supplier<HttpClient> http, ClusterCredentials credentials, Predicate<Node> isGivenUp) {
        this.url = url;
        this.http = http;
        this.credentials = credentials;
        this.isGivenUp = isGivenUp;
    }

    URI url() {
        return url;
    }

    /** The reply may be an error. A node that is too busy has been given a moment first. */
    Reply send(Call call) {
        for (int tried = 0; ; tried++) {
            Reply reply = exchange(call, () -> isGivenUp.test(this));
            // 502 and 504 are a proxy's, and a node that is cut off from its cluster answers 503.
            if (reply.status() >= 502 && !reply.hasTooManyBuckets()) {
                throw reply.fault().exception();
            }
            if (reply.status() != 429
                    || !call.repeatable()
                    || !reply.fault().isPassing()
                    || !Cluster.pauseAfter(tried)) {
                return reply;
            }
        }
    }

    Reply exchange(Call call, BooleanSupplier hopeless) {
        // The client's own time limit ends with the headers, and a node can hang after those.
        CompletableFuture<HttpResponse<byte[]>> pending = http.get().sendAsync(request(call), call.reader());
        try {
            HttpResponse<byte[]> response = await(pending, call, hopeless);
            if (response.statusCode() == 401) {
                credentials.forget(url);
            }
            return new Reply(response.statusCode(), response.body());
        } catch (ExecutionException failed) {
            throw broken(Objects.requireNonNullElse(failed.getCause(), failed));
        } catch (InterruptedException stopped) {
            throw interrupted(stopped);
        } finally {
            if (!pending.isDone()) {
                pending.cancel(true);
            }
        }
    }

    private <T> T await(CompletableFuture<T> pending, Call call, BooleanSupplier hopeless)
            throws ExecutionException, InterruptedException {
        long deadline = System.nanoTime() + call.limit().toNanos();
        for (Duration wait = call.repeatable() ? SUSPECT_AFTER : SUSPECT_LAST_TRY_AFTER; ; wait = LOOK_INTERVAL) {
            try {
                return pending.get(Math.min(wait.toNanos(), deadline - System.nanoTime()), TimeUnit.NANOSECONDS);
            } catch (TimeoutException slow) {
                if (System.nanoTime() - deadline >= 0) {
                    throw silent("did not answer within " + call.limit().toSeconds() + " s", slow);
                }
                if (hopeless.getAsBoolean()) {
                    throw silent("does not answer, or cannot reach the cluster's manager", slow);
                }
            }
        }
    }

    private StoreException silent(String how, TimeoutException cause) {
        return new StoreException(Kind.LOST, "search_unavailable", url + " " + how, cause);
    }

    private HttpRequest request(Call call) {
        String address = url.getRawAuthority().substring(url.getRawAuthority().indexOf('@') + 1);
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(url.getScheme() + "://" + address + url.getRawPath() + call.path()))
                .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
                .header("Content-Type", call.mediaType());
        if (url.getUserInfo() != null) {
            request.header("Authorization", credentials.authorization(url));
        }
        return request.build();
    }

    private StoreException broken(Throwable cause) {
        return switch (cause) {
            case SSLHandshakeException _ ->
                new StoreException(
                        Kind.UNREACHABLE,
                        "search_credentials",
                        "TLS with " + url + " failed: " + cause.getMessage()
                                + "; an agent trusts the certificates in the file that "
                                + ClusterCredentials.CERTIFICATES
                                + " names",
                        cause);
            case ConnectException _, HttpConnectTimeoutException _ ->
                new StoreException(Kind.UNREACHABLE, "search_unavailable", "cannot connect to " + url, cause);
            default ->
                new StoreException(
                        Kind.LOST, "search_unavailable", "the connection to " + url + " broke: " + cause, cause);
        };
    }

    static StoreException interrupted(InterruptedException stopped) {
        Thread.currentThread().interrupt();
        return new StoreException(
                Kind.LOST, "interrupted", "interrupted while waiting for the search cluster", stopped);
    }
}
