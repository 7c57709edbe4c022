/**
 * The background loops that take a shard through its orders. A {@link ShardOrLink} must make each of its steps safe to
 * repeat.
 */
@NullMarked
package dev.switchback.agent.worker;

import org.jspecify.annotations.NullMarked;
