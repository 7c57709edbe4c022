package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes searches through a layout's aliases fail, by giving each of them a {@link DeadEnd} as a second index.
 * The layout is not touched, so deleting that index undoes it all.
 */
record AliasShutter(Cluster cluster, Indexes indexes, String index) {

    /** To be called again and again, since an alias may be added, or the index opened, meanwhile. */
    void shut(IndexLayout layout) {
        ObjectNode aliases = Reply.JSON.createObjectNode();
        aliasesOf(layout).forEachEntry((alias, definition) -> {
            if (!alias.startsWith(Indexes.ownAlias(layout))) {
                // All the indexes of an alias must agree on that.
                aliases.set(alias, definition.asObject().deepCopy().retain("is_hidden"));
            }
        });
        new DeadEnd(cluster, indexes, name()).give(aliases, Reply.JSON.missingNode());
    }

    /** False if they stay shut, because they would lead to another layout. */
    boolean openOnto(IndexLayout layout) {
        if (!isShut()) {
            return true;
        }
        boolean leadThere = aliasesOf(layout).has(layout.plan().alias());
        if (leadThere) {
            indexes.remove(name());
        }
        return leadThere;
    }

    void open() {
        if (isShut()) {
            indexes.remove(name());
        }
    }

    private boolean isShut() {
        return !indexes.describe(name()).isEmpty();
    }

    private JsonNode aliasesOf(IndexLayout layout) {
        return indexes.describe(layout.concreteIndex())
                .path(layout.concreteIndex())
                .path("aliases");
    }

    /** The indexes that the alias stands for, this one aside. */
    List<String> holdersOf(String alias) {
        return indexes.describe(alias).propertyNames().stream()
                .filter(holder -> !holder.equals(name()))
                .toList();
    }

    /** The error that a client gets names it. */
    private String name() {
        return Indexes.ownAlias(index + "-is-suspended");
    }
}
