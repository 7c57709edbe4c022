package dev.switchback.protocol.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a router needs of an index. It holds no route, because the agent reads the search fence.
 *
 * @param agents the URLs of the agents that can serve its searches, best first
 * @param dataset whose records it holds. An earlier release gives none.
 */
public record IndexRoutes(List<String> agents, @Nullable String dataset) {
    public IndexRoutes(List<String> agents) {
        this(agents, null);
    }
}
