package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One database name, which is looked up afresh each time, since a move that starts or ends numbers the links anew. */
record RoutedDatabase(DatabaseName name, RoutedDatabases.Shared shared) implements Database {
    private static final String NO_SUCH_DATABASE = "3D000";

    static RoutedDatabase named(String name, RoutedDatabases.Shared shared) {
        return new RoutedDatabase(orRefused(() -> DatabaseName.parse(name)), shared);
    }

    private static final String NOT_NOW = "57P03";
    private static final long SHORTEST_PAUSE_MILLIS = 3;
    private static final long PAUSE_MILLIS = 20;

    /** In a handoff it answers once the link is open again. */
    private static final long FOR_AN_AGENT_MILLIS = 300;

    @Override
    public String dataset() {
        return name.dataset();
    }

    @Override
    public Destination destination() {
        RoutingTable table = shared.cluster().routes();
        DatasetRoutes routes = routesIn(table);
        List<Destination> all = links(routes).stream()
                .map(link -> destinationOf(table, routes, link))
                .distinct()
                .toList();
        if (all.size() > 1) {
            throw new SqlRefusal(
                    SqlTicket.NOT_AUTHORITY,
                    "the records of \"" + name.text() + "\" are on both "
                            + all.get(0).name() + " and " + all.get(1).name()
                            + "; name a part that one server has, such as " + dataset() + ".0of"
                            + routes.slicing().routedShards());
        }
        return all.getFirst();
    }

    @Override
    public List<String> warmingSql() {
        return List.of(new StoreCalls(dataset()).warm());
    }

    @Override
    public CompletableFuture<?> foundClosed(Destination tried) {
        DatasetRoutes routes = shared.cluster().routes().datasets().get(dataset());
        if (routes == null || routes.slicing().target() == null) {
            return pause(PAUSE_MILLIS);
        }
        int link = links(routes).getFirst();
        return shared.questions()
                .learnRoutes(newShardOf(routes, link), link)
                .thenCompose(
                        _ -> leadsTo(tried) ? pause(SHORTEST_PAUSE_MILLIS) : CompletableFuture.completedFuture(true))
                .completeOnTimeout(true, FOR_AN_AGENT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static CompletableFuture<Boolean> pause(long millis) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean hasAbandoned(Destination store) {
        RoutingTable table = shared.cluster().routes();
        DatasetRoutes routes = table.datasets().get(dataset());
        return routes != null
                && routes.layouts().stream()
                        .filter(layout -> !layout.abandoned())
                        .map(layout -> table.stores().get(layout.store()))
                        .filter(Objects::nonNull)
                        .noneMatch(kept -> shared.destinations().serversOf(kept).anyMatch(store.server()::equals));
    }

    @Override
    public @Nullable Entry entered(Destination store, List<@Nullable String> row) {
        GateEntry admission = Json.read(Objects.requireNonNull(row.get(0)), GateEntry.class);
        shared.destinations().learnTypes(store.server(), Objects.requireNonNull(row.get(1)));
        if (!admission.moving()) {
            return new RoutedEntry(name, store.server(), admission, List.of(), "", shared);
        }
        DatasetRoutes routes = routesIn(shared.cluster().routes());
        List<GateEntry.LinkState> links = ownLinks(routes, admission);
        if (links.isEmpty()) {
            return null;
        }
        if (name.store() != null && !admission.old() && links.stream().anyMatch(GateEntry.LinkState::open)) {
            // In a canary. The triggers refuse the other links' writes.
            links = links.stream().filter(GateEntry.LinkState::open).toList();
        }
        if (!links.stream().allMatch(GateEntry.LinkState::open) && !(name.store() != null && admission.old())) {
            refuseIfLasting(routes, store);
            return null;
        }
        List<GateEntry.LinkState> mirrored =
                links.stream().filter(link -> !link.alone()).toList();
        GateEntry.LinkState asked = mirrored.isEmpty() ? links.getFirst() : mirrored.getFirst();
        String pass = admission.seals()
                ? shared.questions().pass(newShardOf(routes, asked.link()), asked, admission.passDigest())
                : "";
        return pass == null ? null : new RoutedEntry(name, store.server(), admission, mirrored, pass, shared);
    }

    /** Has what its sessions will need in the new store fetched ahead. */
    void expectCutover() {
        DatasetRoutes routes = routesIn(shared.cluster().routes());
        int link = links(routes).getFirst();
        shared.questions().expectCutover(newShardOf(routes, link), link);
    }

    /** Routes that know of no move cannot tell, and the link then stands for its shard. */
    private LinkQuestions.NewShard newShardOf(DatasetRoutes routes, int link) {
        return new LinkQuestions.NewShard(
                dataset(),
                routes.slicing().target() == null
                        ? link
                        : routes.slicing().link(link).to());
    }

    /** None if one is not valid. Routes that know of no move, as just before and after one, can only mean all of the server's. */
    private List<GateEntry.LinkState> ownLinks(DatasetRoutes routes, GateEntry admission) {
        if (routes.slicing().target() == null) {
            return admission.links();
        }
        List<Integer> wanted = links(routes);
        List<GateEntry.LinkState> found = admission.links().stream()
                .filter(link -> wanted.contains(link.link()))
                .toList();
        return found.size() == wanted.size() ? found : List.of();
    }

    /** A handoff is over in a moment, and is waited for. */
    private void refuseIfLasting(DatasetRoutes routes, Destination store) {
        for (int link : links(routes)) {
            List<LayoutName> serving = authoritiesOf(routes, link);
            if (serving.size() > 1) {
                throw new SqlRefusal(
                        SqlTicket.NOT_AUTHORITY,
                        "a canary has left each store with some of the records of \"" + name.text()
                                + "\", so neither can take SQL; finish the cutover, or roll it back");
            }
            if (name.store() != null
                    && serving.stream().anyMatch(layout -> !layout.store().equals(name.store()))) {
                throw new SqlRefusal(
                        SqlTicket.NOT_AUTHORITY, store.name() + " is not the authority for \"" + name.text() + "\"");
            }
        }
    }

    private boolean leadsTo(Destination tried) {
        try {
            return destination().server().equals(tried.server());
        } catch (SqlRefusal _) {
            return false;
        }
    }

    private Destination destinationOf(RoutingTable table, DatasetRoutes routes, int number) {
        LayoutName old = routes.layouts().getFirst();
        LayoutName layout = name.store() != null
                ? pinnedIn(routes)
                : authoritiesOf(routes, number).stream().findFirst().orElse(old);
        StoreSpec store = table.stores().get(layout.store());
        if (store == null) {
            throw new SqlRefusal(
                    NOT_NOW, "the controllers have given no address for " + layout.store() + "; upgrade them");
        }
        Link link = routes.slicing().link(number);
        return shared.destinations().of(dataset(), store, layout.store().equals(old.store()) ? link.from() : link.to());
    }

    /** The old one first. A slice that no store has open has none. */
    private static List<LayoutName> authoritiesOf(DatasetRoutes routes, int link) {
        List<Route> slices = routes.shards().get(link).routes();
        return routes.layouts().stream()
                .filter(layout -> slices.stream()
                        .anyMatch(route -> route.epoch().isAfter(Epoch.NONE)
                                && route.authority().equals(layout.id())))
                .toList();
    }

    private LayoutName pinnedIn(DatasetRoutes routes) {
        return routes.layouts().stream()
                .filter(layout -> layout.store().equals(name.store()))
                .findFirst()
                .orElseThrow(() -> new SqlRefusal(
                        SqlTicket.NOT_AUTHORITY, dataset() + " is not in a store named " + name.store()));
    }

    private DatasetRoutes routesIn(RoutingTable table) {
        if (table.revision() == 0) {
            throw new SqlRefusal(NOT_NOW, "this router has not yet reached the controllers; use another");
        }
        DatasetRoutes routes = table.datasets().get(dataset());
        if (routes == null) {
            throw new SqlRefusal(NO_SUCH_DATABASE, "no dataset named \"" + dataset() + "\" has been adopted");
        }
        return routes;
    }

    private List<Integer> links(DatasetRoutes routes) {
        return orRefused(() -> name.links(routes));
    }

    private static <T> T orRefused(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (ProblemException badName) {
            throw new SqlRefusal(NO_SUCH_DATABASE, badName.problem().detail());
        }
    }
}
