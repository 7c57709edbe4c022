/**
 * A server's part in carrying writes as they happen: the outbox, landings, seals and decisions. The agent's
 * {@code move.stream} has the order of the calls, and each .sql file opens with its reasons.
 *
 * <h2>A group's row images</h2>
 *
 * A group's trigger leaves each row's image in its entry, beside the version. A courier then reads only entries, and
 * the other store takes them with one or two statements for each table. After cutover the seal gives the images, and
 * small transactions have {@link SharedLandings}. These decline, and go as records:
 *
 * <ul>
 *   <li>In the trigger: a row of over 32 kB, {@code TRUNCATE}, a database that is not UTF-8, and after cutover a
 *       serializable transaction.
 *   <li>In either store: a table with a column that the move lacks, or with row security.
 *   <li>As it is stored: a table with a trigger that stays, or that a table which stays refers to; a misfit; equal rows
 *       with no key; a key's action; and any error, as from swapped unique values.
 * </ul>
 *
 * <h2>Triggers</h2>
 *
 * <ul>
 *   <li>One that moves has an extra condition in its {@code WHEN}, in both stores, so that it does not fire for a
 *       landing.
 *   <li>One that has come since the last {@code amend} has none yet, so a readmit disables it inside each transaction
 *       that lands records in the old store.
 *   <li>For one that stays behind, the old store repeats a transaction statement by statement, and a batch operation by
 *       operation. So a later statement does not excuse one that breaks a rule. Where the plan maps the record to other
 *       tables, a statement that leaves it half made is repeated together with the next.
 * </ul>
 *
 * <h2>A commit in doubt</h2>
 *
 * Each sealed transaction leaves its id and its link in a <b>slot</b>, where one that is in doubt stays until its old
 * shard has decided it. Its link answers no read and seals nothing meanwhile. A seal also fails if its server has
 * rolled a lost commit forward since the transaction began.
 *
 * <p>An old shard that is down must hold up no other link. So on a server of several links, a holder that gets no
 * decision leaves the transaction open, in {@code keep_locks}, and other writers wait only for its rows and unique
 * values. That ends when the old shard has decided, when a step or DDL waits for it, or after 15 minutes, since it
 * holds up vacuum.
 *
 * <p>If it ends undecided, or its holder dies or pauses too, it is <b>lost</b>. Its locks are gone, and nobody knows
 * which rows it had. So no SQL commits a write on that server until it is decided. A routed write of another link does, if
 * the tables run no code of the user's. It waits all the same if it may have made an index entry or deleted a row under a
 * rule that spans links: a unique rule without the placement column, or a foreign key that does not join on it.
 *
 * <p>These rules are the server's. At contract a link that serves alone lands nothing, but its writers come through the
 * port, keep to one link and look at the slots, until the server's last link is alone too.
 *
 * <p>A look at {@code pg_locks} keeps all of a server's sessions from taking locks. So a seal takes one only if its
 * transaction may have written a catalog, or a table outside the dataset.
 *
 * <p>A server's links share 64 to 256 slots, and each may fill an equal part of 64, or 16 if that is more. Each slot
 * that is read takes a lock, so the resolver lowers the count of those in use after a burst. Past eight, seals keep a
 * transaction id below which none is lost, and read the slots only if some transaction has been aborted since.
 */
@NullMarked
package dev.switchback.stores.postgres.move.stream;

import org.jspecify.annotations.NullMarked;
