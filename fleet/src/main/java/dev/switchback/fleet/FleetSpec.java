package dev.switchback.fleet;

import dev.switchback.protocol.ProblemException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The size of a fleet.
 *
 * @param shards the number of PostgreSQL servers in the store {@code main}
 * @param agents raised to two if lower, so that one can always take over from another
 * @param extraStores the number of shards in each further store
 * @param search there is OpenSearch too, as the store {@code search}
 * @param searchNodes how many nodes that has: raised to one if there is to be any
 */
public record FleetSpec(
        int shards, int routers, int agents, Map<String, Integer> extraStores, boolean search, int searchNodes) {
    static final String SEARCH_STORE = "search";
    private static final String MAIN_STORE = "main";
    private static final int MAX_OF_A_KIND = 1024;
    private static final Pattern STORE_NAME = Pattern.compile("[a-z][a-z0-9_-]{0,39}");
    private static final Set<String> TAKEN_NAMES = Set.of(MAIN_STORE, "controller", "router", "agent");

    public FleetSpec {
        requireCount("shards", shards);
        requireCount("routers", routers);
        requireCount("agents", agents);
        agents = Math.max(2, agents);
        extraStores = Collections.unmodifiableMap(new TreeMap<>(extraStores));
        if (search || searchNodes != 0) {
            search = true;
            searchNodes = searchNodes == 0 ? 1 : searchNodes;
            requireCount("search nodes", searchNodes);
        }
        boolean searchNameIsTaken = search;
        extraStores.forEach((name, count) -> {
            if (TAKEN_NAMES.contains(name) || (searchNameIsTaken && name.equals(SEARCH_STORE))) {
                throw invalid("a further store cannot be named " + name + ", because the fleet uses that name");
            }
            if (!STORE_NAME.matcher(name).matches()) {
                throw invalid("a store's name is a lower-case letter, then up to 39 letters, digits, _ or -; '" + name
                        + "' is not");
            }
            requireCount("shards in " + name, count);
        });
    }

    public FleetSpec(int shards, int routers, int agents, Map<String, Integer> extraStores) {
        this(shards, routers, agents, extraStores, false);
    }

    public FleetSpec(int shards, int routers, int agents, Map<String, Integer> extraStores, boolean search) {
        this(shards, routers, agents, extraStores, search, 0);
    }

    public FleetSpec withSearch() {
        return withSearchNodes(1);
    }

    public FleetSpec withSearchNodes(int count) {
        requireCount("search nodes", count);
        return new FleetSpec(shards, routers, agents, extraStores, true, count);
    }

    /** A lone server has the store's own name. */
    List<String> searchNodeNames() {
        return IntStream.range(0, searchNodes)
                .mapToObj(node -> searchNodes == 1 ? SEARCH_STORE : SEARCH_STORE + "-" + node)
                .toList();
    }

    /** For the middle of a list: empty, or ends in a comma and a space. */
    public String describeSearch() {
        return switch (searchNodes) {
            case 0 -> "";
            case 1 -> "a search server, ";
            default -> searchNodes + " search nodes, ";
        };
    }

    /** Every store's number of shards, {@code main} first. */
    Map<String, Integer> shardsByStore() {
        Map<String, Integer> stores = new LinkedHashMap<>(Map.of(MAIN_STORE, shards));
        stores.putAll(extraStores);
        return stores;
    }

    String describe() {
        return "shards " + shardsByStore() + ", " + describeSearch() + routers + " routers and " + agents + " agents";
    }

    private static void requireCount(String what, int count) {
        if (count < 1 || count > MAX_OF_A_KIND) {
            throw invalid("the number of " + what + " must be from 1 to " + MAX_OF_A_KIND + ", not " + count);
        }
    }

    private static ProblemException invalid(String detail) {
        return new ProblemException(400, "bad_fleet", detail);
    }
}
