package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.WriteAliases;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A door is an alias. The first is the layout's own, which searches need, so that one is closed by making it read-only. */
record OpenSearchWriteAliases(Cluster cluster, IndexAdmin indexes, DiskAgeMarkers witnesses, IndexLayout layout)
        implements WriteAliases {
    private static final String DOOR = ".door.";

    /** Each step is drawn at random, so that no late call to open a door names one that has been used and closed. */
    private static final long LONGEST_STEP = 1L << 32;

    private static final int FEWEST_TOMBSTONES = 1_000;
    private static final int DOCUMENTS_PER_TOMBSTONE = 10;
    private static final Duration LONGEST_WRITE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(50);

    /** So that it ends in time, and leaves the cluster to the writers. */
    private static final String PACE = "&requests_per_second=5000&max_docs=1000000";

    static String alias(IndexLayout layout, long door) {
        return IndexAdmin.ownAlias(layout) + (door == FIRST ? "" : DOOR + door);
    }

    static boolean isLaterDoor(IndexLayout layout, String alias) {
        return alias.startsWith(IndexAdmin.ownAlias(layout) + DOOR);
    }

    @Override
    public Set<Long> open() {
        return openIn(cluster.onAny(node -> aliases(node, "")));
    }

    private Set<Long> openIn(JsonNode aliases) {
        Set<Long> writeAliases = new HashSet<>();
        aliases.forEachEntry((alias, definition) -> {
            if (isLaterDoor(layout, alias)) {
                writeAliases.add(Long.parseLong(alias.substring(alias.lastIndexOf('.') + 1)));
            } else if (alias.equals(alias(layout, FIRST))
                    && definition.path(IndexAdmin.WRITABLE).asBoolean(true)) {
                writeAliases.add(FIRST);
            }
        });
        return writeAliases;
    }

    @Override
    public long add(long above) {
        long door = above + ThreadLocalRandom.current().nextLong(1, LONGEST_STEP);
        ArrayNode actions = Reply.JSON.createArrayNode();
        IndexAdmin.add(
                actions, layout.concreteIndex(), alias(layout, door), IndexAdmin.hiding(Reply.JSON.missingNode()));
        indexes.applyOnce(actions);
        return door;
    }

    @Override
    public void close(Set<Long> writeAliases) {
        ArrayNode actions = Reply.JSON.createArrayNode();
        writeAliases.forEach(door -> IndexAdmin.remove(actions, layout.concreteIndex(), alias(layout, door))
                .put("must_exist", true));
        if (writeAliases.contains(FIRST)) {
            // In the same step as its removal, so that a late call cannot give it back to an index that was released.
            IndexAdmin.add(
                    actions,
                    layout.concreteIndex(),
                    alias(layout, FIRST),
                    IndexAdmin.hiding(Reply.JSON.missingNode()).put(IndexAdmin.WRITABLE, false));
        }
        indexes.applyOnce(actions);
        // A node that the cluster has dropped acknowledges nothing, and may yet pass a write on through an old door.
        List<Set<Long>> beliefs = cluster.nodes().stream()
                .map(node -> openIn(aliases(node, "&local=true")))
                .distinct()
                .toList();
        if (beliefs.size() > 1 || !Collections.disjoint(writeAliases, beliefs.getFirst())) {
            throw ErrorReply.incomplete("a node of the search cluster has lost touch with the others");
        }
        awaitWritesUnderWay();
    }

    @Override
    public boolean crowded() {
        OpenSearchStore.refresh(cluster, IndexAdmin.ownAlias(layout));
        long tombstones = AliasSearches.count(cluster, layout.concreteIndex(), collectable());
        if (tombstones < FEWEST_TOMBSTONES) {
            return false;
        }
        writesUnderWay();
        ObjectNode all = Reply.JSON.createObjectNode();
        all.putObject("match_all");
        return tombstones * DOCUMENTS_PER_TOMBSTONE >= AliasSearches.count(cluster, IndexAdmin.ownAlias(layout), all);
    }

    /** One that is written again after the query has seen it is a conflict, and stays. */
    @Override
    public void deleteTombstones(Mark mark) {
        for (int shard = 0; shard < mark.sequences().size(); shard++) {
            ObjectNode query = collectable();
            query.withArray("/bool/filter")
                    .addObject()
                    .withObject("/range/_seq_no")
                    .put("lte", mark.sequences().get(shard));
            OpenSearchStore.deleteAll(cluster, layout.concreteIndex(), query, PACE + "&preference=_shards:" + shard);
        }
    }

    /** Every node has heard of the closing, so a write that found a door open is by now a task on some node. */
    private void awaitWritesUnderWay() {
        long deadline = System.nanoTime() + LONGEST_WRITE.toNanos();
        Set<String> earlier = writesUnderWay();
        while (!earlier.isEmpty()) {
            if (System.nanoTime() - deadline > 0) {
                throw ErrorReply.incomplete("a write has been under way in the search cluster for over a minute");
            }
            LockSupport.parkNanos(POLL.toNanos());
            earlier.retainAll(writesUnderWay());
        }
    }

    private Set<String> writesUnderWay() {
        Set<String> tasks = new HashSet<>();
        cluster.nodes().forEach(node -> addWritesKnownTo(node, tasks));
        return tasks;
    }

    private static void addWritesKnownTo(Node node, Set<String> tasks) {
        String writes = Call.text("indices:data/write/bulk*,indices:data/write/index*");
        JsonNode reply =
                node.send(Call.get("/_tasks?group_by=none&actions=" + writes)).json();
        if (reply.has("node_failures") || reply.has("task_failures")) {
            throw ErrorReply.incomplete("not every node of the search cluster listed its writes");
        }
        reply.path("tasks").forEach(task -> tasks.add(task.path("node").asString() + ":" + task.path("id")));
    }

    private ObjectNode collectable() {
        ObjectNode query = Reply.JSON.createObjectNode();
        query.withArray("/bool/filter").add(TombstoneDocuments.query());
        query.withObject("/bool/must_not/ids").putPOJO("values", witnesses.ids(layout));
        return query;
    }

    /** By our own alias, so that it fails on an index that is not ours. */
    private JsonNode aliases(Node node, String options) {
        return node.send(Call.get(Call.path(IndexAdmin.ownAlias(layout), "?filter_path=*.aliases" + options)))
                .json()
                .path(layout.concreteIndex())
                .path("aliases");
    }
}
