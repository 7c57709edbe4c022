/**
 * Fills a link's new store and compares it with the old one, range by range. The new store keeps the progress, the
 * verdict and the misfits.
 *
 * <h2>The copy</h2>
 *
 * The copy stores only records that have no version in the new store, and checks that again with the couriers locked
 * out. So it never overwrites a write.
 *
 * <p>Rows travel in binary ({@link PlainChunks}) where both stores have the same columns and types in a UTF-8 database,
 * and no query maps them. An old shard is then read once for all of its links: one link's worker brings the chunk for
 * its {@link Companions}, under each one's own guards. Otherwise rows travel as records, and each link reads for
 * itself. So does a chunk with a misfit, or with a record of over 3 MB.
 *
 * <h2>The preload</h2>
 *
 * While writes wait for no mirror they leave the copy more room. So where rows travel in binary and an old shard has
 * 100,000 records or more, a link's first readmit goes in three steps. spec/preload.pml is the model.
 *
 * <ol>
 *   <li>{@link Preload}, under the throttle. A chunk brings its rows, their versions and their digest from one
 *       snapshot. The new store reads the rows back, compares the digests, and keeps the versions in a table apart. To
 *       every other rule the range is still uncopied, so no readmit sends any of it back.
 *   <li>Attach the mirror, and build the indexes that are not unique.
 *   <li>{@link PreloadCatchUp}. Each record whose version is not the preloaded one lands as a courier's would. The
 *       range then counts as copied, and as verified if its digests agreed in this round and readmit. This gets one
 *       stream at least, however slow the writes are.
 * </ol>
 *
 * <p>Another agent goes on from the last chunk. The usual copy takes over in these cases:
 *
 * <ul>
 *   <li>The copy is paused or capped, or the link is suspended. The mirror is attached at once, since writes should not
 *       have one copy for that long.
 *   <li>A chunk has a misfit or is too large. That concerns the rest of its range.
 *   <li>The old server restarts, its tables change past our triggers, or the move is amended. The preloaded rows are
 *       then replaced.
 * </ul>
 *
 * <h2>Verification</h2>
 *
 * {@link Digests} compares each chunk in both stores. Of tables that move as they are it hashes every row, and checks
 * that each has its root row. Of others it hashes the records, and checks that the raw rows are those that the records
 * give. Where digests differ, {@link ChunkDiff} compares record by record, at equal versions only. A record in flight
 * must have arrived after the next round, and was read back as it landed. A record that {@code repair} or {@code amend}
 * sends, and that the old store rejects, stays a difference.
 */
@NullMarked
package dev.switchback.agent.move.copy;

import org.jspecify.annotations.NullMarked;
