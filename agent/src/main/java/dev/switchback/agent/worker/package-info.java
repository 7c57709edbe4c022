/**
 * The background loops that take a shard through its orders. A {@link ShardOrLink} must make each of its steps safe to
 * repeat.
 *
 * <h2>Locks</h2>
 *
 * The application must never queue behind a step for long. So a {@link PatientStep} waits 25 ms for a lock and then
 * lets go. It waits outside the queue for the transactions that were in its way, and {@code status} names them. While
 * they keep outlasting its patience, that grows to twice what they take, up to 800 ms, or 2.4 s on a machine where one
 * try takes seconds. Once a step holds one table, it gives up on the next before a transaction that waits for it could
 * be chosen as a deadlock's victim.
 *
 * <p>A step that ends an outage keeps its place in the queue instead: a readmit, a suspension and its end, and a
 * detach. It waits twice as long as the transactions that defeated its last try, up to 15 s, and plain SQL's writers
 * wait behind it. Behind longer transactions it waits as any step does, and the outage lasts until they leave a gap.
 *
 * <h2>Looks</h2>
 *
 * No promise rests on how old a look is, because each step checks again under its lock. So looks are rationed. While a
 * shard has work to do or a fault to show, it gets five a second, within the agent's {@link LookBudget} and its own
 * {@link LookPace}. Otherwise they {@link Rest}, and the agent asks each database one small question five times a
 * second, for all of its datasets. With over 20 databases it asks less often, down to once a second, and these times
 * grow to match:
 *
 * <ul>
 *   <li>New orders bring a look at once. In a move of over four links it follows the step that they call for, or 1.5 s.
 *   <li>A restart, a failover, reloaded settings, a routed call that fails with 5xx, or a change to a dataset's tables,
 *       partitions or publications brings one within about 0.25 s. So do a misfit, a difference, a void verdict, and
 *       plain SQL that holds up the next step.
 *   <li>A change to a function, type, role, comment or view brings one within 1 s, or 50 times as long as reading the
 *       catalog takes.
 *   <li>{@code cutover}, {@code approve}, {@code contract} and the {@code status} of one migration ask for two fresh
 *       looks, and wait for them. Past 16 links, {@code status} makes do with a recent one.
 *   <li>Anything else, such as a change to our own tables by hand, is seen within 10 s in a migration, 30 s in a move
 *       of many links, and else 5 minutes.
 * </ul>
 *
 * <h2>Tombstones</h2>
 *
 * Ten minutes after a shard has taken a new epoch, the {@link Sweep} deletes the tombstones of earlier epochs. A record
 * that is created again gets the present epoch, so its version is still above the one that was forgotten. Each chunk
 * with something to delete takes the fence lock, and gives up on it after 20 ms.
 */
@NullMarked
package dev.switchback.agent.worker;

import org.jspecify.annotations.NullMarked;
