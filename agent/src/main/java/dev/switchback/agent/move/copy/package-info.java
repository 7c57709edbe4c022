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
