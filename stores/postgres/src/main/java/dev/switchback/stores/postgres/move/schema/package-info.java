/** Gives a server the tables, keys and views of a move, and takes away those of the layout that lost it. */
@NullMarked
package dev.switchback.stores.postgres.move.schema;

import org.jspecify.annotations.NullMarked;
