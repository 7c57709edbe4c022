package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Planned;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An index that a team already has, as a plan's {@code existing} names it. */
final class Adoption {
    // The team goes on writing until the attach, with versions that count up or that follow a clock.
    private static final long LEAST_MARGIN = 1L << 32;
    private static final int MARGIN_SHARE = 1024;
    private static final long HIGHEST_ADOPTABLE = 1L << 62;

    private final Cluster cluster;
    private final IndexPlan plan;
    private final String name;
    private final JsonNode index;

    Adoption(Cluster cluster, IndexAdmin indexes, IndexPlan plan, String existing) {
        this.cluster = cluster;
        this.plan = plan;
        JsonNode found = existing.startsWith("_") ? Reply.JSON.createObjectNode() : indexes.describe(existing);
        List<String> names = List.copyOf(found.propertyNames());
        if (names.isEmpty()) {
            throw ProblemException.refused(
                    "no_such_index",
                    "the store " + plan.store() + " has no index or alias " + existing,
                    "correct 'existing'");
        }
        if (names.size() > 1) {
            throw new ProblemException(Problem.refused(List.of(severalIndexes(existing, names))));
        }
        this.name = names.getFirst();
        this.index = found.path(name);
    }

    static Blocker severalIndexes(String alias, List<String> names) {
        return Blocker.of(
                "alias_of_several",
                alias + " stands for " + String.join(", ", names) + ", and a layout is one index",
                "build a new index under another alias, or leave " + alias + " on one index");
    }

    String name() {
        return name;
    }

    JsonNode index() {
        return index;
    }

    void check(List<Blocker> blockers, List<String> notes) {
        blockers.addAll(Requirements.unmetBy(index, name));
        if (index.has("data_stream")) {
            blockers.add(Blocker.of(
                    "append_only",
                    name + " is part of a data stream, whose documents cannot change",
                    "build a new index"));
        }
        index.path("aliases").forEachEntry((alias, definition) -> checkAlias(alias, definition, blockers, notes));
        if (blockers.isEmpty() && hasRoutedDocuments()) {
            blockers.add(Blocker.of(
                    "routing_required",
                    "documents of " + name + " have a routing of their own, and ours are written by id alone",
                    "build a new index"));
        }
        notes.add("stop other writers of " + name + " before the start: what they write is a difference, and "
                + plan.alias() + " will refuse writes");
        notes.add("no rollback gives " + name + " its documents or their versions back: each is overwritten, at a"
                + " version above any that it has, so a writer that gives external versions would need a new index");
        notes.add("point clients that name " + name + " itself at " + plan.alias() + ": under its own name it shows"
                + " deleted documents, and once a rebuild is contracted it is closed");
    }

    private void checkAlias(String alias, JsonNode definition, List<Blocker> blockers, List<String> notes) {
        if (IndexAdmin.isOwnAlias(alias)) {
            blockers.add(Blocker.of(
                    "index_in_use",
                    name + " has the alias " + alias + ", so Switchback already keeps it",
                    "release that index first, or remove the alias if nothing uses it"));
        } else if (new AliasFit(cluster, alias, definition).hasRouting()) {
            blockers.add(Blocker.of(
                    "routing_required",
                    "the alias " + alias + " has a routing, and documents are written by id alone",
                    "take the routing off the alias, or build a new index"));
        } else if (!alias.equals(plan.alias())) {
            notes.add("the alias " + alias + " will hide deleted documents, and follow each switch");
        }
        if (!TombstoneDocuments.usersPart(definition.path("filter")).isMissingNode()) {
            notes.add("the alias " + alias
                    + " keeps its filter, but searches through a router, verification and repair cover all of " + name);
        }
    }

    private boolean hasRoutedDocuments() {
        OpenSearchStore.refresh(cluster, name);
        ObjectNode routed = Reply.JSON.createObjectNode();
        routed.putObject("exists").put("field", "_routing");
        return AliasSearches.count(cluster, name, routed) > 0;
    }

    /**
     * What its documents hold.
     *
     * @param unmatchedFields those that the plan's documents would not keep
     */
    record Contents(long versionBase, Set<String> unmatchedFields) {}

    /** Reads every document, since OpenSearch can neither sort nor aggregate by version, and need not map what it stores. */
    Contents read(List<Document> sample, Planned planned) {
        long highest = 0;
        StoredFields fields = new StoredFields(sample);
        ObjectNode search = Reply.JSON
                .createObjectNode()
                .put("size", IndexShards.of(cluster, name).pageSize());
        try (Scroll scroll = new Scroll(cluster, name, "", search)) {
            for (List<Hit> hits = scroll.next(); !hits.isEmpty(); hits = scroll.next()) {
                for (Hit hit : hits) {
                    highest = Math.max(highest, hit.version());
                }
                List<String> ids = hits.stream().map(Hit::id).toList();
                cluster.onAny(node -> {
                    MultiGet.forEach(node, name, ids, fields::compare);
                    return true;
                });
            }
        }
        return new Contents(versionBaseAbove(highest), fields.unmatched(planned));
    }

    private long versionBaseAbove(long highest) {
        if (highest > HIGHEST_ADOPTABLE) {
            throw ProblemException.refused(
                    "versions_too_high",
                    "a document of " + name + " has the version " + highest + ", which leaves no room for ours",
                    "build a new index");
        }
        return highest + Math.max(LEAST_MARGIN, highest / MARGIN_SHARE);
    }
}
