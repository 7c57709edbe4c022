/** A server's part in carrying writes as they happen: the outbox, landings, seals and decisions. */
@NullMarked
package dev.switchback.stores.postgres.move.stream;

import org.jspecify.annotations.NullMarked;
