/** A server's part in copying and comparing a link's ranges. */
@NullMarked
package dev.switchback.stores.postgres.move.copy;

import org.jspecify.annotations.NullMarked;
