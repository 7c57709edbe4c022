package dev.switchback.stores.opensearch;

import dev.switchback.protocol.doctor.Finding;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Checks that a search cluster answers, has all its shards, and takes writes. */
record ClusterDoctor(String store, Cluster cluster) {
    /** OpenSearch's default for placing no more shards on a node. */
    private static final int FULL_PERCENT = 85;

    /** Each at OpenSearch's default, as it prints that. */
    private static final Map<String, String> SLOW_TO_DROP_A_NODE = Map.of(
            "cluster.fault_detection.follower_check.timeout", "10000ms",
            "cluster.fault_detection.leader_check.timeout", "10000ms",
            "cluster.publish.timeout", "30000ms");

    List<Finding> examine() {
        List<Finding> findings = new ArrayList<>();
        try {
            String version = get("/").at("/version/number").asString("");
            findings.add(Finding.ok(store, "reachable", "OpenSearch " + version));
            checkHealth(findings);
            checkDisks(findings);
            new Balancers(cluster)
                    .undeclared()
                    .ifPresent(
                            found -> findings.add(Finding.failure(store, found.code(), found.message(), found.next())));
        } catch (StoreException e) {
            findings.add(
                    Finding.failure(
                            store,
                            "reachable",
                            String.valueOf(e.getMessage()),
                            "check that the cluster runs, its URLs, that agent's password for it, and the user's right to monitor"));
        }
        return findings;
    }

    private void checkHealth(List<Finding> findings) {
        JsonNode health = get("/_cluster/health");
        // One node has nowhere to put a replica, so it is always yellow.
        boolean alone = health.path("number_of_data_nodes").asInt(0) == 1;
        String fix = "GET /_cluster/allocation/explain says why";
        String status = health.path("status").asString("");
        if (status.equals("red")) {
            findings.add(Finding.failure(store, "health", "the cluster is red: a primary shard is missing", fix));
        } else if (status.equals("yellow") && !alone) {
            findings.add(Finding.warning(store, "health", "the cluster is yellow: a replica is missing", fix));
        }
        if (!alone && isSlowToDropANode()) {
            findings.add(
                    Finding.warning(
                            store,
                            "silent_node",
                            "if a node hangs, the cluster waits 30 to 60 s for it, and an index with a copy there answers no search meanwhile",
                            "if no healthy node pauses for 8 s, set cluster.fault_detection.follower_check.timeout and"
                                    + " cluster.fault_detection.leader_check.timeout to 2s, and cluster.publish.timeout to 8s"));
        }
    }

    /** False if the user may not read the settings. */
    private boolean isSlowToDropANode() {
        Reply reply = cluster.send(Call.get("/_cluster/settings?include_defaults&flat_settings"));
        return reply.isOk()
                && SLOW_TO_DROP_A_NODE.entrySet().stream()
                        .anyMatch(setting -> reply.json()
                                .findPath(setting.getKey())
                                .asString("")
                                .equals(setting.getValue()));
    }

    private void checkDisks(List<Finding> findings) {
        for (JsonNode node : get("/_nodes/data:true/stats/fs").path("nodes")) {
            long total = node.at("/fs/total/total_in_bytes").asLong(0);
            long used = total - node.at("/fs/total/available_in_bytes").asLong(0);
            if (total > 0 && 100 * used / total >= FULL_PERCENT) {
                findings.add(Finding.warning(
                        store,
                        "disk",
                        "the disk of " + node.path("name").asString("") + " is " + 100 * used / total + "% full",
                        "add space: a rebuild keeps two copies of the index"));
            }
        }
    }

    private JsonNode get(String path) {
        return cluster.send(Call.get(path)).json();
    }
}
