package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.opensearch.IndexAdmin.Held;
import dev.switchback.stores.opensearch.IndexTraits.Trait;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the serving layout is like now, which its team may have changed since any plan was written. A rebuild carries the settings that
 * limit or steer searches, and its plan names every other difference. A change after its start stops its cutover, and a
 * rollback takes such settings back. Any other change that would alter what searches find stops the rollback.
 */
record ServingDefinition(Held serving) {
    private static final Pattern CARRIED = Pattern.compile(
            "index\\.(max_|query\\.|query_string\\.|highlight\\.|analyze\\.|knn\\.(algo_param|advanced)\\.|mapping\\.[a-z_]+\\.limit).*");

    /** They alter what searches find, and an open index takes no change of them. */
    private static final Pattern STATIC = Pattern.compile(
            "index\\.(analysis\\.|similarity\\.|query\\.parse\\.|query_string\\.lenient|knn\\.algo_param\\.(m|ef_construction)$).*");

    /** In the new layout's mappings. Nothing tells a field that was added by hand from one that OpenSearch has guessed. */
    private static final String GUESSES_MAY_DIFFER = "new fields may differ";

    private static final int MOST_NAMED = 40;
    private static final int LONGEST_VALUE = 80;

    static Optional<ServingDefinition> among(List<Held> layouts, IndexPlan plan) {
        return layouts.stream()
                .filter(each -> each.has(plan.alias()))
                .findFirst()
                .map(ServingDefinition::new);
    }

    /** The plan's, and those that were carried. */
    static ObjectNode settingsOf(IndexPlan plan, IndexDesign design) {
        ObjectNode settings = IndexAdmin.object(plan.settings());
        IndexDesign.Predecessor predecessor = design.predecessor();
        return predecessor == null ? settings : settings.setAll(IndexAdmin.object(predecessor.carriedSettings()));
    }

    IndexDesign.Predecessor asPredecessor(JsonNode plannedSettings) {
        Map<String, JsonNode> given = new HashMap<>();
        addValues("", plannedSettings, given);
        ObjectNode carried = Reply.JSON.createObjectNode();
        serving.index().path("settings").forEachEntry((name, value) -> {
            if (CARRIED.matcher(name).matches() && !given.containsKey(name)) {
                carried.set(name, value);
            }
        });
        return new IndexDesign.Predecessor(carried.toString(), traits().hashes(), List.of());
    }

    /** A setting may be spelled flat or nested, with its prefix or without. */
    static void addValues(String name, JsonNode settings, Map<String, JsonNode> values) {
        if (!settings.isObject()) {
            values.put(name.startsWith("index.") ? name : "index." + name, settings);
        }
        settings.forEachEntry((key, value) -> addValues(name.isEmpty() ? key : name + "." + key, value, values));
    }

    /** For a plan, whose index has been made and given a sample. */
    Stream<String> notes(IndexDesign.Predecessor predecessor, JsonNode planned) {
        IndexTraits next = new IndexTraits(planned);
        List<String> carried = IndexAdmin.object(predecessor.carriedSettings())
                .propertyStream()
                .map(each -> each.getKey() + " = " + each.getValue())
                .toList();
        List<Trait> differing =
                traits().all().stream().filter(trait -> !next.has(trait)).toList();
        List<String> lacked = differing.stream()
                .filter(trait -> next.valueOf(trait.name()).isEmpty())
                .map(ServingDefinition::inWords)
                .toList();
        List<String> changed = differing.stream()
                .flatMap(trait -> next.valueOf(trait.name()).map(now -> inWords(trait) + " to " + cut(now)).stream())
                .toList();
        return Stream.of(
                        note(
                                "the new layout will get these settings of " + serving.name()
                                        + ", unless the plan gives them",
                                carried),
                        note("the planned index lacks what " + serving.name() + " has now", lacked),
                        note("the planned index changes what " + serving.name() + " has now", changed))
                .flatMap(Optional::stream);
    }

    private static Optional<String> note(String words, List<String> items) {
        return items.isEmpty() ? Optional.empty() : Optional.of(words + ": " + listed(items));
    }

    /** What has changed here since the rebuild began, and not in its layout. */
    Optional<Blocker> obstacleTo(IndexLayout layout, Held held) {
        IndexDesign.Predecessor predecessor = layout.design().predecessor();
        if (held.id() <= serving.id()) {
            return Optional.empty();
        }
        IndexTraits now = traits();
        IndexTraits next = new IndexTraits(held.index());
        boolean isDeclared = declaresGuesses(held);
        IndexTraits planned = mappingsOf(layout.plan());
        Predicate<Trait> mayDiffer = guess -> isDeclared || planned.decides(guess.field());
        List<String> changes = predecessor == null
                ? uncarried(layout.plan(), next)
                : Stream.concat(
                                changesSince(predecessor, now, next, mayDiffer).stream(),
                                guessedOtherwise(predecessor, now, next, mayDiffer))
                        .toList();
        return changes.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        AliasCodes.SERVING_INDEX_CHANGED,
                        "searches would lose what was done to " + serving.name() + ", and not to " + held.name() + ": "
                                + listed(changes),
                        "do the same to " + held.name()
                                + "; or run rollback --all, and start again with a plan that has what you want"
                                + (isDeclared ? "" : orDeclare(held))));
    }

    /** A guess goes by the first value to come, which in the new layout may be a live write's. The plan has named those of its sample. */
    private static Stream<String> guessedOtherwise(
            IndexDesign.Predecessor predecessor, IndexTraits now, IndexTraits next, Predicate<Trait> mayDiffer) {
        Set<Integer> before = Set.copyOf(predecessor.traits());
        Set<Integer> named = Set.copyOf(Objects.requireNonNullElse(predecessor.planned(), List.of()));
        Set<String> unnamed = next.all().stream()
                .filter(guess -> guess.mayBeGuessed() && !named.contains(guess.hash()) && !mayDiffer.test(guess))
                .map(Trait::name)
                .collect(Collectors.toSet());
        return now.all().stream()
                .filter(trait -> before.contains(trait.hash()) && unnamed.contains(trait.name()) && !next.has(trait))
                .map(ServingDefinition::inWords);
    }

    private static boolean declaresGuesses(Held held) {
        return held.index().at("/mappings/_meta/switchback").asString("").equals(GUESSES_MAY_DIFFER);
    }

    /**
     * For a rollback from this layout: what it has been given since it was made, and the old one neither has nor can be given.
     *
     * @param pipeline its search pipeline in words, if that is such
     */
    Optional<Blocker> obstacleToRollback(Held old, IndexPlan oldPlan, IndexLayout own, Optional<String> pipeline) {
        IndexDesign.Predecessor predecessor = own.design().predecessor();
        IndexTraits ofOld = new IndexTraits(old.index());
        List<Integer> planned = predecessor == null ? null : predecessor.planned();
        Predicate<Trait> isByHand = predecessor == null || planned == null
                ? isUnplanned(own.plan(), predecessor != null)
                : isByHand(
                        predecessor,
                        Set.copyOf(planned),
                        ofOld,
                        oldPlan.document().equals(own.plan().document()));
        List<String> changes = Stream.concat(
                        traits().all().stream()
                                .filter(trait -> !ofOld.has(trait) && isByHand.test(trait))
                                .map(ServingDefinition::inWords),
                        pipeline.stream())
                .toList();
        return changes.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        AliasCodes.SERVING_INDEX_CHANGED,
                        "searches would lose what was done to " + serving.name() + ", and not to " + old.name() + ": "
                                + listed(changes),
                        "do the same to " + old.name()
                                + "; or, to go back all the same, run: switchback rollback --detach "
                                + own.plan().migration()));
    }

    /** A field that may have been guessed counts only where the old layout would have guessed it too. */
    private Predicate<Trait> isByHand(
            IndexDesign.Predecessor predecessor, Set<Integer> planned, IndexTraits ofOld, boolean sharesDocuments) {
        Set<Integer> oldAtFirst = Set.copyOf(predecessor.traits());
        Set<String> decidedByOld = ofOld.all().stream()
                .filter(trait -> oldAtFirst.contains(trait.hash()))
                .map(Trait::field)
                .collect(Collectors.toSet());
        boolean guessesAlike = sharesDocuments && ofOld.guessesLike(traits()) && !declaresGuesses(serving);
        return trait -> !planned.contains(trait.hash())
                && (!isSetting(trait) || STATIC.matcher(trait.name()).matches())
                && (!trait.mayBeGuessedSince(planned) || (guessesAlike && !decidedByOld.contains(trait.field())));
    }

    /** Of a rebuild that 0.7 or 0.6 began, only the plan tells what its layout was made with. Only 0.7's can have settings taken back. */
    private Predicate<Trait> isUnplanned(IndexPlan plan, boolean takesSettingsBack) {
        Map<String, JsonNode> settings = new HashMap<>();
        addValues("", IndexAdmin.object(plan.settings()), settings);
        IndexTraits planned = mappingsOf(plan);
        JsonNode now = serving.index().path("settings");
        return trait -> isSetting(trait)
                ? ((!takesSettingsBack && CARRIED.matcher(trait.name()).matches())
                                || STATIC.matcher(trait.name()).matches())
                        && !textsOf(now.path(trait.name()))
                                .equals(textsOf(settings.getOrDefault(trait.name(), Reply.JSON.nullNode())))
                : planned.valueOf(trait.name()).isEmpty() && !trait.mayBeGuessedSince(Set.of());
    }

    private static boolean isSetting(Trait trait) {
        return trait.name().startsWith("index.");
    }

    private static IndexTraits mappingsOf(IndexPlan plan) {
        return new IndexTraits(Reply.JSON.createObjectNode().set("mappings", IndexAdmin.object(plan.mappings())));
    }

    private static String orDeclare(Held held) {
        return "; for fields that documents have brought, and that you can do without, set _meta.switchback in the mappings of "
                + held.name() + " to '" + GUESSES_MAY_DIFFER + "'";
    }

    /**
     * For a rollback from this layout: the settings of searches that it has been given since it was made, with null for one that was reset.
     */
    ObjectNode settingsOwedToOld(IndexLayout own) {
        ObjectNode owed = Reply.JSON.createObjectNode();
        IndexDesign.Predecessor predecessor = own.design().predecessor();
        if (predecessor == null) {
            return owed;
        }
        Map<String, JsonNode> made = new HashMap<>();
        addValues("", settingsOf(own.plan(), own.design()), made);
        JsonNode now = serving.index().path("settings");
        Stream.concat(made.keySet().stream(), now.propertyNames().stream())
                .filter(name ->
                        CARRIED.matcher(name).matches() && !STATIC.matcher(name).matches())
                .filter(name -> !textsOf(now.path(name)).equals(textsOf(made.getOrDefault(name, owed.nullNode()))))
                .forEach(name -> owed.set(name, now.get(name)));
        return owed;
    }

    /** The cluster gives every value back as text. */
    private static List<String> textsOf(JsonNode setting) {
        return (setting.isContainer() ? setting.valueStream() : Stream.of(setting))
                .filter(value -> value.isValueNode() && !value.isNull())
                .map(JsonNode::asString)
                .toList();
    }

    /** Of a rebuild that 0.6 began, nobody knows what its plan has left out on purpose. */
    private List<String> uncarried(IndexPlan plan, IndexTraits next) {
        JsonNode due = IndexAdmin.object(
                asPredecessor(IndexAdmin.object(plan.settings())).carriedSettings());
        return traits().all().stream()
                .filter(trait ->
                        due.has(trait.name()) && next.valueOf(trait.name()).isEmpty())
                .map(ServingDefinition::inWords)
                .toList();
    }

    private static List<String> changesSince(
            IndexDesign.Predecessor predecessor, IndexTraits now, IndexTraits next, Predicate<Trait> mayDiffer) {
        Set<Integer> before = new HashSet<>(predecessor.traits());
        JsonNode carried = IndexAdmin.object(predecessor.carriedSettings());
        Stream<String> made = now.all().stream()
                .filter(trait -> !before.contains(trait.hash()) && !next.has(trait))
                .filter(trait -> !(trait.mayBeGuessedSince(before) && mayDiffer.test(trait)))
                .map(ServingDefinition::inWords);
        Stream<String> reset = next.all().stream()
                .filter(trait -> carried.has(trait.name())
                        && before.contains(trait.hash())
                        && now.valueOf(trait.name()).isEmpty())
                .map(trait -> trait.name() + " was reset");
        return Stream.concat(made, reset).toList();
    }

    private IndexTraits traits() {
        return new IndexTraits(serving.index());
    }

    private static String inWords(Trait trait) {
        return trait.name() + " (" + cut(trait.value()) + ")";
    }

    private static String cut(String value) {
        return value.length() > LONGEST_VALUE ? value.substring(0, LONGEST_VALUE) + "..." : value;
    }

    private static String listed(List<String> items) {
        return items.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
                + (items.size() > MOST_NAMED ? ", and " + (items.size() - MOST_NAMED) + " more" : "");
    }
}
