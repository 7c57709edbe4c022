/**
 * One dataset in one database: serving it, installing its structures, and mirroring between its two layouts. Every
 * step is safe to repeat.
 */
@NullMarked
package dev.switchback.stores.postgres.shard;

import org.jspecify.annotations.NullMarked;
