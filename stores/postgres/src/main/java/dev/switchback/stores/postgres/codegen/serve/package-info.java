/**
 * Generates the functions that answer routed reads and writes. There are three forms, which must give the same answers:
 * {@link RoutedCode} for any set, {@link OneRecordCode} for a request that comes alone, and {@link TickCode} for all
 * that a shard's clients have asked in one tick.
 *
 * <h2>A lone request</h2>
 *
 * A read is one statement. A PUT of a record that is one row is three: the fence, the {@code UPDATE} and the version.
 * If the table has a user's trigger or rule, or the write touches a child table, its rows are compared first and read
 * back afterwards. {@code OneRecordTest} holds this to the answers of the form for a set.
 *
 * <h2>What separate clients' writes share</h2>
 *
 * <ul>
 *   <li><b>A transaction</b>, if they can run no trigger, rule or function of the user's, also by a key's action. A
 *       trigger that uses only its own row does not count, and a reach of over 32 tables and partitions does. The store
 *       asks its catalog in that transaction, and after a move's cutover so does the old store. Deferred rules are
 *       checked after each client's write.
 *   <li><b>Statements</b> too, if the tables have no domain, partition or deferrable unique rule, and no foreign key
 *       that joins records or has an action in another table. A batch's operations share only the commit.
 *   <li><b>Rows</b> too, outside a move. This is folding.
 * </ul>
 *
 * <h2>Folding</h2>
 *
 * A group is decided in memory, in order. Each write gets its own version, condition and reply, but only a record's
 * last state is stored and mirrored. So a hot record costs one row change for each commit. In these cases an earlier
 * state is stored after all, and the next write waits for a further round of the same transaction:
 *
 * <ul>
 *   <li>It changes a column under a check, a foreign key, or an index that is unique, partial or on an expression. Or
 *       it adds a row to such a table, or removes one that another row refers to.
 *   <li>Its rows, made in memory, break a {@code NOT NULL} or a primary key, have an indexed value of 2 kB, or read
 *       back differently. After cutover that includes the new tables, so a misfit is still refused.
 *   <li>A table is published, or a logical slot of the database has another plugin than {@code pgoutput}, since a
 *       subscriber must see every state.
 *   <li>A table has a column that the record does not give, such as a generated one, or an adopted record has a child
 *       table.
 * </ul>
 *
 * <p>The store reads these rules from its catalog whenever a session plans, which every such change brings about.
 * {@code FoldingTest} holds groups to the answers of lone writes.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen.serve;

import org.jspecify.annotations.NullMarked;
