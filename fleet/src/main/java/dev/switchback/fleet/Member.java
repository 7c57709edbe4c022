package dev.switchback.fleet;

import java.util.List;
import java.util.Locale;

/**
 * A process that the fleet should have.
 *
 * @param ports the one for clients, and for a controller or a search node also the one for its peers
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

    String peerAddress() {
        return HOST + ":" + ports.get(1);
    }
}
