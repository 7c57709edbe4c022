package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes and removes indexes, and changes their aliases. */
final class IndexAdmin {
    static final String WRITABLE = "is_write_index";
    static final String MARKER = ".serves.";
    static final String COPIED = ".pipeline.";
    private static final String OWN_PREFIX = "switchback-";
    // OpenSearch gives up on a change of the cluster's state after 30 s, and then says so.
    private static final Duration CHANGE_LIMIT = Duration.ofSeconds(40);

    /**
     * Writes and searches both wait for the index. By default a write that comes during a refresh is made to help with
     * it, and a refresh waits for small segments to be merged.
     */
    private static final List<String> OFF_UNLESS_PLANNED = List.of("check_pending_flush", "merge_on_flush");

    // The settings that decide whether a document fits. Others name the index, or would start policies on another.
    private static final Pattern CONTENT_SETTINGS =
            Pattern.compile("index\\.(analysis\\.|analyze\\.|mapping\\.|similarity\\.|knn|max_ngram|max_shingle).*");

    private static final String READ_ONLY = "index.blocks.read_only";
    private static final List<String> BLOCKS_OF_ALIASES = List.of(READ_ONLY, "index.blocks.read_only_allow_delete");

    private final Cluster cluster;

    IndexAdmin(Cluster cluster) {
        this.cluster = cluster;
    }

    /** An index that has one of our own aliases, as {@link #describe} gives it. */
    record Held(String name, long id, JsonNode index) {
        boolean has(String alias) {
            return index.path("aliases").has(alias);
        }
    }

    /** An index is ours to write and to drop only while it has this alias. */
    static String ownAlias(IndexLayout layout) {
        return ownAlias(layout.plan().index() + "-" + layout.id());
    }

    static String ownAlias(String name) {
        return OWN_PREFIX + name;
    }

    static boolean isOwnAlias(String alias) {
        return alias.matches(OWN_PREFIX + ".+-\\d+");
    }

    /** The aliases, mappings and flat settings of each index that a name or pattern stands for, by concrete name. */
    JsonNode describe(String name) {
        Reply reply = cluster.send(Call.get(Call.path(name, "?flat_settings=true&expand_wildcards=all")));
        return reply.status() == 404 && reply.fault().isMissingIndex() ? Reply.JSON.createObjectNode() : reply.json();
    }

    /** Of all of an index's layouts. The groups are the layout's id, and what follows that. */
    static Pattern ownAliases(String index) {
        return Pattern.compile(Pattern.quote(ownAlias(index)) + "-(\\d{1,18})(\\..+)?");
    }

    /** All of a layout's aliases but our own. */
    static Map<String, JsonNode> teamsAliases(String index, JsonNode layout) {
        Pattern ours = ownAliases(index);
        return layout.path("aliases")
                .propertyStream()
                .filter(alias -> !ours.matcher(alias.getKey()).matches())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }

    List<Held> layouts(String index) {
        List<Held> layouts = new ArrayList<>();
        describe(ownAlias(index) + "-*").forEachEntry((name, found) -> {
            for (String alias : found.path("aliases").propertyNames()) {
                Matcher own = ownAliases(index).matcher(alias);
                if (own.matches() && own.group(2) == null) {
                    layouts.add(new Held(name, Long.parseLong(own.group(1)), found));
                }
            }
        });
        return layouts;
    }

    /** The index comes with its alias or not at all. */
    Reply make(String name, JsonNode settings, ObjectNode mappings, String alias) {
        ObjectNode body = Reply.JSON.createObjectNode();
        body.set("settings", withDefaults(settings));
        body.set("mappings", TombstoneDocuments.mapped(mappings.deepCopy()));
        body.putObject("aliases").set(alias, hiding(Reply.JSON.createObjectNode()));
        return change("PUT", Call.path(name, ""), body.toString());
    }

    /** For an index of our own, with no replica, that is to take this one's mappings. */
    static ObjectNode contentSettings(JsonNode index) {
        ObjectNode settings = Reply.JSON.createObjectNode().put("index.number_of_replicas", 0);
        index.path("settings").forEachEntry((name, value) -> {
            if (CONTENT_SETTINGS.matcher(name).matches()) {
                settings.set(name, value);
            }
        });
        return settings;
    }

    private static ObjectNode withDefaults(JsonNode planned) {
        ObjectNode settings = planned.asObject().deepCopy();
        // A setting may be spelled flat or nested, with its prefix or without.
        OFF_UNLESS_PLANNED.stream()
                .filter(feature -> !planned.toString().contains(feature))
                .forEach(feature -> settings.put("index." + feature + ".enabled", false));
        return settings;
    }

    void remove(String name) {
        Reply reply = change("DELETE", Call.path(name, ""), "");
        if (!reply.fault().isMissingIndex()) {
            reply.requireAcknowledged();
        }
    }

    /** Gives the index our own alias in place of another, unless it no longer has that one. */
    void claim(IndexLayout layout, String inPlaceOf) {
        ArrayNode actions = Reply.JSON.createArrayNode();
        remove(actions, layout.concreteIndex(), inPlaceOf).put("must_exist", true);
        add(actions, layout.concreteIndex(), ownAlias(layout), hiding(Reply.JSON.createObjectNode()));
        Reply reply = attempt(actions);
        if (reply.status() != 404) {
            reply.requireAcknowledged();
        }
    }

    void adopt(IndexLayout layout, JsonNode index) {
        String name = layout.concreteIndex();
        // An index that an earlier release has had keeps the field as a boolean, and no type can be changed.
        if (!index.at("/mappings/properties/" + TombstoneDocuments.FIELD + "/type")
                .asString("")
                .equals("boolean")) {
            change(
                            "PUT",
                            Call.path(name, "/_mapping"),
                            TombstoneDocuments.mapped(Reply.JSON.createObjectNode())
                                    .toString())
                    .requireAcknowledged();
        }
        ArrayNode actions = Reply.JSON.createArrayNode();
        // From here on its documents are being replaced, so a writer must fail, and not be overwritten.
        index.path("aliases")
                .forEachEntry((alias, definition) -> add(
                        actions,
                        name,
                        alias,
                        alias.equals(layout.plan().alias())
                                ? hiding(definition).put(WRITABLE, false)
                                : hiding(definition)));
        add(actions, name, ownAlias(layout), hiding(Reply.JSON.createObjectNode()));
        apply(actions);
    }

    void set(String name, String setting, @Nullable String value) {
        set(name, Reply.JSON.createObjectNode().put(setting, value));
    }

    void set(String name, ObjectNode settings) {
        change("PUT", Call.path(name, "/_settings"), settings.toString()).requireAcknowledged();
    }

    void drop(IndexLayout layout) {
        String name = layout.concreteIndex();
        JsonNode index = describe(name).path(name);
        if (isOurs(layout, index)) {
            if (index.path("settings").path(READ_ONLY).asBoolean(false)) {
                set(name, READ_ONLY, null);
            }
            remove(name);
        }
    }

    /**
     * Takes our alias away before the sweep, so that no later write lands. One that the cluster had accepted by then
     * still may, which is why the stable alias keeps its filter.
     *
     * @param superseded another layout serves in its place
     */
    void leave(IndexLayout layout, boolean superseded, Runnable sweep) {
        String name = layout.concreteIndex();
        JsonNode index = describe(name).path(name);
        Set<String> others = new HashSet<>(index.path("aliases").propertyNames());
        List<String> ours = others.stream()
                .filter(alias -> alias.equals(ownAlias(layout))
                        || alias.startsWith(ownAlias(layout) + MARKER)
                        || alias.startsWith(ownAlias(layout) + COPIED)
                        || alias.equals(ownAlias(layout) + AliasVersions.DOUBTED)
                        || OpenSearchWriteAliases.isLaterDoor(layout, alias)
                        || Primaries.isRunAlias(layout, alias))
                .toList();
        ours.forEach(others::remove);
        if (!ours.isEmpty()) {
            ArrayNode actions = Reply.JSON.createArrayNode();
            ours.forEach(alias -> remove(actions, name, alias));
            apply(actions);
        }
        // It may have been adopted again since, and then its tombstones are another layout's.
        if (index.isMissingNode() || isClosed(index) || others.stream().anyMatch(IndexAdmin::isOwnAlias)) {
            return;
        }
        sweep.run();
        ArrayNode actions = Reply.JSON.createArrayNode();
        for (String alias : others) {
            ObjectNode definition = index.path("aliases").path(alias).asObject().deepCopy();
            if (alias.equals(layout.plan().alias())) {
                definition.remove(WRITABLE);
            } else {
                JsonNode filter = TombstoneDocuments.usersPart(definition.path("filter"));
                definition = filter.isMissingNode() ? definition.without("filter") : definition.set("filter", filter);
            }
            add(actions, name, alias, definition);
        }
        apply(actions);
        // Clients that know it by this name would otherwise go on reading what no longer changes.
        if (superseded) {
            close(name);
        }
    }

    void close(String name) {
        change("POST", Call.path(name, "/_close"), "").requireAcknowledged();
    }

    static ObjectNode object(@Nullable String json) {
        return json == null ? Reply.JSON.createObjectNode() : Reply.JSON.readValue(json, ObjectNode.class);
    }

    static boolean isClosed(JsonNode index) {
        return index.path("settings").path("index.verified_before_close").asBoolean(false);
    }

    static boolean isOurs(IndexLayout layout, JsonNode index) {
        return index.path("aliases").has(ownAlias(layout));
    }

    static ObjectNode hiding(JsonNode definition) {
        ObjectNode copy = definition instanceof ObjectNode given ? given.deepCopy() : Reply.JSON.createObjectNode();
        return copy.set("filter", TombstoneDocuments.hiddenFrom(definition.path("filter")));
    }

    static void add(ArrayNode actions, String index, String alias, ObjectNode definition) {
        actions.addObject().set("add", definition.put("index", index).put("alias", alias));
    }

    static ObjectNode remove(ArrayNode actions, String index, String alias) {
        return actions.addObject().putObject("remove").put("index", index).put("alias", alias);
    }

    /** It brings back no alias that has been removed since it was found. */
    static void replace(ArrayNode actions, String index, String alias, JsonNode found, JsonNode wanted) {
        if (!wanted.equals(found)) {
            remove(actions, index, alias).put("must_exist", true);
            add(actions, index, alias, wanted.asObject());
        }
    }

    /** A block that covers an index's aliases too is lifted meanwhile, or it would keep searches on an index that is not written. */
    void applyDespiteBlocks(ArrayNode actions, List<Held> layouts) {
        List<Runnable> restorations = new ArrayList<>();
        try {
            for (Held layout : layouts) {
                for (String block : BLOCKS_OF_ALIASES) {
                    if (layout.index().path("settings").path(block).asBoolean(false)
                            && actions.valueStream()
                                    .flatMap(JsonNode::valueStream)
                                    .anyMatch(action ->
                                            action.path("index").asString().equals(layout.name()))) {
                        restorations.add(() -> set(layout.name(), block, "true"));
                        set(layout.name(), block, null);
                    }
                }
            }
            apply(actions);
        } finally {
            restorations.forEach(Runnable::run);
        }
    }

    /** For a change that must not be repeated later, as it could be if it were sent to a second node. */
    void applyOnce(ArrayNode actions) {
        cluster.send(changeOfAliases(actions).onlyOnce()).requireAcknowledged();
    }

    void apply(ArrayNode actions) {
        if (!actions.isEmpty()) {
            attempt(actions).requireAcknowledged();
        }
    }

    private Reply attempt(ArrayNode actions) {
        return cluster.send(changeOfAliases(actions));
    }

    private static Call changeOfAliases(ArrayNode actions) {
        return Call.post("/_aliases", Reply.JSON.createObjectNode().set("actions", actions))
                .within(CHANGE_LIMIT);
    }

    private Reply change(String method, String path, String body) {
        return cluster.send(Call.of(method, path, body).within(CHANGE_LIMIT));
    }
}
