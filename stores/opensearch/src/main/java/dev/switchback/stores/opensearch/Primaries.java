package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Runs;
import dev.switchback.stores.api.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Finds out which copies of one layout's shards are their primaries, and keeps reads to those. No other copy can be
 * believed: a replica rolls back when its primary changes, and a node that is cut off goes on serving what it has.
 *
 * <p>Reads go through an alias that is named after the primaries, and is made once they are such. A node whose idea of
 * the cluster is older lacks that alias, so it cannot send a read to a former primary.
 */
final class Primaries {
    static final String PREFERENCE = "_primary";
    private static final String RUN = ".run.";

    /** No record has this key, so the update always fails, and writes nothing. */
    private static final String BARRIER_ID = "\0switchback-barrier";

    private final Cluster cluster;
    private final DiskAgeMarkers witnesses;
    private final IndexLayout layout;
    private volatile @Nullable String aliasForReads;

    /** The same, once the primaries have been refreshed through it. */
    private volatile @Nullable String refreshedAlias;

    Primaries(Cluster cluster, DiskAgeMarkers witnesses, IndexLayout layout) {
        this.cluster = cluster;
        this.witnesses = witnesses;
        this.layout = layout;
    }

    static boolean isRunAlias(IndexLayout layout, String alias) {
        return alias.startsWith(IndexAdmin.ownAlias(layout) + RUN);
    }

    /** Their primaries were such at some moment of this call. */
    Runs runs() {
        return cluster.onAny(this::look);
    }

    /** Gives a node and the alias to a read, which must also ask for {@link #PREFERENCE}. */
    <T> T read(BiFunction<Node, String, T> read) {
        return cluster.onAny(node -> {
            String known = aliasForReads;
            if (known != null) {
                try {
                    return read.apply(node, known);
                } catch (StoreException e) {
                    if (!e.code().equals(ErrorReply.INDEX_MISSING)) {
                        throw e;
                    }
                }
            }
            return read.apply(node, aliasOf(look(node)));
        });
    }

    /** Gives the alias that it went through. */
    String refresh() {
        return read((node, alias) -> {
            OpenSearchStore.refresh(node, alias);
            return alias;
        });
    }

    /** After a read through that alias, shows that it was the primaries that answered. */
    void requireUnchanged(String alias) {
        requireNamed(runs(), alias);
    }

    private void requireNamed(Runs runs, String alias) {
        if (!aliasOf(runs).equals(alias)) {
            throw changing();
        }
    }

    private Runs look(Node node) {
        String known = refreshedAlias;
        if (known != null && passesBarrier(node, known)) {
            Runs runs = seenBy(node);
            if (aliasOf(runs).equals(known)) {
                return runs;
            }
        }
        return changeAlias(node);
    }

    private synchronized Runs changeAlias(Node node) {
        String alias = aliasOf(seenBy(node));
        if (!passesBarrier(node, alias)) {
            ArrayNode actions = Reply.JSON.createArrayNode();
            IndexAdmin.remove(actions, layout.concreteIndex(), IndexAdmin.ownAlias(layout) + RUN + "*");
            IndexAdmin.add(actions, layout.concreteIndex(), alias, IndexAdmin.hiding(Reply.JSON.missingNode()));
            // Only this node need have it, which the barrier shows, so a silent one is not waited for.
            node.send(Call.post(
                            "/_aliases?timeout=1s",
                            Reply.JSON.createObjectNode().set("actions", actions)))
                    .json();
            if (!passesBarrier(node, alias)) {
                throw changing();
            }
        }
        Runs runs = seenBy(node);
        requireNamed(runs, alias);
        if (!alias.equals(refreshedAlias)) {
            refreshedAlias = null;
            aliasForReads = alias;
            // A search that is waiting may have had its refresh through the last alias, and so from a former primary.
            OpenSearchStore.refresh(node, alias);
            refreshedAlias = alias;
        }
        return runs;
    }

    /**
     * A primary answers a bulk, even one whose items all fail, only once each copy that could take its place has accepted
     * its term, or has been struck off by the cluster's manager. One that has been replaced therefore cannot.
     *
     * @return false if the node lacks the alias
     */
    private boolean passesBarrier(Node node, String alias) {
        String lines = witnesses.oneIdInEachShard(layout).stream()
                .map(id -> Reply.JSON.writeValueAsString(Map.of("update", Map.of("_id", BARRIER_ID, "routing", id)))
                        + "\n{\"doc\":{}}\n")
                .collect(Collectors.joining());
        String path = Call.path(alias, "/_bulk" + Bulk.OPTIONS + "&filter_path=items.*.status,items.*.error.type");
        JsonNode items = node.send(Call.lines(path, lines.getBytes(StandardCharsets.UTF_8)))
                .json()
                .path("items");
        for (JsonNode item : items) {
            ErrorReply fault = new ErrorReply(item.at("/update/status").asInt(0), item.at("/update/error"));
            if (fault.isMissingIndex()) {
                return false;
            }
            // An index that takes no writes is searched all the same.
            if (!fault.type().equals("document_missing_exception") && !fault.isBlock()) {
                throw fault.exception();
            }
        }
        return true;
    }

    /** By this node's own routing, which only moves forward, and which the barrier has just followed. */
    private Runs seenBy(Node node) {
        String own = IndexAdmin.ownAlias(layout);
        JsonNode routing = node.send(Call.get(Call.path(own, "/_search_shards?local=true&filter_path=shards")))
                .json()
                .path("shards");
        Map<String, JsonNode> recoveries = new HashMap<>();
        node.send(Call.get(Call.path(own, "/_recovery?filter_path=-**.translog,-**.verify_index,-**.source")))
                .json()
                .findPath("shards")
                .forEach(copy -> recoveries.put(
                        copy.path("id").asInt() + " on " + copy.at("/target/id").asString(), copy));
        Map<Integer, Set<String>> copies = new HashMap<>();
        Map<Integer, String> primaries = new HashMap<>();
        for (JsonNode copy :
                routing.valueStream().flatMap(JsonNode::valueStream).toList()) {
            int shard = copy.path("shard").asInt();
            JsonNode recovery =
                    recoveries.get(shard + " on " + copy.path("node").asString());
            boolean primary = copy.path("primary").asBoolean();
            if (copy.path("state").asString().equals("INITIALIZING")) {
                // A primary that is moving may have handed over, unless its target says that it is still recovering.
                if (primary && (recovery == null || isDone(recovery))) {
                    throw changing();
                }
            } else if (recovery == null || !isDone(recovery)) {
                throw notRunning();
            } else {
                // A copy recovers whenever it starts: at a restart, a move, a restore, or the opening of a closed
                // index.
                String run = recovery.at("/target/id").asString() + " since " + recovery.path("start_time_in_millis");
                copies.computeIfAbsent(shard, _ -> new HashSet<>()).add(run);
                if (primary) {
                    primaries.put(shard, run);
                }
            }
        }
        if (routing.isEmpty() || primaries.size() < routing.size()) {
            throw notRunning();
        }
        return new Runs(copies, primaries);
    }

    private static boolean isDone(JsonNode recovery) {
        return recovery.path("stage").asString().equals("DONE");
    }

    private String aliasOf(Runs runs) {
        byte[] names = new TreeMap<>(runs.primaries()).toString().getBytes(StandardCharsets.UTF_8);
        return IndexAdmin.ownAlias(layout)
                + RUN
                + UUID.nameUUIDFromBytes(names).toString().replace("-", "");
    }

    private StoreException notRunning() {
        return ErrorReply.incomplete("not every shard of " + layout.concreteIndex() + " is running");
    }

    private StoreException changing() {
        return ErrorReply.incomplete("a shard of " + layout.concreteIndex() + " has changed its primary");
    }
}
