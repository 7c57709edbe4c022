package dev.switchback.protocol;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Blocking JSON calls to one of several equal nodes. It stays with a node that answers, and goes round the others once
 * when that one fails, so every request sent through it must be safe to repeat.
 */
public final class ApiClient {
    /** The code of a 503 for a node that is there, and whose certificate or protocol will not do. */
    public static final String TLS_FAILED = "tls_failed";

    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private final List<URI> nodes;
    private final String token;
    private final @Nullable SSLSocketFactory tls;
    private volatile int preferred;

    public ApiClient(List<URI> nodes, String token) {
        this(nodes, token, null);
    }

    /** Without {@code tls}, an https node must have a certificate that the JVM trusts. */
    public ApiClient(List<URI> nodes, String token, @Nullable SSLSocketFactory tls) {
        this.tls = tls;
        this.nodes = List.copyOf(nodes);
        this.token = token;
    }

    public <T> T get(String path, Class<T> reply, Duration timeout) {
        return Json.read(call(path, null, timeout), reply);
    }

    public <T> T post(String path, Object body, Class<T> reply, Duration timeout) {
        return Json.read(call(path, Json.bytes(body), timeout), reply);
    }

    /** Fails unless a node says that it is serving. */
    public void requireReady(Duration timeout) {
        call("/readyz", null, timeout);
    }

    /** Fails with the node's own problem; with 503 if no node took the request; with 504 if one may have. */
    private byte[] call(String path, byte @Nullable [] body, Duration timeout) {
        Problem failure = Problem.of(503, "unreachable", "no answer from " + nodes);
        int first = preferred;
        for (int tried = 0; tried < nodes.size(); tried++) {
            int index = (first + tried) % nodes.size();
            HttpURLConnection connection;
            try {
                connection = connect(nodes.get(index).resolve(path), body, timeout);
            } catch (IOException notSent) {
                if (notSent instanceof SSLException && failure.code().equals("unreachable")) {
                    failure = Problem.of(
                            503, TLS_FAILED, "TLS with " + nodes.get(index) + " failed: " + notSent.getMessage());
                }
                continue;
            }
            Problem problem;
            try {
                byte[] reply = exchange(connection, body);
                if (connection.getResponseCode() < 300) {
                    preferred = index;
                    return reply;
                }
                problem = problemIn(connection, reply);
            } catch (IOException lost) {
                // A GET changes nothing, so it has no outcome to be unsure of.
                String detail = "no reply from " + nodes.get(index) + ": " + lost.getMessage();
                problem =
                        body == null ? Problem.of(503, "no_reply", detail) : Problem.of(504, "outcome_unknown", detail);
            }
            if (problem.status() != 503 && problem.status() != 504) {
                throw new ProblemException(problem);
            }
            // One that says why outranks a later one that does not, unless that leaves the outcome in doubt.
            if (failure.status() != 504 && (failure.blockers().isEmpty() || problem.status() == 504)) {
                failure = problem;
            }
        }
        throw new ProblemException(failure);
    }

    /** Not java.net.http, whose start-up and selector thread add about half a second to every command. */
    private HttpURLConnection connect(URI uri, byte @Nullable [] body, Duration timeout) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (tls != null && connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls);
        }
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout((int) Math.max(1, timeout.toMillis()));
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setRequestProperty("Content-Type", "application/json");
        connection.setRequestProperty("Accept-Encoding", "gzip");
        if (body != null) {
            connection.setDoOutput(true);
            // Otherwise the JDK resends a POST whose reply was lost, and the second answer hides that the first may
            // have landed.
            connection.setFixedLengthStreamingMode(body.length);
        }
        connection.connect();
        return connection;
    }

    private static Problem problemIn(HttpURLConnection connection, byte[] reply) throws IOException {
        int status = connection.getResponseCode();
        // The JDK discards the body of a 401 to a POST.
        if (status == 401) {
            return Problem.of(status, "unauthorized", connection.getURL() + " does not accept the token");
        }
        return String.valueOf(connection.getContentType()).startsWith(Problem.MEDIA_TYPE)
                ? Json.read(reply, Problem.class)
                : Problem.of(status, "unexpected_reply", connection.getURL() + " answered " + status);
    }

    private static byte[] exchange(HttpURLConnection connection, byte @Nullable [] body) throws IOException {
        if (body != null) {
            try (OutputStream out = connection.getOutputStream()) {
                out.write(body);
            }
        }
        try (InputStream in =
                connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            if (in == null) {
                return new byte[0];
            }
            byte[] reply = in.readAllBytes();
            if (!"gzip".equals(connection.getContentEncoding())) {
                return reply;
            }
            try (InputStream unpacked = new GZIPInputStream(new ByteArrayInputStream(reply))) {
                return unpacked.readAllBytes();
            }
        }
    }
}
