package dev.switchback.protocol.routing;

import java.time.Duration;
import java.util.Set;

/** Sessions of stores that the SQL port has opened. Each is named by its process id, a space, and when its server started. */
public record PortBackends(Set<String> names) {
    /** A router answers with all of its own. */
    public static final String OF_A_ROUTER = "/v1/port/backends";

    /** A controller takes some, and answers with those that no router has claimed. */
    public static final String UNCLAIMED = "/v1/agents/unclaimed";

    public static final PortBackends NONE = new PortBackends(Set.of());
    public static final Duration CLAIM_WITHIN = Duration.ofSeconds(2);
}
