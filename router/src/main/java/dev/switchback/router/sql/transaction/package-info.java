/**
 * A transaction from its gate to its commit, and what its client must wait for before it hears a result.
 * {@link Transactions} begins and ends each one on the client's behalf, and {@link TransactionEnd} commits it.
 *
 * <h2>What the port asks of a store</h2>
 *
 * <ul>
 *   <li>{@code enter} says whether the store is open for the session's links, whether they have another store, and what
 *       the gate is called. It fails on a server that has restarted and is not yet admitted.
 *   <li>The <b>gate</b> is an empty view that each transaction locks first ({@link Opening}), which takes no snapshot.
 *       A step that changes an open slice waits for its holders, and renames a constraint that the port names next, so
 *       the port enters again. It only spares errors: the triggers still check the fence.
 *   <li>Our triggers raise the notice {@code SB001} for each link or indexed shard that a transaction writes, of any
 *       dataset ({@link Notes}). An agent settles those before the client hears of the commit.
 *   <li>{@code unsettled} follows a query on a move's old store. Only if the link's outbox has another's entry does the
 *       answer wait for a round ({@link Clearance}). A group's store is asked about just the {@link NamedRows}, and
 *       behind a backlog about their tables. A statement names a row if it is a {@code SELECT} or {@code UPDATE} of one
 *       table, with no call or cast, whose only condition is an integer, text or uuid key of one column. While the new
 *       store is down, the {@link UnsettledReadCheck} takes over.
 *   <li>{@code copies_read} ends each request, also one that fails, while the session's database holds another move's
 *       copy, or its old tables in doubt ({@link OtherCopies}). If the transaction has read those tables, the store
 *       must be their authority, and their old store must vouch for it.
 *   <li>{@code before_commit} has a reader's commit wait for synchronous standbys. What a client sees before that waits
 *       for a commit on a second connection, if the request has found any named ({@link StandbyQuestions}). It also fails a transaction whose snapshot is older than a table's
 *       rewrite. In a move's old store it copies the transaction's records into their outbox entries, for a courier
 *       that DDL or a {@code LOCK} shuts out of the tables.
 *   <li>{@code seal} ends a transaction's writes in a move's new store ({@link Holder}). Only agents land one in the
 *       old store, and a router passes on no such call from a client.
 * </ul>
 *
 * <p>Sessions share their calls to agents.
 *
 * <p>A request that was not vouched for ({@link Uncleared}), or whose server was lost, runs again only once the catalogs
 * have shown that it has no {@link LastingEffects}.
 *
 * <p>A {@code CALL} or a {@code DO} counts as one that may commit if its text, or that of a procedure which it calls,
 * has {@code COMMIT} or {@code ROLLBACK}, or is neither SQL nor PL/pgSQL ({@link CommitSearch}).
 */
@NullMarked
package dev.switchback.router.sql.transaction;

import org.jspecify.annotations.NullMarked;
