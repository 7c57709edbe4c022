/**
 * Feeds a search index from one shard. It never reaches the index: the agent carries the documents, and says what has
 * arrived.
 */
@NullMarked
package dev.switchback.stores.postgres.index;

import org.jspecify.annotations.NullMarked;
