/**
 * Brings a link's stores back into agreement after one was lost, restored or suspended, and keeps the deletes that this
 * needs. A restarted server may have any earlier disk, so no step here believes one store alone.
 *
 * <h2>A readmit</h2>
 *
 * <ol>
 *   <li>Both stores become mirrors at a new epoch, each only in the run that the controllers have named.
 *   <li>What SQL wrote on a disk from before the move gets a version of that epoch, or is saved in {@code repairs}. The
 *       outbox is drained.
 *   <li>{@link Suspects} lists what may differ. Each store keeps a journal of the keys that it sends or takes, and
 *       about once a second both note a <b>mark</b>, up to which they agree. Only the keys after the last common mark
 *       are compared. With no common mark all are, and the disk with the later mark first raises each record that
 *       differs at one version, where the copy has passed ({@link Arbiter}).
 *   <li>{@link Reconciler} sends each store the higher versions. An old store that was emptied also gets the records
 *       that nobody has written. A rejected record is held back to the end of the pass, and tried again alone and with
 *       the others. Records that swapped unique values go by way of a null or a spare value.
 *   <li>The authority opens. Rules and transactions span links, so a server opens none of its links until every shard
 *       that it is linked with is up. Where a rule ties their records, each parcel has taken the other links' unsettled
 *       ones along. A rider that cannot land is named, and keeps its link closed.
 * </ol>
 *
 * <h2>Writes on a disk from before the move</h2>
 *
 * Its triggers note each record that is written until the readmit, which sends that to the new store as the latest
 * version. In two cases nothing tells whether a write came before the backup or after the restore:
 *
 * <ul>
 *   <li>The server has restarted again before its readmit. An insert, or a write to a record that has changed, is then
 *       saved and named, and does not stand.
 *   <li>The backup is from before an upgrade from 0.2, whose triggers note nothing. Each record that was written since
 *       the shard's last epoch, and differs, is then judged. The restored disk's stands if the new store has had no
 *       write to it since that epoch. Otherwise the one that gives way is saved and named, though it may be merely
 *       stale. An insert of a new key gives way or, if the new store has not run since the upgrade, stays for
 *       {@code verify} to report.
 * </ul>
 *
 * <p>A detached store may hold writes in flight from an earlier release, and not know whether they were acknowledged.
 * That keeps an old disk closed, unless it holds the detach: they are then saved in {@code repairs}, and replaced.
 *
 * <h2>A suspension</h2>
 *
 * An old shard's links are suspended in one transaction, and begin to catch up together.
 * The old store records the suspension, and only then is a write acknowledged without the new store. Nothing queues up:
 * the old store's version rows tell what was missed. In a {@link CatchUp} the new store becomes a mirror at a later
 * epoch, and the old one posts its writes again. It then sends its higher versions, and last whatever was held back. No
 * step leads to the new store until both have recorded the end of that. A {@code repair} that was under way goes on as
 * a plain verification.
 *
 * <p>An old server that restarts meanwhile is suspended in its turn, if its disk has a fence from after the new store
 * was last sent anything. It then has all that the new store has. On any other disk its link serves nothing, plain SQL
 * included, until the two have been compared.
 *
 * <h2>Forgetting deletes</h2>
 *
 * A store's <b>horizon</b> is a version up to which it has every write. It keeps no tombstone behind that, and ignores
 * a record that it lacks and that comes at no later version. {@link LinkSweep} makes the counters of later writes jump,
 * settles all earlier writes, notes the horizon in both stores, and deletes the tombstones behind it. The jump needs
 * the fence lock, and gives up after 20 ms. A key that is written more than 100 times a day may keep its tombstone for
 * longer.
 *
 * <p>While the new store is suspended the old one sweeps alone, also in a paused move, and early once it passes the
 * {@link TombstoneBound}. The catch-up must then read all of the new store's keys.
 *
 * <p>A store may still be restored from any backup, and no delete comes back. The readmit first makes the tombstones
 * again for the store whose horizon is earlier, and then passes the horizon on. Where the copy has passed, the new
 * store's horizon begins at its first mark, so this also holds after a detach, an empty disk, or a collection before
 * the move. spec/sweep.pml is the model.
 */
@NullMarked
package dev.switchback.agent.move.recovery;

import org.jspecify.annotations.NullMarked;
