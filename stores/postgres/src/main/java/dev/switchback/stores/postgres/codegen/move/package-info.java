/** Generates the functions that only a move has. */
@NullMarked
package dev.switchback.stores.postgres.codegen.move;

import org.jspecify.annotations.NullMarked;
