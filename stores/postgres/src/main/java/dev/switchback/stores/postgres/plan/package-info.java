/**
 * Checks and rehearsals, in transactions that are rolled back. Nothing here changes a store.
 *
 * <h2>What a function uses</h2>
 *
 * PostgreSQL does not record what a function's body uses, so we look for names in its text. Strings count only in
 * {@code nextval}, and in a function that has {@code EXECUTE}, which may also use the tables in its trigger's
 * arguments. A statement that is put together at run time gets a warning. The settings that definitions can read are
 * {@code default_text_search_config}, {@code lc_monetary}, {@code lc_numeric}, {@code lc_time}, and any custom one in
 * {@code current_setting}.
 *
 * <p>A moving trigger needs no declaration if its own function uses each table alone in its query, in one of these
 * forms ({@link OwnPlacement}):
 *
 * <ul>
 *   <li>{@code FROM t WHERE p = NEW.p} or {@code UPDATE t SET ... WHERE p = NEW.p}, with any further conditions after
 *       {@code AND}
 *   <li>{@code INSERT INTO t (p, ...) VALUES (NEW.p, ...)}
 * </ul>
 *
 * <p>{@code p} is the placement column, or a unique column of the trigger's own table. {@code OLD} does as well as
 * {@code NEW}. In a {@code BEFORE} trigger, only {@code OLD} counts for a unique column.
 *
 * <h2>A sequence's block</h2>
 *
 * Where several stores draw from a sequence, the new one gets a block. That starts a billion above the highest value in
 * the sequence or its columns, on any old shard, or at twice that value if that is more. If a column is too narrow for
 * that, it starts a quarter of the way to the most that they can hold. Columns that refer to them count too, by a
 * foreign key or, outside a group, as a {@code record_key}. The old sequence gets a {@code MAXVALUE} just below the
 * block. Its first 1,000 values are tried against each partition, check and domain, and a rule on several columns with
 * about 1,000 rows.
 *
 * <p>With 5 new shards, each steps by 5 times the old increment, or by 5 if that increment is the number of old shards.
 * Where the values place the records by {@code modulo}, the step is raised until shard {@code j} gives only values that
 * are {@code j} modulo 5. No block does that for {@code hash} or {@code ranges}, which need a declaration.
 *
 * <p>If a move that was cut over is removed, its ids stay taken, with room for some that it never reported: 10 million,
 * or 1/256 of what is left if that is less. The next attempt's block follows them. An agent steps the old sequence over
 * them once it has come halfway to its limit, or within a million values. A shard of a lower range of the placement
 * column stays in its range.
 */
@NullMarked
package dev.switchback.stores.postgres.plan;

import org.jspecify.annotations.NullMarked;
