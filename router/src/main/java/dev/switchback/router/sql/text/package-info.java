/**
 * What the port reads in a client's SQL, which it never parses in full, and the texts of its own statements.
 *
 * <p>The {@link StatementCutter} cuts a string of statements wherever the port must step in: at {@code BEGIN},
 * {@code COMMIT}, {@code ROLLBACK}, {@code PREPARE}, a binary {@code COPY TO}, and the first savepoint.
 */
@NullMarked
package dev.switchback.router.sql.text;

import org.jspecify.annotations.NullMarked;
