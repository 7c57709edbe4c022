package dev.switchback.protocol.search;

import java.util.List;

/**
 * What a router needs of an index. It holds no route, because the agent reads the search fence.
 *
 * @param agents the URLs of the agents that can serve its searches, best first
 */
public record IndexRoutes(List<String> agents) {}
