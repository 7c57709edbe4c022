package dev.switchback.stores.opensearch;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Stands in front of the test's server: for the security plugin that it lacks, and for faults that it has too rarely. */
final class Proxy implements AutoCloseable {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final String KEY_PASSWORD = "for-this-test";

    /** Answers a request, given the means to ask the real server. */
    interface Rule {
        Reply answer(HttpExchange request, String body, Function<String, Reply> forward);
    }

    private final HttpServer server;

    private Proxy(HttpServer server, Cluster real, Rule rule) {
        this.server = server;
        server.createContext("/", exchange -> {
            try (exchange) {
                Reply reply = rule.answer(
                        exchange,
                        new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8),
                        body -> real.send(Call.of(
                                exchange.getRequestMethod(),
                                exchange.getRequestURI().toString(),
                                body)));
                exchange.sendResponseHeaders(reply.status(), 0);
                exchange.getResponseBody().write(reply.body());
            }
        });
        server.start();
    }

    static Proxy plain(Cluster real, Rule rule) throws IOException {
        return new Proxy(HttpServer.create(ANY_PORT, 0), real, rule);
    }

    /** Wants TLS and a password. Its new certificate is for 127.0.0.1, and is left in {@code certificate}. */
    static Proxy guarded(Cluster real, Path certificate, String userAndPassword) throws Exception {
        Path keyFile = certificate.resolveSibling("keys.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-alias",
                        "test",
                        "-storepass",
                        KEY_PASSWORD,
                        "-keystore",
                        keyFile.toString())
                .start();
        keytool.waitFor();
        KeyStore keys = KeyStore.getInstance(keyFile.toFile(), KEY_PASSWORD.toCharArray());
        Files.writeString(
                certificate,
                "-----BEGIN CERTIFICATE-----\n"
                        + Base64.getMimeEncoder()
                                .encodeToString(keys.getCertificate("test").getEncoded())
                        + "\n-----END CERTIFICATE-----\n");
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(keys, KEY_PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create(ANY_PORT, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        String expected =
                "Basic " + Base64.getEncoder().encodeToString(userAndPassword.getBytes(StandardCharsets.UTF_8));
        return new Proxy(
                server,
                real,
                (request, body, forward) ->
                        expected.equals(request.getRequestHeaders().getFirst("Authorization"))
                                ? forward.apply(body)
                                : reply(401, "Unauthorized"));
    }

    static Reply reply(int status, String body) {
        return new Reply(status, body.getBytes(StandardCharsets.UTF_8));
    }

    int port() {
        return server.getAddress().getPort();
    }

    String url() {
        return "http://127.0.0.1:" + port();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
