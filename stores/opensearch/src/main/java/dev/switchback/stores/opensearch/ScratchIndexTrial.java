package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Planned;
import dev.switchback.stores.api.SearchStore.Refusal;
import dev.switchback.stores.api.SearchStore.Rehearsed;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds out whether an index plan can work, on a scratch index that it removes. */
final class ScratchIndexTrial {
    private static final String SCRATCH = "-switchback-rehearsal-";
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(30);

    private final Cluster cluster;
    private final IndexAdmin indexes;
    private final IndexPlan plan;
    private final List<Blocker> blockers = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final Map<String, String> rejected = new LinkedHashMap<>();

    ScratchIndexTrial(Cluster cluster, IndexAdmin indexes, IndexPlan plan) {
        this.cluster = cluster;
        this.indexes = indexes;
        this.plan = plan;
    }

    Rehearsed run(boolean first, List<Document> sample, Planned planned) {
        new Balancers(cluster).undeclared().ifPresent(blockers::add);
        IndexDesign design;
        Set<String> unmatchedFields = Set.of();
        if (plan.existing() == null) {
            checkNames(first, null);
            ObjectNode settings = given("settings", plan.settings());
            Optional<ServingDefinition> serving = ServingDefinition.among(indexes.layouts(plan.index()), plan);
            Optional<IndexDesign.Predecessor> predecessor = serving.map(each -> each.asPredecessor(settings));
            design = new IndexDesign(null, 0, predecessor.orElse(null));
            Optional<JsonNode> filled =
                    tryOut(ServingDefinition.settingsOf(plan, design), given("mappings", plan.mappings()), sample);
            if (filled.isPresent() && serving.isPresent()) {
                IndexDesign.Predecessor found = predecessor.orElseThrow();
                serving.get().notes(found, filled.get()).forEach(notes::add);
                design = new IndexDesign(
                        null,
                        0,
                        new IndexDesign.Predecessor(
                                found.carriedSettings(), found.traits(), new IndexTraits(filled.get()).hashes()));
            }
        } else {
            Adoption adoption = new Adoption(cluster, indexes, plan, plan.existing());
            checkNames(first, adoption.name());
            adoption.check(blockers, notes);
            refuseIfBlocked();
            var _ = tryOut(
                    IndexAdmin.contentSettings(adoption.index()),
                    adoption.index().path("mappings").asObject(),
                    sample);
            Adoption.Contents contents = adoption.read(sample, planned);
            design = new IndexDesign(adoption.name(), contents.versionBase());
            unmatchedFields = contents.unmatchedFields();
        }
        refuseIfBlocked();
        return new Rehearsed(design, rejected, unmatchedFields, notes, List.of(firstStep(design)));
    }

    private void refuseIfBlocked() {
        if (!blockers.isEmpty()) {
            throw new ProblemException(Problem.refused(blockers));
        }
    }

    private static ObjectNode given(String what, @Nullable String json) {
        try {
            return IndexAdmin.object(json);
        } catch (JacksonException malformed) {
            throw ProblemException.refused(
                    "bad_index",
                    "the " + what + " are not a JSON object: " + malformed.getOriginalMessage(),
                    "correct the plan");
        }
    }

    private void checkNames(boolean first, @Nullable String adopted) {
        String alias = plan.alias();
        List<String> holders = new AliasShutter(cluster, indexes, plan.index()).holdersOf(alias);
        if (holders.contains(alias)) {
            blockers.add(UserAliases.aliasIsIndex(
                    alias,
                    "give the plan another 'alias', such as " + alias
                            + "-live, and point clients that search directly at that"));
        } else if (holders.size() > 1) {
            blockers.add(Adoption.severalIndexes(alias, holders));
        } else if (first && !holders.isEmpty() && !holders.getFirst().equals(adopted)) {
            blockers.add(UserAliases.aliasTaken(
                    alias,
                    holders.getFirst(),
                    "adopt that index with 'existing: " + alias + "', or give the plan another 'alias'"));
        }
        Pattern layoutName = Pattern.compile(Pattern.quote(plan.index()) + "-[1-9]\\d*");
        indexes.describe(plan.index() + "-*").forEachEntry((name, index) -> {
            if (name.startsWith(plan.index() + SCRATCH)) {
                removeIfAbandoned(name, index);
            } else if (layoutName.matcher(name).matches()
                    && !name.equals(adopted)
                    && !index.path("mappings").path("properties").has(TombstoneDocuments.FIELD)) {
                blockers.add(Blocker.of(
                        "index_name_taken",
                        "the index " + name + " has a name that a layout of " + plan.index() + " may need",
                        "give the plan's index another 'name' (its 'alias' can stay), or remove " + name));
            }
        });
    }

    /** An agent died while it rehearsed. */
    private void removeIfAbandoned(String name, JsonNode index) {
        Instant made = Instant.ofEpochMilli(
                index.path("settings").path("index.creation_date").asLong());
        if (made.plus(ABANDONED_AFTER).isBefore(Instant.now())) {
            indexes.remove(name);
        }
    }

    /** Gives the scratch index as the sample has left it, unless something stands against it. */
    private Optional<JsonNode> tryOut(ObjectNode settings, ObjectNode mappings, List<Document> sample) {
        if (plan.existing() == null && mappings.path("properties").has(TombstoneDocuments.FIELD)) {
            blockers.add(Blocker.of(
                    "bad_index",
                    "the field " + TombstoneDocuments.FIELD + " is Switchback's own",
                    "take it out of the mappings"));
        }
        if (mappings.has("properties") && !mappings.path("properties").isObject()) {
            throw ProblemException.refused(
                    "bad_index", "the mappings' properties are not an object", "correct the plan");
        }
        // Named like a layout, so that the same index templates apply.
        String scratch = plan.index() + SCRATCH + UUID.randomUUID().toString().substring(0, 8);
        String alias = IndexAdmin.ownAlias(scratch);
        Reply made = indexes.make(scratch, settings, mappings, alias);
        if (made.status() == 400) {
            blockers.add(Blocker.of(
                    "bad_index",
                    "OpenSearch refuses the index: " + made.fault().reason().replace(scratch, plan.index()),
                    "correct the plan's settings or mappings"));
            return Optional.empty();
        }
        try {
            if (!made.json().path("shards_acknowledged").asBoolean(false)) {
                throw ProblemException.refused(
                        "index_unassigned",
                        "the search cluster found no node for the shards of such an index",
                        "check its free disk, and the allocation rules in the settings");
            }
            JsonNode index = indexes.describe(scratch).path(scratch);
            blockers.addAll(Requirements.unmetBy(index, "the planned index"));
            index.path("aliases").propertyNames().stream()
                    .filter(other -> !other.equals(alias))
                    .forEach(other -> blockers.add(Blocker.of(
                            "template_alias",
                            "an index template gives the alias " + other + " to indexes named " + plan.index()
                                    + "-*, and it would show each document twice",
                            "take the alias out of the template, or give the plan's index another 'name'")));
            if (!blockers.isEmpty()) {
                return Optional.empty();
            }
            trySample(alias, sample);
            JsonNode filled = indexes.describe(scratch).path(scratch);
            noteGuesses(index, filled);
            new UserAliases(cluster, indexes, plan).rehearse(scratch, filled, blockers, notes);
            return Optional.of(filled);
        } finally {
            indexes.remove(scratch);
        }
    }

    private void trySample(String alias, List<Document> sample) {
        new TreeMap<>(new Bulk(cluster, alias, sample).write()).forEach((position, refusal) -> {
            if (refusal instanceof Refusal.Rejected misfit) {
                rejected.put(sample.get(position).id(), misfit.reason());
            }
        });
    }

    private void noteGuesses(JsonNode before, JsonNode after) {
        List<String> guessed = after.path("mappings").path("properties").propertyNames().stream()
                .filter(field -> !before.path("mappings").path("properties").has(field))
                .limit(20)
                .toList();
        if (!guessed.isEmpty()) {
            notes.add("the mappings leave out " + String.join(", ", guessed)
                    + ", so OpenSearch will guess a type from the first value that it sees");
        }
    }

    private PlanPreview.Step firstStep(IndexDesign design) {
        String does = design.adopted() == null
                ? "make the index " + plan.index() + "-N, with an alias of our own and the field "
                        + TombstoneDocuments.FIELD + " for deleted documents"
                : "give " + design.adopted() + " an alias of our own and the field " + TombstoneDocuments.FIELD
                        + ", and make its aliases hide deleted documents";
        return new PlanPreview.Step("prepare index", does, "none", true, List.of());
    }
}
