package dev.switchback.controller.observe;

import dev.switchback.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where steps and blockers are announced. A chat service's URL is a secret, so no message ever holds it. */
public final class Webhook {
    private static final Duration REPLY_WAIT = Duration.ofSeconds(10);
    private static final Pattern LOOPBACK =
            Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]", Pattern.CASE_INSENSITIVE);
    private static final Pattern TOKEN = Pattern.compile("\\p{Graph}+");

    private final URI url;
    private final @Nullable String token;

    private Webhook(URI url, @Nullable String token) {
        this.url = url;
        this.token = token;
    }

    /** From a file's text: the URL and, on a second line, a bearer token if the receiver wants one. */
    public static Webhook parse(String text) {
        List<String> lines = text.replace("\uFEFF", "")
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        require(lines.size() == 1 || lines.size() == 2, "must hold a URL, and may hold a token on a second line");
        URI url;
        try {
            url = HttpRequest.newBuilder(URI.create(lines.getFirst())).build().uri();
        } catch (IllegalArgumentException _) {
            throw new IllegalArgumentException("must begin with a URL, such as https://example.com/hook");
        }
        require(
                url.getScheme().equalsIgnoreCase("https")
                        || LOOPBACK.matcher(url.getHost()).matches(),
                "must have an https URL, unless the receiver is on loopback");
        require(url.getUserInfo() == null, "must have no password in its URL; a token goes on the second line");
        String token = lines.size() == 2 ? lines.getLast() : null;
        require(token == null || TOKEN.matcher(token).matches(), "must have only the token on its second line");
        return new Webhook(url, token);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** Returns why it was not acknowledged, if it was not. */
    Optional<String> post(HttpClient client, Notice notice) throws InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.bytes(notice)));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        CompletableFuture<HttpResponse<Void>> reply =
                client.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
        try {
            int status = reply.get(REPLY_WAIT.toSeconds(), TimeUnit.SECONDS).statusCode();
            return status / 100 == 2 ? Optional.empty() : Optional.of("it answered " + status);
        } catch (TimeoutException _) {
            return Optional.of("it did not answer in " + REPLY_WAIT.toSeconds() + " s");
        } catch (ExecutionException failure) {
            return Optional.of(
                    failure.getCause() instanceof IOException cause
                            ? cause.getClass().getSimpleName()
                            : "the request failed");
        } finally {
            reply.cancel(true);
        }
    }
}
