/** The rules for datasets and for the migrations of their tables, stores and indexes. */
@NullMarked
package dev.switchback.core.migration;

import org.jspecify.annotations.NullMarked;
