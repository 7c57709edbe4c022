package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** What the cluster says of an index's shards. */
record IndexShards(int count, int pageSize, JsonNode statistics) {
    private static final int LARGEST_PAGE = 4000;

    /** For dividing the work only. It is empty if the cluster keeps its statistics from us. */
    record Extent(long documents, long lastSequence) {}

    static IndexShards of(Cluster cluster, String index) {
        JsonNode settings = cluster.send(Call.get(Call.path(index, "/_settings?flat_settings=true")))
                .json()
                .path(index)
                .path("settings");
        Reply stats = cluster.send(Call.get(Call.path(index, "/_stats/docs,store?level=shards")));
        JsonNode statistics = stats.isOk() ? stats.json().path("indices").path(index) : Reply.JSON.missingNode();
        return new IndexShards(
                settings.path("index.number_of_shards").asInt(),
                Math.min(LARGEST_PAGE, settings.path("index.max_result_window").asInt(LARGEST_PAGE)),
                statistics.path("shards"));
    }

    /** Each node that has a copy answers from counters in its memory, and not in turn with its writes. */
    static void ping(Cluster cluster, String target, int shards) {
        Reply stats = cluster.send(Call.get(
                Call.path(target, "/_stats/flush?level=shards&filter_path=indices.*.shards.*.routing.primary")));
        // A cluster that keeps its statistics from us has answered all the same.
        if (stats.status() != 403
                && stats.json().findValues("primary").stream()
                                .filter(JsonNode::asBoolean)
                                .count()
                        < shards) {
            throw silent();
        }
    }

    Extent extent(int shard) {
        JsonNode copy = statistics.path(String.valueOf(shard)).path(0);
        return new Extent(
                copy.at("/docs/count").asLong(0), copy.at("/seq_no/max_seq_no").asLong(-1));
    }

    /**
     * A delete leaves no document to find, but each copy of a shard counts them. The count, like the copy's content, is
     * unbroken only since the copy last recovered, as it does at a restart, a move or a restore.
     */
    static Mark mark(Node node, String target) {
        Reply recoveries = node.send(Call.get(Call.path(target, "/_recovery")));
        Reply stats = node.send(Call.get(Call.path(target, "/_stats/indexing?level=shards")));
        if (recoveries.status() == 403 || stats.status() == 403) {
            return new Mark("unknown " + UUID.randomUUID(), List.of());
        }
        if (stats.json().at("/_shards/failed").asInt(0) > 0) {
            throw silent();
        }
        List<String> history = new ArrayList<>();
        for (JsonNode copy : recoveries.json().findPath("shards")) {
            history.add("%s on %s %s since %s"
                    .formatted(
                            copy.path("id"),
                            copy.at("/target/id"),
                            copy.path("stage"),
                            copy.path("start_time_in_millis")));
        }
        JsonNode index = stats.json().path("indices").valueStream().findFirst().orElseThrow(IndexShards::silent);
        history.add(index.path("uuid").asString());
        List<Long> sequences = new ArrayList<>();
        for (int shard = 0; shard < index.path("shards").size(); shard++) {
            JsonNode copies = index.path("shards").path(String.valueOf(shard));
            for (JsonNode copy : copies) {
                history.add("%d on %s %s deleted %d"
                        .formatted(
                                shard,
                                copy.at("/routing/node"),
                                copy.at("/routing/primary"),
                                copy.at("/indexing/delete_total").asLong()));
            }
            sequences.add(copies.valueStream()
                    .map(copy -> copy.at("/seq_no/local_checkpoint").asLong(-1))
                    .min(Long::compare)
                    .orElseThrow(IndexShards::silent));
        }
        return new Mark(history.stream().sorted().toList().toString(), sequences);
    }

    private static RuntimeException silent() {
        return ErrorReply.incomplete("not every shard of the index answered");
    }
}
