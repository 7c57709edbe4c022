/**
 * Notices what is done to the definitions of a dataset's tables, and makes up for it.
 *
 * <h2>Facts</h2>
 *
 * Each shard lists all the {@link Facts} that its layouts and mappings rest on: columns, rules, triggers, functions at
 * any depth, types, rights, settings and the tables' files. A verdict holds for one fingerprint of those that could
 * change records, and only while both layouts agree on every definition. Cutover and contract compare both under their
 * lock. A look reads the list again only after the catalog has changed.
 *
 * <h2>Records that change with no write</h2>
 *
 * {@code TRUNCATE} of a child table, and an {@code ALTER TABLE} that rewrites a column, fire no row's trigger. The
 * shard then asks for a fresh epoch as after a restart, and shows no version with an earlier one ({@link LeastEpoch}).
 * Routed requests get 503 until then. A move gives both stores that least epoch.
 *
 * <p>A shard also asks for one after a field is added, dropped, renamed or retyped, an enum's value is renamed, or a
 * composite or a virtual column changes. With no migration, so it does after a partition is attached with rows or
 * leaves a child table. It asks once the controllers answer and no writer is in the way, and in a move {@code amend}
 * brings it. Until then the shard serves with the earlier versions, and no condition matches them.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen.drift;

import org.jspecify.annotations.NullMarked;
