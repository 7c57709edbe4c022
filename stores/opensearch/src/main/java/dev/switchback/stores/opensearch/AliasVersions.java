package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.stores.opensearch.IndexAdmin.Held;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Tells whether a switch may have overwritten somebody's change of an alias. OpenSearch cannot change one on condition that it is as it
 * was read, but counts the calls that have changed an index's aliases.
 *
 * @param before those counts by index, from before the aliases were read. None if our user may not read the cluster's state.
 */
record AliasVersions(Cluster cluster, String index, JsonNode before) {
    /** Follows our own alias in the name of one that stays until an operator has looked. */
    static final String DOUBTED = ".aliases-unchecked";

    static AliasVersions read(Cluster cluster, String index) {
        Reply state = cluster.send(Call.get("/_cluster/state/metadata/" + Call.text(IndexAdmin.ownAlias(index) + "-*")
                + "?filter_path=metadata.indices.*.aliases_version"));
        return new AliasVersions(
                cluster,
                index,
                state.status() == 403 ? Reply.JSON.missingNode() : state.json().at("/metadata/indices"));
    }

    /** Whether a layout has had a change beside these actions that no other alias shows. */
    boolean haveSurplus(ArrayNode actions, List<Held> asRead, IndexAdmin indexes) {
        JsonNode after = read(cluster, index).before();
        List<Held> now = indexes.layouts(index);
        return asRead.stream().anyMatch(layout -> {
            Set<String> written = actions.valueStream()
                    .flatMap(JsonNode::valueStream)
                    .filter(action -> action.path("index").asString().equals(layout.name()))
                    .map(action -> action.path("alias").asString())
                    .collect(Collectors.toSet());
            long calls = countIn(after, layout) - countIn(before, layout);
            return written.stream().anyMatch(IndexAdmin.teamsAliases(index, layout.index())::containsKey)
                    && calls
                            > 1
                                    + changedAliases(layout, now)
                                            .filter(alias -> !written.contains(alias))
                                            .count();
        });
    }

    private static long countIn(JsonNode counts, Held layout) {
        return counts.path(layout.name()).path("aliases_version").asLong(0);
    }

    private static Stream<String> changedAliases(Held layout, List<Held> now) {
        JsonNode was = layout.index().path("aliases");
        return now.stream().filter(each -> each.name().equals(layout.name())).flatMap(each -> {
            JsonNode is = each.index().path("aliases");
            Set<String> names = new HashSet<>(was.propertyNames());
            names.addAll(is.propertyNames());
            return names.stream().filter(alias -> !was.path(alias).equals(is.path(alias)));
        });
    }

    /** @param index the layout's, as {@link IndexAdmin#describe} gives it */
    static Optional<Blocker> doubtAbout(String name, String ownAlias, JsonNode index) {
        return index.path("aliases").has(ownAlias + DOUBTED) ? Optional.of(doubt(name, ownAlias)) : Optional.empty();
    }

    static Blocker doubt(String name, String ownAlias) {
        return Blocker.of(
                AliasCodes.CHANGED_IN_SWITCH,
                "somebody changed an alias while the aliases moved to " + name
                        + ", and that change may have been overwritten",
                "read GET /" + name + "/_alias, and make any missing change again; then DELETE /" + name + "/_alias/"
                        + ownAlias + DOUBTED);
    }
}
