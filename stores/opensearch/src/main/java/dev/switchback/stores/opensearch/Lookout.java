package dev.switchback.stores.opensearch;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Tells a slow call from a node that is paused, out of reach or cut off from its cluster, without sending the call
 * twice. It only decides which node is tried next.
 */
final class Lookout {
    private static final Duration SURVEY_LASTS = Duration.ofSeconds(1);

    /** The node passes it on to the cluster's manager. */
    private static final Call PROBE =
            Call.get("/_cluster/health?filter_path=status").within(Duration.ofMillis(700));

    private Map<Node, CompletableFuture<Boolean>> survey = Map.of();
    private long surveyBeganNanos;

    /** A node that answers its probe, if the suspect has just failed its own. It waits for nothing. */
    synchronized Optional<Node> betterThan(Node suspect, List<Node> nodes) {
        if (nodes.size() == 1) {
            return Optional.empty();
        }
        if (survey.isEmpty() || System.nanoTime() - surveyBeganNanos > SURVEY_LASTS.toNanos()) {
            surveyBeganNanos = System.nanoTime();
            survey = nodes.stream().collect(Collectors.toMap(node -> node, Lookout::probe));
        }
        return nodes.stream()
                .filter(node -> hasFound(suspect, false) && hasFound(node, true))
                .findFirst();
    }

    private boolean hasFound(Node node, boolean healthy) {
        CompletableFuture<Boolean> probe = survey.get(node);
        return probe != null && probe.isDone() && probe.join() == healthy;
    }

    /** A refusal for want of rights shows at least that the node is running. */
    private static CompletableFuture<Boolean> probe(Node node) {
        return CompletableFuture.supplyAsync(
                        () -> node.exchange(PROBE, () -> false).status() < 500, Thread::startVirtualThread)
                .exceptionally(_ -> false);
    }
}
