package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.opensearch.IndexAdmin.Held;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes searches through a layout's aliases fail, by giving each of them a {@link ClosedIndex} as a second index.
 * The layout is not touched, so deleting that index undoes it all. Only on a cluster that makes no index, as when
 * its disks are full, does each alias get a {@link BlockingFilter}.
 */
record AliasShutter(Cluster cluster, IndexAdmin indexes, String index) {

    /** To be called again and again, since an alias may be added, or the index opened, meanwhile. */
    void shut(IndexLayout layout) {
        shut(layout, describe(layout), new ClosedIndex(cluster, indexes, name()));
    }

    /** A layout that does not serve has a dead end of its own, since the two are suspended and resumed apart. */
    void shutSide(IndexLayout layout) {
        Held held = describe(layout);
        ClosedIndex closedIndex = sideOf(layout);
        closedIndex.keepOnly(aliasesOf(held).keySet());
        if (!held.has(layout.plan().alias())) {
            shut(layout, held, closedIndex);
        }
    }

    void openSide(IndexLayout layout) {
        removeSide(layout);
        Held held = describe(layout);
        if (!held.has(layout.plan().alias())) {
            redefine(held, BlockingFilter.SHUT::liftedFrom);
        }
    }

    void removeSide(IndexLayout layout) {
        sideOf(layout).remove();
    }

    private ClosedIndex sideOf(IndexLayout layout) {
        return new ClosedIndex(cluster, indexes, IndexAdmin.ownAlias(layout) + ".is-suspended");
    }

    private void shut(IndexLayout layout, Held held, ClosedIndex closedIndex) {
        ObjectNode aliases = Reply.JSON.createObjectNode();
        // All the indexes of an alias must agree on that.
        aliasesOf(held)
                .forEach((alias, definition) ->
                        aliases.set(alias, definition.asObject().deepCopy().retain("is_hidden")));
        try {
            closedIndex.give(aliases, Reply.JSON.missingNode());
        } catch (StoreException e) {
            if (!ClosedIndex.wasRefused(e)) {
                throw e;
            }
            redefine(
                    describe(layout),
                    definition -> BlockingFilter.SHUT.covers(definition)
                            ? definition
                            : BlockingFilter.SHUT.over(definition, cluster, layout.concreteIndex()));
        }
    }

    /** False if they stay shut, because they would lead to another layout. */
    boolean openOnto(IndexLayout layout) {
        Held held = describe(layout);
        boolean leadThere = held.has(layout.plan().alias());
        if (leadThere) {
            open(held);
        }
        return leadThere;
    }

    void open(IndexLayout layout) {
        open(describe(layout));
    }

    private void open(Held layout) {
        redefine(layout, BlockingFilter.SHUT::liftedFrom);
        new ClosedIndex(cluster, indexes, name()).remove();
    }

    private void redefine(Held layout, UnaryOperator<JsonNode> change) {
        ArrayNode actions = Reply.JSON.createArrayNode();
        aliasesOf(layout)
                .forEach((alias, definition) ->
                        IndexAdmin.replace(actions, layout.name(), alias, definition, change.apply(definition)));
        indexes.applyDespiteBlocks(actions, List.of(layout));
    }

    private Held describe(IndexLayout layout) {
        String name = layout.concreteIndex();
        return new Held(name, layout.id().value(), indexes.describe(name).path(name));
    }

    private Map<String, JsonNode> aliasesOf(Held layout) {
        return IndexAdmin.teamsAliases(index, layout.index());
    }

    /** The indexes that the alias stands for, this one aside. */
    List<String> holdersOf(String alias) {
        return indexes.describe(alias).propertyNames().stream()
                .filter(holder -> !holder.equals(name()))
                .toList();
    }

    /** The error that a client gets names it. */
    private String name() {
        return IndexAdmin.ownAlias(index + "-is-suspended");
    }
}
