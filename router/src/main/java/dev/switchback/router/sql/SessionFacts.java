package dev.switchback.router.sql;

import org.jspecify.annotations.Nullable;

/**
 * One open session, for {@code status} and for the gates of a cutover.
 *
 * @param database the name that the client asked for
 * @param anchor what it holds that cannot follow a handoff, such as "a LISTEN"
 * @param warming its connection to the store that a cutover would lead to is being got ready
 */
public record SessionFacts(
        String dataset,
        String database,
        String role,
        String application,
        String clientAddress,
        @Nullable String anchor,
        boolean warming) {}
