/** What a dataset's functions are generated from, and the values that all of their templates share. */
@NullMarked
package dev.switchback.stores.postgres.codegen.blueprint;

import org.jspecify.annotations.NullMarked;
