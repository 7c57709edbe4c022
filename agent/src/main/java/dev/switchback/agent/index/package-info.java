/**
 * A search index: carries writes to its layouts, copies, verifies, switches and searches. docs/internals/search.md has
 * the rules, and spec/ their models. The agent of the dataset's first shard does whatever concerns no one shard.
 *
 * <h2>Writes</h2>
 *
 * An {@link IndexCourier} reads the documents of a shard's outbox, and sends one bulk for all waiting writers. Small
 * bulks of several shards are joined by {@link SharedBulks}. Where writes wait for the index, a 404 or 412 does too,
 * since it may tell a client that an earlier try took effect.
 *
 * <p>A lone routed write returns its own documents, so it makes one call to PostgreSQL and one to each layout.
 * {@code document} then runs in the write's transaction, but cannot fail it. The courier reads them instead if the
 * record is over 32 KiB, its key has several spellings, a table is partitioned, or a trigger or a foreign key writes a
 * record too. A {@code document} query that fails before it gives a row is run again, with nulls in place of the values
 * that it fails on.
 *
 * <p>A conflict of versions counts as success only if the index holds one that the shard gave out. Otherwise the record
 * is given a higher one, and sent again.
 *
 * <p>Tombstones are collected by a change of <b>doors</b>, the aliases that writes go through
 * ({@link IndexWriteAliases}). Each document is read together with its shard's door. Once the old doors are closed, and
 * the writes that came through them have ended, no earlier tombstone has anything left to refuse.
 *
 * <h2>Searches</h2>
 *
 * {@link Searches} share a refresh, and its questions to the shards, at the {@link RefreshPace}. Each also needs every
 * shard's word, given after it came, that no record has changed with no write ({@link IndexSources}). For that a shard
 * gives a digest of its catalog, and compares in full only when that has moved. For an eventual search, a shard that is
 * silent for a second counts as it last did.
 *
 * <p>An {@link IndexSwitch} first brings its target up to date with the fence open. It closes the fence just after a
 * round of searches has ended, and those that came since use the switch's refresh for their own. If the closed part
 * takes over 300 ms, and four times as long as the open one did (or 2.4 s), the old side reopens, and the next try may
 * take twice as long. A restore of the first shard can take the fence back, so searches wait while it is behind the
 * last switch that the controllers have heard of.
 *
 * <h2>Trusting the cluster's disks</h2>
 *
 * Every 5 s the {@link IndexWatch} takes a <b>checkpoint</b>: it leaves a witness in each of the index's shards, and
 * records that in PostgreSQL with the copies that are running. Every shard of the dataset keeps the witness, so an old
 * disk is told also if the first shard has gone back with it. A search counts only if, afterwards, each shard still has
 * the primary that was trusted before it ({@link IndexTrust}). A bulk that writes nothing shows that, since a primary
 * that has been replaced cannot answer one.
 *
 * <p>While nothing changes, an agent does not look at an index's shards. It still reads each outbox, asks the cluster
 * for its primaries, and takes the checkpoints.
 *
 * <h2>A suspension</h2>
 *
 * It takes a new epoch, bars the layout in the search fence, and is then noted on each shard. A write skips the layout
 * only if its shard says so after the commit ({@link IndexExcuses}), so stale orders decide nothing.
 * {@link IndexReturn} is the reverse: each shard is told to wait again, the outboxes are drained, the index is
 * refreshed, and the bar goes. No slice's fence moves.
 *
 * <ul>
 *   <li>A layout whose shards all answer a request for statistics is only slow.
 *   <li>Each shard keeps the keys that the layout misses, up to a bound. Past that the layout is compared afresh with
 *       the records.
 *   <li>Searches wait through the first 10 s, or 45 s while the layout takes writes and refreshes on its trusted
 *       primaries. Later ones are refused at once ({@link ReturnOutlook}).
 *   <li>The layout's aliases are made to fail ({@link AliasGuard}), and stay so while another agent takes over or a
 *       switch waits.
 * </ul>
 *
 * <h2>Verification</h2>
 *
 * {@link IndexCheck} compares each document's bytes with what its record gives now, and asks the index for each
 * record's version, so that a missing document shows. A mismatch counts only if the record kept one version from before
 * a drain until after the index was read. {@code repair} sends the document again, or deletes it. Each shard of the
 * index is scanned for one shard of the dataset, under that one's throttle. The scan is cheaper in a layout that we
 * built, and whose documents all have 4,096 characters or fewer.
 *
 * <p>After a clean verdict, the next round reads only what has been written since. It reads everything if a change
 * could be hidden: after a real delete in the index, a restart or recovery on either side, a new epoch, a collection of
 * tombstones, or a change of columns, triggers or anything that {@code document} uses. So does {@code repair}. A
 * trigger of ours that is disabled, however briefly, voids the verdict, and the layout catches up with what it missed.
 */
@NullMarked
package dev.switchback.agent.index;

import org.jspecify.annotations.NullMarked;
