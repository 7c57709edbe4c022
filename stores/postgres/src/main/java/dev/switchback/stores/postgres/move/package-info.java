/**
 * One end of a link between two stores. It never reaches the other end: the agent carries all that passes between
 * them.
 */
@NullMarked
package dev.switchback.stores.postgres.move;

import org.jspecify.annotations.NullMarked;
