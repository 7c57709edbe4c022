package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes searches through a layout's aliases fail, by giving each of them a second index that is empty and closed.
 * The layout is not touched, so deleting that index undoes it all.
 */
record AliasShutter(Cluster cluster, Indexes indexes, String index) {

    /** To be called again and again, since an alias may be added, or the index opened, meanwhile. */
    void shut(IndexLayout layout) {
        JsonNode shutter = indexes.describe(name()).path(name());
        ObjectNode aliases = Reply.JSON.createObjectNode();
        JsonNode found = indexes.describe(layout.concreteIndex()).path(layout.concreteIndex());
        found.path("aliases").forEachEntry((alias, definition) -> {
            if (!alias.startsWith(Indexes.ownAlias(layout))
                    && !shutter.path("aliases").has(alias)) {
                // All the indexes of an alias must agree on that.
                aliases.set(alias, definition.asObject().deepCopy().retain("is_hidden"));
            }
        });
        if (!shutter.isMissingNode()) {
            ArrayNode actions = Reply.JSON.createArrayNode();
            aliases.forEachEntry((alias, definition) -> Indexes.add(actions, name(), alias, definition.asObject()));
            indexes.apply(actions);
        } else if (aliases.isEmpty()) {
            return;
        } else {
            make(aliases);
        }
        if (!Indexes.isClosed(shutter)) {
            indexes.close(name());
        }
    }

    private void make(ObjectNode aliases) {
        ObjectNode body = Reply.JSON.createObjectNode().set("aliases", aliases);
        // Hidden, or it would fail a search of all the cluster's indexes too. OpenSearch soon lifts a read block, which
        // therefore only stands in until the index is closed.
        body.putObject("settings")
                .put("index.hidden", true)
                .put("index.blocks.read", true)
                .put("index.number_of_shards", 1)
                .put("index.number_of_replicas", 0);
        cluster.send(Call.of("PUT", Call.path(name(), "?timeout=5s"), body.toString()))
                .requireAcknowledged();
    }

    void open() {
        if (!indexes.describe(name()).isEmpty()) {
            indexes.remove(name());
        }
    }

    /** The error that a client gets names it. */
    String name() {
        return Indexes.ownAlias(index + "-is-suspended");
    }
}
