package dev.switchback.pgwire;

import java.util.Map;

/**
 * What a client logged in with, as text on the wire.
 *
 * @param parameters those of its startup message, which name a user
 */
public record Credentials(Map<String, String> parameters, String password) {
    public String user() {
        return parameters.getOrDefault("user", "");
    }

    public String database() {
        String database = parameters.getOrDefault("database", "");
        return database.isEmpty() ? user() : database;
    }

    /** The password must reach no log. */
    @Override
    public String toString() {
        return user() + " on " + database();
    }
}
