/**
 * Templates, quoting and names, with no connection. A caller puts users' text into SQL only through {@link Sql}.
 */
@NullMarked
package dev.switchback.stores.postgres.sql;

import org.jspecify.annotations.NullMarked;
