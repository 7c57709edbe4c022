package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.WriteAliases;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One OpenSearch cluster. */
final class OpenSearchStore implements SearchStore {
    private static final Duration SWEEP_LIMIT = Duration.ofMinutes(5);
    private static final int IDS_PER_DELETE = 1000;

    private final Cluster cluster;
    private final IndexAdmin indexes;
    private final Creation creation;
    private final DiskAgeMarkers witnesses;
    private final Map<String, Primaries> primariesByAlias = new ConcurrentHashMap<>();
    private final Map<String, AliasSightings> sightingsByAlias = new ConcurrentHashMap<>();

    OpenSearchStore(Cluster cluster) {
        this.cluster = cluster;
        this.indexes = new IndexAdmin(cluster);
        this.creation = new Creation(cluster, indexes);
        this.witnesses = new DiskAgeMarkers(cluster);
    }

    @Override
    public Rehearsed rehearse(IndexPlan plan, boolean first, List<Document> sample, Planned planned) {
        return new ScratchIndexTrial(cluster, indexes, plan).run(first, sample, planned);
    }

    @Override
    public void create(IndexLayout layout, BooleanSupplier unfed) {
        creation.create(layout, unfed);
        aliases(layout).passOnPipeline();
    }

    @Override
    public void dropUnfinished(String index, Predicate<LayoutId> gone) {
        creation.dropUnfinished(index, gone);
    }

    @Override
    public boolean replaceIfLost(IndexLayout layout, BooleanSupplier attached) {
        boolean lost = creation.isLost(layout);
        if (lost) {
            creation.create(layout, attached);
        }
        return lost;
    }

    @Override
    public Runs runs(IndexLayout layout) {
        return primaries(layout).runs();
    }

    @Override
    public void greet(String index) {
        cluster.send(Call.get(Call.path(IndexAdmin.ownAlias(index) + "-*", "/_alias")))
                .json();
    }

    @Override
    public void ping(IndexLayout layout) {
        IndexShards.ping(
                cluster,
                IndexAdmin.ownAlias(layout),
                witnesses.oneIdInEachShard(layout).size());
    }

    @Override
    public long witness(IndexLayout layout, long door, long last) {
        return witnesses.write(layout, door, last);
    }

    @Override
    public Disk judge(IndexLayout layout, long witness) {
        return witnesses.judge(layout, primaries(layout), witness);
    }

    @Override
    public Map<Integer, Refusal> write(IndexLayout layout, long door, List<Document> documents) {
        return new Bulk(cluster, OpenSearchWriteAliases.alias(layout, door), documents).write();
    }

    @Override
    public boolean accepts(IndexLayout layout, long door, String source) {
        // An analyzer runs only on a document that really goes in.
        Document hidden = new Document(DiskAgeMarkers.TRIAL, 0, TombstoneDocuments.hiding(source));
        return write(layout, door, List.of(hidden, new Document(DiskAgeMarkers.TRIAL, 0, null)))
                .isEmpty();
    }

    @Override
    public WriteAliases writeAliases(IndexLayout layout) {
        return new OpenSearchWriteAliases(cluster, indexes, witnesses, layout);
    }

    @Override
    public <T> Map<String, T> read(IndexLayout layout, List<String> ids, Function<Document, T> part) {
        return MultiGet.read(primaries(layout), ids, part);
    }

    @Override
    public Map<String, Set<String>> fieldsErasedBy(IndexLayout layout, List<Document> documents, LongPredicate isOurs) {
        Map<String, Document> planned = new HashMap<>();
        documents.stream().filter(each -> each.source() != null).forEach(each -> planned.put(each.id(), each));
        Map<String, Set<String>> erased = cluster.onAny(node -> MultiGet.read(
                node,
                IndexAdmin.ownAlias(layout),
                List.copyOf(planned.keySet()),
                stored -> isOurs.test(stored.version())
                        ? Set.of()
                        : StoredFields.outerOnesLost(stored, Objects.requireNonNull(planned.get(stored.id())))));
        erased.values().removeIf(Set::isEmpty);
        return erased;
    }

    @Override
    public Map<String, Long> versions(IndexLayout layout, List<String> ids) {
        return MultiGet.versions(primaries(layout), ids);
    }

    @Override
    public Mark mark(IndexLayout layout) {
        return primaries(layout).read(IndexShards::mark);
    }

    @Override
    public Scan scan(IndexLayout layout, int slice, int slices, @Nullable Mark since) {
        return scanWithDigests(layout, slice, slices, since, () -> false);
    }

    @Override
    public Scan scanWithDigests(
            IndexLayout layout, int slice, int slices, @Nullable Mark since, BooleanSupplier areSmall) {
        return new SlicedScan(cluster, primaries(layout), layout, slice, slices, since, areSmall);
    }

    @Override
    public void delete(IndexLayout layout, List<String> ids) {
        for (int from = 0; from < ids.size(); from += IDS_PER_DELETE) {
            ObjectNode query = Reply.JSON.createObjectNode();
            query.putObject("ids").putPOJO("values", ids.subList(from, Math.min(ids.size(), from + IDS_PER_DELETE)));
            deleteAll(cluster, IndexAdmin.ownAlias(layout), query, "");
        }
    }

    @Override
    public void refresh(IndexLayout layout) {
        primaries(layout).refresh();
    }

    static void refresh(Cluster cluster, String target) {
        cluster.onAny(node -> {
            refresh(node, target);
            return node;
        });
    }

    /**
     * The reply counts replicas that no node holds, so only failures tell. A shard with no primary holds the reply up for
     * longer than we wait.
     */
    static void refresh(Node node, String target) {
        JsonNode shards = node.send(Call.of("POST", Call.path(target, "/_refresh"), ""))
                .json()
                .path("_shards");
        if (shards.path("failed").asInt(0) > 0 || shards.path("successful").asInt(0) == 0) {
            throw ErrorReply.incomplete("not every shard of " + target + " was refreshed");
        }
    }

    @Override
    public Result search(IndexLayout layout, Map<String, String> parameters, String body) {
        return searchAnyCopy(layout, AliasSearches.preferringPrimaries(parameters), body);
    }

    @Override
    public Result searchAnyCopy(IndexLayout layout, Map<String, String> parameters, String body) {
        return AliasSearches.run(primaries(layout), layout, parameters, body);
    }

    @Override
    public boolean pointAlias(IndexLayout layout, Epoch epoch, BooleanSupplier stillServing, KeptFilter kept) {
        return aliases(layout).pointAt(layout, epoch, stillServing, kept);
    }

    @Override
    public void closeRevived(String index, Predicate<LayoutId> gone) {
        indexes.layouts(index).stream()
                .filter(held -> gone.test(new LayoutId(held.id())) && !IndexAdmin.isClosed(held.index()))
                .forEach(held -> indexes.close(held.name()));
    }

    @Override
    public void hideTombstones(IndexLayout layout) {
        aliases(layout)
                .hideTombstones(
                        layout,
                        sightingsByAlias.computeIfAbsent(IndexAdmin.ownAlias(layout), _ -> new AliasSightings()));
    }

    @Override
    public void shutAliases(IndexLayout layout) {
        shutter(layout).shut(layout);
    }

    @Override
    public boolean openAliases(IndexLayout layout) {
        return shutter(layout).openOnto(layout);
    }

    @Override
    public void shutSideAliases(IndexLayout layout) {
        shutter(layout).shutSide(layout);
    }

    @Override
    public void openSideAliases(IndexLayout layout) {
        shutter(layout).openSide(layout);
    }

    @Override
    public Optional<Blocker> failingAliases(IndexLayout layout) {
        return new StrandedAliases(cluster, indexes, layout).notice();
    }

    @Override
    public Optional<Blocker> obstacleToCutover(IndexLayout layout) {
        List<IndexAdmin.Held> layouts = indexes.layouts(layout.plan().index());
        return ServingDefinition.among(layouts, layout.plan())
                .flatMap(serving -> layouts.stream()
                        .filter(held -> held.name().equals(layout.concreteIndex()))
                        .findFirst()
                        .flatMap(held -> serving.obstacleTo(layout, held)));
    }

    @Override
    public Optional<Blocker> obstacleToRollback(IndexLayout leaving, IndexLayout old) {
        List<IndexAdmin.Held> layouts = indexes.layouts(old.plan().index());
        return UserAliases.find(layouts, leaving)
                .flatMap(from -> UserAliases.find(layouts, old)
                        .flatMap(to -> new ServingDefinition(from)
                                .obstacleToRollback(
                                        to,
                                        old.plan(),
                                        leaving,
                                        aliases(leaving).pipelineOnlyOf(from, to))));
    }

    @Override
    public void passSettingsBack(IndexLayout leaving, IndexLayout old) {
        List<IndexAdmin.Held> layouts = indexes.layouts(old.plan().index());
        UserAliases.find(layouts, leaving)
                .map(ServingDefinition::new)
                .filter(_ -> UserAliases.find(layouts, old).isPresent())
                .map(from -> from.settingsOwedToOld(leaving))
                .filter(owed -> !owed.isEmpty())
                .ifPresent(owed -> indexes.set(old.concreteIndex(), owed));
    }

    @Override
    public void drop(IndexLayout layout) {
        shutter(layout).removeSide(layout);
        if (aliases(layout).rescue(layout)) {
            new StrandedAliases(cluster, indexes, layout).keep();
        } else {
            shutter(layout).open(layout);
        }
        indexes.drop(layout);
        creation.dropUnfinished(layout.plan().index(), layout.id()::equals);
    }

    @Override
    public void leave(IndexLayout layout) {
        shutter(layout).removeSide(layout);
        boolean superseded = aliases(layout).handOver(layout);
        if (!superseded) {
            shutter(layout).open(layout);
        }
        indexes.leave(
                layout, superseded, () -> deleteAll(cluster, layout.concreteIndex(), TombstoneDocuments.query(), ""));
    }

    private AliasShutter shutter(IndexLayout layout) {
        return new AliasShutter(cluster, indexes, layout.plan().index());
    }

    private UserAliases aliases(IndexLayout layout) {
        return new UserAliases(cluster, indexes, layout.plan());
    }

    private Primaries primaries(IndexLayout layout) {
        return primariesByAlias.computeIfAbsent(
                IndexAdmin.ownAlias(layout), _ -> new Primaries(cluster, witnesses, layout));
    }

    /** By query, which cannot create an index, and also finds a document that was written with a routing of its own. */
    static void deleteAll(Cluster cluster, String target, JsonNode query, String options) {
        refresh(cluster, target);
        Call call = Call.post(
                Call.path(
                        target, "/_delete_by_query?refresh=true&conflicts=proceed" + AliasSearches.AS_STORED + options),
                Reply.JSON.createObjectNode().set("query", query));
        JsonNode outcome = cluster.send(call.within(SWEEP_LIMIT)).json();
        if (outcome.path("timed_out").asBoolean(false)
                || !outcome.path("failures").isEmpty()) {
            throw ErrorReply.incomplete("not every shard of " + target + " deleted its documents");
        }
    }
}
