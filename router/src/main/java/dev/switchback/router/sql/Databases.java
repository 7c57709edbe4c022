package dev.switchback.router.sql;

/** All that the port asks of the rest of the router. Every method here and below may be called on any thread. */
public interface Databases {
    /**
     * Looks a database up.
     *
     * @param name the database that a client asked for, such as {@code orders.5of8}
     * @throws SqlRefusal if the name leads nowhere, or the router has no routes yet
     */
    Database named(String name);

    /** Has it run after each change of the routes. */
    void watch(Runnable routesChanged);
}
