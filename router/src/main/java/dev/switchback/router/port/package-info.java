/**
 * Where the SQL port's sessions go, and what they ask of agents: the routes' side of {@link dev.switchback.router.sql.Databases}.
 *
 * <p>The routes are only a hint. A store says itself whether it is open, and its triggers check the fence.
 */
@NullMarked
package dev.switchback.router.port;

import org.jspecify.annotations.NullMarked;
