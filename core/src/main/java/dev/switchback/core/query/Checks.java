package dev.switchback.core.query;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks of the values in an input that need no state. Each fails with a 400. */
public final class Checks {
    private static final Pattern PASSWORD = Pattern.compile("://[^/@?:]*:[^/@?]*@|[?&](ssl)?password=");
    private static final Pattern SEARCH_URL = Pattern.compile("https?://([^/@:?#\\s]+@)?[^/@?#\\s]+(/[^?#\\s]*)?");
    private static final Pattern IN_SEARCH_STORE = Pattern.compile("(?![_+-]|\\.\\.?$)[^\\\\/*?\"<>|,#:\\s]{1,200}");
    private static final int MAX_SEARCH_URLS = 64;
    private static final int TEXT_CHARS = 256;
    private static final int MAX_SHARDS = 4096;
    private static final Duration LONGEST_WINDOW = Duration.ofDays(3650);

    private Checks() {}

    public static void plainName(String kind, String name) {
        name(Naming.PLAIN, kind, name);
    }

    public static void name(String kind, String name) {
        name(Naming.USUAL, kind, name);
    }

    private static void name(Naming naming, String kind, String name) {
        naming.objection(kind, name).ifPresent(objection -> require(false, "bad_name", objection));
    }

    public static void text(String what, String text) {
        require(
                !text.isEmpty() && text.length() <= TEXT_CHARS,
                "bad_value",
                what + " must have 1 to " + TEXT_CHARS + " characters");
    }

    public static void store(StoreSpec store) {
        name("a store", store.name());
        List<String> shards = store.shards();
        require(
                !shards.isEmpty() && shards.size() <= MAX_SHARDS,
                "bad_store",
                "a store needs 1 to " + MAX_SHARDS + " shards");
        require(
                Set.copyOf(shards).size() == shards.size(),
                "bad_store",
                "store " + store.name() + " lists a shard twice");
        require(
                shards.stream().noneMatch(url -> PASSWORD.matcher(url).find()),
                "bad_store",
                "a shard's URL must not hold a password; put it in the agents' password file");
    }

    public static void store(SearchStoreSpec store) {
        name("a store", store.name());
        require(
                !store.urls().isEmpty() && store.urls().size() <= MAX_SEARCH_URLS,
                "bad_store",
                "a search store needs 1 to " + MAX_SEARCH_URLS + " URLs");
        require(
                store.urls().stream().allMatch(url -> SEARCH_URL.matcher(url).matches()),
                "bad_store",
                "a search store's URL has the form http(s)://[USER@]HOST:PORT; its password stays with the agents");
    }

    public static void plan(Plan plan) {
        name("a migration", plan.migration());
        window(plan.reversibleFor());
        Duration patience = plan.detachAfter();
        require(
                patience == null || (patience.isPositive() && patience.compareTo(LONGEST_WINDOW) <= 0),
                "bad_value",
                "detach_after must be above 0 and at most " + LONGEST_WINDOW.toDays()
                        + " days; leave it out to never detach unasked");
    }

    public static void plan(IndexPlan plan) {
        name("a migration", plan.migration());
        window(plan.reversibleFor());
        plainName("an index", plan.index());
        nameInSearchStore("an alias", plan.alias());
        require(!plan.document().isBlank(), "bad_value", "an index plan needs a document query");
        if (plan.existing() != null) {
            nameInSearchStore("an existing index", plan.existing());
            require(
                    plan.settings() == null && plan.mappings() == null,
                    "bad_value",
                    "an existing index keeps its own settings and mappings");
        }
    }

    private static void nameInSearchStore(String kind, String name) {
        require(
                IN_SEARCH_STORE.matcher(name).matches(),
                "bad_name",
                "'" + name + "' cannot name " + kind
                        + ": use up to 200 characters, with no space, wildcard or any of \\ / \" < > | , # : and no _, - or + first");
    }

    private static void window(Duration window) {
        require(
                !window.isNegative() && window.compareTo(LONGEST_WINDOW) <= 0,
                "bad_value",
                "reversible_for must be between 0 and " + LONGEST_WINDOW.toDays() + " days");
    }

    public static void throttle(Throttle throttle) {
        require(
                throttle.targetP99Millis() >= 0 && throttle.maxRecordsPerSecond() >= 0,
                "bad_value",
                "a throttle's limits must be 0 (none) or more");
        require(
                throttle.targetP99Millis() <= Duration.ofHours(1).toMillis(),
                "bad_value",
                "a throttle's p99 must be at most an hour; 0 turns it off");
    }

    public static void percent(double percent) {
        require(percent > 0 && percent <= 100, "bad_value", "the percent must be above 0 and at most 100");
    }

    public static ProblemException unknown(String kind, String name) {
        return new ProblemException(404, "no_such_" + kind, "there is no " + kind + " named " + name);
    }

    public static void require(boolean holds, String code, String detail) {
        if (!holds) {
            throw new ProblemException(400, code, detail);
        }
    }
}
