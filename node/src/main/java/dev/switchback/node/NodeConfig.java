package dev.switchback.node;

import dev.switchback.protocol.ApiClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that every node has.
 *
 * @param name stays the same across restarts
 * @param listen {@code https://host:port}, or {@code http://} without {@code tls}, which is also the address that the node tells others
 * @param controllers the HTTP addresses of all controllers
 * @param token the cluster's own, which this node accepts and presents to others
 * @param secondToken accepted too, while the cluster's token is being changed
 * @param data where a router or an agent keeps its {@link LastKnown}
 */
public record NodeConfig(
        String name,
        URI listen,
        List<URI> controllers,
        String token,
        @Nullable String secondToken,
        @Nullable NodeTls tls,
        @Nullable Path data) {

    public NodeConfig(String name, URI listen, List<URI> controllers, String token) {
        this(name, listen, controllers, token, null, null, null);
    }

    /** For this node's calls to others. */
    public ApiClient client(List<URI> nodes) {
        return new ApiClient(nodes, token, tls == null ? null : tls.sockets());
    }

    /** From now on this node has no dealings with a peer whose certificate has one of these keys. */
    public void refuseKeys(List<String> revoked) {
        if (tls != null) {
            tls.peers().revoke(revoked);
        }
    }

    @Override
    public String toString() {
        return name + " at " + listen;
    }
}
