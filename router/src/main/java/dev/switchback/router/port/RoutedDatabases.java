package dev.switchback.router.port;

import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Databases;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.SqlRefusal;
import java.util.Map;
import java.util.Optional;

/** Finds each database name in the routes. */
public final class RoutedDatabases implements Databases {
    private final Shared shared;

    /** What all of a router's sessions have in common. */
    record Shared(
            PortFleet cluster,
            Destinations destinations,
            Settlements settlements,
            LinkQuestions questions,
            Neighbours neighbours) {}

    /** @param environment for libpq's variables of TLS */
    public RoutedDatabases(PortFleet cluster, Map<String, String> environment) {
        Destinations destinations = new Destinations(environment);
        this.shared = new Shared(
                cluster,
                destinations,
                new Settlements(cluster),
                new LinkQuestions(cluster),
                new Neighbours(cluster, destinations));
    }

    @Override
    public Database named(String name) {
        Database database = RoutedDatabase.named(name, shared);
        var _ = database.destination();
        return database;
    }

    /** Gets ready for a cutover, and says where it would take the sessions of this name. Empty outside a move, or if that is not one server. */
    Optional<Destination> expectCutover(String name) {
        DatasetRoutes routes = shared.cluster()
                .routes()
                .datasets()
                .get(DatabaseName.parse(name).dataset());
        try {
            return Optional.ofNullable(routes)
                    .filter(known -> known.slicing().target() != null)
                    .map(moving -> {
                        RoutedDatabase inNewStore = RoutedDatabase.named(
                                name + "." + moving.layouts().getLast().store(), shared);
                        Destination destination = inNewStore.destination();
                        inNewStore.expectCutover();
                        return destination;
                    });
        } catch (SqlRefusal _) {
            return Optional.empty();
        }
    }

    @Override
    public void watch(Runnable routesChanged) {
        shared.cluster().watch(routesChanged);
    }
}
