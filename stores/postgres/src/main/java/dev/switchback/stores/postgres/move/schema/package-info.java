/**
 * Gives a server the tables, keys and views of a move, and takes away those of the layout that lost it. The first
 * link's {@link MoveInstaller} makes the new server's structures, and old shards go side by side.
 *
 * <h2>Foreign keys between records</h2>
 *
 * Records reach a mirror in any order, so the new store is filled without these keys. The transaction that opens a
 * slice there adds those that it lacks, though {@link LateKeys} has usually done so beforehand. They are dropped only
 * while no slice is open there: after a rollback, by an amendment, or when a landing is rejected. In a canary the
 * mirrored slices have them too, so a record that lands before the one that it refers to is a misfit until it is tried
 * again.
 *
 * <p>PostgreSQL runs a table's keys in the order of their triggers' names. Where adding them by age does not give the
 * old store's order, those triggers are renamed. A partitioned table's key is added to each partition, validated there,
 * and then taken over by the table. Both wait for readers. A store that opens in a readmit or is upgraded does not, so
 * until they are done a write that sets off one of those keys' actions gets {@code 40001}.
 *
 * <h2>Amendments</h2>
 *
 * A link acknowledges no write while only one of its servers is amended. A rollback first carries the values that are
 * left, with the link closed.
 *
 * <p>Until {@code amend}, both stores keep the rows of a group's {@link NewTables} as text. A procedure that commits
 * gets its second copy before the {@code CALL} returns, and every new table that changed during the call counts as
 * written by it.
 */
@NullMarked
package dev.switchback.stores.postgres.move.schema;

import org.jspecify.annotations.NullMarked;
