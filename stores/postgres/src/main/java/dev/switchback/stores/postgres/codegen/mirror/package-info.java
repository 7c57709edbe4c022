/**
 * Generates the functions that keep two layouts in one database equal.
 *
 * <h2>Mirroring</h2>
 *
 * A write maps its record to rows, compares them with those that the other layout holds, writes the ones that differ,
 * and reads the record back. So its cost grows with the record. The other layout learns a record's rows, and not which
 * row became which, so an update that may renumber rows can get {@code 23503}. A split's foreign keys are checked row
 * by row, so a large load is cheaper before {@code start} or after contract. No mirror reads a kept table that the plan
 * does not use.
 *
 * <p>Under a plan that only alters tables, each row is mirrored and read back alone, once its record is copied and fits
 * ({@link MirrorRowCode}).
 *
 * <p>A single record takes a shorter form of these steps, and the form for a set if that fails or the transaction is
 * above READ COMMITTED. So a user's triggers on the mirrored tables may run more than once for a record that does not
 * fit. Those runs are undone.
 *
 * <h2>The guarded copy</h2>
 *
 * Every write since mirroring began marks its record's version row, and a delete leaves that row as a tombstone. A
 * chunk reads its records, claims the version rows that nobody has marked, and writes only those records. Its progress
 * commits with them, and waits for no flush: a crash loses both or neither. The copy ends at the last key that existed
 * when mirroring began.
 *
 * <h2>Verification and repair</h2>
 *
 * Each chunk compares, in one snapshot, the new tables' raw rows with those that the old records give, and the records
 * that the new layout gives with the old ones. The first round follows the copy, range by range. A verdict needs ranges
 * that join up over the whole key space, and covers all of the shard's slices. A shadow read that differs voids it.
 *
 * <p>A repair overwrites one layout from the other. It cannot know which was tampered with, so it first saves the
 * record's rows from both in {@code repairs}.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen.mirror;

import org.jspecify.annotations.NullMarked;
