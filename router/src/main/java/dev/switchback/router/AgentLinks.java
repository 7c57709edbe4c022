package dev.switchback.router;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.data.ChannelFormat;
import io.micrometer.core.instrument.Counter;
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

    private final Shared shared;
    private final Limits limits;
    private final Map<String, AgentLink> links = new HashMap<>();

    /**
     * @param http1 only opens channels
     * @param suspicions fall due when a reply is so late that its agent is probed
     */
    record Shared(
            Vertx vertx,
            ChannelFormat format,
            HttpClient http2,
            HttpClient http1,
            String authorization,
            Deadlines suspicions,
            Counter callsOnChannels) {}

    AgentLinks(NodeServer server, NodeConfig config, Limits limits, ChannelFormat format) {
        Vertx vertx = server.vertx();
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
        this.shared = new Shared(
                vertx,
                format,
                vertx.createHttpClient(options),
                vertx.createHttpClient(new HttpClientOptions(options).setProtocolVersion(HttpVersion.HTTP_1_1)),
                "Bearer " + config.token(),
                new Deadlines(vertx, limits.suspectAfter()),
                server.metrics().counter("switchback.router.channel.calls"));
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

    AgentLink link(String url) {
        return links.computeIfAbsent(url, _ -> new AgentLink(shared, URI.create(url), limits));
    }
}
