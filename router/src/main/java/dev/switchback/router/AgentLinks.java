package dev.switchback.router;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One event loop's links to the agents, each made when it is first needed. */
final class AgentLinks {
    private static final int HTTP2_WINDOW_BYTES = 1 << 20;

    private final Vertx vertx;
    private final HttpClient http;
    private final String token;
    private final Limits limits;
    private final Map<String, AgentLink> links = new HashMap<>();

    AgentLinks(NodeServer server, NodeConfig config, Limits limits) {
        this.vertx = server.vertx();
        this.token = config.token();
        this.limits = limits;
        HttpClientOptions options = new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2KeepAliveTimeout(0)
                .setConnectTimeout(Math.toIntExact(limits.readTimeout().toMillis()))
                .setHttp2ConnectionWindowSize(HTTP2_WINDOW_BYTES)
                .setInitialSettings(new Http2Settings().setInitialWindowSize(HTTP2_WINDOW_BYTES));
        if (config.tls() != null) {
            config.tls().secure(options);
        }
        this.http = vertx.createHttpClient(options);
    }

    /** The agent that is {@code skip} places down the list of those believed up, or of all if none is. */
    AgentLink choose(List<String> agents, int skip) {
        AgentLink best = link(agents.getFirst());
        if (skip == 0 && best.isBelievedUp()) {
            return best;
        }
        List<AgentLink> all = agents.stream().map(this::link).toList();
        List<AgentLink> up = all.stream().filter(AgentLink::isBelievedUp).toList();
        List<AgentLink> candidates = up.isEmpty() ? all : up;
        return candidates.get(skip % candidates.size());
    }

    private AgentLink link(String url) {
        return links.computeIfAbsent(url, _ -> new AgentLink(vertx, http, URI.create(url), token, limits));
    }
}
