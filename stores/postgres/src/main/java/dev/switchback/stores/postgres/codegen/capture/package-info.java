/**
 * Generates the triggers that notice what plain SQL writes.
 *
 * <p>A trigger runs once after each statement. On a table that is not migrating, it checks the fence and raises every
 * written record's version in one query. A statement holds the fence even if it wrote no row. The version rows are most
 * of the cost on a narrow table. During a migration the trigger takes a statement's keys 500 at a time, so it needs no
 * more memory for a larger one.
 *
 * <p>A statement may write several tables, by {@code WITH}, a trigger or a cascade. Our triggers then only note each
 * record and the side that was written, and the last of them mirrors all. A deferred trigger mirrors whatever is left
 * at commit, such as a record that is valid only there.
 *
 * <p>PostgreSQL is slow to pass over uncommitted rows from deep inside savepoints. So once a transaction has made 64
 * entries for a move or an index, those that it makes inside a savepoint are {@link LatePosts}, and join the outbox at
 * commit. {@code SET CONSTRAINTS ALL IMMEDIATE} turns that off, and thousands of unreleased savepoints then slow other
 * records' writes.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen.capture;

import org.jspecify.annotations.NullMarked;
