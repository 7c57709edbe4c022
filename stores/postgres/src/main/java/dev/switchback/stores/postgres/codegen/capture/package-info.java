/** Generates the triggers that notice what plain SQL writes. */
@NullMarked
package dev.switchback.stores.postgres.codegen.capture;

import org.jspecify.annotations.NullMarked;
