/**
 * Shows a client the same numbers of types and tables in whichever store serves it. Drivers look a type up once, and
 * keep its number for as long as they run.
 *
 * <p>A type is shown by its number in the first store: in the descriptions of columns and parameters, in binary arrays
 * and composites, and in results from the catalogs, also if cast to an integer or text, which goes by
 * the item's place in the select list ({@link SelectLists}). Such a row, in a binary
 * {@code COPY} too, is held whole, against the sessions' memory. A literal or parameter is taken for the first store's
 * number if it is compared with such a column, cast to {@code regtype}, or given to {@code format_type}. After a merge,
 * each part's clients keep their old shard's numbers.
 *
 * <p>pgjdbc caches by a table's number, so after a handoff it is shown numbers that it has never seen. Other drivers
 * get the next store's.
 */
@NullMarked
package dev.switchback.router.sql.numbers;

import org.jspecify.annotations.NullMarked;
