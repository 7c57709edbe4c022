package dev.switchback.agent.index;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tries an index plan on a sample of real records, and changes nothing. */
public record IndexRehearsal(StoreDriver tables, SearchDriver search) {

    private static final int KEYS_SHOWN = 20;

    public IndexInspection.Answer run(IndexInspection request) {
        IndexPlan plan = request.plan();
        Feed.Sample sample = tables.sampleDocuments(request);
        requireRepeatable(sample, tables.sampleDocuments(request));
        List<Feed.Entry> made = sample.entries().stream()
                .filter(entry -> entry.source() != null)
                .toList();
        SearchStore.Rehearsed rehearsed;
        try {
            rehearsed = search.open(request.store())
                    .rehearse(
                            plan,
                            request.first(),
                            made.stream().map(IndexRehearsal::documentOf).toList(),
                            (ids, each) -> makeDocuments(request, ids, each));
        } catch (StoreException e) {
            throw ProblemException.refused(
                    "store_unreachable",
                    request.store().name() + ": " + e.getMessage(),
                    "check the store's URLs, and the agents' credentials");
        }
        requireFieldsKept(plan, rehearsed.unmatchedFields(), sample.fields());

        Map<String, String> misfits = new TreeMap<>(rehearsed.rejected());
        sample.entries()
                .forEach(entry -> Optional.ofNullable(entry.failure())
                        .ifPresent(why -> misfits.put(Documents.idOf(entry.key()), why)));
        List<Blocker> warnings = misfits.isEmpty()
                ? List.of()
                : List.of(new Blocker(
                        "misfits",
                        misfits.size() + " of " + sample.entries().size() + " sampled records would be misfits: "
                                + misfits.values().iterator().next(),
                        misfits.keySet().stream().limit(KEYS_SHOWN).toList(),
                        "correct them, or the plan"));
        double scale = (double) sample.records() / Math.max(1, sample.entries().size());
        long bytes = made.stream()
                .mapToLong(entry -> Objects.requireNonNull(entry.source()).length())
                .sum();
        // Each document is made twice, for the copy and for verification, on all shards at once.
        long seconds = (long)
                Math.ceil(2 * sample.seconds() * scale / request.slicing().shards());
        return new IndexInspection.Answer(
                new PlanPreview(
                        plan.migration(),
                        rehearsed.steps(),
                        sample.records(),
                        sample.entries().size(),
                        (long) (bytes * scale),
                        seconds,
                        warnings,
                        Stream.concat(
                                        rehearsed.notes().stream(),
                                        Stream.of(Acknowledge.WHAT_QUEUING_GIVES_UP)
                                                .filter(_ -> plan.acknowledge() == Acknowledge.QUEUED))
                                .toList(),
                        null),
                rehearsed.design());
    }

    private void makeDocuments(IndexInspection request, List<String> ids, Consumer<SearchStore.Document> each) {
        int width = request.slicing().keyColumns().size();
        tables.forEachDocument(
                request,
                ids.stream().flatMap(id -> Documents.keyOf(id, width).stream()).toList(),
                entry -> {
                    if (entry.source() != null) {
                        each.accept(documentOf(entry));
                    }
                });
    }

    private static SearchStore.Document documentOf(Feed.Entry entry) {
        return new SearchStore.Document(Documents.idOf(entry.key()), 1, entry.source());
    }

    /** Each document is written whole, and nothing keeps what it held before. */
    private static void requireFieldsKept(IndexPlan plan, Set<String> unmatched, List<String> planned) {
        List<String> lost = unmatched.stream()
                .filter(field -> !planned.contains(field))
                .limit(KEYS_SHOWN)
                .toList();
        if (!lost.isEmpty()) {
            throw ProblemException.refused(
                    "fields_not_kept",
                    "documents of " + plan.existing() + " store " + String.join(", ", lost)
                            + ", which document does not give, so adopting it would erase them for good",
                    "keep their values in the records and add them to document, take them out of the index, or build a new index");
        }
    }

    private static void requireRepeatable(Feed.Sample first, Feed.Sample second) {
        Map<List<String>, Feed.Entry> again =
                second.entries().stream().collect(Collectors.toMap(Feed.Entry::key, entry -> entry));
        boolean differs = first.entries().stream()
                .anyMatch(entry -> Optional.ofNullable(again.get(entry.key()))
                        .filter(other -> other.version().equals(entry.version()) && !other.equals(entry))
                        .isPresent());
        if (differs) {
            throw ProblemException.refused(
                    "bad_document",
                    "document gives another result each time, so the index could never be verified",
                    "leave out now(), random() and the like");
        }
    }
}
