/**
 * What we store about a migration, on a shard or in the controllers' log. Whoever renames a field here changes a
 * stored format.
 */
@NullMarked
package dev.switchback.stores.postgres.model;

import org.jspecify.annotations.NullMarked;
