package dev.switchback.router.port;

import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Databases;
import java.util.Map;

/** Finds each database name in the routes. */
public final class RoutedDatabases implements Databases {
    private final Shared shared;

    /** What all of a router's sessions have in common. */
    record Shared(Cluster cluster, Destinations destinations, Settlements settlements, LinkQuestions questions) {}

    /** @param environment for libpq's variables of TLS */
    public RoutedDatabases(Cluster cluster, Map<String, String> environment) {
        this.shared = new Shared(
                cluster, new Destinations(environment), new Settlements(cluster), new LinkQuestions(cluster));
    }

    @Override
    public Database named(String name) {
        Database database = RoutedDatabase.named(name, shared);
        var _ = database.destination();
        return database;
    }

    @Override
    public void watch(Runnable routesChanged) {
        shared.cluster().watch(routesChanged);
    }
}
