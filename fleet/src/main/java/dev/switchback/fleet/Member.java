package dev.switchback.fleet;

import java.util.List;
import java.util.Locale;

/**
 * A process that the fleet should have.
 *
 * @param ports the one for clients, and then one for the peers of a controller or a search node, or for the SQL of a router
 */
record Member(String name, Role role, List<Integer> ports) {
    static final String HOST = "127.0.0.1";

    enum Role {
        CONTROLLER,
        POSTGRES,
        OPENSEARCH,
        AGENT,
        ROUTER;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    int port() {
        return ports.getFirst();
    }

    String httpUrl() {
        return "http://" + HOST + ":" + port();
    }

    /** A router that an earlier release made has none until it is next started. */
    boolean lacksSqlPort() {
        return role == Role.ROUTER && ports.size() == 1;
    }

    String secondAddress() {
        return HOST + ":" + ports.get(1);
    }
}
