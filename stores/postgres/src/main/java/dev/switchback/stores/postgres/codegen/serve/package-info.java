/** Generates the functions that answer routed reads and writes. */
@NullMarked
package dev.switchback.stores.postgres.codegen.serve;

import org.jspecify.annotations.NullMarked;
