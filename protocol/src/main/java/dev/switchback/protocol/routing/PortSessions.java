package dev.switchback.protocol.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that a router's SQL port has open for one dataset. A controller gets them from {@link #path}, with the cluster's token.
 *
 * @param incomplete a router did not answer in time, and may have more
 * @param warming some of one router's are still getting ready for a cutover
 */
public record PortSessions(List<Group> groups, boolean incomplete, boolean warming) {
    public static final String PATH = "/v1/port/sessions";
    /** The anchor of a session that names a move's old store, and has changed rows there since cutover. */
    public static final String WRITES_WHAT_STAYS = "writes of tables that stay";

    public static final PortSessions NONE = new PortSessions(List.of());

    public PortSessions(List<Group> groups) {
        this(groups, false);
    }

    public PortSessions(List<Group> groups, boolean incomplete) {
        this(groups, incomplete, false);
    }

    /** With logins, the router tries each role's password on the move's new store, which may take seconds. */
    public static String path(String dataset, boolean withLogins) {
        return PATH + "?dataset=" + dataset + "&logins=" + withLogins;
    }

    /**
     * Sessions that are alike.
     *
     * @param database the {@link DatabaseName} that they asked for
     * @param anchor what they hold that cannot follow a handoff, such as "a LISTEN"
     * @param loginFailure why the new store does not let them in, if that was tried
     */
    public record Group(
            String database,
            String role,
            String application,
            @Nullable String anchor,
            @Nullable String loginFailure,
            int count) {
        public String who() {
            return role + (application.isEmpty() ? "" : " (" + application + ")") + " on " + database;
        }

        /** A session that names a store stays there. */
        public boolean follows() {
            return DatabaseName.parse(database).store() == null;
        }
    }
}
