/** A server's part in a readmit or a catch-up: its journal, its disputes and its tombstones. */
@NullMarked
package dev.switchback.stores.postgres.move.recovery;

import org.jspecify.annotations.NullMarked;
