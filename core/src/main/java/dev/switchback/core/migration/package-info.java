/**
 * The rules for datasets and for the migrations of their tables, stores and indexes. The words in parentheses are those
 * of {@code history}.
 *
 * <h2>A move</h2>
 *
 * From its start to its end, links take the place of shards in orders, routes and reports ({@link Moves}). Stores of m
 * and n shards give m times n links, divided by their greatest common divisor if both place by {@code modulo} or both
 * by {@code hash}. Reports made under orders from before a start, a detach or an end count for nothing.
 *
 * <ul>
 *   <li>When an old shard's links report that both sides are built, they are readmitted, which attaches the mirrors ({@code start},
 *       {@code attach}).
 *   <li>Its slices are handed over only once it has reported its last intent ({@code cutover}, {@code rollback}). A
 *       rollback that cannot wait for that is a readmit that opens the old store.
 *   <li>With {@code when_down: suspend}, a new store that has never been cut over is suspended when it restarts or is
 *       out of reach for 2 s, together with its old shards' other links ({@code suspend}, {@code catch_up}, {@code attach}). Any other restart readmits the
 *       server's links, and names the runs of both servers ({@code readmit}).
 *   <li>Once no link needs the other store, one decision makes the dataset ordinary again in the store that survives
 *       ({@code move_ended}). It takes no new migration and no {@code release} until each shard has dropped its share
 *       of the other store ({@code contracted}, {@code rolled_back}).
 * </ul>
 *
 * <h2>When a link may open</h2>
 *
 * The log keeps each link's last mark. After the old server has restarted, a readmit is ordered only if the two disks
 * together provably hold all that was reported ({@link DoubtfulDisks}):
 *
 * <ul>
 *   <li>For a mark, either disk has that or a later one, and the new store is not empty.
 *   <li>For the move's start, or a change of the old tables past our triggers, the old disk has it, or the copy is
 *       whole.
 *   <li>For a detach, the old disk has it, or the new store has caught up since.
 * </ul>
 *
 * <p>Otherwise the link waits for a later disk, or an operator's statement. So does a readmit in which one write has
 * given way to another.
 *
 * <h2>A detach</h2>
 *
 * Only a readmit with the other store can tell whether a restarted server has an old disk. So each link has a
 * <b>trusted run</b> of its old server: the one under which it last reported an intent, with its slices open. A detach
 * names that run, and the store applies it in no other ({@link Detaches}). The detached store keeps its records, and so
 * guards the writes from before. If the old server restarts:
 *
 * <ul>
 *   <li>Before the detach, a readmit makes the new run trusted. With the new store down, the detach is refused with
 *       {@code old_store_restarted}.
 *   <li>Between the detach's commit and its report, or unseen just before, the detach is lifted
 *       ({@code detach_lifted}). The link is readmitted with the new store, and detached again. The other links serve
 *       on as suspended ones.
 *   <li>After the report, on a disk that holds the detach, it is readmitted alone. It has the only copy.
 *   <li>After the report, on an earlier disk, the link stays closed until a later disk comes, or {@code start} gives up
 *       the writes since ({@code writes_may_be_lost}). That also holds once the move is attached again, until the new
 *       store has caught up.
 *   <li>While the new store is down and would be needed, or is empty and not yet readmitted, the link stays closed with
 *       {@code old_store_restarted}.
 *   <li>With an empty disk, {@code rollback --all} clears nothing without the statement.
 * </ul>
 *
 * <p>The statement, {@code --old-store-lost-nothing}, covers only the run that has been seen by then.
 * {@code rollback --detach} is accepted while an old server is down, so that the other links go on.
 * {@code rollback --all} needs a fresh look at each, or the statement.
 *
 * <p>With {@code detach_after}, the leader detaches once some link has, for that long without a break, reached its old
 * server and not its new one. It passes the same gate, and never makes the statement. A new store that answers but
 * refuses writes is not detached.
 *
 * <h2>An index</h2>
 *
 * A rebuild passes the gates of tables, as a migration with one slice. Only its new layout's faults count.
 *
 * <ul>
 *   <li>A start attaches the layout, and raises every slice of the dataset to its id. No search goes to it until every
 *       shard has those fences ({@code start}, {@code copied}, {@code verified}). A first layout is then switched to,
 *       and its migration ends ({@code cutover}, {@code contracted}).
 *   <li>A cutover or rollback names the layout that searches should use, under a new epoch. A later one may overtake it
 *       before it is reported ({@code cutover_reported}, {@code rollback_reported}).
 *   <li>A layout leaves in the order of {@link IndexSteps} ({@code detached}, then {@code layout_dropped}, or
 *       {@code layout_left} if it was adopted). A release takes all out at once, and leaves the serving one in the
 *       store ({@code index_released}).
 *   <li>A layout that a shard has been unable to write for 2 s is suspended. Once every shard is current with it, that
 *       is lifted under another epoch, and a verification follows ({@code suspend}, {@code attach}, {@code verified}).
 *   <li>A shard's readmit gives the index's orders its epoch, so the gates wait until the shard has shown what it still
 *       holds.
 * </ul>
 *
 * <p>An index draws its epochs from the dataset's counter, so a table migration may run beside it. Neither voids the
 * other's approval or restarts its window. While a shard has yet to report an intent of the tables, routers cannot
 * confirm a later cutover of the index, and its contract waits.
 *
 * <h2>After lost commands</h2>
 *
 * A dataset gets no more epochs once a store reports one that the log never gave it ({@code log_behind}). After a
 * {@link Recovery}, once all of its servers have been looked at, its counter jumps 10,000 past the highest epoch seen.
 * Every fence is raised to that, so no order from the lost history can take effect. A dataset that is adopted afresh
 * begins at an epoch of 15 digits, made from the time of the recovery.
 */
@NullMarked
package dev.switchback.core.migration;

import org.jspecify.annotations.NullMarked;
