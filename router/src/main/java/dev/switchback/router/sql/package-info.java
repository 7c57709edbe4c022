/**
 * The PostgreSQL port: each client's session, the one server connection behind it, and the commit in two stores.
 *
 * <p>It knows the rest of the router only through {@link dev.switchback.router.sql.Databases}. A session runs on one
 * event loop, so nothing that it calls may block.
 */
@NullMarked
package dev.switchback.router.sql;

import org.jspecify.annotations.NullMarked;
