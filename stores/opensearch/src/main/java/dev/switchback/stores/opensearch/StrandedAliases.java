package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.opensearch.IndexAdmin.Held;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The aliases, and the stable alias's filter, that could not follow to the serving layout. They are kept, and their searches fail. */
record StrandedAliases(Cluster cluster, IndexAdmin indexes, IndexLayout layout) {
    private static final String DROPPED = "-was-dropped";
    private static final String CODE = "alias_fails";
    private static final String DOUBTED_CODE = "aliases_unchecked";

    /** Those that the layout still has, before it is dropped. Their filters would be lost, and a write would make an index of their name. */
    void keep() {
        JsonNode index = indexes.describe(layout.concreteIndex()).path(layout.concreteIndex());
        Map<String, JsonNode> stranded = IndexAdmin.teamsAliases(layout.plan().index(), index);
        if (stranded.isEmpty() || !IndexAdmin.isOurs(layout, index)) {
            return;
        }
        ObjectNode aliases = Reply.JSON.createObjectNode();
        // An alias may have only one index to write to, and still has the layout.
        stranded.forEach((alias, definition) -> aliases.set(
                alias,
                BlockingFilter.SHUT.liftedFrom(definition).asObject().deepCopy().without(IndexAdmin.WRITABLE)));
        try {
            new ClosedIndex(cluster, indexes, IndexAdmin.ownAlias(layout) + DROPPED).give(aliases, index);
        } catch (StoreException e) {
            if (!ClosedIndex.wasRefused(e)) {
                throw e;
            }
            veilOn(
                    serving()
                            .orElseThrow(() -> ProblemException.refused(
                                    AliasCodes.DOES_NOT_FIT,
                                    "the aliases " + String.join(", ", stranded.keySet()) + " cannot leave "
                                            + layout.concreteIndex() + ", and no index can be made to keep them: "
                                            + e.getMessage(),
                                    "remove them")),
                    stranded);
        }
    }

    private Optional<Held> serving() {
        return indexes.layouts(layout.plan().index()).stream()
                .filter(held -> held.id() != layout.id().value()
                        && held.has(layout.plan().alias()))
                .findFirst();
    }

    /** A full cluster makes no index, and dropping the layout is what gives it room. */
    private void veilOn(Held serving, Map<String, JsonNode> stranded) {
        ArrayNode actions = Reply.JSON.createArrayNode();
        stranded.forEach((alias, definition) -> IndexAdmin.add(
                actions,
                serving.name(),
                alias,
                BlockingFilter.unsuited(layout.id().value())
                        .over(BlockingFilter.SHUT.liftedFrom(definition), cluster, serving.name())
                        .put(IndexAdmin.WRITABLE, false)
                        .retain("filter", "is_hidden", IndexAdmin.WRITABLE)));
        indexes.applyDespiteBlocks(actions, List.of(serving));
    }

    /** Names some, for the layout that serves. */
    Optional<Blocker> notice() {
        JsonNode index = indexes.describe(layout.concreteIndex()).path(layout.concreteIndex());
        return IndexAdmin.teamsAliases(layout.plan().index(), index).entrySet().stream()
                .flatMap(alias -> veiled(alias.getKey(), alias.getValue()).stream())
                .findFirst()
                .or(() -> AliasVersions.doubtAbout(layout.concreteIndex(), IndexAdmin.ownAlias(layout), index)
                        .map(doubt -> Blocker.of(DOUBTED_CODE, doubt.message(), doubt.next())))
                .or(this::ofDroppedLayouts);
    }

    private Optional<Blocker> veiled(String alias, JsonNode definition) {
        return BlockingFilter.unsuitedFilterIn(definition)
                .map(filter -> Blocker.of(
                        CODE,
                        "the alias " + alias + " shows nothing, because its filter does not suit "
                                + layout.concreteIndex() + ": " + filter,
                        "give the alias another filter"
                                + (alias.equals(layout.plan().alias()) ? ", or cut over again" : ", or remove it")));
    }

    private Optional<Blocker> ofDroppedLayouts() {
        String prefix = IndexAdmin.ownAlias(layout.plan().index()) + "-";
        return indexes.describe(prefix + "*" + DROPPED)
                .propertyStream()
                .filter(keeper -> keeper.getKey().substring(prefix.length()).matches("\\d+" + DROPPED)
                        && !keeper.getValue().path("aliases").isEmpty())
                .findFirst()
                .map(keeper -> Blocker.of(
                        CODE,
                        "searches fail through aliases that could not leave a dropped layout: "
                                + String.join(
                                        ", ",
                                        new TreeSet<>(keeper.getValue()
                                                .path("aliases")
                                                .propertyNames())),
                        "read their filters from the index " + keeper.getKey() + ", delete that, and make them anew"));
    }
}
