/**
 * Connections to one server, and what its errors mean. A caller closes each {@link Session} that it borrows.
 */
@NullMarked
package dev.switchback.stores.postgres.jdbc;

import org.jspecify.annotations.NullMarked;
