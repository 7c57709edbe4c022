/** Generates the functions that keep two layouts in one database equal. */
@NullMarked
package dev.switchback.stores.postgres.codegen.mirror;

import org.jspecify.annotations.NullMarked;
