package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.StoreException;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An empty, closed index. A search through any alias that it has fails, with an error that names it. */
record ClosedIndex(Cluster cluster, IndexAdmin indexes, String name) {

    /**
     * Gives it those of the aliases that it lacks. It is not made for none.
     *
     * @param like the index that their filters were written for, as {@link IndexAdmin#describe} gives it; or a missing node
     */
    void give(ObjectNode aliases, JsonNode like) {
        JsonNode found = indexes.describe(name).path(name);
        if (found.isMissingNode()) {
            if (aliases.isEmpty()) {
                return;
            }
            // OpenSearch fails on some filters for an index that is closed already.
            make(like.isMissingNode() ? Reply.JSON.createObjectNode() : aliases, like);
            found = indexes.describe(name).path(name);
        }
        // First, or the aliases would fail while it is being made, and answer again until it is closed.
        if (!IndexAdmin.isClosed(found)) {
            indexes.close(name);
        }
        ArrayNode actions = Reply.JSON.createArrayNode();
        aliases.remove(found.path("aliases").propertyNames())
                .forEachEntry((alias, definition) -> IndexAdmin.add(actions, name, alias, definition.asObject()));
        indexes.apply(actions);
    }

    void keepOnly(Set<String> aliases) {
        ArrayNode actions = Reply.JSON.createArrayNode();
        indexes.describe(name).path(name).path("aliases").propertyNames().stream()
                .filter(alias -> !aliases.contains(alias))
                .forEach(alias -> IndexAdmin.remove(actions, name, alias));
        indexes.apply(actions);
    }

    void remove() {
        if (!indexes.describe(name).isEmpty()) {
            indexes.remove(name);
        }
    }

    /** Whether the cluster has said that it will not make or change one. */
    static boolean wasRefused(StoreException failure) {
        return failure.kind() == StoreException.Kind.FAILED && !failure.code().equals(ErrorReply.INCOMPLETE);
    }

    private void make(ObjectNode aliases, JsonNode like) {
        ObjectNode body = Reply.JSON.createObjectNode().set("aliases", aliases);
        like.optional("mappings").ifPresent(mappings -> body.set("mappings", mappings));
        // Hidden, or it would fail a search of all the cluster's indexes too.
        body.set(
                "settings",
                IndexAdmin.contentSettings(like).put("index.hidden", true).put("index.number_of_shards", 1));
        cluster.send(Call.of("PUT", Call.path(name, "?timeout=5s"), body.toString()))
                .requireAcknowledged();
    }
}
