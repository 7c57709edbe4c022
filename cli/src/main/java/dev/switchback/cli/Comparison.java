package dev.switchback.cli;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * How two layouts answer one query.
 *
 * @param onlyOld among the top hits of the old layout, and not of the new
 * @param moved among the top hits of both, at different ranks
 */
record Comparison(
        String name,
        Answer old,
        @JsonProperty("new") Answer rebuilt,
        List<Hit> onlyOld,
        List<Hit> onlyNew,
        List<Move> moved,
        List<AggregateChange> aggregations,
        Verdict verdict) {

    private static final int AGGREGATIONS_SHOWN = 20;

    enum Verdict {
        SAME,
        /** The same totals and ranks, and other hits only among those that tie at the cut. It shows no difference. */
        TIES_DIFFER,
        /** The same totals and top hits, in another order. */
        RANKS_DIFFER,
        /** The same totals and top hits, and some aggregation differs. */
        AGGREGATIONS_DIFFER,
        HITS_DIFFER,
        FAILED
    }

    /**
     * One of the top hits. Hits that tie share a rank, because their order is an accident of how the index was written.
     *
     * @param tiedAtCut it is one of several that tie for the last rank shown, and more follow, so another may as well have taken its place
     */
    record Hit(String id, int rank, boolean tiedAtCut) {}

    record Move(String id, int oldRank, int newRank) {}

    /** One layout's answer, or its error. */
    record Answer(
            long total,
            List<Hit> hits,
            @JsonIgnore JsonNode aggregations,
            @Nullable String error) {

        static Answer failed(String error) {
            return new Answer(0, List.of(), MissingNode.getInstance(), error);
        }

        /** From OpenSearch's reply. */
        static Answer of(JsonNode reply) {
            long total = reply.path("hits").path("total").path("value").asLong(0);
            List<JsonNode> found = reply.path("hits").path("hits").valueStream().toList();
            List<Hit> hits = new ArrayList<>();
            for (int i = 0; i < found.size(); i++) {
                JsonNode hit = found.get(i);
                int rank = i > 0 && ties(hit, found.get(i - 1)) ? hits.getLast().rank() : i + 1;
                // With no score or sort value shared, nothing shows that the last hit ties with the next.
                boolean shared = found.size() > 1 && ties(found.getLast(), found.get(found.size() - 2));
                hits.add(new Hit(
                        hit.path("_id").asString(""),
                        rank,
                        total > found.size() && shared && ties(hit, found.getLast())));
            }
            return new Answer(total, hits, reply.path("aggregations"), null);
        }

        private static boolean ties(JsonNode hit, JsonNode other) {
            String order = hit.has("sort") ? "sort" : "_score";
            return hit.path(order).equals(other.path(order));
        }

        private Map<String, Integer> ranks() {
            return hits.stream().collect(Collectors.toMap(Hit::id, Hit::rank, Math::min));
        }

        private List<Hit> notIn(Answer other) {
            Set<String> ids = other.ranks().keySet();
            return hits.stream().filter(hit -> !ids.contains(hit.id())).toList();
        }
    }

    static Comparison of(String name, Answer old, Answer rebuilt) {
        if (old.error() != null || rebuilt.error() != null) {
            return new Comparison(name, old, rebuilt, List.of(), List.of(), List.of(), List.of(), Verdict.FAILED);
        }
        Map<String, Integer> oldRanks = old.ranks();
        List<Move> moved = rebuilt.hits().stream()
                .map(hit -> new Move(hit.id(), oldRanks.getOrDefault(hit.id(), hit.rank()), hit.rank()))
                .filter(move -> move.oldRank() != move.newRank())
                .toList();
        List<Hit> onlyOld = old.notIn(rebuilt);
        List<Hit> onlyNew = rebuilt.notIn(old);
        List<AggregateChange> aggregations = AggregateChange.between(old.aggregations(), rebuilt.aggregations())
                .toList();
        Verdict verdict;
        if (old.total() != rebuilt.total()
                || !Stream.concat(onlyOld.stream(), onlyNew.stream()).allMatch(Hit::tiedAtCut)) {
            verdict = Verdict.HITS_DIFFER;
        } else if (!aggregations.isEmpty()) {
            verdict = Verdict.AGGREGATIONS_DIFFER;
        } else if (!moved.isEmpty()) {
            verdict = Verdict.RANKS_DIFFER;
        } else {
            verdict = onlyOld.isEmpty() && onlyNew.isEmpty() ? Verdict.SAME : Verdict.TIES_DIFFER;
        }
        return new Comparison(name, old, rebuilt, onlyOld, onlyNew, moved, aggregations, verdict);
    }

    /** For people. */
    String text() {
        if (verdict == Verdict.FAILED) {
            return name + ": failed\n" + outcome("old", old) + outcome("new", rebuilt);
        }
        if (verdict == Verdict.SAME) {
            return name + ": same, " + ReadableNumbers.counted(old.total(), "hit") + "\n";
        }
        if (verdict == Verdict.TIES_DIFFER) {
            return name + ": " + ReadableNumbers.counted(old.total(), "hit")
                    + " in both; the top ones differ only among ties, so sort them or raise --top\n";
        }
        return name + ": " + ReadableNumbers.counted(old.total(), "hit") + " in old, "
                + ReadableNumbers.count(rebuilt.total())
                + " in new\n"
                + row("only in old", onlyOld.stream().map(Comparison::text))
                + row("only in new", onlyNew.stream().map(Comparison::text))
                + row(
                        "moved",
                        moved.stream().map(move -> move.id() + " (#" + move.oldRank() + " → #" + move.newRank() + ")"))
                + aggregations.stream()
                        .limit(AGGREGATIONS_SHOWN)
                        .map(change -> row("aggregation", Stream.of(change.text())))
                        .collect(Collectors.joining())
                + (aggregations.size() > AGGREGATIONS_SHOWN
                        ? row(
                                "",
                                Stream.of("and " + (aggregations.size() - AGGREGATIONS_SHOWN)
                                        + " more, which --output json lists"))
                        : "");
    }

    private static String text(Hit hit) {
        return hit.id() + " (#" + hit.rank() + (hit.tiedAtCut() ? ", tie" : "") + ")";
    }

    private static String outcome(String side, Answer answer) {
        return row(
                side,
                Stream.of(Objects.requireNonNullElse(answer.error(), ReadableNumbers.counted(answer.total(), "hit"))));
    }

    private static String row(String label, Stream<String> items) {
        String joined = items.collect(Collectors.joining(", "));
        return joined.isEmpty() ? "" : "  %-12s %s\n".formatted(label, joined);
    }
}
