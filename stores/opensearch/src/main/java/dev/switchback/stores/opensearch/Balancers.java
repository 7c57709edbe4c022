package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.StoreException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@link Primaries} needs two calls to one URL to reach one node. That is certain only of a node's own address. */
record Balancers(Cluster cluster) {
    Optional<Blocker> undeclared() {
        if (cluster.isBehindBalancer()) {
            return Optional.empty();
        }
        Reply reply = cluster.send(Call.get("/_nodes/http?filter_path=_nodes.total,nodes.*.http"));
        JsonNode nodes = reply.status() == 403 ? Reply.JSON.missingNode() : reply.json();
        List<URI> own = nodes.path("nodes")
                .valueStream()
                .flatMap(Balancers::addressesOf)
                .toList();
        return cluster.nodes().stream()
                .filter(node -> nodes.at("/_nodes/total").asInt(0) != 1
                        && own.stream().noneMatch(address -> isSame(address, node.url()))
                        && answers(node))
                .findFirst()
                .map(node -> Blocker.of(
                        "behind_balancer",
                        node.url() + " is no node's own address that we can see, and behind a balancer a change of"
                                + " primary can be missed, so that searches show old documents",
                        "list the nodes' own addresses, and give the user cluster:monitor/nodes/info; or accept that,"
                                + " with behind_balancer: true in the store's definition"));
    }

    /** A published address may begin with a host's name and a slash. */
    private static Stream<URI> addressesOf(JsonNode node) {
        return Stream.concat(
                        Stream.of(node.at("/http/publish_address")),
                        node.at("/http/bound_address").valueStream())
                .filter(JsonNode::isString)
                .map(address -> URI.create("http://" + address.asString().replaceFirst(".*/", "")));
    }

    /** A name with several addresses is a balancer too. */
    private static boolean isSame(URI address, URI url) {
        int port = url.getPort() > 0 ? url.getPort() : url.getScheme().equals("https") ? 443 : 80;
        try {
            InetAddress own = InetAddress.getByName(address.getHost());
            List<InetAddress> named = Stream.of(InetAddress.getAllByName(url.getHost()))
                    .filter(own.getClass()::isInstance)
                    .distinct()
                    .toList();
            return port == address.getPort()
                    && (named.equals(List.of(own))
                            || (own.isAnyLocalAddress()
                                    && InetAddress.getByName(url.getHost()).isLoopbackAddress()));
        } catch (UnknownHostException unknown) {
            return false;
        }
    }

    /** The cluster does not list a node that is down. */
    private static boolean answers(Node node) {
        try {
            node.send(Call.get("/"));
            return true;
        } catch (StoreException down) {
            return false;
        }
    }
}
