package dev.switchback.node;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a request proves about its sender. Each kind of node decides from this whom it lets in. */
public final class Door {
    private static final String SCHEME = "Bearer ";

    private final List<byte[]> clusterTokens;
    private final @Nullable NodeTls tls;

    Door(NodeConfig config) {
        clusterTokens = Stream.concat(Stream.of(config.token()), Stream.ofNullable(config.secondToken()))
                .map(token -> token.getBytes(StandardCharsets.UTF_8))
                .toList();
        tls = config.tls();
    }

    /** Empty if the request has none. */
    public static String secretOf(HttpServerRequest request) {
        String header = Objects.requireNonNullElse(request.getHeader(HttpHeaders.AUTHORIZATION), "");
        return header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? header.substring(SCHEME.length()).strip()
                : "";
    }

    public boolean isClusterToken(String secret) {
        byte[] presented = secret.getBytes(StandardCharsets.UTF_8);
        for (byte[] token : clusterTokens) {
            if (MessageDigest.isEqual(presented, token)) {
                return true;
            }
        }
        return false;
    }

    /** A handler that lets in only other nodes: the cluster's token and, with TLS, a certificate of its authority. */
    public void nodesOnly(RoutingContext context) {
        if (!isClusterToken(secretOf(context.request()))) {
            throw unauthorized();
        }
        if (tls != null && !tls.peers().knows(context.request().connection())) {
            throw new ProblemException(403, "not_a_node", "only a node, with its certificate, may call this path");
        }
        context.next();
    }

    /** Whether this node's own certificate has that key. */
    public boolean shows(String key) {
        return tls != null && tls.ownKey().equals(key);
    }

    void watch(HttpConnection connection) {
        if (tls != null) {
            tls.peers().watch(connection);
        }
    }

    /** Fails with a 401 if there is no such token, and with a 403 if it lacks the role. */
    public static void require(@Nullable Token token, Role role) {
        if (token == null) {
            throw unauthorized();
        }
        if (!token.has(role)) {
            throw new ProblemException(
                    403, "forbidden", "this needs the role " + role.label() + ", which " + token.name() + " lacks");
        }
    }

    public static ProblemException unauthorized() {
        return new ProblemException(401, "unauthorized", "send a valid token as 'Authorization: Bearer TOKEN'");
    }
}
