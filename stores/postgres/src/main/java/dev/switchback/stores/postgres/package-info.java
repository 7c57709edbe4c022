/**
 * PostgreSQL as a store. {@link PostgresDriver} is the way in. The SQL is in the .sql resources, and
 * stores/postgres/generated shows it rendered for sample plans.
 *
 * <p>We need no superuser and no extension: our role must own the tables, and be able to create schemas. A dataset's
 * schemas end in its name:
 *
 * <ul>
 *   <li>{@code switchback_} has its state. The files in schema/ define it, format by format, and a release refuses a
 *       format that it does not know.
 *   <li>{@code switchbackfn_} has the generated functions, and is replaced whenever the layouts change, and at an
 *       upgrade. {@code switchbackex_} is the emptied schema of the functions before them.
 *   <li>{@code switchbacksql_} has the functions that the SQL port calls, and {@code switchbackgate_}, with a suffix,
 *       its gate.
 *   <li>{@code switchbackmv_} is a move's, on each of its servers, and goes when it ends. {@code switchbackix_} is the
 *       indexes'.
 *   <li>{@code switchbacknew_} has the tables that wait to take old ones' names.
 *   <li>{@code switchbackkept_} keeps rows that have no other copy, and {@code switchbackclosed_} keeps an old database
 *       closed once all of it has moved. {@code release} drops the others, and our triggers with them.
 * </ul>
 *
 * <p>The state's main tables are these:
 *
 * <ul>
 *   <li>{@code state}, {@code mirror}: the layouts, what the migration added and will drop, and the verdict.
 *   <li>{@code fences}, {@code boot}: each slice's epoch and authority, and whether this run of the server has been
 *       admitted.
 *   <li>{@code versions}: a row for each record that was written or copied.
 *   <li>{@code ranges}: the progress of the copy and of verification.
 *   <li>{@code misfits}, {@code differences}, {@code repairs}: what blocks cutover, and what repairs overwrote.
 *   <li>{@code direct_writers}: who has written past the port, and on which days.
 *   <li>{@code unfenced}: the keys that plain SQL has written between a restart and its readmit, in case the disk is
 *       from before a move.
 *   <li>{@code unconfirmed}: the commits that a synchronous standby may lack.
 *   <li>{@code unvalidated}: the foreign keys that a step has added as {@code NOT VALID}.
 *   <li>{@code skips}: the ids that a removed move took, and that a sequence has yet to step over.
 *   <li>{@code trigger_marks}, {@code partition_marks}: the tables on which our triggers were off since the last clean
 *       verdict. A move keeps them in its new store.
 *   <li>{@code least_epoch}, {@code overhauls}, {@code columns}, {@code forms}: the least epoch that a version is shown
 *       with, and what calls for a higher one.
 *   <li>{@code arrivals}: the partitions that came during a migration, and how far their rows have been carried.
 * </ul>
 *
 * <p>The function {@code require_shard} fails for any shard but this one. Agents and the port call it on each new
 * connection, or behind a pooler in each transaction.
 */
@NullMarked
package dev.switchback.stores.postgres;

import org.jspecify.annotations.NullMarked;
