/**
 * Generates a dataset's functions and triggers from a blueprint. A caller holds the locks while it swaps them
 * in.
 */
@NullMarked
package dev.switchback.stores.postgres.codegen;

import org.jspecify.annotations.NullMarked;
