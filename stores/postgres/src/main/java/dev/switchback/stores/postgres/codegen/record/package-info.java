/** Generates the functions that read records from a layout, and store them in it. */
@NullMarked
package dev.switchback.stores.postgres.codegen.record;

import org.jspecify.annotations.NullMarked;
