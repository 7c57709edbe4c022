/**
 * One dataset in one database: serving it, installing its structures, and mirroring between its two layouts. Every step
 * is safe to repeat. docs/internals/architecture.md lists the steps, and the {@link Installer} takes them.
 *
 * <h2>The fence</h2>
 *
 * Every write holds a lock (guarded_locks.sql) shared from its fence check to its commit, and raising a fence takes it
 * exclusively. Above READ COMMITTED the write also locks a fence row, so a transaction with an older snapshot fails
 * with {@code 40001}. A shard that finds a misfit between the controllers' gate and the fence declines the cutover.
 *
 * <h2>Expand</h2>
 *
 * The {@link Expander} runs the plan's SQL, sets its foreign keys aside, and turns mirroring on under a new epoch. That
 * holds up writers for a moment. It holds up readers too if the plan adds to an old table, or keeps a foreign key to
 * one on a table that holds no records. Where more than eight of a store's shards have one host, they take
 * {@link MachineTurns}.
 *
 * <h2>After the copy</h2>
 *
 * The foreign keys are added as {@code NOT VALID}, the {@link LateIndexes} are built, and the keys are validated.
 * {@link TrainedIndexes} are built again, since they learn from the rows.
 *
 * <p>On a shard of 5,000 records or more, a new table's plain B-tree indexes wait for this. They are built concurrently
 * and one at a time, which waits for transactions with older snapshots. The copy fills those that are unique, partial,
 * partitioned, on expressions or commented, that start with a column of the record's key or of a foreign key, or that
 * {@code record} reads. It fills all if a new table has a trigger, or the database an event trigger.
 *
 * <h2>Names</h2>
 *
 * The new tables have the names that they share with the old ones while every slice is cut over. A {@link NameSwap}
 * also replaces the functions with those of the reverse migration, so the table that the application writes is always
 * mirrored in the same way. The verdict outlasts a swap.
 *
 * <h2>Restarts</h2>
 *
 * Plain SQL goes on through a server's restart. Routed traffic and the port resume once the controllers have given the
 * shard a fresh epoch, so that no version is used twice. What plain SQL wrote meanwhile gets that epoch too.
 *
 * <p>A dump or a copy of the database that is restored while the server runs counts as a restart: {@code is_at_home}
 * names the table and the database in which the row of {@code boot} counts. A look also ends an {@link EarlierRun}.
 *
 * <h2>Contract</h2>
 *
 * It checks the verdict again under the lock, and drops the old structures, never with {@code CASCADE}. Its gate sees
 * plain SQL that has written the old layout within the last {@code reversible_for}, or 2 s at least. It cannot see an
 * application that only reads it.
 */
@NullMarked
package dev.switchback.stores.postgres.shard;

import org.jspecify.annotations.NullMarked;
