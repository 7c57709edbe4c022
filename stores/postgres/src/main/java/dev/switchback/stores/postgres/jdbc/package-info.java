/**
 * Connections to one server, and what its errors mean. A caller closes each {@link Session} that it borrows.
 *
 * <p>An agent has one set of pools for a {@link Server}, of 39 sessions at most. A write that has waited a second for
 * its old shard no longer counts among them, and up to 64 such may wait ({@link Turns}).
 *
 * <h2>A server that vanishes</h2>
 *
 * A primary that loses power closes no connection. So after a short silence the {@link Scout} looks for its successor,
 * and {@link PrimarySearch} takes the first primary among the URL's hosts. {@link Connections} breaks all connections
 * to a shard when a new one finds another run of the server, or when none has been answered for 10 s. If the network
 * forgets a connection while the server is well, {@link LostCalls} gives its call up after about 40 s.
 *
 * <h2>An agent that vanishes</h2>
 *
 * The server ends its open transactions after 3 s, which is why a busy one needs a {@link Heartbeat}. A session that is
 * in the middle of a statement is ended by another agent's {@link SilentSessions}: after about 5 s if somebody waits
 * for it, and otherwise after a minute.
 *
 * <h2>Commits that a standby may lack</h2>
 *
 * PostgreSQL shows a commit at once if its wait for a synchronous standby is cancelled, and tells only its own session,
 * by a warning. An agent that hears one notes the commit as {@link Unconfirmed}, as it does a write that it has given
 * up on. Until a standby has it, that agent answers 503 to writes and counts no step or landing as done, and no agent
 * reads those records.
 *
 * <p>Direct SQL leaves no such note. So {@link ConfirmedReads} holds back what has been read until a later commit, of
 * one empty logical message, has waited for the standby. A read needs that only if one of its records was written since
 * the last such commit. Each batch of an index's documents needs one.
 */
@NullMarked
package dev.switchback.stores.postgres.jdbc;

import org.jspecify.annotations.NullMarked;
