package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Trust;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Gets a request answered by one of the routers. It stays with a router that answers, and goes on while that is safe. */
final class Routers {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

    private final List<URI> urls;
    private final String authorization;
    private final Duration retryFor;
    private final Duration timeout;
    private final AtomicInteger preferred;
    private final AtomicInteger turn;

    private final HttpClient http;

    /**
     * One request.
     *
     * @param repeatable whether it may be sent again when its answer was lost
     */
    record Request(String method, String path, Map<String, String> headers, String body, boolean repeatable) {
        static Request get(String path) {
            return new Request("GET", path, Map.of(), "", true);
        }

        boolean onlyReads() {
            return method.equals("GET") || path.startsWith(SearchIndex.PREFIX);
        }
    }

    Routers(List<URI> urls, String token, Duration retryFor, Duration timeout, @Nullable Trust trust) {
        this.urls = urls;
        this.authorization = "Bearer " + token;
        this.retryFor = retryFor;
        this.timeout = timeout;
        this.preferred = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
        this.turn = new AtomicInteger(preferred.get());
        // With HTTP/2, one lost connection would leave every write on it unknown.
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT);
        this.http = (trust == null ? builder : builder.sslContext(trust.context())).build();
    }

    /** Returns a success, or fails with a {@link SwitchbackException}. */
    HttpResponse<String> send(Request request) {
        Backoff backoff = new Backoff(retryFor);
        int index = preferred.get();
        for (int tried = 1; ; tried++) {
            try {
                return attempt(urls.get(index), request, timeout);
            } catch (UnavailableException notApplied) {
                // A router that hangs uses up all the time, and must not be the only one that was asked.
                boolean owedAnother =
                        tried == 1 && urls.size() > 1 && notApplied.code().equals("unreachable");
                index = leave(index);
                if ((backoff.isOver() && !owedAnother)
                        || (tried >= urls.size() && !pause(backoff))
                        || Thread.currentThread().isInterrupted()) {
                    throw notApplied;
                }
            } catch (OutcomeUnknownException unknown) {
                leave(index);
                throw unknown;
            }
        }
    }

    /** One attempt, with another router each time, so that one with old routes is not all that the caller hears. */
    HttpResponse<String> askNext(Request request, Duration patience) {
        return attempt(urls.get(Math.floorMod(turn.getAndIncrement(), urls.size())), request, patience);
    }

    /** False if the thread was interrupted. */
    static boolean pause(Backoff backoff) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(backoff.pauseMillis()));
        return !Thread.currentThread().isInterrupted();
    }

    /** {@link String#getBytes} would turn half of a surrogate pair into a question mark. */
    static byte[] utf8(String text) {
        try {
            ByteBuffer encoded = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text));
            byte[] bytes = new byte[encoded.remaining()];
            encoded.get(bytes);
            return bytes;
        } catch (CharacterCodingException malformed) {
            throw new IllegalArgumentException("the text holds half of a surrogate pair", malformed);
        }
    }

    private int leave(int index) {
        int next = (index + 1) % urls.size();
        preferred.compareAndSet(index, next);
        return next;
    }

    private HttpResponse<String> attempt(URI router, Request request, Duration patience) {
        // Not URI.resolve, which would take the key ".." for a step upwards.
        HttpRequest.Builder message = HttpRequest.newBuilder(
                        URI.create(router.getScheme() + "://" + router.getRawAuthority() + request.path()))
                .method(request.method(), BodyPublishers.ofByteArray(utf8(request.body())))
                .header("Authorization", authorization)
                .header("Content-Type", "application/json");
        request.headers().forEach(message::header);
        // The request's own timeout would not cover the reply's body.
        CompletableFuture<HttpResponse<String>> answer =
                http.sendAsync(message.build(), HttpResponse.BodyHandlers.ofString(StandardCharsets.UTF_8));
        HttpResponse<String> response;
        try {
            response = answer.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException failed) {
            Throwable cause = failed.getCause();
            boolean sent = !(cause instanceof ConnectException
                    || cause instanceof HttpConnectTimeoutException
                    || refusedCertificate(cause));
            throw unanswered(sent && !request.repeatable(), router + ": " + cause);
        } catch (TimeoutException late) {
            answer.cancel(true);
            throw unanswered(!request.repeatable(), router + " did not answer in " + patience.toMillis() + " ms");
        } catch (InterruptedException interrupted) {
            answer.cancel(true);
            Thread.currentThread().interrupt();
            throw unanswered(!request.repeatable(), "interrupted while waiting for " + router);
        }
        if (response.statusCode() < 300) {
            return response;
        }
        throw failure(request, response, router);
    }

    /** Only this failure of TLS is sure to have come before the request was sent. */
    private static boolean refusedCertificate(@Nullable Throwable failure) {
        return failure != null && (failure instanceof CertificateException || refusedCertificate(failure.getCause()));
    }

    private static SwitchbackException failure(Request request, HttpResponse<String> response, URI router) {
        int status = response.statusCode();
        Problem problem = problemIn(response);
        if (problem == null) {
            if (status < 500
                    && response.headers().firstValue(SearchIndex.LAYOUT).isPresent()) {
                return new RefusedException(Problem.of(status, "bad_search", response.body()));
            }
            // Something in between has answered, and its 503 does not say what the router did.
            String detail = router + " answered " + status;
            return status < 500
                    ? new RefusedException(Problem.of(status, "unexpected_reply", detail))
                    : unanswered(!request.repeatable(), detail);
        }
        if (status == 503) {
            return new UnavailableException(problem);
        }
        if (status < 500 || problem.code().equals("reply_too_large")) {
            return new RefusedException(problem);
        }
        return request.onlyReads() ? new UnavailableException(problem) : new OutcomeUnknownException(problem);
    }

    private static @Nullable Problem problemIn(HttpResponse<String> response) {
        try {
            return response.headers().firstValue("Content-Type").orElse("").startsWith(Problem.MEDIA_TYPE)
                    ? Json.read(response.body(), Problem.class)
                    : null;
        } catch (JacksonException unreadable) {
            return null;
        }
    }

    private static SwitchbackException unanswered(boolean mayHaveWritten, String why) {
        return mayHaveWritten
                ? new OutcomeUnknownException(Problem.of(504, "outcome_unknown", why))
                : new UnavailableException(Problem.of(503, "unreachable", why));
    }
}
