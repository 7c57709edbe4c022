/** Notices what is done to the definitions of a dataset's tables, and makes up for it. */
@NullMarked
package dev.switchback.stores.postgres.codegen.drift;

import org.jspecify.annotations.NullMarked;
