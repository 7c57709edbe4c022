package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes searches through a layout's aliases fail, by giving each of them a second index that is empty and refuses reads.
 * The layout is not touched, so deleting that index undoes it all.
 */
record AliasShutter(Cluster cluster, Indexes indexes, String index) {

    void shut(IndexLayout layout) {
        if (!indexes.describe(name()).isEmpty()) {
            return;
        }
        ObjectNode body = Reply.JSON.createObjectNode();
        // Hidden, or it would fail a search of all the cluster's indexes too.
        body.putObject("settings")
                .put("index.hidden", true)
                .put("index.blocks.read", true)
                .put("index.number_of_shards", 1)
                .put("index.number_of_replicas", 0);
        ObjectNode aliases = body.putObject("aliases");
        JsonNode found = indexes.describe(layout.concreteIndex()).path(layout.concreteIndex());
        found.path("aliases").forEachEntry((alias, definition) -> {
            if (!alias.startsWith(Indexes.ownAlias(layout))) {
                // All the indexes of an alias must agree on that.
                aliases.set(alias, definition.asObject().deepCopy().retain("is_hidden"));
            }
        });
        if (!aliases.isEmpty()) {
            cluster.send(Call.of("PUT", Call.path(name(), "?wait_for_active_shards=0"), body.toString()))
                    .requireAcknowledged();
        }
    }

    void open() {
        if (!indexes.describe(name()).isEmpty()) {
            indexes.remove(name());
        }
    }

    /** The error that a client gets names it. */
    private String name() {
        return Indexes.ownAlias(index + "-is-suspended");
    }
}
