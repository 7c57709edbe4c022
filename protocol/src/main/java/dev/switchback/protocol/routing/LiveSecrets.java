package dev.switchback.protocol.routing;

import java.util.Set;

/**
 * The hashes of the named tokens' secrets that work, by {@code GET} on {@link #PATH} of a controller. An agent passes the
 * question on, for a router that reaches no controller itself.
 *
 * @param revision of the {@link RoutingTable} that has them
 */
public record LiveSecrets(long revision, Set<String> hashes) {
    public static final String PATH = "/v1/routers/secrets";
}
