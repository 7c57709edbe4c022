package dev.switchback.stores.opensearch;

import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Stands in for an alias's filter, and shows no document. It keeps that filter as its query's name, so that the alias
 * alone says how to undo it.
 *
 * @param tag tells our reasons for one apart
 * @param message the error of a search that would have found something
 */
record BlockingFilter(String tag, String message) {
    private static final String NAME = "_name";
    private static final String UNSUITED = "switchback-unsuited-";

    static final BlockingFilter SHUT =
            new BlockingFilter("switchback-shut:", "this index is suspended, or is catching up");

    /** On a filter that suits only the layout with this id. */
    static BlockingFilter unsuited(long writtenFor) {
        return new BlockingFilter(
                UNSUITED + writtenFor + ":", "the filter of this alias does not suit the layout that serves");
    }

    /** The filter that an {@link #unsuited} one keeps, if this definition has such a veil. */
    static Optional<String> unsuitedFilterIn(JsonNode definition) {
        return nameIn(definition)
                .filter(name -> name.startsWith(UNSUITED))
                .map(name -> name.substring(name.indexOf(':') + 1));
    }

    boolean covers(JsonNode definition) {
        return nameIn(definition).filter(name -> name.startsWith(tag)).isPresent();
    }

    /** The definition with this veil. Where the cluster forbids scripts, searches find nothing instead of failing. */
    ObjectNode over(JsonNode definition, Cluster cluster, String index) {
        ObjectNode query = Reply.JSON.createObjectNode();
        ObjectNode clause =
                query.putObject("script").put("script", "throw new IllegalArgumentException('" + message + "')");
        Reply judged = cluster.send(Call.post(
                Call.path(index, "/_validate/query"),
                Reply.JSON.createObjectNode().set("query", query)));
        if (judged.status() != 200 || !judged.json().path("valid").asBoolean(false)) {
            clause = query.removeAll().putObject("match_none");
        }
        clause.put(NAME, tag + TombstoneDocuments.usersPart(definition.path("filter")));
        return IndexAdmin.hiding(definition.asObject().deepCopy().set("filter", query));
    }

    /** The definition as it was before this veil, if it has it. */
    JsonNode liftedFrom(JsonNode definition) {
        if (!covers(definition)) {
            return definition;
        }
        String kept = nameIn(definition).orElseThrow().substring(tag.length());
        ObjectNode lifted = definition.asObject().deepCopy();
        return IndexAdmin.hiding(
                kept.isEmpty() ? lifted.without("filter") : lifted.set("filter", IndexAdmin.object(kept)));
    }

    private static Optional<String> nameIn(JsonNode definition) {
        return TombstoneDocuments.usersPart(definition.path("filter"))
                .valueStream()
                .flatMap(clause -> clause.path(NAME).stringValueOpt().stream())
                .findFirst();
    }
}
