/**
 * Checks and rehearsals, in transactions that are rolled back. Nothing here changes a store.
 */
@NullMarked
package dev.switchback.stores.postgres.plan;

import org.jspecify.annotations.NullMarked;
