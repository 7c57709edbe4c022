package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore.KeptFilter;
import dev.switchback.stores.opensearch.IndexAdmin.Held;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps what clients reach an index by on its serving layout: the stable alias, each alias that its team has added, and
 * its default search pipeline. The cluster itself is the record of them, so one that is added later is found too.
 */
record UserAliases(Cluster cluster, IndexAdmin indexes, IndexPlan plan) {
    private static final String SEARCH_PIPELINE = "index.search.default_pipeline";

    static Blocker aliasIsIndex(String alias, String next) {
        return Blocker.of(
                AliasCodes.IS_INDEX, alias + " is a concrete index, so it cannot become the stable alias", next);
    }

    static Blocker aliasTaken(String alias, String holder, String next) {
        return Blocker.of(AliasCodes.TAKEN, "the alias " + alias + " already belongs to " + holder, next);
    }

    /**
     * In one step, from the layout that has the stable alias, and from older ones. An alias that only a newer layout has
     * was put there to try it.
     */
    boolean pointAt(IndexLayout layout, Epoch epoch, BooleanSupplier stillServing, KeptFilter kept) {
        AliasVersions versions = AliasVersions.read(cluster, plan.index());
        List<Held> layouts = layouts();
        if (!stillServing.getAsBoolean()) {
            return false;
        }
        Held target = find(layouts, layout).orElseThrow(() -> ErrorReply.missing(IndexAdmin.ownAlias(layout)));
        passOnPipeline(layouts);
        ArrayNode actions = Reply.JSON.createArrayNode();
        String marker = IndexAdmin.ownAlias(layout) + IndexAdmin.MARKER + epoch;
        moveMarker(actions, layouts, target, marker);
        if (serving(layouts).isEmpty()) {
            requireNameIsFree();
            place(actions, target, plan.alias(), lostStableAlias(kept, target));
        }
        serving(layouts)
                .map(held -> TombstoneDocuments.usersPart(BlockingFilter.SHUT
                        .liftedFrom(held.index().path("aliases").path(plan.alias()))
                        .path("filter")))
                .ifPresent(filter -> kept.keep(filter.isMissingNode() ? null : filter.toString()));
        List<Blocker> obstacles = new ArrayList<>();
        for (Held other : layouts) {
            boolean older = other.id() < target.id();
            if (!other.equals(target)) {
                List<Blocker> left = move(actions, other, target, older || other.has(plan.alias()));
                // Nothing may stop a rollback, and the layout that it leaves is still written.
                obstacles.addAll(older ? left : List.of());
            }
        }
        // Between switches they are rewritten only once they have settled.
        if (!target.has(marker)) {
            aliasesOf(target.index()).forEach((alias, definition) -> redefine(actions, target, alias, definition));
        }
        indexes.applyDespiteBlocks(actions, layouts);
        boolean isDoubted = target.has(ownAlias(target) + AliasVersions.DOUBTED);
        if (!actions.isEmpty() && versions.haveSurplus(actions, layouts, indexes)) {
            ArrayNode doubt = Reply.JSON.createArrayNode();
            addMarker(doubt, target, ownAlias(target) + AliasVersions.DOUBTED);
            indexes.applyDespiteBlocks(doubt, layouts);
            isDoubted = true;
        }
        // It keeps a cutover from ending. After a rollback it is only a notice.
        if (isDoubted && layouts.size() > 1 && layouts.stream().allMatch(other -> other.id() <= target.id())) {
            obstacles.add(AliasVersions.doubt(target.name(), ownAlias(target)));
        }
        if (!obstacles.isEmpty()) {
            throw new ProblemException(Problem.refused(obstacles));
        }
        return true;
    }

    /** Its filter may have been written for a layout that is gone. */
    private JsonNode lostStableAlias(KeptFilter kept, Held target) {
        ObjectNode lost = Reply.JSON.createObjectNode();
        kept.read().ifPresent(filter -> lost.set("filter", IndexAdmin.object(filter)));
        boolean refused = lost.has("filter")
                && BlockingFilter.unsuitedFilterIn(lost).isEmpty()
                && new AliasFit(cluster, plan.alias(), lost).isRefusedBy(target.name());
        return refused ? BlockingFilter.unsuited(0).over(lost, cluster, target.name()) : lost;
    }

    /** Each switch replaces the marker, also where the aliases stay. So a late call finds none to remove, and fails whole. */
    private void moveMarker(ArrayNode actions, List<Held> layouts, Held target, String marker) {
        for (Held each : layouts) {
            String prefix = ownAlias(each) + IndexAdmin.MARKER;
            each.index().path("aliases").propertyNames().stream()
                    .filter(alias -> alias.startsWith(prefix) && !alias.equals(marker))
                    .forEach(alias ->
                            IndexAdmin.remove(actions, each.name(), alias).put("must_exist", true));
        }
        addMarker(actions, target, marker);
    }

    private static void addMarker(ArrayNode actions, Held target, String marker) {
        if (!target.has(marker)) {
            IndexAdmin.add(
                    actions,
                    target.name(),
                    marker,
                    IndexAdmin.hiding(Reply.JSON.createObjectNode()).put(IndexAdmin.WRITABLE, false));
        }
    }

    /** For a layout that is about to be left. False if no other has the stable alias. */
    boolean handOver(IndexLayout leaving) {
        return handOver(leaving, this::serving);
    }

    /**
     * For one that is about to be dropped. It has the stable alias still, if the one that serves was down at the switch.
     * False if no layout is left to take its aliases.
     */
    boolean rescue(IndexLayout doomed) {
        return handOver(
                doomed,
                others -> serving(others)
                        .or(() -> others.stream()
                                .filter(other -> other.id() < doomed.id().value())
                                .max(Comparator.comparingLong(Held::id))));
    }

    private boolean handOver(IndexLayout leaving, Function<List<Held>, Optional<Held>> choice) {
        List<Held> layouts = layouts();
        long id = leaving.id().value();
        Optional<Held> successor =
                choice.apply(layouts.stream().filter(other -> other.id() != id).toList());
        ArrayNode actions = Reply.JSON.createArrayNode();
        // A snapshot that is restored under another name comes with the layout's aliases, ours included.
        find(layouts, leaving)
                .ifPresent(original -> layouts.stream()
                        .filter(other -> other.id() == id && !other.equals(original))
                        .forEach(copy -> move(actions, copy, original, false)));
        successor.ifPresent(to -> find(layouts, leaving).ifPresent(from -> move(actions, from, to, true)));
        indexes.applyDespiteBlocks(actions, layouts);
        return successor.isPresent();
    }

    void hideTombstones(IndexLayout layout, AliasSightings sightings) {
        String name = layout.concreteIndex();
        JsonNode index = cluster.send(Call.get(Call.path(IndexAdmin.ownAlias(layout), "/_alias")))
                .json()
                .path(name);
        boolean serves = index.path("aliases").propertyNames().stream()
                .anyMatch(alias -> alias.startsWith(IndexAdmin.ownAlias(layout) + IndexAdmin.MARKER));
        ArrayNode actions = Reply.JSON.createArrayNode();
        sightings
                .settled(aliasesOf(index))
                .forEach((alias, found) -> IndexAdmin.replace(
                        actions, name, alias, found, serves ? whileServing(alias, found) : IndexAdmin.hiding(found)));
        indexes.apply(actions);
    }

    /** To each newer layout that has none of its own, before its first search. An older one must answer as it did. */
    void passOnPipeline() {
        passOnPipeline(layouts());
    }

    /** In words, if the team has given this layout alone another pipeline than its plan did, or taken its pipeline away. */
    Optional<String> pipelineOnlyOf(Held layout, Held old) {
        Map<String, JsonNode> planned = new HashMap<>();
        ServingDefinition.addValues("", IndexAdmin.object(plan.settings()), planned);
        Optional<String> found = pipelineOf(layout.index());
        boolean isAsMade = planned.containsKey(SEARCH_PIPELINE)
                ? planned.get(SEARCH_PIPELINE).stringValueOpt().equals(found)
                : found.map(pipeline -> layout.has(copyMarker(layout, pipeline)))
                        .orElseGet(() -> layout.index().path("aliases").propertyNames().stream()
                                .noneMatch(alias -> alias.startsWith(ownAlias(layout) + IndexAdmin.COPIED)));
        return isAsMade || found.equals(pipelineOf(old.index()))
                ? Optional.empty()
                : Optional.of(SEARCH_PIPELINE + " (" + found.orElse("reset") + ")");
    }

    /** What would keep the serving layout's aliases from following it to such an index. */
    void rehearse(String scratch, JsonNode planned, List<Blocker> blockers, List<String> notes) {
        serving(layouts()).ifPresent(serving -> {
            openAliasesOf(serving).forEach((alias, definition) -> {
                new AliasFit(cluster, alias, definition)
                        .obstacle(serving.index(), scratch, planned, "the planned index")
                        .ifPresent(blockers::add);
                if (!alias.equals(plan.alias())) {
                    notes.add("the alias " + alias + " will follow each switch");
                }
            });
            pipelineOf(serving.index())
                    .filter(_ -> pipelineOf(planned).isEmpty())
                    .ifPresent(pipeline -> notes.add("the new layout will get the search pipeline " + pipeline + " of "
                            + serving.name() + ", unless the settings give " + SEARCH_PIPELINE));
        });
    }

    /**
     * Gives the obstacles of those that stay behind. One that both have would show each document twice.
     *
     * @param all false to take away only the aliases that both have
     */
    private List<Blocker> move(ArrayNode actions, Held from, Held to, boolean all) {
        List<Blocker> obstacles = new ArrayList<>();
        openAliasesOf(from).forEach((alias, definition) -> {
            if (to.has(alias)) {
                IndexAdmin.remove(actions, from.name(), alias).put("must_exist", true);
            } else if (all) {
                onArrival(alias, definition, from, to, obstacles).ifPresent(moved -> {
                    // So that a late call fails, and brings back no alias that has been moved or removed since.
                    IndexAdmin.remove(actions, from.name(), alias).put("must_exist", true);
                    place(actions, to, alias, moved);
                });
            }
        });
        return obstacles;
    }

    /** Empty if it must stay behind. The stable alias follows every rollback, if need be with its filter set aside. */
    private Optional<JsonNode> onArrival(
            String alias, JsonNode definition, Held from, Held to, List<Blocker> obstacles) {
        BlockingFilter awaitingIt = BlockingFilter.unsuited(to.id());
        if (awaitingIt.covers(definition)) {
            return Optional.of(awaitingIt.liftedFrom(definition));
        }
        if (to.id() < from.id() && alias.equals(plan.alias())) {
            boolean fits = BlockingFilter.unsuitedFilterIn(definition).isPresent()
                    || obstacle(alias, definition.asObject().deepCopy().retain("filter"), from, to)
                            .isEmpty();
            return Optional.of(
                    fits ? definition : BlockingFilter.unsuited(from.id()).over(definition, cluster, to.name()));
        }
        Optional<Blocker> obstacle = obstacle(alias, definition, from, to);
        obstacle.ifPresent(obstacles::add);
        return Optional.of(definition).filter(_ -> obstacle.isEmpty());
    }

    /** Nobody is asked to mend an alias before a rollback, so there the documents may overrule the mappings. */
    private Optional<Blocker> obstacle(String alias, JsonNode definition, Held from, Held to) {
        AliasFit fit = new AliasFit(cluster, alias, definition);
        return fit.obstacle(from.index(), to.name(), to.index(), to.name())
                .filter(_ -> to.id() > from.id() || !fit.showsAsMany(from.name(), to.name()));
    }

    private void place(ArrayNode actions, Held on, String alias, JsonNode definition) {
        IndexAdmin.add(actions, on.name(), alias, whileServing(alias, definition));
    }

    private void redefine(ArrayNode actions, Held on, String alias, JsonNode definition) {
        IndexAdmin.replace(actions, on.name(), alias, definition, whileServing(alias, definition));
    }

    private ObjectNode whileServing(String alias, JsonNode definition) {
        ObjectNode hiding = IndexAdmin.hiding(definition);
        return alias.equals(plan.alias()) ? hiding.put(IndexAdmin.WRITABLE, false) : hiding;
    }

    private void requireNameIsFree() {
        String alias = plan.alias();
        String orAbandon = ", and the step is tried again; or run rollback --all, and give the plan another 'alias'";
        String holder = new AliasShutter(cluster, indexes, plan.index())
                .holdersOf(alias).stream().findFirst().orElse(null);
        if (holder != null) {
            Blocker blocker = holder.equals(alias)
                    ? aliasIsIndex(
                            alias,
                            "stop whatever writes to " + alias + ", copy what you need of that index, and delete it"
                                    + orAbandon)
                    : aliasTaken(alias, holder, "take the alias off " + holder + orAbandon);
            throw new ProblemException(Problem.refused(List.of(blocker)));
        }
    }

    private void passOnPipeline(List<Held> layouts) {
        serving(layouts).ifPresent(serving -> {
            Optional<String> wanted = pipelineOf(serving.index());
            for (Held layout : layouts) {
                Optional<String> found = pipelineOf(layout.index());
                boolean isOwn = found.isPresent() && !layout.has(copyMarker(layout, found.get()));
                if (layout.id() > serving.id() && !isOwn && !found.equals(wanted)) {
                    ArrayNode actions = Reply.JSON.createArrayNode();
                    wanted.ifPresent(pipeline -> addMarker(actions, layout, copyMarker(layout, pipeline)));
                    indexes.apply(actions);
                    indexes.set(layout.name(), SEARCH_PIPELINE, wanted.orElse(null));
                }
            }
        });
    }

    /** Tells a pipeline that we have passed on from the layout's own. Not every pipeline's name could be an alias's. */
    private String copyMarker(Held layout, String pipeline) {
        return ownAlias(layout) + IndexAdmin.COPIED + Integer.toHexString(pipeline.hashCode());
    }

    private String ownAlias(Held layout) {
        return IndexAdmin.ownAlias(plan.index() + "-" + layout.id());
    }

    private static Optional<String> pipelineOf(JsonNode index) {
        return index.path("settings").path(SEARCH_PIPELINE).stringValueOpt();
    }

    private List<Held> layouts() {
        return indexes.layouts(plan.index());
    }

    private Optional<Held> serving(List<Held> layouts) {
        return layouts.stream().filter(layout -> layout.has(plan.alias())).findFirst();
    }

    static Optional<Held> find(List<Held> layouts, IndexLayout layout) {
        return layouts.stream()
                .filter(held -> held.id() == layout.id().value() && held.name().equals(layout.concreteIndex()))
                .findFirst();
    }

    private Map<String, JsonNode> aliasesOf(JsonNode index) {
        return IndexAdmin.teamsAliases(plan.index(), index);
    }

    /** As they would be if they were not shut. */
    private Map<String, JsonNode> openAliasesOf(Held layout) {
        Map<String, JsonNode> aliases = aliasesOf(layout.index());
        aliases.replaceAll((_, definition) -> BlockingFilter.SHUT.liftedFrom(definition));
        return aliases;
    }
}
