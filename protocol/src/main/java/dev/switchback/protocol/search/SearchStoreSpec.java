package dev.switchback.protocol.search;

import java.util.List;

/**
 * An OpenSearch cluster. Its password, and the certificates that it is trusted by, stay with the agents.
 *
 * @param urls of some of its nodes, each {@code http(s)://[USER@]HOST:PORT}
 * @param behindBalancer the operator accepts that two calls to one URL may reach different nodes
 */
public record SearchStoreSpec(String name, List<String> urls, boolean behindBalancer) {
    public SearchStoreSpec(String name, List<String> urls) {
        this(name, urls, false);
    }
}
