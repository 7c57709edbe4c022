/**
 * Generates the functions that read records from a layout, and store them in it.
 *
 * <p>A table that {@code ALTER TABLE} has rewritten looks empty to an older snapshot. So each function that reads a
 * table in its caller's snapshot first locks it, and fails if the snapshot is too old. The agent then repeats the call
 * with the tables locked beforehand.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen.record;

import org.jspecify.annotations.NullMarked;
